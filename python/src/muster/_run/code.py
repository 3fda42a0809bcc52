"""Which code a process has imported. Functions in modules are pickled by name, so a call alone does not say."""

from __future__ import annotations

import importlib.util
import json
import math
import os
import sys
import sysconfig
import zlib
from contextlib import suppress
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder
from typing import Any

from .pickling import digest_of

#: By module: the digest of its file and, if it is in an installed package with compiled parts, where that is
#: installed. Such packages differ between platforms, so only a copy in the same place can be compared.
Manifest = dict[str, tuple[str, str]]

#: For a file that changed about when it was imported.
_UNKNOWN = "unknown"
_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep

#: Each file as it was when its module was first seen. Reloading gives a module another spec.
_seen: dict[str, tuple[ModuleSpec, str | None]] = {}


class Imports:
    """Leaves out Python's own modules."""

    def __init__(self, with_installed: bool) -> None:
        self._with_installed = with_installed
        self._count = 0
        self._manifest: Manifest = {}
        self._packed: bytes | None = None
        self.look()

    def look(self, imported_since: float = math.inf) -> None:
        if len(sys.modules) == self._count:
            return
        names = list(sys.modules)
        specs = [spec for spec in map(_spec_if_imported, names) if spec and not _is_standard(spec)]
        compiled = {_package(each) for each in specs if isinstance(each.loader, ExtensionFileLoader)}
        self._manifest = {
            spec.name: (digest, _installation(spec) if _package(spec) in compiled else "")
            for spec in specs
            if (self._with_installed or not _installation(spec)) and (digest := _as_imported(spec, imported_since))
        }
        self._count, self._packed = len(names), None

    def packed(self) -> bytes:
        if self._packed is None:
            self._packed = zlib.compress(json.dumps(self._manifest, sort_keys=True).encode())
        return self._packed


class WorkersCode:
    """What a worker had imported when it ended a call, as the driver judges it."""

    def __init__(self, packed: bytes) -> None:
        self._manifest: Manifest = json.loads(zlib.decompress(packed))
        #: Those that are not yet known to be installed, since each result is checked against them.
        self._own = {name: digest for name, (digest, installation) in self._manifest.items() if not installation}
        self._is_on_disk: bool | None = None

    def is_on_disk(self) -> bool:
        """Whether a new worker would import the same. A module that only workers have cannot be judged."""
        if self._is_on_disk is None:
            self._is_on_disk = not any(_has_changed(_find(name), *used) for name, used in self._manifest.items())
        return self._is_on_disk

    def require_drivers(self) -> None:
        """A platform may have its own versions of installed packages, so only the program's own modules count."""
        for name, used in self._own.copy().items():
            spec = _spec_if_imported(name)
            if spec and _installation(spec):
                self._own.pop(name, None)
            elif spec and len({used, _as_imported(spec)} - {None, _UNKNOWN}) > 1:
                raise ImportError(
                    f"the call's worker has another version of the module {name} than the driver has imported: "
                    "give both the same, and start them again",
                    name=name,
                )


def current_folders() -> list[bytes]:
    """The current folder, and then those in which modules are looked for."""
    try:
        return [os.fsencode(folder) for folder in (os.getcwd(), *sys.path)]
    except FileNotFoundError:  # The current folder has been deleted.
        return []


def _spec_if_imported(name: str) -> ModuleSpec | None:
    try:  # Plain access would load a lazy module.
        spec = object.__getattribute__(sys.modules.get(name), "__spec__")
    except (AttributeError, TypeError):
        return None
    return spec if isinstance(spec, ModuleSpec) and spec.has_location and spec.name == name != "__main__" else None


def _find(name: str) -> ModuleSpec | None:
    """Imports nothing, not even the module's packages."""
    top, *inner = name.split(".")
    try:
        spec = _spec_if_imported(name) or importlib.util.find_spec(top)
    except (ImportError, ValueError):
        return None
    if spec is None or spec.name == name or not inner:
        return spec
    folders = [os.path.join(folder, *inner[:-1]) for folder in spec.submodule_search_locations or ()]
    return PathFinder.find_spec(inner[-1], folders)


def _has_changed(spec: ModuleSpec | None, digest: str, installation: str) -> bool:
    return spec is not None and installation in ("", _installation(spec)) and _on_disk(spec) not in (None, digest)


def _as_imported(spec: ModuleSpec, imported_since: float = math.inf) -> str | None:
    seen, digest = _seen.get(spec.name, (None, None))
    if seen is not spec:
        digest = _on_disk(spec)
        with suppress(OSError):  # It may be in an archive.
            if os.stat(str(spec.origin)).st_ctime > imported_since:
                digest = _UNKNOWN
        _seen[spec.name] = spec, digest
    return digest


def _on_disk(spec: Any) -> str | None:
    try:
        return digest_of(spec.loader.get_data(spec.origin))[:16]
    except (AttributeError, OSError):
        return None


def _package(spec: ModuleSpec) -> str:
    return spec.name.partition(".")[0]


def _installation(spec: ModuleSpec) -> str:
    """The folder of installed packages that has the module, if one does."""
    folder, mark, _ = str(spec.origin).rpartition("-packages/")
    return folder + mark if folder.endswith(("/site", "/dist")) else ""


def _is_standard(spec: ModuleSpec) -> bool:
    return str(spec.origin).startswith(_STANDARD_LIBRARY) and not _installation(spec)
