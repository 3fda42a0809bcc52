"""Reads what a worker has sent without running any code that it names."""

from __future__ import annotations

import io
import pickle
import sys
from contextlib import suppress
from typing import Any, Callable, TypeVar

from .._errors import Status

F = TypeVar("F", bound=Callable[..., Any])

_MARK = "_muster_gives_plain_data"


def gives_plain_data(function: F) -> F:
    """Marks a function whose results are None or bytes. The driver takes nothing else from its calls, but errors."""
    setattr(function, _MARK, True)
    return function


def is_marked(function: object) -> bool:
    return getattr(function, _MARK, False) is True


class _Data(pickle.Unpickler):
    """With no class or function to call, it can build only numbers, texts and containers."""

    def find_class(self, module: str, name: str) -> Any:
        raise pickle.UnpicklingError(f"a worker has sent {module}.{name} where only plain data may stand")


class _Error(_Data):
    #: The first built-in class that the error's own derives from.
    base: type[BaseException] = RuntimeError

    def find_class(self, module: str, name: str) -> Any:
        kind = vars(sys.modules[module]).get(name) if module in sys.modules else None
        is_error = isinstance(kind, type) and issubclass(kind, BaseException)
        if kind is Status or (is_error and kind.__module__.partition(".")[0] in ("builtins", "muster")):
            return lambda *arguments: kind(*arguments)  # type: ignore[misc]  # Given the class, a pickle could change it.
        if isinstance(kind, type) and is_error:
            self.base = next(own for own in kind.__mro__ if own.__module__ == "builtins")
        return super().find_class(module, name)


def data_in(pickled: bytes | memoryview) -> Any:
    return _Data(io.BytesIO(pickled)).load()


def error_in(pickled: bytes | memoryview, traceback: str) -> BaseException:
    """Another library's error becomes the built-in one that it derives from."""
    reader, last_line = _Error(io.BytesIO(pickled)), traceback.rstrip().rpartition("\n")[2]
    with suppress(Exception):
        if isinstance(error := reader.load(), BaseException):
            return error
    with suppress(TypeError):  # Some need further arguments.
        return reader.base(last_line)
    return RuntimeError(last_line)
