"""Drawn rows on their way to a subtree's worker. They are most of a fit's bytes, so a full link gets Huffman codes.

A general compressor takes three times the CPU to save as much. See journal/forest-chores.md.
"""

from __future__ import annotations

import heapq
from collections.abc import Sequence
from functools import cached_property

import numpy

from .._forest.binning import Binned, Binning
from .._forest.loops import cells, codes, sweeps
from .._forest.loops.codes import CODES_AT_ONCE, LONGEST_CODE, SLACK
from .._forest.loops.layout import Array
from .._forest.rows import Lots

_DECODED_AT_ONCE, _DEALT_BYTES = 256, 1 << 20


def record_of(binning: Binning) -> numpy.dtype[numpy.void]:
    fields = [
        ("bins", numpy.uint8, (binning.row_bytes,)),
        ("draws", numpy.uint8),
        ("class", numpy.min_scalar_type(binning.rule.classes), (min(1, binning.rule.classes),)),
        ("amounts", numpy.int64, (binning.amount_count,)),
    ]
    return numpy.dtype([*fields, ("padding", numpy.uint8, (-numpy.dtype(fields).itemsize % CODES_AT_ONCE,))])


def by_column(rows: Binned) -> Binned:
    """As a share is held: its bins have the same shape, but lie in memory column after column."""
    columns = numpy.empty(rows.bins.shape[::-1], numpy.uint8)
    cells.transpose(rows.bins, 0, len(rows.bins), columns)
    return rows._replace(bins=columns.T)


def sorted_records(binning: Binning, share: Binned, draws: Array, subtrees: Array, firsts: Array) -> Array:
    """As bytes by row. Each row has its subtree or else -1, and `firsts` says where each subtree's rows begin."""
    record = record_of(binning)
    fields = draws, share.classes.astype(record["class"].base), share.amounts
    in_bytes = [field.ravel().view(numpy.uint8).reshape(len(draws), field.nbytes // len(draws)) for field in fields]
    records, ends = numpy.zeros((firsts[-1], record.itemsize), numpy.uint8), firsts.copy()
    room = numpy.empty((1 + _DEALT_BYTES // binning.row_bytes, binning.row_bytes), numpy.uint8)
    for first in range(0, len(draws), len(room)):
        sweeps.copy_rows(share.bins.T, first, bins := room[: len(draws) - first])
        own = slice(first, first + len(room))
        sweeps.deal_rows((bins, *(field[own] for field in in_bytes)), subtrees[own], ends, records)
    return records


class Coder:
    """It can code any record, and shortens those that are like its samples."""

    def __init__(self, binning: Binning, samples: Sequence[Binned]) -> None:
        self._record, sample = record_of(binning), by_column(Binned.together(samples))
        rows, draws = len(sample.bins), sample.lots.draws(0) if binning.recipe.bootstrap else sample.lots.copies
        records = sorted_records(binning, sample, draws.clip(1), numpy.zeros(rows, numpy.int32), numpy.array([0, rows]))
        by_place = records.T.copy()
        self._lengths = numpy.array([_lengths_for(numpy.bincount(own, minlength=256)) for own in by_place], "u1")

    def encode(self, records: Array, firsts: Array) -> tuple[memoryview, Array]:
        """And where the rows with those numbers begin. To decode some, read SLACK bytes more."""
        coded, starts = numpy.zeros(len(records) * (2 * self._record.itemsize + 2) + SLACK, numpy.uint8), [0]
        for first, end in zip(firsts, firsts[1:]):  # Memory that is never written takes no room.
            starts.append(codes.encode(records[first:end], self._tables[0], coded, starts[-1]))
        return coded[: starts[-1] + SLACK].data, numpy.array(starts)

    def decode(self, data: Array, rows: int, is_coded: bool = True) -> Binned:
        """Its rows are to be taken as often as they have copies."""
        if is_coded:
            in_bytes = numpy.empty((rows, self._record.itemsize), numpy.uint8)
            codes.decode(data, self._tables[1], numpy.empty(_DECODED_AT_ONCE, numpy.int64), in_bytes)
            data = in_bytes.ravel()
        records = data[: rows * self._record.itemsize].view(self._record)
        lots = Lots(numpy.empty(0, numpy.uint64), records["draws"].copy(), None)
        return Binned(records["bins"], lots, records["class"].ravel().astype(numpy.int32), records["amounts"].copy())

    @cached_property
    def _tables(self) -> tuple[Array, Array]:
        """The codes and their meanings. Shorter codes come first, so the lengths tell them all."""
        lengths = self._lengths.astype(numpy.uint16)
        order = lengths.argsort(axis=1, kind="stable")
        spans = 1 << (LONGEST_CODE - numpy.take_along_axis(lengths, order, 1))
        bits = numpy.arange(LONGEST_CODE)
        reversal = (numpy.arange(1 << LONGEST_CODE)[:, None] >> bits & 1) @ (1 << bits[::-1])
        own = numpy.empty_like(lengths)
        numpy.put_along_axis(own, order, reversal[spans.cumsum(axis=1) - spans], 1)
        entries = numpy.take_along_axis(numpy.arange(256, dtype=numpy.uint16) << 8 | lengths, order, 1)
        meanings = entries.ravel().repeat(spans.ravel()).reshape(len(lengths), -1)[:, reversal]
        return (own << 4 | lengths).ravel(), meanings.ravel()


def _lengths_for(counts: Array) -> Array:
    """Huffman's, once the rarest bytes are taken for common enough that none is too long."""
    least = max(1, int(counts.sum()) >> LONGEST_CODE + 1)
    while True:
        heap = sorted(zip(numpy.maximum(counts, least).tolist(), range(256)))
        parents, depths = [0] * 511, [0] * 511
        for parent in range(256, 511):
            (count, one), (others, other) = heapq.heappop(heap), heap[0]
            heapq.heapreplace(heap, (count + others, parent))
            parents[one] = parents[other] = parent
        for node in reversed(range(510)):
            depths[node] = depths[parents[node]] + 1
        if max(depths) <= LONGEST_CODE:
            return numpy.array(depths[:256])
        least += least // 2 + 1
