"""Carries to calls what their driver has assigned to its modules' variables, and to its decimal context.

A module's own state stays behind, since only half of it might arrive, such as a flag without its connection.
"""

from __future__ import annotations

import logging
import pickle
import sys
from collections.abc import Iterator
from contextlib import suppress
from types import SimpleNamespace
from typing import Any, NamedTuple

from .._module_variables import assigned, assigned_before, data_in, first_values, on_import
from .own_state import OwnState

_MOST_BYTES = 16 << 10
_ABSENT = object()
_OF_DECIMALS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"

#: A module's name and a variable's.
Key = tuple[str, str]
#: Pickles of variables. Under None are the present ones, and under a module's name those that its import saw.
Values = dict[Any, dict[Key, bytes]]


class _Look(NamedTuple):
    #: Comparing these with the modules runs no Python code for each variable.
    modules: list[dict[str, Any]]
    lengths: list[int]
    tables: list[dict[str, Any]]
    names: list[str]
    ids: list[int]
    present: dict[Key, object]
    at_imports: Values

    def is_current(self) -> bool:
        return (
            len(first_values) == len(self.modules)
            and list(map(len, self.modules)) == self.lengths
            and list(map(id, map(dict.get, self.tables, self.names))) == self.ids
        )


class Assignments:
    """The driver's side."""

    def __init__(self) -> None:
        self._look = _Look([], [], [], [], [], {}, {})
        self._states: dict[str, OwnState] = {}
        self._reported: set[Key] = set()

    def packed(self) -> bytes:
        """It is empty for most programs. A value may have changed in place, so each call pickles it."""
        if not (look := self._look).is_current():
            look = self._look = self._look_again()
        decimals = _decimal_context()
        if not (look.present or look.at_imports or decimals):
            return b""
        return pickle.dumps(({**look.at_imports, None: dict(self._pickles(look.present))}, decimals), 5)

    def _look_again(self) -> _Look:
        modules = {module: variables for module, (variables, _) in list(first_values.items())}
        places = [
            (variables, name, id(value))
            for module, variables in modules.items()
            for name, value in data_in(variables)
            if module not in self._states or name not in self._states[module].names
        ]
        lengths, found = list(map(len, modules.values())), assigned()
        present = {key: found[key] for key, _ in self._pickles(found)}
        earlier = {module: dict(self._pickles(assigned_before.get(module, {}))) for module in modules}
        at_imports = earlier if present or any(earlier.values()) else {}
        tables, names, ids = ([place[index] for place in places] for index in range(3))
        return _Look(list(modules.values()), lengths, tables, names, ids, present, at_imports)  # type: ignore[arg-type]

    def _pickles(self, values: dict[Key, object]) -> Iterator[tuple[Key, bytes]]:
        pickles = {}
        for key, value in values.items():
            module, name = key
            state = self._states.get(module) or self._states.setdefault(module, OwnState(module))
            if value is not ... and name not in state.names:
                pickles[key] = _small_pickle(value)
                if not pickles[key]:
                    state.note_left_out(name)
                    self._report(key, "it is large, cannot be pickled, or has a class of the script's")
        for key in values:
            if key[1] not in self._states[key[0]].names and pickles.get(key):
                yield key, pickles[key]
            elif values[key] is not ... and not key[1].startswith("_"):
                self._report(key, "it seems to be state that each process builds for itself")

    def _report(self, key: Key, reason: str) -> None:
        if key not in self._reported:
            self._reported.add(key)
            advice = "If they need it, pass it as an argument, or set it in each call"
            message = "The driver has changed %s.%s, which its calls will not see, since %s. %s"
            logging.getLogger("muster").warning(message, *key, reason, advice)


def _small_pickle(value: object) -> bytes:
    """Empty if there is none."""
    stream = bytearray()

    def write(data: bytes) -> None:
        if len(stream) + memoryview(data).nbytes > _MOST_BYTES:
            raise OverflowError
        stream.extend(data)

    with suppress(Exception):
        pickle.dump(value, SimpleNamespace(write=write), 5)
        return b"" if b"__main__" in stream else bytes(stream)
    return b""


def _decimal_context() -> dict[str, Any]:
    """Empty if it is as Python makes it."""
    decimal: Any = sys.modules.get("decimal")
    if not hasattr(decimal, "getcontext"):
        return {}
    context = decimal.getcontext()
    fields = [getattr(context, name) for name in _OF_DECIMALS]
    if fields == [28, "ROUND_HALF_EVEN", -999999, 999999, 1, 0] and context.traps == decimal.DefaultContext.traps:
        return {}
    return {**dict(zip(_OF_DECIMALS, fields)), "traps": [signal for signal, is_set in context.traps.items() if is_set]}


class Assigner:
    """The worker's side. It imports no module for the sake of its variables, but waits until a call does."""

    def __init__(self) -> None:
        self._packed = b""
        self._values: Values = {}
        self._decimals: dict[str, Any] = {}
        #: For each variable that it has assigned, the pickle and the worker's own value.
        self._assigned: dict[Key, tuple[bytes, object]] = {}
        self._is_assigning = False

    def begin(self, packed: bytes) -> None:
        if packed != self._packed:
            self._values, decimals = pickle.loads(packed) if packed else ({}, {})
            if decimals != self._decimals:
                import decimal

                decimal.setcontext(decimal.Context(**decimals))
            self._packed, self._decimals = packed, decimals
            on_import.set(self._follow)
        self.assign()

    def assign(self, importing: str | None = None) -> None:
        """Gives the imported modules the values that the driver's had, at the call or else at a module's import."""
        if self._is_assigning or not (self._values or self._assigned):
            return
        wanted = self._values.get(importing if importing in self._values else None, {})
        try:
            self._is_assigning = True
            for module, name in self._assigned.keys() - wanted.keys():
                variables, (_, own) = first_values.get(module, ({}, {}))[0], self._assigned.pop((module, name))
                variables.pop(name, None) if own is _ABSENT else variables.update({name: own})
            for (module, name), pickled in wanted.items():
                variables = first_values.get(module, ({}, {}))[0]
                had, own = self._assigned.get((module, name), (b"", variables.get(name, _ABSENT)))
                if variables and had != pickled:
                    variables[name] = pickle.loads(pickled)
                    self._assigned[module, name] = pickled, own
        finally:
            self._is_assigning = False

    def _follow(self, importing: str | None) -> None:
        with suppress(Exception):  # It is met again before the call has an outcome.
            self.assign(importing)
