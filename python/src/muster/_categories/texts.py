"""A column of text, in which a gap is a value like any other."""

from __future__ import annotations

import hashlib
from collections.abc import Iterator, Sequence
from typing import Any, Callable, NamedTuple, TypeVar

import numpy
import pyarrow
import pyarrow.compute

from .._lake.arrays import Array, as_array, as_texts, taken
from .._run.threads import map_on_threads

#: How `str` spells gaps. A plain pipeline cannot tell these texts from gaps, so nobody does. The first stands for all.
GAPS = "None", "nan", "<NA>"
#: One reader of a CSV file keeps these around a cell, and another drops them.
PADDING = " \t"
_MOST_THREADS = 8
_MASKS = numpy.array([(1 << 8 * length) - 1 for length in range(9)], numpy.uint64)

T = TypeVar("T")


def on_columns(function: Callable[[Any], T], columns: Sequence[Any]) -> list[T]:
    """Side by side, since Arrow and NumPy release the interpreter's lock."""
    return list(map_on_threads("muster-categories", min(_MOST_THREADS, pyarrow.cpu_count()), function, columns))


class Texts(NamedTuple):
    #: Arrow's large strings. A value may repeat, or have no row.
    values: Any
    #: Which of them each row has.
    which: Array

    @staticmethod
    def of(values: Any, which: Array) -> Texts:
        """Here -1 stands for a gap."""
        values = pyarrow.compute.utf8_trim(values, PADDING)
        lengths, places = as_array(pyarrow.compute.binary_length(values), numpy.int64), numpy.arange(len(values) + 1)
        short = numpy.flatnonzero(lengths <= max(map(len, GAPS)))
        places[short[as_array(pyarrow.compute.is_in(taken(values, short), as_texts(GAPS)), bool)]] = len(values)
        return Texts(pyarrow.concat_arrays([values, as_texts(GAPS[:1])]), places.astype(numpy.int32)[which])

    @staticmethod
    def joined(parts: Sequence[Texts]) -> Texts:
        if len(parts) == 1:
            return parts[0]
        starts = numpy.cumsum([0, *(len(part.values) for part in parts)]).tolist()
        which = numpy.concatenate([part.which + start for part, start in zip(parts, starts)])
        return Texts(pyarrow.concat_arrays([part.values for part in parts]), which)

    @property
    def nbytes(self) -> int:
        return int(self.values.nbytes + self.which.nbytes)

    def digest(self) -> bytes:
        _, offsets, data = self.values.buffers()
        ends = numpy.frombuffer(offsets, numpy.int64, len(self.values) + 1)
        return b"".join(hashlib.sha256(part).digest()[:16] for part in (ends.data, data[: ends[-1]], self.which.data))

    def marks(self) -> Iterator[Array]:
        """Numbers that tell the values apart: their lengths, and all their bytes up to 32, or else some."""
        _, offsets, data = self.values.buffers()
        ends = numpy.frombuffer(offsets, numpy.int64, len(self.values) + 1)
        padded, lengths = bytes(data[: ends[-1]]) + bytes(8), numpy.diff(ends)
        words: Array = numpy.ndarray(len(padded) - 7, "<u8", padded, strides=1)
        masks, slack = _MASKS[lengths.clip(max=8)], (lengths - 8).clip(min=0)
        yield lengths.view(numpy.uint64)
        for third in range(4):
            yield words[ends[:-1] + slack * third // 3] & masks

    def slots_in(self, vocabulary: Any) -> Array:
        """Each row's value's place, counted from 1. Slot 0 is the pool of all other values."""
        slots: Array = (as_array(pyarrow.compute.index_in(self.values, vocabulary), numpy.int32, -1) + 1)[self.which]
        return slots
