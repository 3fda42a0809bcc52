"""A file or a folder, and all that Muster does with one."""

from __future__ import annotations

import os
import posixpath
import re
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, Callable, NamedTuple, TypeVar
from urllib.parse import unquote

from .retries import Patience, despite_failures
from .systems import System, anchored

T = TypeVar("T")

#: As fsspec gives them: the `name`, which is a whole path, the `type`, the `size`, and whatever else is known.
Details = dict[str, Any]

WILDCARD = re.compile(r"[*?[]")
ON_THE_WEB = ("http://", "https://")
#: More is moved in several requests, so that it is never all copied, nor all repeated.
MOST_BYTES_AT_ONCE = 32 << 20
_DELETED_BY_ONE_REQUEST, _DELETES_AT_ONCE = 1000, 16
#: Others may be writing or deleting there meanwhile.
_MOST_SWEEPS = 20


class Place(NamedTuple):
    """A path in a file system, which need not exist. No character of it is a wildcard."""

    system: System
    path: str
    patience: Patience

    @staticmethod
    def of(url: str, patience: Patience = "full") -> Place:
        system = System(url)
        path = despite_failures(system, "opening its file system", system.open, patience)
        return Place(system, path if path.startswith(ON_THE_WEB) else path.rstrip("/") or path, patience)

    @property
    def parent(self) -> Place:
        return self.at(posixpath.dirname(self.path))

    @property
    def hasty(self) -> Place:
        return self._replace(patience="hasty")

    def __truediv__(self, name: str) -> Place:
        return self.at(posixpath.join(self.path, name))

    def at(self, path: str) -> Place:
        return self._replace(path=path)

    def plain(self, names: str) -> str:
        """As people spell them. A web server's index has `day%3D1` for `day=1`."""
        return unquote(names) if self.path.startswith(ON_THE_WEB) else names

    def resolved(self) -> Place:
        """Where its links lead. Only a disk has any."""
        return self.at(os.path.realpath(self.path)) if self.system.is_local else self

    def details(self) -> Details:
        """Empty if nothing is there. It follows a link."""
        with suppress(FileNotFoundError, NotADirectoryError):
            found = dict(self._ask("looking for", "info"))
            # Some web servers tell a HEAD that every file is empty.
            return {**found, "size": found["size"] or None} if self.path.startswith(ON_THE_WEB) else found
        return {}

    @property
    def lists_by_prefix(self) -> bool:
        return self.system.is_s3 and bool(self.path.strip("/"))

    def children(self, prefix: str = "") -> list[Details]:
        """All of them, or an error. In an object store a file and a folder may have one name.

        Where it `lists_by_prefix`, a prefix leaves out those whose names begin otherwise.
        """
        own = self.path.strip("/")
        if prefix and self.lists_by_prefix:
            listed = self._ask("listing", "ls_by_prefix", prefix=prefix, size=None)
        else:
            listed = self._ask("listing", "ls", detail=True, size=None)
        found = ({**entry, "name": entry["name"].replace(f"{own}/./", f"{own}/").rstrip("/")} for entry in listed)
        return [each for each in found if (name := each["name"].strip("/")) != own and posixpath.dirname(name) == own]

    def entries(self, prefix: str = "") -> dict[str, Details]:
        """The children by their own names. There are none if it is missing."""
        with suppress(FileNotFoundError, NotADirectoryError):
            return {posixpath.basename(entry["name"]): entry for entry in self.children(prefix)}
        return {}

    def objects(self) -> list[Details]:
        """In an object store: all the files below it, by one flat listing."""
        found = self._ask("listing", "find", detail=True, size=None)
        start = self.path.strip("/") + "/" if self.path.strip("/") else ""
        return [{**entry, "name": name} for name, entry in found.items() if name.lstrip("/").startswith(start)]

    def read(self, size: int | None = None) -> bytes:
        """All of it. If its size is known, a silent store is given up sooner."""
        options = self.system.for_one_request if (size or 0) <= MOST_BYTES_AT_ONCE else {}

        def request() -> bytes:
            data = bytes(self.system.ask("cat_file", self.path, size=size, **options))
            if len(data) < (size or 0) and len(data) != self.system.ask("info", self.path)["size"]:
                raise ConnectionError(f"{len(data)} bytes came in place of {size}")
            return data

        return self._trying("reading", request)

    def read_range(self, start: int, end: int) -> bytes:
        """It is shorter only if the file is."""
        ((first, data),) = self.read_ranges([(start, end)]).items()
        return data[start - first : end - first]

    def read_ranges(self, ranges: Sequence[tuple[int, int]]) -> dict[int, bytes]:
        """By their starts. They are fetched side by side where that can be. A server may answer with the whole file."""
        starts, ends = map(list, zip(*ranges))
        ask = partial(self.system.ask, size=sum(ends) - sum(starts))

        def request() -> dict[int, bytes]:
            if len(ranges) == 1 or not self.system.is_asynchronous:
                fetch = partial(ask, "cat_file", self.path, **self.system.for_a_range)
                answers = [fetch(start=start, end=end) for start, end in ranges]
            else:
                answers = ask("cat_ranges", [self.path] * len(ranges), starts, ends)
            for answer in answers:
                if isinstance(answer, BaseException):
                    raise answer
            odd = [(start, end, data) for (start, end), data in zip(ranges, answers) if len(data) != end - start]
            size = self.system.ask("info", self.path)["size"] if odd else None
            for start, end, data in odd:
                if len(data) == size or (size is None and len(data) > end - start):
                    return {0: data}
                if size is not None and len(data) != max(0, min(end, size) - start):
                    raise ConnectionError(f"{len(data)} bytes came in place of {end - start}")
            return dict(zip(starts, answers))

        return self._trying("reading", request)

    def read_into(self, room: memoryview) -> None:
        """The file's first bytes, with no second copy of them all."""
        for start in range(0, len(room), MOST_BYTES_AT_ONCE):
            data = self.read_range(start, min(len(room), start + MOST_BYTES_AT_ONCE))
            room[start : start + len(data)] = data

    def write(self, data: bytes | memoryview) -> None:
        """A failure may leave the file cut short."""
        view = memoryview(data).cast("B") if len(data) else memoryview(b"")
        if self.system.takes_whole_files and len(view) <= MOST_BYTES_AT_ONCE:
            self._ask("writing", "pipe_file", data if isinstance(data, bytes) else bytes(view), size=len(view))
        else:
            starts = range(0, len(view), MOST_BYTES_AT_ONCE)
            self.write_parts(lambda: (view[start : start + MOST_BYTES_AT_ONCE] for start in starts))

    def write_parts(self, parts: Callable[[], Iterable[Any]]) -> None:
        """Each attempt asks for the parts afresh."""

        def request() -> None:
            self._make_folder()
            with self.system.ask("open", self.path, "wb") as file:
                for part in parts():
                    file.write(part)

        self._trying("writing", request)
        self.sync()

    def copy_to(self, other: Place) -> None:
        """Within one file system, which may do it by itself."""
        self._trying("copying", other._make_folder)
        self._ask("copying", "cp_file", other.path, size=None)
        other.sync()

    def replace(self, other: Place) -> None:
        """This file's contents take the other's place in one step. An object store also leaves them here."""
        if self.system.is_local:
            self._trying("moving", partial(os.replace, self.path, other.path))
        elif self.system.has_buckets:
            self.copy_to(other)
        elif WILDCARD.search(self.path):  # fsspec's usual way to move would take it for a glob.
            self.copy_to(other)
            self.remove()
        else:
            self._ask("moving", "mv", other.path, size=None)

    def remove(self) -> None:
        """Of a file, if it is there."""
        with suppress(FileNotFoundError):
            if self.system.has_buckets or self.details():
                self._ask("deleting", "rm_file")

    def remove_folder(self) -> None:
        """With all that it holds. It looks again, since S3 tells of a key that it has kept only in small print."""
        (self / "").abort_uploads()
        for sweep in range(_MOST_SWEEPS):
            with suppress(FileNotFoundError):
                if self.system.has_buckets:
                    if not (paths := [entry["name"] for entry in self.objects()]):
                        return
                    self._remove_objects(paths, in_bulk=not sweep)
                elif not self.details():
                    return
                elif self.system.is_local or not WILDCARD.search(self.path):
                    self._ask("deleting", "rm", recursive=True, size=None)
                else:
                    for entry in self.children():
                        (Place.remove_folder if entry["type"] == "directory" else Place.remove)(self.at(entry["name"]))
                    self._ask("deleting", "rmdir")
        raise OSError(f"{self.path} still holds files, though they were deleted {_MOST_SWEEPS} times")

    def abort_uploads(self) -> None:
        """Of the paths that begin so. A writer that dies leaves its parts in S3, where no listing shows them."""
        if self.system.is_s3:
            with suppress(Exception):  # A role may lack the right, and a lifecycle rule can do it instead.
                bucket, _, prefix = self.path.partition("/")
                found = self.system.ask("call_s3", "list_multipart_uploads", Bucket=bucket, Prefix=prefix)
                for own in (own for own in found.get("Uploads", ()) if own["Key"].startswith(prefix)):
                    upload = {"Bucket": bucket, "Key": own["Key"], "UploadId": own["UploadId"]}
                    self.system.ask("call_s3", "abort_multipart_upload", **upload)

    def sync(self) -> None:
        if self.system.is_local:
            descriptor = os.open(self.path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def _remove_objects(self, paths: list[str], in_bulk: bool) -> None:
        """fsspec deletes many in one request only by names that it would take for globs."""
        if in_bulk and not any(map(WILDCARD.search, paths)):
            with suppress(Exception):  # The next sweep deletes them one by one, and tells what is wrong.
                for first in range(0, len(paths), _DELETED_BY_ONE_REQUEST):
                    self.system.ask("rm", paths[first : first + _DELETED_BY_ONE_REQUEST])
        else:
            with ThreadPoolExecutor(_DELETES_AT_ONCE) as threads:
                list(threads.map(Place.remove, map(self.at, paths)))

    def _make_folder(self) -> None:
        if not self.system.has_buckets:
            self.system.ask("makedirs", self.parent.path, exist_ok=True)

    def _ask(self, doing: str, method: str, *arguments: Any, **options: Any) -> Any:
        return self._trying(doing, partial(self.system.ask, method, self.path, *arguments, **options))

    def _trying(self, doing: str, request: Callable[[], T]) -> T:
        return despite_failures(self.system, f"{doing} {self.path}", request, self.patience)


def url_in(given: object, what: str) -> str:
    if not isinstance(given, (str, os.PathLike)) or not os.fspath(given):
        raise ValueError(f"{what} must be a path or an fsspec URL, not {given!r}")
    return anchored(os.fspath(given))
