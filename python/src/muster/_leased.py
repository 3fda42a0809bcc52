"""The `with` blocks over a queue's item and a semaphore's permits."""

from __future__ import annotations

import os
import sys
import weakref
from collections.abc import Coroutine, Generator
from functools import partial, wraps
from types import CoroutineType, FrameType

from ._engine.request import Options, Request
from ._errors import MusterError
from ._handle import Asyncio, Blocking, Handle, Target
from ._typing import TYPE_CHECKING, Any, Callable, Generic, cast

if TYPE_CHECKING:
    from typing import overload

    from typing_extensions import Concatenate, ParamSpec

    P = ParamSpec("P")

#: A block that is raising waits no longer for its release, which its client then sees through.
_HASTY = Options(deadline=1.0)


class Custody:
    """Knows that nobody will end a lease, even if a signal's exception has cut `__enter__` or `__exit__` short."""

    #: A `with` statement looks up its exit before it enters, and alone holds what it found until it ends.
    statement: Callable[[], object] | None = None
    #: Whether its holder has read the delivery, and so may keep the lease without that.
    is_known = False

    def is_over(self, delivery: Callable[[], object]) -> bool:
        if self.statement is not None:
            return self.statement() is None
        return not self.is_known and delivery() is None


class _WatchedExit:
    def __init__(self, method: Callable[..., Any]) -> None:
        self._method = method

    def __get__(self, manager: Delivery | ComingDelivery | None, _owner: object = None) -> Callable[..., Any]:
        if manager is None:
            return self._method
        bound = partial(self._method, manager)
        if _begins_block(sys._getframe(1)):
            manager._custody.statement = weakref.ref(bound)
        return bound


def _begins_block(frame: FrameType) -> bool:
    from opcode import opname

    instruction = opname[frame.f_code.co_code[frame.f_lasti]]
    return instruction.endswith("_WITH") or instruction == "LOAD_SPECIAL"


class Delivery:
    """Something that is held under a lease. Use it in a `with` block, or pass `lease` to its object's methods."""

    #: Another thread or task than its user may have received it.
    _on_use: Callable[[], None] | None = None

    def __init__(self, source: Target[Any], lease: int | None, value: Any) -> None:
        self._lease = lease
        self._value = value
        self._source = source
        self._pid = os.getpid()
        self._blocks = True
        self._custody = Custody()

    @property
    def lease(self) -> int | None:
        """The lease's number, or None if nothing came within the wait limit."""
        self._custody.is_known = True
        return self._lease

    @property
    def value(self) -> Any:
        """What a block gets: a queue's item, or a semaphore's lease."""
        if self._on_use is not None:
            self._on_use()
        self._custody.is_known = True
        return self._value

    def __enter__(self) -> Any:
        if not self._blocks:
            raise TypeError("enter what an AsyncClient holds with `async with`")
        return self.value

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        """Nothing may run after its confirm, or a signal there would pass for one that gave the confirm up."""
        try:
            if self._is_own():
                self._end(error)
        except MusterError:
            if error is None:
                raise

    async def __aenter__(self) -> Any:
        if self._blocks:
            raise TypeError("enter what a Client holds with `with`")
        return self.value

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        try:
            if self._is_own():
                await self._end(error)
        except MusterError:
            if error is None:
                raise

    if not TYPE_CHECKING:
        __exit__, __aexit__ = _WatchedExit(__exit__), _WatchedExit(__aexit__)

    def _is_own(self) -> bool:
        """A forked child leaves its parent's block too, when it exits."""
        return self.lease is not None and self._pid == os.getpid()

    def _end(self, error: BaseException | None) -> Any:
        source = self._source
        method = "confirm" if error is None and source.type == "queue" else "release"
        request = source._request("change", method, self.lease)
        if error is not None:
            request.options = _HASTY
        return source._runner.run(request)


class ComingDelivery(Coroutine[Any, Any, Delivery]):
    """A coroutine that `async with` can also enter."""

    def __init__(self, coming: Coroutine[Any, Any, Delivery]) -> None:
        self._coming = self._await(coming)
        self._custody = Custody()

    def __await__(self) -> Generator[Any, Any, Delivery]:
        return self._coming.__await__()

    def send(self, value: Any) -> Any:
        return self._coming.send(value)

    def throw(self, *error: Any) -> Any:
        return self._coming.throw(*error)

    def close(self) -> None:
        self._coming.close()

    async def __aenter__(self) -> Any:
        return (await self._coming).value

    async def __aexit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        await self._delivery.__aexit__(kind, error, traceback)

    if not TYPE_CHECKING:
        __aexit__ = _WatchedExit(__aexit__)

    async def _await(self, coming: Coroutine[Any, Any, Delivery]) -> Delivery:
        self._delivery = await coming
        self._delivery._custody.statement = self._custody.statement
        self._delivery._blocks = False
        return self._delivery


if TYPE_CHECKING:

    class LeasingMethod(Generic[P]):
        @overload
        def __get__(self, handle: Handle[Blocking], owner: object) -> Callable[P, Delivery]: ...
        @overload
        def __get__(self, handle: Handle[Asyncio], owner: object) -> Callable[P, ComingDelivery]: ...
        def __get__(self, handle: object, owner: object) -> object: ...


def leased(describe: Callable[Concatenate[Any, P], Request[Delivery]]) -> LeasingMethod[P]:
    """As `remote`, for a method whose result a block can enter."""

    @wraps(describe)
    def run(handle: Handle[Any], /, *arguments: P.args, **keywords: P.kwargs) -> Any:
        outcome = handle._runner.run(describe(handle, *arguments, **keywords))
        return ComingDelivery(outcome) if outcome.__class__ is CoroutineType else outcome

    return cast("LeasingMethod[P]", run)
