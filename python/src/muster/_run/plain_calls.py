"""Pickles a run of small calls quickly. A function that goes by value takes most of the time, and seldom changes."""

from __future__ import annotations

import pickle
import sys
from operator import is_
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from .pickling import Pickle, SharedPickler

_NUMBERS = frozenset([type(None), bool, int, float, complex])
_LONGEST_TEXT = 1024


class _Pickled:
    """Loads as what its bytes hold."""

    def __init__(self, data: bytes) -> None:
        self._reduced = pickle.loads, (data,)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced


class PlainCalls:
    """It serves only functions and arguments that cannot change in place, so each call still gets them as they are."""

    def __init__(self) -> None:
        #: The last function's code, the globals that it may name, all that its pickle depends on, and that pickle.
        self._latest: tuple[object, list[str], list[object], _Pickled | None] = None, [], [], None
        #: How many there were then. A function's pickle lists the imported submodules that it may use.
        self._modules = 0

    def pickle(
        self, function: object, arguments: tuple[Any, ...], keywords: dict[str, Any], most: int
    ) -> Pickle | None:
        """None for a call that is not plain, or takes more than `most` bytes."""
        if not (all(map(_is_atom, arguments)) and all(map(_is_atom, keywords.values()))):
            return None
        stand_in = (
            self._stand_in_for(function) if type(function) is FunctionType else _is_builtin(function) and function
        )
        stream = pickle.dumps((stand_in, arguments, keywords), 5) if stand_in else None
        return Pickle([stream], {}, [], [], {}) if stream and len(stream) < most else None

    def _stand_in_for(self, function: FunctionType) -> _Pickled | None:
        code, names, earlier, pickled = self._latest
        if code is not function.__code__:
            code, names, earlier = function.__code__, _names_in(function.__code__), []
        try:
            parts = _parts_of(function, names)
        except (ValueError, NameError):  # A cell is empty, or an annotation cannot be evaluated yet.
            return None
        if len(parts) != len(earlier) or not all(map(is_, parts, earlier)) or self._modules != len(sys.modules):
            self._modules, pickled = len(sys.modules), None
            if not all(map(_is_settled, parts[2:])):
                return None  # Nor may it keep such values alive.
            made = SharedPickler().pickle(function, large_bytes=sys.maxsize)
            self._latest = code, names, parts, (pickled := _Pickled(made.parts[0]))
        return pickled


def _names_in(code: CodeType) -> list[str]:
    inner = [name for each in code.co_consts if isinstance(each, CodeType) for name in _names_in(each)]
    return [*code.co_names, *inner, "__name__", "__package__", "__path__", "__file__"]


def _parts_of(function: FunctionType, names: list[str]) -> list[object]:
    """It begins with the function and its code, and the rest are values that a call can see."""
    found_by_name = getattr(sys.modules.get(function.__module__), function.__name__, None) is function
    parts = [function, function.__code__, found_by_name, *cloudpickle.list_registry_pickle_by_value()]
    parts += function.__name__, function.__qualname__, function.__module__, function.__doc__, function.__defaults__
    parts += [function.__globals__.get(name, ...) for name in names]
    parts += [cell.cell_contents for cell in function.__closure__ or ()]
    for table in function.__annotations__, function.__kwdefaults__, function.__dict__:
        parts += (..., *table, *table.values()) if table else (...,)
    return parts


def _is_atom(value: Any) -> bool:
    kind = type(value)
    return kind in _NUMBERS or (kind in (str, bytes) and len(value) <= _LONGEST_TEXT)


def _is_builtin(value: object) -> bool:
    """A built-in method, unlike a function, has an object that may change."""
    return type(value) is BuiltinFunctionType and type(value.__self__) is ModuleType


def _is_settled(value: Any) -> bool:
    if type(value) is tuple:
        return all(map(_is_settled, value))
    if type(value) is ModuleType:
        is_imported = sys.modules.get(value.__name__) is value and value.__name__ != "__main__"
        return is_imported and not cloudpickle.list_registry_pickle_by_value()
    is_builtin_class = type(value) is type and getattr(sys.modules["builtins"], value.__name__, None) is value
    return value is ... or _is_atom(value) or _is_builtin(value) or is_builtin_class
