"""The calls that one worker makes to a set of tasks. It says what to send, and its caller sends that."""

from __future__ import annotations

import os
from array import array
from collections.abc import Generator
from contextlib import suppress
from functools import partial
from io import BytesIO
from time import monotonic

from .._engine.effect import effect_of
from .._engine.keys import TASKS_DONE, TASKS_FAILED, digest_of
from .._engine.request import Kind, Options, Request
from .._errors import DidNotHappenError, MusterError, OutcomeUnknownError, Status, without_secrets
from .._handle import with_wait_limit
from .._leases.pace import Pace
from .._typing import TYPE_CHECKING, Any, Callable, NamedTuple
from .._wire import frames
from .history import Trail
from .holdings import Stint
from .unsent import Unsent

if TYPE_CHECKING:
    from .._leases.renewals import Holder

MAX_WRITES = 1 << 16
#: A larger attempt is sent in parts of this size, or of one write.
_PART_BYTES = 8 << 20
#: More than the tag and the length of a write, or of their list.
_HEAD_BYTES = 5
#: What `finish` returns in place of False, if the parts are gone but an earlier copy may yet count.
_MAY_COUNT = "may count"
#: Ends a grant whose tasks may finish in one call.
_MAY_FINISH_TOGETHER = -(1 << 31)
_MAX_REASON_CHARACTERS = 240
_MAX_TRACEBACK_BYTES = 8 << 10
_CANCELLING = (Status.ABORTED, Status.DELETED, Status.NO_NAMESPACE, Status.DROPPED)


class Terms(NamedTuple):
    """How a worker takes tasks."""

    count_of_tasks: int
    lease_millis: int
    batch: int
    duplicates: bool
    #: 0 leaves the set's limit as it is.
    max_attempts: int
    holder: str
    overlaps: bool
    job: str | None = None
    #: The seconds after which a loop ends, even if the tasks are not done.
    limit: float | None = None
    #: Is given the set before a loop or a wait, and may refuse it.
    check: Callable[[Any], None] | None = None


def operation(type_name: str, name: str, method: str, arguments: tuple[object, ...]) -> bytes:
    return frames.operation(frames.target(type_name, name), method, arguments)


class Worker:
    """A task finishes in one call, which carries its writes and perhaps a claim of the next."""

    def __init__(self, name: str, terms: Terms, options: Options, trail: Trail | Stint) -> None:
        self.all_done = False
        #: Whether its set has been aborted or deleted.
        self.has_failed = False
        #: Seconds between renewals.
        self.period = terms.lease_millis / 3000
        self.pace = Pace(self.period)
        self.trail = trail
        #: The map and key that it asks to be sent when all tasks are done, and their value in a list if it came.
        self.final_read: tuple[str, ...] = ()
        self.final_value: list[Any] | None = None
        self.name = name
        #: Its loop runs in a `with` block over this. A signal can cut a `finally` short, but not an exit written in C.
        self.span = BytesIO()
        self._terms = terms
        self._count_and_job = (terms.count_of_tasks, *(() if terms.job is None else (digest_of(b"\3", terms.job),)))
        self._renewal: Request[Any] | None = None
        self._too_large: MusterError | None = None
        self._options = options._replace(step=None, sequence=0)
        self._number = int.from_bytes(os.urandom(8), "little", signed=True)
        #: Whether its last attempt succeeded.
        self._proven = False
        #: The tasks that it has yet to end. Never changed in place, as renewals read it.
        self._held: tuple[int, ...] = ()
        #: Those of its last grant that it must tell the set of before it begins them.
        self._to_announce: set[int] = set()
        #: The one that is ending, which is renewed meanwhile.
        self._ending: tuple[int, ...] = ()
        #: Whether its last task had been won or its lease had ended. A claim then says what it is to do.
        self._beaten = False
        self._grants = self._ended_grant = 0
        self._reported_grant = -1 if isinstance(trail, Stint) else 0
        self._leaves_at = None if terms.limit is None else monotonic() + terms.limit
        #: Whether a team's level takes it for a holder of parts.
        self._is_seated = False
        self._needs_handover = isinstance(trail, Stint)
        self._unsent = Unsent(self.period, partial(self._wait, "finish-all"), self.is_left)
        self._finishes_together = False
        self._owes_release = False

    def holders(self) -> list[Holder]:
        """What the renewals' thread must look after."""
        return [self, self._unsent] if self._terms.overlaps and self._terms.batch > 1 else [self]

    def next_index(self) -> Generator[Request[Any], Any, int | None]:
        """Returns the first task that it holds, after claiming if need be, or None if its loop is to end."""
        while not self.all_done and (self._beaten or not self._held):
            if self._grants and self._is_out_of_time():
                break
            self._is_seated = isinstance(self.trail, Stint)
            try:
                self._take((yield self._limited(self._wait("claim", *self._claim()))))
            except MusterError as error:
                self._note(error)
                raise
        if not (self.all_done or self._is_out_of_time()) and self._held[0] in self._to_announce:
            yield from self._announce()
        if self.all_done or self._is_out_of_time():  # The announcement may have taken any time.
            yield from self.send_unsent()
            return None
        return self._held[0]

    def _is_out_of_time(self) -> bool:
        return self._leaves_at is not None and monotonic() >= self._leaves_at

    def _limited(self, claim: Request[Any]) -> Request[Any]:
        if self._leaves_at is None:
            return claim
        claim.options = with_wait_limit(claim.options, self._leaves_at - monotonic())
        return claim.or_at_wait_limit(array("q"))

    def take_handover(self) -> Generator[Request[Any], Any, None]:
        """Once a team's level is done, reads what it leaves for the next, unless that came with the news."""
        if self.all_done and self._needs_handover and isinstance(self.trail, Stint):
            self._needs_handover = False
            handover, *self.final_value = self.final_value or [(yield self._request("read", "handover"))]
            self.trail.hand_over(handover)

    def _announce(self) -> Generator[Request[Any], Any, None]:
        """The attempt then counts even if the task kills this process at once."""
        try:
            yield self._request("change", "renew", self._number, array("q", self._held))
        except MusterError as error:
            if error.status in _CANCELLING:  # After any other, the body's own renewals say the same later.
                self._note(error)
                raise

    def begin_ending(self) -> None:
        """Sets the first task aside for `finish` or `fail`, one of which must follow."""
        self._ending, self._held = self._held[:1], self._held[1:]

    def finish(self, writes: list[bytes], claims: bool, leaves: bool = False) -> Generator[Request[Any], Any, None]:
        (index,) = self._ending
        leaves = leaves or self._is_out_of_time()
        self._proven = True
        self.trail.did(index)
        try:
            self.check()  # The body may have stopped early, and the set may have been reopened since.
            unsent, size = self._unsent, _size(writes)
            may_wait = self._finishes_together and bool(self._held) and unsent.may_wait()
            if not leaves and unsent.takes(size) and (may_wait or unsent.attempts):
                unsent.add(index, writes, size)
                if not may_wait:
                    yield from self.send_unsent()
            else:
                yield from self.send_unsent()
                yield from self._finish_alone(index, writes, claims and not leaves and not self._held, leaves)
        except MusterError as error:
            self._note(error)
            yield from self.fail(None)
            if error.status is Status.NO_ROOM:  # A node says so in place of FULL if an earlier copy may count.
                raise OutcomeUnknownError(Status.FULL, error.message) from None
            raise
        finally:
            self._ending = ()

    def _finish_alone(
        self, index: int, writes: list[bytes], claims: bool, leaves: bool
    ) -> Generator[Request[Any], Any, None]:
        overlap = (True,) if self._terms.overlaps and not leaves else ()
        if claims:
            self._grants += 1  # Its home may claim for it while the writes are made, even if its lease had ended.
        if leaves and self._is_seated:  # Before the level can end, so that the next does not wait for its parts.
            self._is_seated = False
            yield self._request("change", "vacate", self._number)

        def finishing(*given: object) -> Request[Any]:
            request = self._wait("finish", index, *overlap, *given, *(self._claim() if claims else ()))
            if claims and self._leaves_at is not None:
                request.options = with_wait_limit(request.options, self._leaves_at - monotonic())
            return request

        if _size(writes) <= _PART_BYTES:
            result = yield finishing(writes)
        else:
            result = yield from self._upload(index, _parts(writes), finishing)
        self._beaten = result is True or self._grants == self._ended_grant
        self._unsent.begin()
        if (claims and result is not True) or result is None:
            self._take(result)

    def send_unsent(self, leaves: bool = False) -> Generator[Request[Any], Any, None]:
        """They go together while that gets any through, and then one by one, so that each meets its own refusal."""
        unsent = self._unsent
        if not unsent.attempts:
            return
        bounded = self._within_lease if leaves else lambda request: request
        try:
            unsent.is_being_sent = True
            before = None
            while (left := len(unsent.attempts)) and left != before:
                before = left
                with suppress(DidNotHappenError):
                    self.all_done |= yield bounded(unsent.request())
            for index, writes in unsent.attempts.copy().items():
                result = yield bounded(self._wait("finish", index, True, writes))
                unsent.attempts.pop(index, None)
                unsent.was_beaten |= result is True
                self.all_done |= result is None
        except MusterError as error:
            unsent.attempts.clear()
            self._note(error)
            if error.status in (Status.FULL, Status.NO_ROOM):  # An earlier copy may count.
                raise OutcomeUnknownError(Status.FULL, error.message) from None
            raise
        finally:
            unsent.is_being_sent = False
        self._beaten = unsent.was_beaten or self._grants == self._ended_grant
        unsent.begin()

    def fail(self, error: Exception | None) -> Generator[Request[Any], Any, None]:
        """Gives back all its tasks. There is no error if the worker was only interrupted."""
        ending, self._ending, self._held, self._proven = self._ending, (), (), False
        self._is_seated = False
        yield from self._send_unsent_at_last()
        with suppress(MusterError):  # The lease then lapses, and the body's own error matters more.
            if self._too_large is not None:
                yield self._request("change", "abort", self._too_large.message)
            elif error is None or self._cancellation() is not None:
                yield self._about_lease("release")
            else:
                yield self._about_lease("fail", *ending, *_described(error))

    def refuse_as_too_large(self, reason: str) -> MusterError:
        """The attempt can no longer finish, even if its body goes on, and giving it back aborts the set."""
        self._too_large, self.has_failed = DidNotHappenError(Status.TOO_LARGE, reason), True
        return self._too_large

    def check(self) -> None:
        """Raises if a renewal has found that no attempt can count any more."""
        if (found := self._cancellation()) is not None:
            self._note(found)
            raise DidNotHappenError(found.status, found.message)

    def _cancellation(self) -> MusterError | None:
        error = self._renewal and self._renewal.error
        return error if isinstance(error, MusterError) and error.status in _CANCELLING else self._too_large

    def let_go(self) -> None:
        """Of the tasks that it has not begun to end, and of its parts. `hand_in` must follow."""
        self._owes_release |= bool(self._held) or (self._is_seated and not self.all_done and not self._ending)
        self._held, self._is_seated = (), False

    def hand_in(self) -> Generator[Request[Any], Any, None]:
        """Sends what it has finished, and gives back the rest. It may be repeated, even before it has ended."""
        yield from self._send_unsent_at_last()
        if self._owes_release:
            with suppress(MusterError):  # The lease then lapses.
                yield self._about_lease("release")
            self._owes_release = False

    def _send_unsent_at_last(self) -> Generator[Request[Any], Any, None]:
        count = len(self._unsent.attempts)
        try:
            yield from self.send_unsent(leaves=True)
        except MusterError as error:
            if error.status not in _CANCELLING:
                import logging

                message = "Up to %d finished tasks of %s have not got through, and may have to be done again: %s"
                logging.getLogger("muster").warning(message, count, self.name, error)

    def is_left(self) -> bool:
        return self.span.closed

    def ending(self) -> bytes | None:
        return TASKS_DONE if self.all_done else TASKS_FAILED if self.has_failed else None

    def holds_tasks(self) -> bool:
        return bool(self._held or self._ending) or self._is_seated

    def renewal_of_new_grant(self) -> bytes | None:
        """The operation, once for each grant. A team's worker has one at its start too, for its will."""
        if self._reported_grant == self._grants:
            return None
        self._reported_grant = self._grants
        return operation("tasks", self.name, "renew", (self._number, array("q", self._held)))

    def renewal(self) -> Request[Any] | None:
        """Any thread may ask. A worker that waits in `finish` learns only this way that its lease has ended."""
        grant, held = self._grants, self._ending + self._held + tuple(self._unsent.attempts.copy())
        # A body hears that its set has ended only from renewals, so they go on for it even without a lease.
        if not held or (grant == self._ended_grant and self._ending) or self._cancellation() is not None:
            return None

        def renewed(still_held: bool) -> None:
            if not still_held:
                self._ended_grant = grant

        request = self._renewal = self._request("change", "renew", self._number, array("q", held))
        request.options = Options(deadline=self.pace.deadline())
        return request.then(renewed)

    def abort(self, reason: str) -> Request[Any]:
        """Even if all tasks are done."""
        return self._request("change", "abort", _short(reason), True)

    def _note(self, error: MusterError) -> None:
        self.has_failed |= error.status in (Status.ABORTED, Status.DELETED)

    def _claim(self) -> tuple[object, ...]:
        terms = self._terms
        limits = terms.duplicates, terms.max_attempts, terms.holder, terms.lease_millis, terms.batch
        return *limits, self._proven, *self.trail.wishes(terms.batch), *self.final_read

    def _take(self, grant: Any) -> None:
        self._beaten = False
        self._held = ()
        if grant is None or isinstance(grant, list):
            self.final_value = grant
            self.all_done = True
        else:
            granted = grant.tolist()
            may_finish_together = granted[-1:] == [_MAY_FINISH_TOGETHER]
            granted = granted[:-1] if may_finish_together else granted
            self._finishes_together = may_finish_together and self._terms.overlaps
            self._unsent.begin()
            self._held = tuple(~task if task < 0 else task for task in granted)
            self._to_announce = {~task for task in granted if task < 0}
            self._grants += 1
            self.trail.granted(self._terms.batch, self._held)

    def _upload(
        self, index: int, parts: list[list[bytes]], finishing: Callable[..., Request[Any]]
    ) -> Generator[Request[Any], Any, Any]:
        """The parts are only in the home node's memory, so it begins again if it moves or is silent for long."""
        sizes = array("q", map(_size, parts))
        may_count = False
        try:
            while (upload := (yield from self._hold(index, sizes))) is not False:
                for place, part in enumerate(parts):
                    if not (yield self._wait("part", upload, place, part)):
                        break
                else:
                    result = yield finishing(upload, sizes, may_count)
                    if isinstance(result, str) and result == _MAY_COUNT:
                        may_count = True
                    elif result is not False:
                        return result
        except MusterError as error:
            if may_count and error.status is Status.FULL:
                raise OutcomeUnknownError(Status.FULL, error.message) from None
            raise
        return True

    def _hold(self, index: int, sizes: object) -> Generator[Request[Any], Any, object]:
        """Returns the upload's id once the home node has room for it, or False if the task has been won."""
        self._grants += 1  # It gets a lease, even if the last had ended, and renews that while it is in line.
        try:
            return (yield self._wait("hold", index, self._terms.holder, self._terms.lease_millis, sizes))
        except MusterError as error:
            self.has_failed |= error.status is Status.TOO_LARGE
            raise
        finally:
            self._grants += 1

    def _wait(self, method: str, *arguments: object) -> Request[Any]:
        """As a wait, it has no deadline for a frozen worker to wake up behind."""
        return self._request("wait", method, *self._count_and_job, self._number, *arguments)

    def _about_lease(self, method: str, *arguments: object) -> Request[Any]:
        return self._within_lease(self._request("change", method, self._number, *arguments))

    def _within_lease(self, request: Request[Any]) -> Request[Any]:
        """The worker waits no longer, and leaves the call to its client."""
        request.options, request.hands_in = Options(deadline=self._terms.lease_millis / 1000), True
        return request

    def _request(self, kind: Kind, method: str, *arguments: object) -> Request[Any]:
        request: Request[Any] = Request(kind, self._options, operation("tasks", self.name, method, arguments))
        request.object_name, request.effect = self.name, effect_of("tasks", method, arguments, kind)
        request.is_clients_own = True
        return request


def _described(error: Exception) -> tuple[str, bytes]:
    import traceback

    kind = type(error)
    trace = without_secrets("".join(traceback.format_exception(kind, error, error.__traceback__)))
    summary = "".join(traceback.format_exception_only(kind, error)).strip()
    return _short(summary), trace.encode(errors="backslashreplace")[-_MAX_TRACEBACK_BYTES:]


def _short(text: str) -> str:
    return without_secrets(text)[:_MAX_REASON_CHARACTERS].encode(errors="replace").decode()


def _size(writes: list[bytes]) -> int:
    return sum(map(len, writes)) + _HEAD_BYTES * (len(writes) + 1)


def _parts(writes: list[bytes]) -> list[list[bytes]]:
    parts: list[list[bytes]] = [[]]
    size = 0
    for write in writes:
        size += len(write)
        if parts[-1] and size > _PART_BYTES:
            parts.append([])
            size = len(write)
        parts[-1].append(write)
    return parts
