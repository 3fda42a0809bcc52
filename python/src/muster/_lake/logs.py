"""Tables that have a log. Their folders also hold the files that later versions have replaced."""

from __future__ import annotations

import logging
import posixpath
import re
import threading
from collections.abc import Iterable, Iterator

from .._storage import Place
from .._storage.globs import Search

#: By what their hidden names begin with.
_LOGS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi", "_spark_metadata": "a Spark stream"}
#: Its writers name a version by its number, by a UUID, or by both.
_OF_ICEBERG = re.compile(r"(v\d+|\d{5}-.+|.*\w{8}(-\w{4}){3}-\w{12})(\.gz)?\.metadata\.json(\.gz)?")
_UNSEEN = "%s may not be listed. If it holds a table such as Delta Lake's or Iceberg's, outdated files are read too"


class Logs:
    """Of one file system. It lists each folder above the sources once."""

    def __init__(self) -> None:
        self._listed: dict[tuple[str, ...], list[str]] = {}
        self._listing = threading.Lock()

    def refuse(self, root: Place, files: Iterable[str], search: Search) -> None:
        """For the files that the search has found below that root."""
        spelt = set(map(posixpath.dirname, files))
        linked = {root.at(folder).resolved().path for folder in (*spelt, root.path)} - {*spelt, root.path}
        folders = {above for folder in spelt | linked for above in _with_all_above(folder)}
        hidden = {*search.hidden, *(self._paths_in(root, *_LOGS) if search.is_narrowed else ())}
        above_partitions = set()
        for path in root.path, *linked:
            while "=" in root.plain(posixpath.basename(path)):
                above_partitions.add(path := posixpath.dirname(path))
        for path in sorted(above_partitions):
            hidden.update(self._paths_in(root.at(path), ""))
        for folder, name in map(posixpath.split, sorted(hidden)):
            for log, kind in _LOGS.items():
                if name.startswith(log) and folder in folders:
                    raise _refusal(kind, folder)
        for table, name in map(posixpath.split, sorted(folders)):
            is_bucket_or_host = table.endswith(":") or (not table and root.system.has_buckets)
            if (
                name == "data"
                and not is_bucket_or_host
                and any(
                    _OF_ICEBERG.fullmatch(posixpath.basename(own))
                    for own in self._paths_in(root.at(table) / "metadata", "")
                )
            ):
                raise _refusal("Iceberg", table)

    def _paths_in(self, folder: Place, *prefixes: str) -> list[str]:
        with self._listing:
            if (key := (folder.path, *prefixes)) not in self._listed:
                try:
                    self._listed[key] = [entry["name"] for own in prefixes for entry in folder.entries(own).values()]
                except PermissionError:  # A role may be allowed only its own partitions.
                    logging.getLogger("muster").warning(_UNSEEN, folder.path)
                    self._listed[key] = []
            return self._listed[key]


def _with_all_above(folder: str) -> Iterator[str]:
    yield folder
    while folder != (folder := posixpath.dirname(folder)):
        yield folder


def _refusal(kind: str, folder: str) -> ValueError:
    return ValueError(f"{folder} holds a table of {kind}, which keeps outdated files too: list its current files")
