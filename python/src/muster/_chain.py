"""Several calls of a named client that its node makes one after another."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial

from ._engine.effect import READS, footprint_of
from ._engine.request import WAITS, Options, Request
from ._errors import DidNotHappenError, MusterError, OutcomeUnknownError, Status
from ._handle import Chained, Pending, Runner
from ._objects import Objects
from ._typing import Any, TypeVar, cast

T = TypeVar("T")


class Chain(Objects[Chained]):
    """Gives out handles whose methods add calls to the chain."""

    def side_by_side(self) -> AbstractContextManager[None]:
        """The calls in this block run at once, in any order, when the chain's earlier calls have succeeded.

        The chain goes on when all have. One may fail while the others take effect. None may wait.
        """
        return cast("Links", self._runner).side_by_side()


class Links:
    """Collects a chain's requests, makes of them the one that the engine gets, and gives each its outcome."""

    def __init__(self, options: Options) -> None:
        if options.step is not None or options.sequence:
            raise RuntimeError("a chain is numbered in program order, and takes no step key or number")
        self._options = options
        self._links: list[Request[Any]] = []
        self._whole: Request[Any] | None = None
        self._ended = False
        self._failure: MusterError | None = None
        self._side_by_side = False

    def __reduce__(self) -> str:
        raise TypeError("a chain and its handles cannot be pickled: calls added to a copy would never be sent")

    def run(self, request: Request[T]) -> Pending[T]:
        if self._ended:
            raise RuntimeError("the chain has ended: its handles are of no further use")
        if request.system or request.kind == "unrecorded" or not request.options.records_reads:
            raise RuntimeError("only recorded calls to objects can be in a chain")
        if request.options != self._options:
            raise RuntimeError("a chain's calls share the deadline and wait limit that are set on the chain")
        if self._side_by_side and request.kind in WAITS:
            raise RuntimeError("a call that waits cannot run side by side with others")
        self._links.append(request)
        return Pending(partial(self._outcome_of, len(self._links) - 1))

    @contextmanager
    def side_by_side(self) -> Iterator[None]:
        first, inside, self._side_by_side = len(self._links), self._side_by_side, True
        try:
            yield
        finally:
            self._side_by_side = inside
            for link in self._links[first:-1]:
                link.beside_next = True

    def as_request(self) -> Request[Any]:
        self._ended = True
        if not self._links:
            raise RuntimeError("a chain needs at least one call")
        self._keep_each_objects_order()
        self._whole = Request("wait" if any(link.kind == "wait" for link in self._links) else "change", self._options)
        self._whole.links = tuple(self._links)
        return self._whole

    def _keep_each_objects_order(self) -> None:
        """An object's reads stay in order with its changes, and so do changes whose order matters.

        A deployed method that is given to `call` may be either.
        """
        read: set[str] = set()
        changed: dict[str, dict[object, object]] = {}
        for place, link in enumerate(self._links):
            name, changes = link.object_name, link.effect not in READS
            reads = not changes or link.effect == "unknown"
            before = self._links[place - 1]
            key, family = footprint_of(*link.type_and_method, link.arguments)
            families = changed.get(name, {})
            met = families.values() if key is None else [families[each] for each in (key, None) if each in families]
            clashes = changes and (name in read or any(family is None or each != family for each in met))
            if place and (not before.beside_next or clashes or (reads and name in changed)):
                before.beside_next = False
                read.clear()
                changed.clear()
            if reads:
                read.add(name)
            if changes:
                changed.setdefault(name, {})[key] = family

    def cancel(self, error: BaseException) -> None:
        self._ended = True
        self._failure = DidNotHappenError(Status.NOT_SENT, f"the chain was not sent: {error!r}")

    def _outcome_of(self, place: int) -> Any:
        """Worked out when it is asked for, so that no signal can land between a chain's outcome and its caller."""
        whole = self._whole
        if not self._ended:
            raise RuntimeError("a chain's calls have no results until its block has ended")
        if whole is None:
            raise self._failure or DidNotHappenError(Status.NOT_SENT, "the chain was not sent")
        link, progress = self._links[place], whole.progress
        answer = None if progress is None else progress.answers.get(place)
        if answer is not None and not answer.status:
            link.finish(answer.value, None)
        elif isinstance(whole.error, MusterError):
            raise whole.error
        elif whole.error is not None:
            raise DidNotHappenError(Status.NOT_SENT, f"the chain was not sent: {whole.error}")
        else:
            raise OutcomeUnknownError(Status.NO_ANSWER, "the chain has no outcome: it was given up")
        return link.outcome()


class ChainBlock:
    """Sends its chain as the last thing that it does: a signal that lands any earlier leaves it to be repeated."""

    def __init__(self, runner: Runner, options: Options) -> None:
        self._runner = runner
        self._links = Links(options)
        self._chain = Chain(self._links, options)


class BlockingChainBlock(ChainBlock):
    def __enter__(self) -> Chain:
        return self._chain

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if error is None:
            self._runner.run(self._links.as_request())
        else:
            self._links.cancel(error)


class AsyncChainBlock(ChainBlock):
    async def __aenter__(self) -> Chain:
        return self._chain

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if error is None:
            await self._runner.run(self._links.as_request())
        else:
            self._links.cancel(error)
