"""Lets one definition of a method serve the blocking client, the asyncio one and their chains."""

from __future__ import annotations

from collections.abc import Iterable
from functools import wraps

from ._engine.effect import effect_of
from ._engine.request import Kind, Options, Request
from ._typing import TYPE_CHECKING, Any, Callable, Generic, Protocol, TypeVar, cast
from ._wire import frames

if TYPE_CHECKING:
    from collections.abc import Coroutine
    from typing import overload

    from typing_extensions import Concatenate, ParamSpec

    P = ParamSpec("P")

_LONGEST_SECONDS = 50 * 365 * 86400.0


class Blocking:
    """In a type such as `Counter[Blocking]`: methods return their results."""


class Asyncio:
    """In a type such as `Counter[Asyncio]`: methods return coroutines."""


class Chained:
    """In a type such as `Counter[Chained]`: methods add calls to a chain, and return `Pending` results."""


Form = TypeVar("Form", Blocking, Asyncio, Chained)
T = TypeVar("T")


class Pending(Generic[T]):
    """The result that a chain's call will have."""

    def __init__(self, outcome: Callable[[], T]) -> None:
        self._outcome = outcome

    def result(self) -> T:
        """Returns it once the chain has ended. A call that has none raises what the chain did."""
        return self._outcome()


class Runner(Protocol):
    """Where a handle's requests go."""

    def run(self, request: Request[Any]) -> Any: ...


class Handle(Generic[Form]):
    """Anything that has `remote` methods."""

    def __init__(self, runner: Runner, options: Options) -> None:
        self._runner = runner
        self._options = options


class Target(Handle[Form]):
    """A handle on one object."""

    def __init__(self, parent: Handle[Any], type_name: str, name: str) -> None:
        super().__init__(parent._runner, parent._options)
        self._target = frames.target(type_name, name)
        self._system = type_name.startswith("$")
        self.type = type_name
        self.name = name

    def __repr__(self) -> str:
        return f"<muster {self.type} {self.name!r}>"

    def _request(self, kind: Kind, method: str, *arguments: object, limit: float | None = None) -> Request[Any]:
        options = self._options if limit is None else with_wait_limit(self._options, limit)
        request: Request[Any] = Request(kind, options, frames.operation(self._target, method, arguments), self._system)
        request.object_name, request.type_and_method = self.name, (self.type, method)
        request.effect = effect_of(self.type, method, arguments, kind)
        request.arguments = arguments
        return request


if TYPE_CHECKING:

    class Method(Generic[P, T]):
        @overload
        def __get__(self, handle: Handle[Blocking], owner: object) -> Callable[P, T]: ...
        @overload
        def __get__(self, handle: Handle[Asyncio], owner: object) -> Callable[P, Coroutine[Any, Any, T]]: ...
        @overload
        def __get__(self, handle: Handle[Chained], owner: object) -> Callable[P, Pending[T]]: ...
        def __get__(self, handle: object, owner: object) -> object: ...


def remote(describe: Callable[Concatenate[Any, P], Request[T]]) -> Method[P, T]:
    """Turns a method that describes a request into one that hands it to the handle's runner."""

    @wraps(describe)
    def run(handle: Handle[Any], /, *arguments: P.args, **keywords: P.kwargs) -> Any:
        return handle._runner.run(describe(handle, *arguments, **keywords))

    return cast("Method[P, T]", run)


def _plain(seconds: float) -> float:
    """Arithmetic in one of NumPy's narrow types would wrap or round. The sign refuses text."""
    return float(+seconds)


def checked_deadline(seconds: float) -> float:
    if not seconds > 0:
        raise ValueError(f"a deadline must be positive, not {seconds}")
    return min(_plain(seconds), _LONGEST_SECONDS)


def with_wait_limit(options: Options, seconds: float) -> Options:
    return options._replace(wait_limit=min(max(0.0, _plain(seconds)), _LONGEST_SECONDS))


def millis(seconds: float | None) -> int | None:
    """Rounds down, as the Java client does, but does not take 0.29 for 0.28999."""
    return None if seconds is None else round(_plain(seconds) * 1_000_000) // 1000


def several(values: Iterable[object]) -> Iterable[object]:
    """Refuses a single value, which would be taken apart into letters or bytes.

    A set's order differs in each process, and a named worker's rerun must make the same bytes.
    """
    if isinstance(values, (str, bytes, bytearray, memoryview)):
        raise TypeError(f"this takes several values, such as a list, and not one {type(values).__name__}")
    if isinstance(values, (set, frozenset)):
        return sorted(values, key=lambda value: (type(value).__name__, value != value, value))
    return values


def given(argument: object) -> tuple[object, ...]:
    """An optional argument is left out rather than sent as null, so that every client makes the same bytes."""
    return () if argument is None else (argument,)
