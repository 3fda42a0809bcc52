"""Notes what is in each of the program's modules as it is imported, for a `Run` that may come later.

Python keeps no record of the source that it read, and the file may be edited afterwards. This is only a finder.
Loads that ask no finder are seen by `_run/load_witness.py`, for which only a program that uses runs pays.
"""

from __future__ import annotations

import _imp
import os
import sys
from _thread import get_ident
from contextlib import suppress
from contextvars import ContextVar
from importlib.machinery import ModuleSpec

from ._typing import Any, Callable

_STANDARD_LIBRARY = os.path.dirname(getattr(os, "__file__", None) or "?") + os.sep

#: By name, each module's latest import and its file's digest. Reloading gives a module another spec.
witnessed: dict[str, tuple[ModuleSpec, str | None]] = {}
#: By name, when the file of each module that was found had last been changed.
times_of_change: dict[str, float] = {}
imported_before_muster = frozenset(sys.modules)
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
        check_import(spec, by_path=False)
        if not installation_of(spec):
            times_of_change[spec.name] = time_of_change(spec)
            witnessed[spec.name] = spec, digest_on_disk(spec)


def check_import(spec: ModuleSpec, by_path: bool) -> None:
    if (check := import_check.get(None)) is not None:
        check(spec, by_path)


def time_of_change(spec: ModuleSpec) -> float:
    with suppress(OSError):  # It may be in an archive.
        return os.stat(str(spec.origin)).st_ctime
    return 0.0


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
os.register_at_fork(after_in_child=_witness._searches.clear)
for _name in "muster", "muster._typing", __name__:  # They have only just been read.
    _note(sys.modules[_name].__spec__)
