"""A digest of all a table's cells in their order. It is the same in memory and in files, however those are cut."""

from __future__ import annotations

import hashlib
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

import numpy

from .._run.threads import map_on_threads
from .rows import THREADS, Array, Lots, Rows, part_of, scramble

#: It leaves 5 when divided by 8, so its powers take 2**62 rows to come round.
_BASE, _MODULUS = 0xD1342543DE82EF95, 1 << 64
_CELLS_OF_A_SLICE = 1 << 22


class Fingerprint(NamedTuple):
    """Each row adds its hash times the base to the power of its place. So a part need not know where it begins."""

    row_count: int
    #: By class, since a part does not know its classes' numbers in the whole table either. A regression has one.
    sums: dict[int, int]

    @staticmethod
    def of(rows: Rows, of_texts: Array) -> Fingerprint:
        """`of_texts` has a hash of each row's categories."""
        count, has_classes = len(rows.targets), rows.targets.dtype != numpy.float64
        hashes = Lots.hashes_of(rows._replace(targets=numpy.zeros(count)) if has_classes else rows) + of_texts
        if rows.weights is not None:
            hashes = scramble(~hashes) + scramble((rows.weights + 0.0).view(numpy.uint64))
        terms = scramble(hashes + numpy.uint64(_BASE)) * numpy.full(count, _BASE, numpy.uint64).cumprod()
        classes = rows.targets if has_classes else numpy.zeros(count, numpy.intp)
        sums = numpy.zeros(classes.max() + 1, numpy.uint64)
        numpy.add.at(sums, classes, terms)
        return Fingerprint(count, {own: total for own, total in enumerate(sums.tolist()) if total})

    @staticmethod
    def on_threads(rows: Rows, of_texts: Array) -> Fingerprint:
        step = 1 + _CELLS_OF_A_SLICE * len(of_texts) // (len(of_texts) + rows.features.size)
        slices = [slice(first, first + step) for first in range(0, len(of_texts), step)]

        def of_slice(own: slice) -> Fingerprint:
            return Fingerprint.of(part_of(rows, own), of_texts[own])

        parts = map_on_threads("muster-forest", THREADS, of_slice, slices) if slices[1:] else map(of_slice, slices)
        return Fingerprint.together(parts)

    @staticmethod
    def together(parts: Iterable[Fingerprint]) -> Fingerprint:
        rows, sums = 0, Counter[int]()
        for part in parts:
            factor = pow(_BASE, rows, _MODULUS)
            sums.update({own: total * factor for own, total in part.sums.items()})
            rows += part.row_count
        return Fingerprint(rows, {own: total % _MODULUS for own, total in sums.items()})

    def renumbered(self, class_numbers: Array) -> Fingerprint:
        sums = Counter[int]()
        for own, total in self.sums.items():
            sums[int(class_numbers[own])] += total
        return self._replace(sums=dict(sums))

    def digest(self, feature_count: int) -> str:
        return digest_of(self.row_count, feature_count, sorted(self.sums.items()))


def digest_of(*values: object) -> str:
    """They must have no array, whose text leaves cells out."""
    return hashlib.sha256(repr(values).encode()).hexdigest()[:24]
