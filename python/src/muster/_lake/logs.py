"""Tables that have a log. Their folders also hold the files that later versions have replaced."""

from __future__ import annotations

import logging
import posixpath
import threading
from collections.abc import Iterable, Iterator

from .._storage import Place

#: By what their hidden names begin with.
_LOGS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi", "_spark_metadata": "a Spark stream"}
_ENDS_OF_ICEBERGS = (".metadata.json", ".metadata.json.gz")
_UNSEEN = "%s may not be listed. If it holds a table such as Delta Lake's, outdated files are read too"


class Logs:
    """Of one file system. It lists each folder above the sources once."""

    def __init__(self) -> None:
        self._listed: dict[str, list[str]] = {}
        self._listing = threading.Lock()

    def refuse(self, root: Place, files: Iterable[str], hidden: Iterable[str]) -> None:
        """For the files that a search has found below that root, and the hidden paths that it has passed."""
        folders = {above for folder in set(map(posixpath.dirname, files)) for above in _with_all_above(folder)}
        hidden, above = list(hidden), root
        while "=" in posixpath.basename(above.path):
            above = above.parent
            hidden += self._paths_in(above, is_above_partition=True)
        for folder, name in map(posixpath.split, sorted(hidden)):
            for log, kind in _LOGS.items():
                if name.startswith(log) and folder in folders:
                    raise _refusal(kind, folder)
        for table, name in map(posixpath.split, sorted(folders)):
            may_be_iceberg = name == "data" and (table or not root.system.has_buckets)
            if may_be_iceberg and any(
                own.endswith(_ENDS_OF_ICEBERGS) for own in self._paths_in(root.at(table) / "metadata")
            ):
                raise _refusal("Iceberg", table)

    def _paths_in(self, folder: Place, is_above_partition: bool = False) -> list[str]:
        with self._listing:
            if folder.path not in self._listed:
                try:
                    self._listed[folder.path] = [entry["name"] for entry in folder.entries().values()]
                except PermissionError:  # A role may be allowed only its own partitions.
                    if is_above_partition:
                        logging.getLogger("muster").warning(_UNSEEN, folder.path)
                    self._listed[folder.path] = []
            return self._listed[folder.path]


def _with_all_above(folder: str) -> Iterator[str]:
    yield folder
    while folder != (folder := posixpath.dirname(folder)):
        yield folder


def _refusal(kind: str, folder: str) -> ValueError:
    return ValueError(f"{folder} holds a table of {kind}, which keeps outdated files too: list its current files")
