"""A listed file's bytes, in few requests."""

from __future__ import annotations

import io
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from .._storage import Place
from .listing import File

#: It holds most Parquet files' footers, and all of a small file.
_TAIL_BYTES = 1 << 18
#: Fetching a hole that is shorter costs less than another request.
_SHORTEST_HOLE_BYTES = 1 << 16
_BLOCK_BYTES = 1 << 20


class Stored(io.RawIOBase):
    """A read is served from what has been fetched, if it can be. Otherwise it fetches a block at least."""

    def __init__(self, file: File, place: Place) -> None:
        self._place = place
        self._position = 0
        #: What a fetch has raised. Decoders pass it on in their own words, or as bad contents.
        self.failure: BaseException | None = None
        if file.size is None or "::" in file.url:
            self._fetched = {0: place.read(file.size)}
        else:
            self._fetched = place.read_ranges([(max(0, file.size - _TAIL_BYTES), file.size)])
        ((start, self.tail),) = self._fetched.items()
        self.size = start + len(self.tail)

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
        try:
            self._fetched.update(self._place.read_ranges(list(zip(starts, ends))))
        except BaseException as failure:
            self.failure = failure
            raise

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


@contextmanager
def unchanged(file: File, during: str) -> Iterator[Place]:
    """It looks after the reading, and so vouches for all that was read."""

    def look(place: Place) -> None:
        if not (details := place.details()):
            raise FileNotFoundError
        now = File.of(file.url, details)
        if now.size != file.size or (now.version and file.version and now.version != file.version):
            raise ValueError(f"it has changed during the {during}")

    place = Place.of(file.url)
    try:
        yield place
    except Exception:
        try:
            look(place.hasty)
        except (ValueError, FileNotFoundError):
            raise
        except Exception:  # The store is away, as the reading has found.
            pass
        raise
    look(place)
