"""Tells a module's state, which each process builds for itself, from its settings, by the code that assigns them."""

from __future__ import annotations

import dis
import sys
from collections.abc import Iterator
from contextlib import suppress
from types import CodeType
from typing import Any

from .._import_witness import spec_of
from .._module_variables import first_contents, first_values
from .swaps import codes_in, functions_among

_CHANGES = frozenset(["STORE_SUBSCR", "DELETE_SUBSCR", "STORE_SLICE"])
_METHODS = frozenset(
    ["add", "append", "clear", "discard", "extend", "insert", "pop", "popitem", "remove", "setdefault", "update"]
)


class OwnState:
    def __init__(self, module: str) -> None:
        #: Those that the module's functions assign, unless these are plain setters, or that any function first tests.
        self.names: set[str] = set()
        #: Those whose contents the module's functions may change, or that any function may test and change.
        self.containers: set[str] = set()
        #: The names that each function assigns.
        self._groups: list[set[str]] = []
        for code in _functions_of(module):
            steps = list(dis.get_instructions(code))
            stored, is_setter = _named_by(steps, "STORE_GLOBAL"), not any("CALL" in each.opname for each in steps)
            self._groups.append(stored)
            self.containers |= _named_by(steps, "LOAD_GLOBAL") if _changes_contents(code, steps) else set()
            self.names |= stored & _named_by(steps, "LOAD_GLOBAL") if is_setter else stored
            self.names |= {step.argval for last, step in zip(steps, steps[1:]) if last.argval is True} & stored
        for code in _functions_of_users(module):
            steps = list(dis.get_instructions(code))
            stores = {step.argval: step.offset for step in steps if step.opname == "STORE_ATTR"}
            tested = [step for step in steps if step.opname == "LOAD_ATTR" and step.offset < stores.get(step.argval, 0)]
            self.names |= {step.argval for last, step in zip(steps, steps[1:]) if step in tested and _is_global(last)}
            self._groups.append(set(stores))
            if _changes_contents(code, steps) and ("get" in code.co_names or _named_by(steps, "CONTAINS_OP")):
                self.containers.update(code.co_names)

    def note_left_out(self, name: str) -> None:
        """What is assigned together with a value that cannot travel would be only half of something."""
        self.names.update(*(group for group in self._groups if name in group))


def _named_by(steps: list[dis.Instruction], operation: str) -> set[str]:
    return {step.argval for step in steps if step.opname == operation}


def _changes_contents(code: CodeType, steps: list[dis.Instruction]) -> bool:
    return any(step.opname in _CHANGES for step in steps) or not _METHODS.isdisjoint(code.co_names)


def _is_global(step: dis.Instruction) -> bool:
    """As opposed to an argument, as in `config.rate = arguments.rate`."""
    return step.opname in ("LOAD_GLOBAL", "LOAD_ATTR")


def _functions_of(module: str) -> list[CodeType]:
    spec: Any = spec_of(sys.modules.get(module))
    with suppress(Exception):  # Its file may have gone, and then no worker imports it.
        return list(codes_in(spec.loader.get_code(module)))[1:]
    return []


def _functions_of_users(module: str) -> Iterator[CodeType]:
    """Of the script, and of the modules that have this one, its package or one of its containers in a variable."""
    ids = {id(sys.modules.get(name)) for name in (module, module.partition(".")[0])}
    ids.update(id(container) for container, _ in first_contents.get(module, {}).values())
    for code in functions_among(vars(sys.modules["__main__"]).values(), "__main__"):
        yield from codes_in(code)
    for user, (variables, _) in list(first_values.items()):
        if user != module and not ids.isdisjoint(map(id, list(variables.values()))):
            yield from _functions_of(user)
