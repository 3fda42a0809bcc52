"""The calls that one worker makes to a set of tasks. It says what to send, and its caller sends that."""

from __future__ import annotations

import os
from array import array
from collections.abc import Generator, Iterator
from contextlib import suppress

from ._engine.request import Kind, Options, Request
from ._errors import ChainBrokenError, DidNotHappenError, MusterError, Status
from ._typing import Any, NamedTuple
from ._wire import frames, primitives

MAX_WRITES = 1 << 16
_FIRST_NUMBER_OF_ATTEMPTS = 1 << 48
#: As number and floor of a call that only frees a finished set's records.
_FORGET = (1 << 63) - 1
#: More than a chained call's header takes, with the longest name.
_HEADER_BYTES = 48 + 1024
_MAX_REASON_CHARACTERS = 240


class Terms(NamedTuple):
    """How a worker takes tasks."""

    count_of_tasks: int
    lease_millis: int
    batch: int
    duplicates: bool
    holder: str


class Link(NamedTuple):
    """A call of a task's chain, with the number that every attempt gives it."""

    request: Request[Any]
    number: int
    floor: int = 0


class Write(NamedTuple):
    name: str
    method: str
    #: A map's key, an allreduce's round, or empty.
    key: str
    #: The order of such writes cannot matter.
    is_sum: bool
    request: Request[Any]


def write(type_name: str, name: str, method: str, arguments: tuple[object, ...]) -> Write:
    """Encodes a write at once, since the body may go on to change its arrays."""
    key = ""
    if type_name == "allreduce" and len(arguments) > 2:
        key = str(arguments[2])
    elif type_name == "map" and arguments and isinstance(arguments[0], str):
        key = arguments[0]
    if type_name == "map" and method in ("merge", "merge-all"):
        is_sum = not arguments or not isinstance(arguments[-1], str) or arguments[-1] == "sum"
    else:
        is_sum = (type_name, method) in (("counter", "add"), ("allreduce", "contribute"))
    return Write(name, method, key, is_sum, _encoded(type_name, name, method, *arguments))


class Worker:
    """A task finishes in one chain: commit, its writes, and finish with perhaps a claim of the next."""

    def __init__(self, name: str, terms: Terms, options: Options) -> None:
        self.all_done = False
        #: Seconds between renewals.
        self.period = terms.lease_millis / 3000
        #: What a driver sends to wait for the whole set.
        self.wait_operation = _encoded("tasks", name, "await", terms.count_of_tasks).operation
        self._name = name
        self._terms = terms
        self._claim = (terms.holder, terms.lease_millis, terms.batch)
        self._options = options._replace(step=None, sequence=0)
        self._id = 0
        #: The leases and tasks that it has yet to end. Never changed in place, as renewals read it.
        self._held: tuple[tuple[int, int], ...] = ()
        #: The one that is ending. It is renewed but never given back, since its writes may be under way.
        self._ending: tuple[tuple[int, int], ...] = ()
        self._lapsed_up_to = 0

    def next_index(self) -> Generator[Request[Any], Any, int | None]:
        """Returns the first task that it holds, after claiming if need be, or None if all are done."""
        while not (self.all_done or self._held):
            if self._id:
                self._take((yield self._request("wait", "claim", self._id, *self._claim)))
            else:
                nonce = int.from_bytes(os.urandom(8), "little", signed=True)
                terms = (self._terms.count_of_tasks, nonce, self._terms.duplicates)
                self._take((yield self._request("wait", "join", *terms, *self._claim)))
        return None if self.all_done else self._held[0][1]

    def begin_ending(self) -> None:
        """Sets the first task aside for `finish` or `fail`, one of which must follow."""
        self._ending, self._held = self._held[:1], self._held[1:]

    def finish(self, writes: list[Write], claims: bool) -> Generator[Request[Any], Any, None]:
        ((lease, index),) = self._ending
        claims = claims and not self._held
        plan, links = _numbered(index, writes)
        number = _FIRST_NUMBER_OF_ATTEMPTS + 2 * lease
        commit = _encoded("tasks", self._name, "commit", self._id, index, lease, plan)
        finish = _encoded("tasks", self._name, "finish", self._id, index, *(self._claim if claims else ()))
        try:
            # As a wait, it has no deadline for a frozen worker to wake up behind.
            result = yield from self._send([Link(commit, number), *links, Link(finish, number + 1)], "wait")
        except MusterError as error:
            if error.status is Status.SUPERSEDED:
                self.all_done = True  # Or its records would be there.
                return
            if isinstance(error, DidNotHappenError) and error.status is Status.FAILED:
                return  # Another attempt came first.
            if isinstance(error, ChainBrokenError) and error.calls_done <= len(links):
                # The refusal is recorded, so no attempt could complete the task, and its waiters would wait for ever.
                with suppress(MusterError):
                    yield self.abort(f"a write of task {index} was refused: {error.message}")
            raise
        finally:
            self._ending = ()
        if isinstance(result, list):
            forget = [Link(_encoded("tasks", name, "forget"), _FORGET, _FORGET) for name in (*result, self._name)]
            for link in forget:
                link.request.beside_next = True
            with suppress(MusterError):  # The records then stay until their namespace ends, which harms nothing.
                yield from self._send(forget, "change")
            self.all_done = True
        elif claims:
            self._take(result)

    def fail(self, error: str | None) -> Generator[Request[Any], Any, None]:
        """Gives the task back. There is no error if the worker was only interrupted."""
        ending, self._ending = self._ending, ()
        with suppress(MusterError):  # The lease then lapses, and the body's own error matters more.
            yield self._about_leases("release", ending)

    def release(self) -> Request[Any] | None:
        """Gives back the tasks that it has not begun to end."""
        held, self._held = self._held, ()
        return self._about_leases("release", held) if held else None

    def renewal(self) -> Request[Any] | None:
        """Any thread may ask. A worker that waits in `finish` learns only this way that its last lease has ended."""
        held = self._ending + self._held
        if not held or held[-1][0] <= self._lapsed_up_to:
            return None

        def renewed(still_held: int) -> None:
            if not still_held:
                self._lapsed_up_to = held[-1][0]

        return self._about_leases("renew", held).then(renewed)

    def abort(self, reason: str) -> Request[Any]:
        return self._request("change", "abort", reason[:_MAX_REASON_CHARACTERS])

    def _take(self, grant: Any) -> None:
        if grant is None:
            self.all_done = True
        else:
            self._id, first_lease, *tasks = grant.tolist()
            self._held = tuple(enumerate(tasks, first_lease))

    def _send(self, links: list[Link], kind: Kind) -> Generator[Request[Any], Any, Any]:
        """Sends as few chains as the limits allow, and fails as one chain of all their calls would."""
        client = primitives.name("the name of a set of tasks, with its id,", f"$tasks/{self._id:x}/{self._name}")
        done, result = 0, None
        for chain in _chains(links):
            request: Request[Any] = Request(kind, self._options)
            request.links = tuple(link.request for link in chain)
            request.links[-1].beside_next = False
            request.identity = "explicit"
            request.numbering = (client, tuple((link.number, link.floor) for link in chain))
            try:
                result = yield request
            except (DidNotHappenError, ChainBrokenError) as error:
                if not done:
                    raise
                raise ChainBrokenError(error.status, error.message, done + getattr(error, "calls_done", 0)) from None
            done += len(chain)
        return result

    def _about_leases(self, method: str, held: tuple[tuple[int, int], ...]) -> Request[Any]:
        request = self._request("change", method, self._id, array("q", [lease for lease, _ in held]))
        request.options = Options(deadline=self._terms.lease_millis / 1000)  # By then they have lapsed anyway.
        return request

    def _request(self, kind: Kind, method: str, *arguments: object) -> Request[Any]:
        """Under a generated id even from a named client, whose rerun must not be told the same."""
        request = _encoded("tasks", self._name, method, *arguments)
        request.kind, request.options, request.identity = kind, self._options, "generated"
        return request


def _encoded(type_name: str, name: str, method: str, *arguments: object) -> Request[Any]:
    return Request("change", Options(), frames.operation(frames.target(type_name, name), method, arguments))


def _numbered(index: int, writes: list[Write]) -> tuple[list[str], list[Link]]:
    """Returns what attempts must agree on to finish one another's writes, and the writes.

    That is every byte and the order, or one attempt's writes could be mixed with another's.
    """
    from hashlib import sha256

    # In the Java client's order.
    ranked = sorted(range(len(writes)), key=lambda at: [text.encode("utf-16-be") for text in writes[at][:3]])
    plan: list[str] = []
    for at in ranked:
        plan += (writes[at].name, writes[at].method, f"{at}:{sha256(writes[at].request.operation).hexdigest()[:32]}")
    for write, following in zip(writes, writes[1:]):
        write.request.beside_next = write.is_sum and following.is_sum
    numbers = {at: 1 + index * MAX_WRITES + rank for rank, at in enumerate(ranked)}
    return plan, [Link(write.request, numbers[at]) for at, write in enumerate(writes)]


def _chains(links: list[Link]) -> Iterator[list[Link]]:
    first = size = 0
    for place, link in enumerate(links):
        size += len(link.request.operation) + _HEADER_BYTES
        if place > first and (place - first == primitives.MAX_CHAIN_CALLS or size > primitives.MAX_PAYLOAD_BYTES):
            yield links[first:place]
            first, size = place, len(link.request.operation) + _HEADER_BYTES
    yield links[first:]
