"""Notices modules that follow their edited files without being reloaded, as under IPython's `%autoreload`."""

from __future__ import annotations

import os
import sys
from functools import lru_cache
from importlib.machinery import ModuleSpec
from types import CodeType, FunctionType

from .._import_witness import digest_on_disk

_first_seen: dict[str, tuple[ModuleSpec, set[CodeType]]] = {}


def is_patched(spec: ModuleSpec, imported_digest: str) -> bool:
    """Whether both its file and its functions have changed. Nothing then shows which version it is."""
    seen, code = _first_seen.get(spec.name, (None, set()))
    if seen is not spec:
        _first_seen[spec.name] = spec, _code_of(spec)
        return False
    try:
        changed_at = os.stat(str(spec.origin)).st_ctime_ns
    except OSError:
        return False
    return _digest_at(spec.name, str(spec.origin), changed_at) != imported_digest and _code_of(spec) != code


@lru_cache(maxsize=1 << 14)
def _digest_at(name: str, _path: str, _changed_at: int) -> str | None:
    return digest_on_disk(_first_seen[name][0])


def _code_of(spec: ModuleSpec) -> set[CodeType]:
    """It asks values only for their types, since a lazy one would load."""
    found, visited = set(), set()
    values = [*getattr(sys.modules.get(spec.name), "__dict__", {}).values()]
    while values:
        value = values.pop()
        if id(value) in visited:
            continue
        visited.add(id(value))
        kind = type(value)
        if kind is FunctionType:
            found.add(value.__code__)
            values.append(vars(value).get("__wrapped__"))
        elif kind in (staticmethod, classmethod):
            values.append(value.__func__)
        elif kind is property:
            values += value.fget, value.fset, value.fdel
        elif issubclass(kind, type) and vars(value).get("__module__") == spec.name:
            values += vars(value).values()
    return found
