"""What the bins' edges are chosen from: a sample of the rows, and each feature's extremes.

Both are bounded in size, and the surveys of any parts of a table merge into that of the whole.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

import numpy

from .rows import Array, Lots, Rows, joined, part_of, power_of_two_above, scramble
from .summary import Summary, strata_of

SAMPLE_ROWS = 100_000
#: Of each feature, at each end.
EXTREMES = 1024
#: A wide table's sample has fewer rows.
_SAMPLE_CELLS, _FEWEST_SAMPLE_ROWS = 1 << 25, 10_000
ROWS_AT_ONCE = 1 << 15


class Survey(NamedTuple):
    """Rows that have no weight are left out."""

    sample: Rows
    #: That each row of the sample had of being in it.
    chances: Array
    #: A row for each feature, in ascending order. Infinities stand for what a feature lacks.
    lowest: Array
    #: Likewise of the features' negatives.
    negated_highest: Array

    @staticmethod
    def of(rows: Rows, tickets: Array, table: Summary) -> Survey:
        """Of some of the table's rows. The sample has those whose tickets hash to less than their chances."""
        chances = _chances(rows, table)
        chosen = numpy.flatnonzero(scramble(scramble(tickets)) >> 11 < chances * 2.0**53)
        extremes = min(EXTREMES, len(chances))
        lowest = negated_highest = numpy.full((table.feature_count, extremes), numpy.inf, numpy.float32)
        for start in range(0, len(chances), ROWS_AT_ONCE):
            part = slice(start, start + ROWS_AT_ONCE)
            columns = (rows.features[part] if chances[part].all() else rows.features[part][chances[part] > 0]).T
            lowest, negated_highest = _least(extremes, lowest, columns), _least(extremes, negated_highest, -columns)
        return Survey(part_of(rows, chosen), chances[chosen], numpy.sort(lowest), numpy.sort(negated_highest))

    @staticmethod
    def together(parts: Iterable[Survey]) -> Survey:
        """The sample gets an order by its contents, so sums over it always round alike, and equal rows are adjacent."""
        samples, all_chances, lowest, negated_highest = zip(*parts)
        sample, chances = joined(samples), numpy.concatenate(all_chances)
        order = numpy.lexsort([sample.weights_or_ones(), Lots.hashes_of(sample)])
        ends = (numpy.sort(numpy.hstack(end))[:, :EXTREMES].copy() for end in (lowest, negated_highest))
        return Survey(part_of(sample, order), chances[order], *ends)


def _chances(rows: Rows, table: Summary) -> Array:
    """All rows have one chance, but heavy ones and those of a rare stratum a better one, which adds 75% at most."""
    size = min(SAMPLE_ROWS, max(_FEWEST_SAMPLE_ROWS, _SAMPLE_CELLS // table.feature_count))
    strata, counts = numpy.array(sorted(table.strata.items())).T
    own_counts = counts.take(strata.searchsorted(strata_of(rows.targets)), mode="clip")
    weights = rows.weights_or_ones()
    by_stratum = 1 / (4 * len(strata) * own_counts)
    by_weight = weights / power_of_two_above(table.total_weight) / 2
    shares = numpy.maximum(1 / table.weighted_count, numpy.maximum(by_stratum, by_weight))
    chances: Array = numpy.minimum(1, size * shares) * (weights > 0)
    return chances


def _least(count: int, kept: Array, more: Array) -> Array:
    """Of each row. Gaps sort last, so they never displace what is kept."""
    both = numpy.empty((len(kept), kept.shape[1] + more.shape[1]), numpy.float32)
    numpy.concatenate([kept, more], axis=1, out=both)
    if both.shape[1] > count:
        both.partition(count - 1)
    return both[:, :count].copy()
