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
from functools import cached_property
from importlib.machinery import ExtensionFileLoader, ModuleSpec, PathFinder
from typing import Any, NamedTuple

from .edits import was_edited_since_import
from .pickling import digest_of

#: For a file that changed about when it was imported.
_UNKNOWN = "unknown"
#: For a version that is no longer in its file.
_OUTDATED = "outdated"
_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep

#: Each file as it was when its module was first seen. Reloading gives a module another spec.
_seen: dict[str, tuple[ModuleSpec, str | None]] = {}


class Module(NamedTuple):
    digest: str
    #: Where it is installed, if in a package with compiled parts. Those differ between platforms.
    installation: str
    path: str

    def is_in_its_file(self) -> bool:
        return _in_file(self.path) == self.digest


class Code:
    """The modules that a process had imported at some time."""

    def __init__(self, modules: dict[str, Module]) -> None:
        self.modules = modules

    @staticmethod
    def unpack(packed: bytes) -> Code:
        return Code({name: Module(*fields) for name, fields in json.loads(zlib.decompress(packed)).items()})

    @cached_property
    def packed(self) -> bytes:
        return zlib.compress(json.dumps(self.modules, sort_keys=True).encode())

    @cached_property
    def key(self) -> str:
        return digest_of(self.packed)

    @cached_property
    def is_on_drivers_disk(self) -> bool | None:
        """Whether a new worker would import the same as the one whose code this is. None if only a worker can tell."""
        verdicts = {_matches_drivers_copy(_find(name), used) for name, used in self.modules.items()}
        return False if False in verdicts else None if None in verdicts else True

    def is_on_workers_disk(self) -> bool:
        return all(_matches_workers_copies(_find(name), used) for name, used in self.modules.items())

    def other_versions(self, drivers: Code) -> list[str]:
        """A platform may have its own versions of installed packages, so a driver's code lacks those."""
        return [
            name
            for name, wanted in drivers.modules.items()
            if (used := self.modules.get(name))
            and not used.installation
            and used.digest not in (wanted.digest, _UNKNOWN)
        ]


class Imports:
    """Leaves out Python's own modules."""

    def __init__(self, with_installed: bool) -> None:
        self._with_installed = with_installed
        #: How many modules there were, and the specs of the program's own. Threads replace all three at once.
        self._latest: tuple[Code, int, list[ModuleSpec]] = Code({}), 0, []
        self.look()

    def look(self, imported_since: float = math.inf) -> Code:
        code, count, own = self._latest
        if len(sys.modules) == count and all(_spec_if_imported(spec.name) is spec for spec in own):
            return code
        names = list(sys.modules)
        specs = [spec for spec in map(_spec_if_imported, names) if spec and not _is_standard(spec)]
        own = [spec for spec in specs if not _installation(spec)]
        compiled = {_package(each) for each in specs if isinstance(each.loader, ExtensionFileLoader)}
        modules = {
            spec.name: Module(digest, _installation(spec) if _package(spec) in compiled else "", str(spec.origin))
            for spec in (specs if self._with_installed else own)
            if (digest := _as_imported(spec, imported_since))
        }
        code = Code(modules)
        self._latest = code, len(names), own
        return code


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


def _matches_drivers_copy(spec: ModuleSpec | None, used: Module) -> bool | None:
    digest = _on_disk(spec) if spec is not None and used.installation in ("", _installation(spec)) else None
    return None if digest is None else digest == used.digest


def _matches_workers_copies(spec: ModuleSpec | None, used: Module) -> bool:
    """It also looks where the module was, since the call itself may add that folder to the path."""
    digests = {_on_disk(spec)}
    if spec is None or spec.origin != used.path:
        digests.add(_in_file(used.path))
    return digests - {None} == {used.digest}


def _as_imported(spec: ModuleSpec, imported_since: float = math.inf) -> str | None:
    seen, digest = _seen.get(spec.name, (None, None))
    if seen is not spec:
        digest = _OUTDATED if not _installation(spec) and was_edited_since_import(spec) else _on_disk(spec)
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


def _in_file(path: str) -> str | None:
    return _on_disk(importlib.util.spec_from_file_location("module", path))


def _package(spec: ModuleSpec) -> str:
    return spec.name.partition(".")[0]


def _installation(spec: ModuleSpec) -> str:
    """The folder of installed packages that has the module, if one does."""
    folder, mark, _ = str(spec.origin).rpartition("-packages/")
    return folder + mark if folder.endswith(("/site", "/dist")) else ""


def _is_standard(spec: ModuleSpec) -> bool:
    return str(spec.origin).startswith(_STANDARD_LIBRARY) and not _installation(spec)
