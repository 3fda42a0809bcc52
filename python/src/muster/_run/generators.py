"""Keeps calls from all drawing the same random numbers, as they would from copies of their driver's generators."""

from __future__ import annotations

import importlib
import pickle
import sys
from random import Random
from typing import Any

#: The objects of which each process has its own. `from random import choice` is a method of the first.
_OF_PROCESS = (
    ("random", "_inst"),
    ("numpy.random.mtrand", "_rand"),
    ("dataclasses", "MISSING"),
    ("torch", "default_generator"),
)
_TYPES_OF_THOSE = frozenset(["Random", "RandomState", "_MISSING_TYPE", "Generator"])

#: By the name of a script's variable: its generator's pickle in the driver, and this worker's generator.
_lasting: dict[str, tuple[bytes, object]] = {}


def reduce_if_global(value: object) -> tuple[Any, ...] | None:
    if type(value).__name__ in _TYPES_OF_THOSE:
        for module, name in _OF_PROCESS:
            if getattr(sys.modules.get(module), name, None) is value:
                return _global, (module, name)
    return None


def _global(module: str, name: str) -> object:
    return getattr(importlib.import_module(module), name)


class Lasting:
    """A generator in a global variable. A worker's calls go on drawing from one copy, as in a forked pool."""

    def __init__(self, name: str, generator: object) -> None:
        self._reduced = _last, (name, pickle.dumps(generator, 5))

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduced

    @staticmethod
    def mark(variables: dict[str, Any], marked: dict[int, Lasting]) -> None:
        """Replaces the generators among a function's globals. `marked` has those of the same pickle, by their ids."""
        numpy = sys.modules.get("numpy.random")
        kinds = Random, getattr(numpy, "RandomState", None), getattr(numpy, "Generator", None)
        for name, value in variables.items():
            if type(value) in kinds and not reduce_if_global(value):
                variables[name] = marked.setdefault(id(value), Lasting(name, value))


def _last(name: str, pickled: bytes) -> object:
    if name not in _lasting or _lasting[name][0] != pickled:
        _lasting[name] = pickled, pickle.loads(pickled)
    return _lasting[name][1]
