"""Notes the variables of the program's modules as each import ends, which shows what the program assigns later."""

from __future__ import annotations

import sys
from contextvars import ContextVar
from types import ModuleType

from ._typing import Any, Callable

_MOST_KEPT_BYTES = 1 << 14
_MOST_COPIED_ITEMS = 256
_ATOMS = frozenset([type(None), bool, int, float, str, bytes])

#: By module: its variables, and the id of each one's first value. Small values are kept, or their ids would recur.
first_values: dict[str, tuple[dict[str, Any], dict[str, tuple[int, object]]]] = {}
#: By module and name, each small dict, list and set of plain data, and a copy of it as its import left it.
first_contents: dict[str, dict[str, tuple[object, object]]] = {}
#: By module, the small values that had been assigned when the outermost import that brought it began.
assigned_before: dict[str, dict[tuple[str, str], object]] = {}
#: As an import begins or ends, it is given the name of the innermost module that is then being imported, if any is.
on_import: ContextVar[Callable[[str | None], None]] = ContextVar("who follows imports")


class Import:
    """Lives as long as the frame that runs a module's code. A wrapper would add a frame to its warnings."""

    def __init__(self, name: str, module: object, outer: str | None) -> None:
        self._name, self._module, self._outer = name, module, outer
        first_values.pop(name, None)
        first_contents.pop(name, None)
        before = assigned_before.get(outer or "")
        assigned_before[name] = (
            {key: _as_it_is(value) for key, value in assigned().items()} if before is None else before
        )
        if (follow := on_import.get(None)) is not None:
            follow(name)

    def __del__(self) -> None:
        if sys.meta_path is not None and sys.modules.get(self._name) is self._module:  # Or Python is ending.
            note(self._name, self._module)
            if (follow := on_import.get(None)) is not None:
                follow(self._outer)


def note(name: str, module: object) -> None:
    if type(module) is ModuleType and name.partition(".")[0] not in ("muster", "__main__", "__mp_main__"):
        data = data_in(vars(module))
        copies = [(key, value, plain_copy(value)) for key, value in data if type(value) in (dict, list, set)]
        first_contents[name] = {key: (value, copy) for key, value, copy in copies if copy is not ...}
        first_values[name] = vars(module), {key: (id(value), kept(value)) for key, value in data}


def data_in(variables: dict[str, Any]) -> list[tuple[str, object]]:
    return [
        (name, value)
        for name, value in list(variables.items())
        if not (callable(value) or type(value) is ModuleType or str(name).startswith("__"))
    ]


def assigned() -> dict[tuple[str, str], object]:
    """By module and name, the values that are not those of the import."""
    return {
        (module, name): value
        for module, (variables, first) in list(first_values.items())
        for name, value in data_in(variables)
        if name not in first or first[name][0] != id(value) or is_changed_in_place(module, name, value)
    }


def is_changed_in_place(module: str, name: str, value: object) -> bool:
    first, copy = first_contents.get(module, {}).get(name, (..., ...))
    return value is first and not are_equal(value, copy)


def are_equal(one: object, other: object) -> bool:
    try:
        return bool(one == other)
    except Exception:  # An array has been put into it.
        return False


def plain_copy(value: object) -> object:
    """An ellipsis for anything but a little plain data."""
    left = _MOST_COPIED_ITEMS

    def copy(part: Any) -> Any:
        nonlocal left
        if type(part) in _ATOMS:
            return part
        left -= len(part) if type(part) in (dict, list, set, tuple) else left + 1
        if left < 0:
            raise OverflowError
        return (
            {copy(key): copy(each) for key, each in part.items()} if type(part) is dict else type(part)(map(copy, part))
        )

    try:
        return copy(value)
    except (OverflowError, RuntimeError):
        return ...


def _as_it_is(value: object) -> object:
    return plain_copy(value) if type(value) in (dict, list, set) else kept(value)


def kept(value: object) -> object:
    """An ellipsis stands for one that may be large."""
    is_small = type(value).__module__ in ("builtins", "pathlib", "decimal") and sys.getsizeof(value) < _MOST_KEPT_BYTES
    return value if is_small else ...
