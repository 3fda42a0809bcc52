"""Carries to calls what their driver has assigned to its modules' variables, and to its decimal context.

A module's own state stays behind, since only half of it might arrive, such as a flag without its connection.
"""

from __future__ import annotations

import logging
import pickle
import sys
from collections.abc import Iterator
from contextlib import suppress
from operator import is_
from types import SimpleNamespace
from typing import Any

from .._module_variables import (
    are_equal,
    assigned,
    assigned_before,
    data_in,
    first_contents,
    first_values,
    is_changed_in_place,
    kept,
    on_import,
    plain_copy,
)
from .own_state import OwnState

_MOST_BYTES = 16 << 10
_ABSENT = object()
#: Comes before the pickle of a container that keeps its identity, since others may refer to it.
_IN_PLACE = b"+"
_IS_STATE = "it seems to be state that each process builds for itself"
_OF_DECIMALS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"

#: A module's name and a variable's.
Key = tuple[str, str]
#: Pickles of variables. Under None are the present ones, and under a module's name those that its import saw.
Values = dict[Any, dict[Key, bytes]]


class _Look:
    """What the modules held. Comparing that with them runs no Python code for each variable."""

    def __init__(self, places: list[tuple[dict[str, Any], list[str]]], contents: list[tuple[object, object]]) -> None:
        """Each place is a module's variables and the names to watch. `contents` pairs containers with their copies."""
        self._modules = [variables for variables, _ in places]
        self._lengths = list(map(len, self._modules))
        found = [(variables, name, variables.get(name)) for variables, names in places for name in names]
        small: list[Any] = [each for each in found if kept(each[2]) is not ...]
        large: list[Any] = [(variables, name, id(value)) for variables, name, value in found if kept(value) is ...]
        #: Only the ids of large values, which the program may want to free.
        self._small, self._large = ([[each[index] for each in part] for index in range(3)] for part in (small, large))
        self._containers, self._copies = [each[0] for each in contents], [each[1] for each in contents]
        self.present: dict[Key, object] = {}
        self.at_imports: Values = {}

    def is_current(self) -> bool:
        if len(first_values) != len(self._modules):
            return False
        (tables, names, values), (other_tables, other_names, ids) = self._small, self._large
        return not first_values or (
            list(map(len, self._modules)) == self._lengths
            and all(map(is_, map(dict.get, tables, names), values))
            and list(map(id, map(dict.get, other_tables, other_names))) == ids
            and are_equal(self._containers, self._copies)
        )


class Assignments:
    """The driver's side."""

    def __init__(self) -> None:
        self._look = _Look([], [])
        self._states: dict[str, OwnState] = {}
        #: The containers that stay behind, or travel under another module's name for them.
        self._passed_over: set[Key] = set()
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
        """The look is taken first, so that what another thread assigns meanwhile outdates it."""
        modules = {module: variables for module, (variables, _) in list(first_values.items())}
        contents = [
            ((module, name), pair) for module in modules for name, pair in first_contents.get(module, {}).items()
        ]
        look = _Look(
            [(variables, self._watched_in(module, variables)) for module, variables in modules.items()],
            [pair for key, pair in contents if key not in self._passed_over and are_equal(*pair)],
        )
        found = assigned()
        self._judge_containers({key: value for key, value in found.items() if is_changed_in_place(*key, value)})
        look.present = {key: found[key] for key, _ in self._pickles(found)}
        earlier = {module: dict(self._pickles(assigned_before.get(module, {}))) for module in modules}
        look.at_imports = earlier if look.present or any(earlier.values()) else {}
        return look

    def _watched_in(self, module: str, variables: dict[str, Any]) -> list[str]:
        own = self._states[module].names if module in self._states else ()
        return [name for name, _ in data_in(variables) if name not in own]

    def _judge_containers(self, changed: dict[Key, object]) -> None:
        """The first module to have a container is the one that made it."""
        own = {id(value) for (module, name), value in changed.items() if name in self._state_of(module).containers}
        firsts = {id(value): key for key, value in reversed(changed.items())}
        for key, value in changed.items():
            is_first, is_plain = firsts[id(value)] == key, plain_copy(value) is not ...
            if not (is_first and is_plain) or id(value) in own:
                self._passed_over.add(key)
                if is_first and is_plain and not key[1].startswith("_"):
                    self._report(key, _IS_STATE)

    def _pickles(self, values: dict[Key, object]) -> Iterator[tuple[Key, bytes]]:
        pickles = {}
        for key, value in values.items():
            module, name = key
            state = self._state_of(module)
            if value is not ... and name not in state.names and key not in self._passed_over:
                pickles[key] = _small_pickle(value)
                if not pickles[key]:
                    state.note_left_out(name)
                    self._report(key, "it is large, cannot be pickled, or has a class of the script's")
        for key in values:
            if key[1] not in self._states[key[0]].names and pickles.get(key):
                yield key, _IN_PLACE * _has_first_container(*key) + pickles[key]
            elif values[key] is not ... and not key[1].startswith("_") and key not in self._passed_over:
                self._report(key, _IS_STATE)

    def _state_of(self, module: str) -> OwnState:
        return self._states.get(module) or self._states.setdefault(module, OwnState(module))

    def _report(self, key: Key, reason: str) -> None:
        if key not in self._reported:
            self._reported.add(key)
            advice = "If they need it, pass it as an argument, or set it in each call"
            message = "The driver has changed %s.%s, which its calls will not see, since %s. %s"
            logging.getLogger("muster").warning(message, *key, reason, advice)


def _has_first_container(module: str, name: str) -> bool:
    container, _ = first_contents.get(module, {}).get(name, (_ABSENT, None))
    return first_values.get(module, ({}, {}))[0].get(name) is container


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
            for key in [key for key, (pickled, _) in self._assigned.items() if wanted.get(key) != pickled]:
                _put(key, *self._assigned.pop(key))
            for key, pickled in wanted.items():
                if key[0] in first_values and key not in self._assigned:
                    self._assigned[key] = pickled, _put(key, pickled, pickle.loads(pickled.removeprefix(_IN_PLACE)))
        finally:
            self._is_assigning = False

    def _follow(self, importing: str | None) -> None:
        with suppress(Exception):  # It is met again before the call has an outcome.
            self.assign(importing)


def _put(key: Key, pickled: bytes, value: Any) -> object:
    """Returns what would put the variable back as it was."""
    variables, name = first_values.get(key[0], ({}, {}))[0], key[1]
    earlier = variables.get(name, _ABSENT)
    if pickled.startswith(_IN_PLACE) and type(earlier) is type(value):
        container, earlier = earlier, earlier.copy()
        container.clear()
        container.extend(value) if type(value) is list else container.update(value)
    elif value is _ABSENT:
        variables.pop(name, None)
    else:
        variables[name] = value
    return earlier
