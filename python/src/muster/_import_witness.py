"""Notes what is in each of the program's modules as it is imported, for a `Run` that may come later.

Python keeps no record of the source that it read, and the file may be edited afterwards. To begin only when the
program names `Run` would be too late, as journal/witnessing-loads.md shows.
"""

from __future__ import annotations

import _imp
import os
import sys
from _thread import get_ident
from contextlib import suppress
from contextvars import ContextVar
from importlib.machinery import ModuleSpec, SourceFileLoader

from ._typing import Any, Callable

_STANDARD_LIBRARY = os.path.dirname(getattr(os, "__file__", None) or "?") + os.sep
_EXEC_MODULE = getattr(SourceFileLoader.exec_module, "__code__", None)

#: By name, each module's latest import and its file's digest. Reloading gives a module another spec.
witnessed: dict[str, tuple[ModuleSpec, str | None]] = {}
#: Is given each module before its code runs, and whether a path may have chosen it instead of its name. It may raise.
import_check: ContextVar[Callable[[ModuleSpec, bool], None]] = ContextVar("the check of imports")


class _Witness:
    """It never chooses a module, but passes on what the finders behind it choose."""

    def __init__(self) -> None:
        #: By thread and name. Another finder may ask all the rest in turn too.
        self._searches: set[tuple[int, str]] = set()

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        search = get_ident(), name
        if search in self._searches:
            return None
        try:
            self._searches.add(search)
            spec = self._ask_the_rest(name, path, target)
        finally:
            self._searches.discard(search)
        if target is not None or name not in sys.modules:  # Or someone is only asking.
            _note(spec)
        return spec

    def _ask_the_rest(self, name: str, path: Any, target: Any) -> ModuleSpec | None:
        finders: list[Any] = list(sys.meta_path)
        for finder in finders[finders.index(self) + 1 :] if self in finders else ():
            if not hasattr(finder, "find_spec"):  # Only Python knows how to ask an older kind.
                break
            spec: ModuleSpec | None = finder.find_spec(name, path, target)
            if spec is not None:
                return spec
        return None


def _note(spec: ModuleSpec | None) -> None:
    if spec is not None and getattr(spec, "has_location", False) and not is_standard(spec):
        _check(spec, by_path=False)
        if not installation_of(spec):
            witnessed[spec.name] = spec, digest_on_disk(spec)


def _check(spec: ModuleSpec, by_path: bool) -> None:
    if (check := import_check.get(None)) is not None:
        check(spec, by_path)


class _GetCode:
    """No finder sees a module that is loaded by its path, lazily or once more, but its loader looks `get_code` up.

    A wrapper would add a frame to modules' tracebacks and warnings.
    """

    def __get__(self, loader: Any, kind: Any = None, _plain: Any = SourceFileLoader.get_code) -> Any:
        if (caller := sys._getframe(1)).f_code is _EXEC_MODULE:
            _note_load(caller.f_locals["module"], loader)
        return _plain.__get__(loader, kind)


def _note_load(module: object, loader: Any) -> None:
    """The loader may run another file into the module than its spec names."""
    spec = spec_of(module)
    if spec is not None and _is_own(spec):
        run = ModuleSpec(spec.name, loader, origin=getattr(loader, "path", spec.origin))
        loads, digest = loads_of(spec), digest_on_disk(run)
        loads[id(module)] = digest
        if sys.modules.get(spec.name) is module:
            loads[None] = digest
            witnessed[spec.name] = spec, digest
            _check(spec, by_path=True)


def _create_module(loader: Any, spec: Any, _plain: Any = SourceFileLoader.create_module) -> Any:
    """For loaders that have a `get_code` of their own."""
    is_for_copy = spec_of(sys.modules.get(spec.name)) is spec
    if _is_own(spec) and not is_for_copy and not loads_of(spec):
        loads_of(spec)[None] = digest_on_disk(spec)
    return _plain(loader, spec)


def loads_of(spec: ModuleSpec) -> dict[int | None, str | None]:
    """Digests by the ids of the modules that were run from it. Under None is that for any other object of its name."""
    loads: dict[int | None, str | None] = vars(spec).setdefault("_muster_loads", {})
    return loads


def _is_own(spec: ModuleSpec) -> bool:
    return not is_standard(spec) and not installation_of(spec)


def spec_of(module: object) -> ModuleSpec | None:
    """Of a module that comes from a file."""
    try:  # Plain access would load a lazy module.
        spec = object.__getattribute__(module, "__spec__")
    except (AttributeError, TypeError):
        return None
    return spec if isinstance(spec, ModuleSpec) and spec.has_location else None


def digest_when_loaded(spec: ModuleSpec) -> str | None:
    loads: dict[int | None, str | None] = getattr(spec, "_muster_loads", {})
    return loads.get(id(sys.modules.get(spec.name))) or loads.get(None)


def digest_on_disk(spec: Any) -> str | None:
    """By the hash in Python's own bytecode files, which needs no import."""
    with suppress(Exception):
        return _imp.source_hash(0, spec.loader.get_data(spec.origin)).hex()
    return None


def installation_of(spec: ModuleSpec) -> str:
    """The folder of installed packages that has the module, if one does."""
    folder, mark, _ = str(spec.origin).rpartition("-packages/")
    return folder + mark if folder.endswith(("/site", "/dist")) else ""


def is_standard(spec: ModuleSpec) -> bool:
    return str(spec.origin).startswith(_STANDARD_LIBRARY) and not installation_of(spec)


_witness = _Witness()
sys.meta_path.insert(0, _witness)
SourceFileLoader.get_code = _GetCode()  # type: ignore[method-assign, assignment]
SourceFileLoader.create_module = _create_module  # type: ignore[method-assign, assignment]
os.register_at_fork(after_in_child=_witness._searches.clear)
for _name in "muster", "muster._typing", __name__:  # They have only just been read.
    _note(sys.modules[_name].__spec__)
#: By path, the digests that earlier modules' files had by now. A folder that is renamed later leaves no time on them.
found_on_arrival = {
    spec.origin: digest_on_disk(spec) for spec in map(spec_of, list(sys.modules.values())) if spec and _is_own(spec)
}
#: By path, the numbers and short texts that those modules held by now, which `swaps.py` compares with their files.
constants_on_arrival = {
    spec.origin: {
        name: value
        for name, value in list(object.__getattribute__(module, "__dict__").items())
        if type(value) in (type(None), bool, int, float, str, bytes) and sys.getsizeof(value) < 1 << 14
    }
    for module in list(sys.modules.values())
    if issubclass(type(module), type(sys)) and (spec := spec_of(module)) and _is_own(spec)
}
