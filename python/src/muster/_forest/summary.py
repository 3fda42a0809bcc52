"""What one reading of a table tells of it: enough to choose its growth, its scales and its sample."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .rows import Array, Rows, power_of_two_above


class Summary(NamedTuple):
    row_count: int
    feature_count: int
    copy_count: int
    total_weight: float
    #: The least weight of the rows that have any.
    lightest_weight: float
    has_gaps: bool
    lowest_target: float
    highest_target: float
    #: How many of the rows that have any weight each stratum holds.
    strata: Counter[int]

    @staticmethod
    def of(rows: Rows) -> Summary:
        weights = rows.weights_or_ones()
        strata, counts = numpy.unique(strata_of(rows.targets)[weights > 0], return_counts=True)
        return Summary(
            len(rows.targets),
            rows.features.shape[1],
            int(rows.copies().sum()),
            float(weights.sum()),
            float(weights.min(initial=numpy.inf, where=weights > 0)),
            bool(numpy.isnan(rows.features.min())),
            rows.targets.min(),
            rows.targets.max(),
            Counter(dict(zip(strata.tolist(), counts.tolist()))),
        )

    @staticmethod
    def together(parts: Sequence[Summary]) -> Summary:
        return Summary(
            sum(part.row_count for part in parts),
            parts[0].feature_count,
            sum(part.copy_count for part in parts),
            math.fsum(part.total_weight for part in parts),
            min(part.lightest_weight for part in parts),
            any(part.has_gaps for part in parts),
            min(part.lowest_target for part in parts),
            max(part.highest_target for part in parts),
            sum((part.strata for part in parts), Counter()),
        )

    @property
    def weighted_count(self) -> int:
        return sum(self.strata.values())

    def usual_weight(self) -> float:
        """At most 1, so that a whole weight means the same as repeating its row."""
        return min(1.0, power_of_two_above(self.total_weight / self.weighted_count) / 2)

    def renumbered(self, class_numbers: Array) -> Summary:
        strata: Counter[int] = Counter()
        for own, count in self.strata.items():
            strata[int(class_numbers[own])] += count
        return self._replace(strata=strata)


def strata_of(targets: Array) -> Array:
    """A row's class, or else its target's sign and power of two, which need no knowledge of the other rows."""
    return targets.view(numpy.int64) >> 52 if targets.dtype == numpy.float64 else targets
