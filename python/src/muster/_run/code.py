"""Which code a process has imported. Functions in modules are pickled by name, so a call alone does not say."""

from __future__ import annotations

import importlib.util
import json
import math
import os
import sys
import uuid
import zlib
from contextlib import suppress
from functools import cached_property, lru_cache
from importlib.machinery import EXTENSION_SUFFIXES, ExtensionFileLoader, ModuleSpec, PathFinder
from operator import is_
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from .._import_witness import (
    digest_on_disk,
    digest_when_loaded,
    found_on_arrival,
    installation_of,
    is_standard,
    loads_of,
    spec_of,
    witnessed,
)
from .._release import RELEASE
from .import_times import earliest_import_of
from .pickling import digest_of
from .swaps import may_be_swapped

#: For an installed file that changed about when it was imported.
_UNKNOWN = "unknown"
#: Begins the digest of a version that cannot be told, and so equals no other process's.
_DOUBTFUL = "doubtful-"
_PROCESS = uuid.uuid4().hex

#: The digests of the modules whose imports were not witnessed, from when they were first seen.
_seen: dict[str, tuple[ModuleSpec, str | None]] = {}
#: The modules that this process counts as having in another version, since code went on without them.
_done_without: dict[str, Module] = {}


class Module(NamedTuple):
    digest: str
    #: Where it is installed, if in a package with compiled parts. Those differ between platforms.
    installation: str
    path: str

    def is_doubtful(self) -> bool:
        return self.digest.startswith(_DOUBTFUL)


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
        """It names the release, since one more field in a call or an outcome would crash the previous release."""
        return f"{RELEASE}-{digest_of(self.packed)}"

    @cached_property
    def is_on_drivers_disk(self) -> bool | None:
        """Whether a new worker would import the same as the one whose code this is. None if only a worker can tell."""
        verdicts = {_matches_drivers_copy(_find(name), used) for name, used in self.modules.items()}
        return False if False in verdicts else None if None in verdicts else True

    def is_on_workers_disk(self) -> bool:
        return all(_matches_workers_copies(_find(name), used) for name, used in self.modules.items())

    def differs_from_file(self, spec: ModuleSpec) -> bool:
        """Whether importing it would certainly give a worker one of the `other_versions` of this driver's code."""
        wanted = self.modules.get(spec.name)
        if wanted is None or digest_on_disk(spec) in (wanted.digest, None):
            return False
        files = (file for *_, files in os.walk(installation_of(spec) + _package(spec)) for file in files)
        return not installation_of(spec) or not any(file.endswith(tuple(EXTENSION_SUFFIXES)) for file in files)

    def other_versions(self, drivers: Code) -> list[str]:
        """A platform may have its own versions of installed packages, so a driver's code lacks those."""
        return [
            name
            for name, wanted in drivers.modules.items()
            if (used := self.modules.get(name))
            and not used.installation
            and used.digest not in (wanted.digest, _UNKNOWN)
        ]


class _Traces:
    """What replacing, reloading or rerunning a module would change. Comparing runs no Python code for each one."""

    def __init__(self, specs: list[ModuleSpec] | None) -> None:
        """Without specs it matches nothing. Traces must be taken before the look that they stand for."""
        self._is_taken = specs is not None
        places: list[tuple[dict[str, Any], str]] = []
        for spec in specs or ():
            if _package(spec) == "muster":  # Nobody reloads those.
                continue
            places += (sys.modules, spec.name), (witnessed, spec.name)
            if issubclass(
                type(module := sys.modules.get(spec.name)), ModuleType
            ):  # Plain access would load a lazy one.
                places.append((object.__getattribute__(module, "__dict__"), "__spec__"))
        self._tables, self._keys = [table for table, _ in places], [key for _, key in places]
        self._values = list(map(dict.get, self._tables, self._keys))

    def are_unchanged(self) -> bool:
        return self._is_taken and all(map(is_, map(dict.get, self._tables, self._keys), self._values))


class Imports:
    """Leaves out Python's own modules."""

    def __init__(self, with_installed: bool) -> None:
        self._with_installed = with_installed
        #: How many modules there were, and the specs of the program's own. Threads replace all of it at once.
        self._latest: tuple[Code, int, list[ModuleSpec], _Traces] = Code({}), 0, [], _Traces(None)
        self.look()

    def look(self, imported_since: float = math.inf) -> Code:
        """IPython's `%autoreload` may patch a driver's module from its edited file, and leaves no sign that it has."""
        code = self._look_at_imports(imported_since)
        if "IPython.extensions.autoreload" not in sys.modules or self._with_installed:
            return code
        patched = {
            spec.name: module._replace(digest=_DOUBTFUL + _PROCESS)
            for spec in self._latest[2]
            if (module := code.modules.get(spec.name)) and digest_on_disk(spec) != module.digest
        }
        return Code({**code.modules, **patched}) if patched else code

    def _look_at_imports(self, imported_since: float) -> Code:
        code, count, own, traces = self._latest
        if len(sys.modules) + len(_done_without) == count:
            if traces.are_unchanged():
                return code
            traces = _Traces(own)
            if all(_is_as_noted(spec, code) for spec in own):
                self._latest = code, count, own, traces
                return code
        names = list(sys.modules)
        specs = [spec for spec in map(_spec_if_imported, names) if spec and not is_standard(spec)]
        own = [spec for spec in specs if not installation_of(spec)]
        compiled = {_package(each) for each in specs if isinstance(each.loader, ExtensionFileLoader)}
        modules = {
            spec.name: Module(digest, installation_of(spec) if _package(spec) in compiled else "", str(spec.origin))
            for spec in (specs if self._with_installed else own)
            if (digest := _as_imported(spec, imported_since))
        }
        code = Code({**modules, **_done_without} if self._with_installed else modules)
        self._latest = code, len(names) + len(_done_without), own, _Traces(None)
        return code


def note_done_without(spec: ModuleSpec) -> None:
    _done_without[spec.name] = Module(_DOUBTFUL + uuid.uuid4().hex, "", str(spec.origin))


def current_folders() -> list[bytes]:
    """The current folder, which is empty if it has been deleted, and then those in which modules are looked for."""
    try:
        return _encoded(os.getcwd(), *sys.path)
    except FileNotFoundError:
        return _encoded("", *sys.path)


@lru_cache(maxsize=1)
def _encoded(*folders: str) -> list[bytes]:
    return [os.fsencode(folder) for folder in folders]


def _is_as_noted(spec: ModuleSpec, code: Code) -> bool:
    loaded, noted = digest_when_loaded(spec), code.modules.get(spec.name)
    return _spec_if_imported(spec.name) is spec and (loaded is None or (noted is not None and noted.digest == loaded))


def _spec_if_imported(name: str) -> ModuleSpec | None:
    module = sys.modules.get(name)
    spec = spec_of(module)
    if spec is not None and spec.name == name != "__main__":
        return spec
    # A module that has run may have put another object in its place.
    found, _ = witnessed.get(name, (None, None))
    return found if module is not None and found is not None and digest_when_loaded(found) else None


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
    digest = digest_on_disk(spec) if spec is not None and used.installation in ("", installation_of(spec)) else None
    return None if digest is None else digest == used.digest


def _matches_workers_copies(spec: ModuleSpec | None, used: Module) -> bool:
    """It also looks where the module was, since the call itself may add that folder to the path."""
    digests = {digest_on_disk(spec)}
    if spec is None or spec.origin != used.path:
        digests.add(_in_file(used.path))
    return digests - {None} == {used.digest}


def _as_imported(spec: ModuleSpec, imported_since: float = math.inf) -> str | None:
    """Unless its import was witnessed, a file shows what was imported only if it is older than that can be."""
    if loaded := digest_when_loaded(spec):
        return loaded
    for known in witnessed, _seen:
        seen, digest = known.get(spec.name, (None, None))
        if seen is spec:
            return digest
    digest = digest_on_disk(spec)
    with suppress(OSError):  # It may be in an archive.
        changed_at = os.stat(str(spec.origin)).st_ctime
        if installation_of(spec):
            digest = _UNKNOWN if changed_at > imported_since else digest
        elif (
            max([changed_at, *_times_of_links_to(spec)]) > earliest_import_of(spec.name)
            or found_on_arrival.get(spec.origin, digest) != digest
            or may_be_swapped(spec, earliest_import_of(spec.name))
        ):
            digest = _DOUBTFUL + _PROCESS
    _seen[spec.name] = spec, digest
    return digest


def _times_of_links_to(spec: ModuleSpec) -> list[float]:
    """A deployment may turn a link to files that are older than the process."""
    return [folder.lstat().st_ctime for folder in Path(str(spec.origin)).parents if folder.is_symlink()]


def _note_replaced_modules() -> None:
    """One that has put another object in its place before it could be witnessed is the file that its name finds."""
    for name, module in sys.modules.copy().items():
        if module is None or name == "__main__" or name in witnessed or _has_spec_named(module, name):
            continue
        package = name.rpartition(".")[0]
        with suppress(Exception):  # Anything can be in `sys.modules`.
            folders = object.__getattribute__(sys.modules[package], "__path__") if package else None
            spec = PathFinder.find_spec(name, folders)
            if spec is not None and spec.has_location and not is_standard(spec) and not installation_of(spec):
                loads_of(spec)[None] = digest = _as_imported(spec)
                witnessed[name] = spec, digest


def _has_spec_named(module: object, name: str) -> bool:
    with suppress(AttributeError, TypeError):
        return bool(object.__getattribute__(module, "__spec__").name == name)
    return False


def _in_file(path: str) -> str | None:
    return digest_on_disk(importlib.util.spec_from_file_location("module", path))


def _package(spec: ModuleSpec) -> str:
    return spec.name.partition(".")[0]


_note_replaced_modules()
