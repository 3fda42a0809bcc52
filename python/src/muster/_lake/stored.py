"""A listed file's bytes, in few requests."""

from __future__ import annotations

import io
from collections.abc import Iterable
from typing import Any

from .listing import File
from .urls import forget_listings

#: It holds most Parquet files' footers, and all of a small file.
_TAIL_BYTES = 1 << 18
#: Fetching a hole that is shorter costs less than another request.
_SHORTEST_HOLE_BYTES = 1 << 16
_BLOCK_BYTES = 1 << 20


class Stored(io.RawIOBase):
    """A read is served from what has been fetched, if it can be. Otherwise it fetches a block at least."""

    def __init__(self, file: File, system: Any, path: str) -> None:
        self._system, self._path = system, path
        self._position = 0
        #: What a fetch has raised. Decoders pass it on in their own words, or as bad contents.
        self.failure: BaseException | None = None
        if file.size is None or "::" in file.url:
            self.tail: bytes = system.cat_file(path)
            self.size = len(self.tail)
        else:
            self.tail, self.size = (
                system.cat_file(path, start=max(0, file.size - _TAIL_BYTES), end=file.size),
                file.size,
            )
        self._fetched = {self.size - len(self.tail): self.tail}  # A server may answer with the whole file.

    def fetch(self, ranges: Iterable[tuple[int, int]]) -> None:
        """Side by side, where the file system can."""
        starts: list[int] = []
        ends: list[int] = []
        for start, end in sorted(each for each in ranges if self._held(*each) is None):
            if ends and start - ends[-1] < _SHORTEST_HOLE_BYTES:
                ends[-1] = max(end, ends[-1])
            else:
                starts.append(start)
                ends.append(end)
        if not starts:
            return
        for start, data in zip(starts, self._system.cat_ranges([self._path] * len(starts), starts, ends)):
            if isinstance(data, BaseException):
                self.failure = data
                raise data
            self._fetched[start] = data

    def read(self, size: int | None = -1) -> bytes:
        return bytes(self.read_buffer(size))

    def read_buffer(self, size: int | None = -1) -> memoryview:
        """PyArrow prefers it, as it copies nothing."""
        start = self._position
        end = self.size if size is None or size < 0 else min(self.size, start + size)
        if start >= end:
            return memoryview(b"")
        if self._held(start, end) is None:
            self.fetch([(start, max(end, min(self.size, start + _BLOCK_BYTES)))])
        if (data := self._held(start, end)) is None:
            raise ValueError("it has been cut short")
        self._position = end
        return data

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self.size)[whence]
        return self._position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def _held(self, start: int, end: int) -> memoryview | None:
        for first, data in self._fetched.items():
            if first <= start and end <= first + len(data):
                return memoryview(data)[start - first : end - first]
        return None


def has_changed(file: File, system: Any, path: str) -> bool:
    """Asked after a reading, it vouches for all that was read."""
    forget_listings(system)
    now = File.of(file.url, system.info(path))
    return now.size != file.size or (bool(now.version and file.version) and now.version != file.version)
