"""The `with` blocks over a queue's item and a semaphore's permits."""

from __future__ import annotations

import os
import weakref
from collections.abc import Coroutine, Generator
from contextlib import suppress
from functools import partial, wraps
from types import CoroutineType

from ._engine.request import Options, Request
from ._errors import MusterError
from ._handle import Asyncio, Blocking, Handle, Target
from ._typing import TYPE_CHECKING, Any, Callable, Generic, cast

if TYPE_CHECKING:
    from typing import overload

    from typing_extensions import Concatenate, ParamSpec

    P = ParamSpec("P")

#: A block that is raising waits no longer for its release, since the lease expires anyway.
_HASTY = Options(deadline=1.0)


class Block:
    """Knows that a `with` statement is over even if a signal's exception cut its `__exit__` short.

    The statement looks up `__exit__` before it calls `__enter__`, and alone holds what it found until it ends.
    """

    looked_up: Callable[[], object] | None = None
    _entered: Callable[[], object] | None = None

    def enter(self) -> None:
        if self.looked_up is not None and self.looked_up() is not None:
            self._entered = self.looked_up

    def is_over(self) -> bool:
        return self._entered is not None and self._entered() is None


class _WatchedExit:
    def __init__(self, method: Callable[..., None]) -> None:
        self._method = method

    def __get__(self, delivery: Delivery | None, _owner: object = None) -> Callable[..., None]:
        if delivery is None:
            return self._method
        bound = partial(self._method, delivery)
        delivery._block.looked_up = weakref.ref(bound)
        return bound


class Delivery:
    """Something that is held under a lease. Use it in a `with` block, or pass `lease` to its object's methods."""

    def __init__(self, source: Target[Any], lease: int | None, value: Any) -> None:
        #: The lease's number, or None if nothing came within the wait limit.
        self.lease = lease
        #: What a block gets: a queue's item, or a semaphore's lease.
        self.value = value
        self._source = source
        self._pid = os.getpid()
        self._blocks = True
        self._block = Block()

    def __enter__(self) -> Any:
        if not self._blocks:
            raise TypeError("enter what an AsyncClient holds with `async with`")
        self._block.enter()
        return self.value

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if self._is_own():
            with suppress(*([] if error is None else [MusterError])):
                self._end(error)

    if not TYPE_CHECKING:
        __exit__ = _WatchedExit(__exit__)

    async def __aenter__(self) -> Any:
        if self._blocks:
            raise TypeError("enter what a Client holds with `with`")
        return self.value

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if self._is_own():
            with suppress(*([] if error is None else [MusterError])):
                await self._end(error)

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

    async def _await(self, coming: Coroutine[Any, Any, Delivery]) -> Delivery:
        self._delivery = await coming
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
