"""The files that a source stands for, as they are now."""

from __future__ import annotations

import os
import posixpath
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import Any, NamedTuple

from .errors import naming
from .urls import anchored, fresh_system, relocated

REQUESTS_AT_ONCE = 16
#: If a list names so many files of one folder, listing that is quicker than asking for each.
_MANY_OF_A_FOLDER = 8
#: What file systems call that which changes with a file's contents, best first.
_VERSION_KEYS = ("ETag", "etag", "generation", "CRC", "mtime")
_WILDCARD = re.compile(r"[*?[]")
#: Such a table's folder also holds the files that later versions have replaced.
_LOGS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi"}

_Details = dict[str, Any]


class File(NamedTuple):
    url: str
    #: None if its server does not say.
    size: int | None
    version: str

    @staticmethod
    def of(url: str, details: _Details) -> File:
        return File(url, details.get("size"), next((str(details[k]) for k in _VERSION_KEYS if details.get(k)), ""))


class _Place(NamedTuple):
    url: str
    system: Any
    path: str

    @property
    def folder(self) -> tuple[Any, str]:
        return self.system, posixpath.dirname(self.path)


def files_in(source: Any, called: str = "if y names a column, X") -> list[File]:
    """Of a file, a folder or a glob, or of a list of those. A folder's are in the order of their paths."""
    is_list = isinstance(source, (Sequence, Iterator)) or getattr(source, "ndim", 0) == 1
    given = list(source) if is_list and not isinstance(source, str) else [source]
    if not given or not all(isinstance(each, (str, os.PathLike)) for each in given):
        raise ValueError(f"{called} must be a file, a folder or a glob, or a list of those")
    with ExitStack() as stack, ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
        places = []
        for url in map(anchored, map(os.fspath, given)):
            with naming(url):
                places.append(_Place(url, *stack.enter_context(fresh_system(url))))
        remote = Counter(place.folder for place in places if place.system.async_impl)
        crowded = [folder for folder, count in remote.items() if count >= _MANY_OF_A_FOLDER]
        known = dict(zip(crowded, threads.map(_entries_of, crowded)))
        found = threads.map(lambda place: _files_at(place, known.get(place.folder, {}).get(place.path)), places)
        named = [(file, place.url) for place, own in zip(places, found) for file in own if file.size != 0]
    # Overlapping folders and globs give a file once. Only a source that is itself repeated repeats its rows.
    first_named_by = {file.url: url for file, url in reversed(named)}
    return [file for file, url in named if first_named_by[file.url] == url]


def _entries_of(folder: tuple[Any, str]) -> dict[str, _Details]:
    with suppress(Exception):  # A role may read files that it cannot list. Asking for each then tells what is wrong.
        return {entry["name"]: entry for entry in folder[0].ls(folder[1], detail=True) if _is_versioned(entry)}
    return {}


def _is_versioned(entry: _Details) -> bool:
    return bool(File.of("", entry).version)


def _files_at(place: _Place, details: _Details | None) -> list[File]:
    url, system, path = place
    with naming(url):
        wildcard = _WILDCARD.search(path)
        try:
            details = details or system.info(path)
        except OSError:
            if not wildcard:
                raise
        if details and details["type"] != "directory":
            return [File.of(url, details)]
        root, found = path, {path: details}
        if wildcard and not details:
            root, found = path[: wildcard.start()].rpartition("/")[0], system.glob(path, detail=True, **_strict(system))
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            under = threads.map(lambda name: _under(system, name, found[name] or {}), found)
            found = {name: entry for own in under for name, entry in own.items()}
        files = [
            File.of(relocated(url, path, name), found[name] or {}) for name in sorted(found) if is_data(name, root)
        ]
    if not files:
        raise FileNotFoundError(f"{url} has no files, leaving out those whose names begin with _ or a dot")
    return files


def _under(system: Any, path: str, details: _Details) -> dict[str, _Details]:
    details = system.info(path) if details.get("islink") else details
    if details["type"] != "directory":
        return {path: details}
    found = system.find(path, detail=True, **_strict(system))
    return {
        name: entry
        for child, own in found.items()
        if own["type"] != "directory"
        for name, entry in _under(system, child, own).items()
    }


def _strict(system: Any) -> dict[str, str]:
    """One that walks its folders would pass over those that it cannot read."""
    return {} if system.async_impl else {"on_error": "raise"}


def is_data(path: str, root: str) -> bool:
    """Unlike the markers and working files that Spark, Hive and others leave beside it."""
    names = path.lstrip("/").removeprefix(root.strip("/")).strip("/").split("/")
    for log in _LOGS.keys() & names:
        raise ValueError(f"it is a table of {_LOGS[log]}, which keeps outdated files too: list its current files")
    return not any(name.startswith(".") or (name.startswith("_") and "=" not in name) for name in names)
