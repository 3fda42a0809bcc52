"""A sample of a column's values with their exact counts, which is the same however the table is cut."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy
import pyarrow
import pyarrow.compute

from .._lake.arrays import Array, as_array, taken
from .._lake.written import MEASUREMENT
from .._scrambling import scramble

_SAMPLED = 1 << 11
_FEWEST_MEASUREMENTS, _SHARE_OF_MEASUREMENTS = 100, 0.7
_MASKS = numpy.array([(1 << 8 * length) - 1 for length in range(9)], numpy.uint64)
_WORDS_AT_ONCE = 1 << 18


class Sample(NamedTuple):
    """It has the values whose hashes are least, in that order."""

    values: Any
    hashes: Array
    counts: Array

    @staticmethod
    def of(values: Any, hashes: Array, counts: Array) -> Sample:
        """A value may repeat, or have no row."""
        present = numpy.flatnonzero(counts)
        least, first, which = numpy.unique(hashes[present], return_index=True, return_inverse=True)
        totals = numpy.bincount(which, counts[present])[:_SAMPLED].astype(numpy.int64)
        return Sample(taken(values, present[first[:_SAMPLED]]), least[:_SAMPLED].copy(), totals)

    @staticmethod
    def together(parts: Sequence[Sample]) -> Sample:
        values, hashes, counts = zip(*parts)
        return Sample.of(pyarrow.concat_arrays(values), numpy.concatenate(hashes), numpy.concatenate(counts))

    def different_values(self) -> float:
        return different_among(self.hashes, _SAMPLED)

    def holds_measurements(self, rows: int) -> bool:
        """As a column of numbers does that one word has turned into text. Its rows would all get one rank."""
        if self.different_values() < max(_FEWEST_MEASUREMENTS, _SHARE_OF_MEASUREMENTS * rows):
            return False
        return len(self.fractions()) > _SHARE_OF_MEASUREMENTS * len(self.values)

    def fractions(self) -> Any:
        return self.values.filter(pyarrow.compute.match_substring_regex(self.values, MEASUREMENT))

    def counts_outside(self, vocabulary: Any) -> Array:
        places = as_array(pyarrow.compute.index_in(vocabulary, self.values), numpy.int32, -1)
        return numpy.delete(self.counts, places[places >= 0])


def different_among(least_hashes: Array, most: int) -> float:
    """An estimate of how many hashes a table has, of which at most so many were kept."""
    count = len(least_hashes)
    return count if count < most else count * 2.0**64 / float(least_hashes[-1])


def hashes_of(values: Any) -> Array:
    """Of all the bytes of each of Arrow's large strings."""
    _, offsets, data = values.buffers()
    ends = numpy.frombuffer(offsets, numpy.int64, values.offset + len(values) + 1)[values.offset :]
    lengths, hashes = numpy.diff(ends), numpy.empty(len(values), numpy.uint64)
    sizes = lengths // 8 + 1
    blocks = numpy.flatnonzero(numpy.diff(sizes.cumsum() // _WORDS_AT_ONCE, prepend=-1, append=-1))
    for first, end in zip(blocks, blocks[1:]):
        padded, own = bytes(data[ends[first] : ends[end]]) + bytes(8), sizes[first:end]
        words: Array = numpy.ndarray(len(padded) - 7, "<u8", padded, strides=1)
        starts = own.cumsum() - own
        within = 8 * (numpy.arange(own.sum()) - starts.repeat(own))
        left = lengths[first:end].repeat(own) - within
        terms = words[(ends[first:end] - ends[first]).repeat(own) + within] & _MASKS[left.clip(max=8)]
        hashes[first:end] = numpy.add.reduceat(scramble(terms + scramble(left.view(numpy.uint64) + 1)), starts)
    return scramble(hashes)
