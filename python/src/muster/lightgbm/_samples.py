"""Some rows of each kind of data that a `Dataset` takes."""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import lightgbm
import numpy
from numpy.typing import NDArray
from scipy.sparse import csr_matrix

_BINARY_FILE = b"______LightGBM_Binary_File_Token______"


def is_file(data: Any) -> bool:
    return isinstance(data, (str, os.PathLike))


def is_binary_file(data: Any) -> bool:
    """LightGBM prefers one beside the file that it is given."""
    if not is_file(data):
        return False
    with (beside if (beside := Path(f"{data}.bin")).exists() else Path(data)).open("rb") as file:
        return file.read(len(_BINARY_FILE)) == _BINARY_FILE


class Lines(NamedTuple):
    """Only LightGBM knows how it reads a file of text, so its lines stay as they are."""

    path: Any
    has_header: bool

    def __call__(self, first: int, end: int | None = None) -> Iterator[bytes]:
        with open(self.path, encoding="latin-1") as file:  # It keeps every byte, and finds every kind of line's end.
            lines = filter(None, (line.rstrip("\n") for line in file))
            yield from (line.encode("latin-1") + b"\n" for line in islice(lines, first, end))

    def header(self) -> bytes:
        return b"".join(self(0, self.has_header))

    def row_count(self) -> int:
        return sum(1 for _ in self(self.has_header))

    def at(self, rows: NDArray[Any]) -> bytes:
        wanted = set(rows.tolist())
        return b"".join(line for row, line in enumerate(self(self.has_header)) if row in wanted)


def parts_of(data: Any) -> list[Any]:
    """Of rows in memory, which are all of one kind: arrays, sequences, a frame, or a matrix of compressed rows."""
    if isinstance(data, list) and data and isinstance(data[0], (numpy.ndarray, lightgbm.Sequence)):
        if any(isinstance(part, numpy.ndarray) and part.ndim != 2 for part in data):
            raise ValueError("the rows must have two dimensions")
        return data
    if isinstance(data, numpy.ndarray):
        return parts_of([numpy.asarray(data)])
    return [data if isinstance(data, lightgbm.Sequence) or hasattr(data, "columns") else csr_matrix(data)]


def size_of(parts: list[Any]) -> tuple[int, int]:
    """The rows and the stored cells."""
    if isinstance(first := parts[0], csr_matrix):
        return first.shape[0], first.nnz
    rows = sum(map(len, parts))
    return rows, rows * (len(first[0]) if isinstance(first, lightgbm.Sequence) else first.shape[1])


def columns_at(parts: list[Any], rows: NDArray[Any]) -> Iterable[NDArray[Any]]:
    """The cells of those rows, which ascend. A sparse matrix gives only those that it stores."""
    if isinstance(first := parts[0], csr_matrix):
        sample = first[rows].tocsc()
        sample.sum_duplicates()
        return numpy.split(sample.data, sample.indptr[1:-1])
    if hasattr(first, "columns"):
        return (numpy.asarray(column)[rows].astype(float) for column in columns_of(first))
    ends, found = numpy.cumsum([len(part) for part in parts]), []
    for part, end, own in zip(parts, ends, numpy.split(rows, rows.searchsorted(ends))):
        if len(places := own - (end - len(part))):
            found.append(part[places] if isinstance(part, numpy.ndarray) else [part[row] for row in places.tolist()])
    cells = numpy.concatenate(found)
    return (cells if cells.dtype == float else cells.astype(numpy.float32)).T  # As LightGBM reads other types.


def columns_of(table: Any) -> Iterator[Any]:
    """Arrow's tables list their columns, and data frames the names of them."""
    return (column if hasattr(column, "chunks") else table[column] for column in table.columns)
