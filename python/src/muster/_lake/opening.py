"""Opens a file as Parquet or as CSV, by its contents."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

import pyarrow

from .._storage import Place
from .listing import File
from .parquet_file import ParquetFile
from .stored import Stored
from .unpacking import BLOCK_BYTES, blocks_in

if TYPE_CHECKING:
    from .csv_file import CsvFile

_FEWEST_LINES_OF_A_HEAD = 50


@contextmanager
def opened(file: File, place: Place, landmark: str | None, only_head: bool = False) -> Iterator[ParquetFile | CsvFile]:
    stored = Stored(file, place)
    try:
        yield _decoded(stored, landmark, only_head)
    except (OSError, pyarrow.ArrowException) as error:
        raise stored.failure or ValueError(error) from None  # Decoders raise OSError for bad contents too.


def _decoded(stored: Stored, landmark: str | None, only_head: bool) -> ParquetFile | CsvFile:
    if stored.tail.endswith((b"\0PAR1", b"\0PARE")):  # The last byte of the footer's length comes first.
        return ParquetFile(stored, stored.fetch)
    from .csv_file import CsvFile, whole_rows_of

    if not only_head:
        stored.fetch([(0, stored.size)])
    blocks, data, lines, is_whole = blocks_in(stored), bytearray(), 0, True
    for block in blocks:
        data += block
        if only_head and not data.startswith(b"PAR1\x15"):
            lines += max(block.count(b"\n"), block.count(b"\r"))
            if len(data) >= BLOCK_BYTES and lines >= _FEWEST_LINES_OF_A_HEAD:
                data[:], is_whole = whole_rows_of(bytes(data)), False
                break
    if data.startswith(b"PAR1\x15"):  # It was compressed as a whole, or has been cut short.
        return ParquetFile(pyarrow.BufferReader(data))
    if data.startswith((b"ustar\0", b"ustar  \0"), 257):
        raise ValueError("it is a tar archive: list each of its files as tar://NAME::URL")
    return CsvFile(bytes(data), landmark, is_whole)
