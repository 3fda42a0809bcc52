"""Tells a named client where its forks' results came from, since its checkpoints cover those too.

Nothing in the cluster could do that, as it may go back in time with them. So a process and its forks share a file in
memory, in which each fork has a row for each era that it has met.
"""

from __future__ import annotations

import os
import struct
from contextlib import suppress
from zlib import crc32

from .eras import Era, EraRange

#: The client, the index, the range's start and end, its era, the era before, and that one's end.
_FIELDS = struct.Struct("<8s3Q" + 2 * "QQ4s" + "Q")
_ROW_BYTES = _FIELDS.size + 4
#: A fork that was killed in a write may have left its row half done for good.
_MOST_READS = 1000


class _SharedFile:
    is_wanted = False
    _descriptor = -1
    _identity: tuple[int, int] | None = None

    def open_before_fork(self) -> None:
        if self.is_wanted and not self.is_open():
            self._descriptor = _open_nameless()
            self._identity = _identity_of(self._descriptor)

    def is_open(self) -> bool:
        """A child may have closed it, and opened something else under its number."""
        with suppress(OSError):
            return self._identity is not None and _identity_of(self._descriptor) == self._identity
        return False

    def new_row(self) -> int:
        """Forks share the file's position, which moves atomically, so none needs a lock."""
        return os.lseek(self._descriptor, _ROW_BYTES, os.SEEK_CUR) - _ROW_BYTES

    def write(self, row: int, fields: bytes) -> None:
        os.pwrite(self._descriptor, fields + crc32(fields).to_bytes(4, "little"), row)

    def read(self) -> list[bytes]:
        """A row that is being written can be seen half done, and is read again."""
        found = []
        for start in range(0, os.fstat(self._descriptor).st_size // _ROW_BYTES * _ROW_BYTES, _ROW_BYTES):
            for _ in range(_MOST_READS):
                row = os.pread(self._descriptor, _ROW_BYTES, start)
                if not any(row) or crc32(row[:-4]).to_bytes(4, "little") == row[-4:]:
                    found.append(row[:-4])
                    break
        return found


def _open_nameless() -> int:
    if hasattr(os, "memfd_create"):
        return os.memfd_create("muster-forks")
    from tempfile import TemporaryFile

    with TemporaryFile() as file:
        return os.dup(file.fileno())


def _identity_of(descriptor: int) -> tuple[int, int]:
    status = os.fstat(descriptor)
    return status.st_dev, status.st_ino


_file = _SharedFile()
os.register_at_fork(before=_file.open_before_fork)


class ForkResults:
    def __init__(self, client: bytes | None = None) -> None:
        _file.is_wanted = True
        self.pid = os.getpid()
        self._client = client or os.urandom(8)
        self._rows: dict[EraRange, int] = {}
        #: The highest indices that this process has written, or has been given.
        self._known: dict[EraRange, int] = {}

    def in_fork(self) -> ForkResults:
        return ForkResults(self._client)

    def add(self, source: EraRange, index: int) -> None:
        if index > self._known.get(source, 0) and _file.is_open():
            if source not in self._rows:
                self._rows[source] = _file.new_row()
            start, end, era, previous, previous_end = source
            _file.write(
                self._rows[source], _FIELDS.pack(self._client, index, start, end, *era, *previous, previous_end)
            )
            self._known[source] = index

    def hand_news_to(self, unjudged: dict[EraRange, int]) -> None:
        """Each only once, since groups forget old eras."""
        for fields in _file.read() if _file.is_open() else ():
            client, index, start, end, *eras, previous_end = _FIELDS.unpack(fields)
            source = EraRange(start, end, Era(*eras[:3]), Era(*eras[3:]), previous_end)
            if client == self._client and index > self._known.get(source, 0):
                unjudged[source] = index
                self._known[source] = index
