"""Notes the version of a module when Python reads its source. Importing this patches `SourceFileLoader`."""

from __future__ import annotations

import sys
import uuid
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from typing import Any

from .._import_witness import (
    check_import,
    digest_on_disk,
    imported_before_muster,
    installation_of,
    is_standard,
    time_of_change,
    times_of_change,
    witnessed,
)
from .import_times import earliest_import_of

#: Begins the digest of a version that cannot be told, and so equals no other process's.
DOUBTFUL = "doubtful-"
DOUBTFUL_HERE = DOUBTFUL + uuid.uuid4().hex
_EXEC_MODULE = getattr(SourceFileLoader.exec_module, "__code__", None)


class _GetCode:
    """No finder sees a module that is loaded by its path, lazily or once more, but its loader looks `get_code` up.

    A wrapper would add a frame to modules' tracebacks and warnings.
    """

    def __get__(self, loader: Any, kind: Any = None, _plain: Any = SourceFileLoader.get_code) -> Any:
        if (caller := sys._getframe(1)).f_code is _EXEC_MODULE:
            _note_load(caller.f_locals["module"])
        return _plain.__get__(loader, kind)


def _note_load(module: object) -> None:
    spec = spec_of(module)
    if spec is not None and _is_own(spec):
        loads, digest = _loads_of(spec), digest_on_disk(spec)
        loads[id(module)] = digest
        if sys.modules.get(spec.name) is module:
            loads[None] = digest
            witnessed[spec.name] = spec, digest
            check_import(spec, by_path=True)


def _create_module(loader: Any, spec: Any, _plain: Any = SourceFileLoader.create_module) -> Any:
    """For loaders that have a `get_code` of their own."""
    is_for_copy = spec_of(sys.modules.get(spec.name)) is spec
    if _is_own(spec) and not is_for_copy and not _loads_of(spec):
        _loads_of(spec)[None] = digest_on_disk(spec)
    return _plain(loader, spec)


def _loads_of(spec: ModuleSpec) -> dict[int | None, str | None]:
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


def _judge_earlier_loads() -> None:
    """Any module may have been run unseen until now: lazily, once more, or by its path."""
    for name, module in sys.modules.copy().items():
        if module is None or name == "__main__":
            continue
        spec, digest = witnessed.get(name, (None, None))
        if spec is not None:
            is_certain = (time_of_change(spec), digest_on_disk(spec)) == (times_of_change.get(name), digest)
        elif spec := _file_behind(name, module):
            digest = digest_on_disk(spec)
            is_certain = name in imported_before_muster and time_of_change(spec) <= earliest_import_of(name)
            witnessed[name] = spec, digest
        else:
            continue
        _loads_of(spec).setdefault(None, digest if is_certain else DOUBTFUL_HERE)


def _file_behind(name: str, module: object) -> ModuleSpec | None:
    """The program's file that a worker would import, if the module has put another object in its place."""
    with suppress(AttributeError, TypeError):
        if object.__getattribute__(module, "__spec__").name == name:
            return None
    package = name.rpartition(".")[0]
    with suppress(Exception):  # Anything can be in `sys.modules`.
        folders = object.__getattribute__(sys.modules[package], "__path__") if package else None
        spec = PathFinder.find_spec(name, folders)
        if spec is not None and spec.has_location and _is_own(spec):
            return spec
    return None


SourceFileLoader.get_code = _GetCode()  # type: ignore[method-assign, assignment]
SourceFileLoader.create_module = _create_module  # type: ignore[method-assign, assignment]
_judge_earlier_loads()
