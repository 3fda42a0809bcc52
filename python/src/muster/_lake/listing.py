"""The files that a source stands for, as they are now."""

from __future__ import annotations

import os
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, NamedTuple

from .._storage import Details, Place, anchored
from .._storage.globs import REQUESTS_AT_ONCE, Search, once_each, root_of
from .._storage.systems import covered_by, relocated
from .errors import naming
from .logs import Logs

#: If a list names so many files of one folder, listing that is quicker than asking for each.
_MANY_OF_A_FOLDER = 8
#: What file systems call that which changes with a file's contents, best first.
_VERSION_KEYS = ("ETag", "etag", "generation", "CRC", "mtime")


class File(NamedTuple):
    url: str
    #: None if its server does not say.
    size: int | None
    version: str

    @staticmethod
    def of(url: str, details: Details) -> File:
        return File(url, details.get("size"), next((str(details[k]) for k in _VERSION_KEYS if details.get(k)), ""))


class _Source(NamedTuple):
    url: str
    place: Place

    @staticmethod
    def of(url: str) -> _Source:
        with naming(url):
            return _Source(url, Place.of(url, "until refused"))

    def url_of(self, path: str) -> str:
        return relocated(self.url, self.place.path, path)

    @property
    def folder(self) -> str:
        return self.url_of(self.place.parent.path)


def files_in(source: Any, called: str = "if y names a column, X") -> list[File]:
    """Of a file, a folder or a glob, or of a list of those. A folder's are in the order of their paths."""
    is_list = isinstance(source, (Sequence, Iterator)) or getattr(source, "ndim", 0) == 1
    given = list(source) if is_list and not isinstance(source, str) else [source]
    if not given or not all(isinstance(each, (str, os.PathLike)) for each in given):
        raise ValueError(f"{called} must be a file, a folder or a glob, or a list of those")
    sources = [_Source.of(anchored(os.fspath(each))) for each in given]
    in_stores = [own for own in sources if own.place.system.has_buckets]
    counts, logs = Counter(own.folder for own in in_stores), defaultdict[str, Logs](Logs)
    crowded = {own.folder: own.place.parent for own in in_stores if counts[own.folder] >= _MANY_OF_A_FOLDER}
    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
        known = dict(zip(crowded, threads.map(_files_listed_in, crowded.values())))
        details = [known.get(own.folder, {}).get(own.place.path) for own in sources]
        found = threads.map(_files_at, sources, details, [logs[own.url_of("")] for own in sources])
        named = [(file, source.url) for source, own in zip(sources, found) for file in own if file.size != 0]
    # Overlapping folders and globs give a file once. Only a source that is itself repeated repeats its rows.
    first_named_by = {file.url: url for file, url in reversed(named)}
    return [file for file, url in named if first_named_by[file.url] == url]


def would_read(source: str, url: str) -> bool:
    """Whether a folder or a glob would take the files in that other folder for its own."""
    source, url = source.rstrip("/"), url.rstrip("/")
    root = source if url.startswith(f"{source}/") else root_of(source)
    if root is None or not (root == source or covered_by(source).match(url)):
        return False
    return not any(map(_is_hidden, url.removeprefix(root).split("/")))


def _files_listed_in(folder: Place) -> dict[str, Details]:
    with suppress(Exception):  # A role may read files that it cannot list. Asking for each then tells what is wrong.
        return {entry["name"]: entry for entry in folder.hasty.children() if File.of("", entry).version}
    return {}


def _files_at(source: _Source, details: Details | None, logs: Logs) -> list[File]:
    url, place = source
    with naming(url):
        start, search = root_of(place.path), Search(_is_hidden)
        if start is None:
            details = details or place.details()
        elif not details:
            with suppress(Exception):  # The search finds such a name too, and does not give up so soon.
                details = place.hasty.details()
        is_file = bool(details and details["type"] != "directory")
        # Some tools mark a folder in an object store by an empty file of its name.
        if details and is_file and (details["size"] != 0 or not place.system.has_buckets):
            return [File.of(url, details)]
        if details:
            root, found = place, search.files_under(place)
        elif start is not None:
            found = search.files_matching(root := place.at(start), place.path.removeprefix(start))
        else:
            raise FileNotFoundError
        logs.refuse(root, [entry["name"] for entry in found], search)
        found = once_each(root, found)
    if not found and not is_file:
        raise FileNotFoundError(f"{url} has no files, leaving out those whose names begin with _ or a dot")
    return [File.of(source.url_of(own["name"]), own) for own in sorted(found, key=lambda entry: entry["name"])]


def _is_hidden(name: str) -> bool:
    """As are the markers and working files that Spark, Hive and others leave beside the data."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)
