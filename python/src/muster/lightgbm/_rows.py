"""A checksum of a rank's rows, by which a rerun knows that it has the same."""

from __future__ import annotations

import zlib
from collections.abc import Iterator
from typing import Any

import lightgbm
import numpy

from ._samples import columns_of, is_file

_FIELDS = ("data", "label", "weight", "group", "init_score", "position", "used_indices")
_BLOCK_BYTES = 1 << 20
_BLOCK_ROWS = 4096


def checksum(rows: lightgbm.Dataset) -> int:
    """A subset has its rows from its reference, and any other set its bins."""
    total = 0 if rows.reference is None else checksum(rows.reference)
    for field in _FIELDS:
        total = zlib.crc32(field.encode(), total)
        for block in _blocks(getattr(rows, field, None)):
            total = zlib.crc32(block, total)
    return total


def _blocks(data: Any) -> Iterator[bytes]:
    """Covers each kind of data that a `Dataset` takes, without a copy of a whole table."""
    if data is None:
        return
    if is_file(data):
        with open(data, "rb") as file:
            yield from iter(lambda: file.read(_BLOCK_BYTES), b"")
    elif hasattr(data, "tocsr"):
        sparse = data.tocsr()
        for part in (sparse.indptr, sparse.indices, sparse.data):
            yield from _blocks(part)
    elif hasattr(data, "columns"):
        for column in columns_of(data):
            yield from _blocks(numpy.asarray(column))
    elif isinstance(data, list) and data and isinstance(data[0], (numpy.ndarray, lightgbm.Sequence)):
        for part in data:
            yield from _blocks(part)
    else:
        table = data if isinstance(data, lightgbm.Sequence) else numpy.asarray(data)
        for start in range(0, len(table), _BLOCK_ROWS):
            block = numpy.asarray(table[start : min(start + _BLOCK_ROWS, len(table))])
            yield block.astype(numpy.float64).tobytes() if block.dtype.kind in "biuf" else repr(block.tolist()).encode()
