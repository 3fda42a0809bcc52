"""Files that appear whole: each is written under a hidden name, and then moved into place."""

from __future__ import annotations

import os
import posixpath
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, NamedTuple

import fsspec

from .._lake.urls import anchored, forget_listings
from .._run.storage import _has_buckets, _is_local, _sync


class Place(NamedTuple):
    """A path in a file system, which need not exist. No character of it is a wildcard."""

    system: Any
    path: str

    @staticmethod
    def of(url: str) -> Place:
        system, path = fsspec.url_to_fs(url)
        return Place(system, path.rstrip("/") or path)

    @property
    def parent(self) -> Place:
        return Place(self.system, posixpath.dirname(self.path))

    def __truediv__(self, name: str) -> Place:
        return Place(self.system, posixpath.join(self.path, name))

    def details(self) -> dict[str, Any]:
        """Empty if nothing is there."""
        forget_listings(self.system)
        with suppress(FileNotFoundError):
            return dict(self.system.info(self.path))
        return {}

    def entries(self) -> dict[str, dict[str, Any]]:
        """By their own names."""
        forget_listings(self.system)
        with suppress(FileNotFoundError):
            found = {entry["name"].rstrip("/"): entry for entry in self.system.ls(self.path, detail=True)}
            return {posixpath.basename(path): entry for path, entry in found.items() if path != self.path}
        return {}

    def write(self, parts: Iterable[Any]) -> None:
        """A failure may leave the file cut short."""
        if not _has_buckets(self.system):
            self.system.makedirs(self.parent.path, exist_ok=True)
        with self.system.open(self.path, "wb") as file:
            for part in parts:
                file.write(part)
        self.sync()

    def replace(self, other: Place) -> None:
        """This file's contents take the other's place in one step. An object store also leaves them here."""
        if _is_local(self.system):
            os.replace(self.path, other.path)
        elif _has_buckets(self.system):
            self.system.cp_file(self.path, other.path)
        else:
            self.system.mv(self.path, other.path)

    def remove(self) -> None:
        """Of a file, if it is there."""
        with suppress(FileNotFoundError):
            self.system.rm_file(self.path)

    def sync(self) -> None:
        if _is_local(self.system):
            _sync(self.path)


def url_in(given: object, what: str) -> str:
    if not isinstance(given, (str, os.PathLike)) or not os.fspath(given):
        raise ValueError(f"{what} must be a path or an fsspec URL, not {given!r}")
    return anchored(os.fspath(given))
