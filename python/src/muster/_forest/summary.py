"""What one reading of a table tells of it: enough to choose its growth, its scales and its sample."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Sequence
from fractions import Fraction
from typing import NamedTuple

import numpy

from .exact import as_float, exact_sum
from .rows import Array, Rows

_MOST_TINY_CELLS = 1 << 20
#: A row is drawn as several only in a table that weighs a fraction of the second, and never as more than the first.
_MOST_COPIES, _WEIGHT_WITHOUT_COPIES = 16, 256


class Summary(NamedTuple):
    row_count: int
    feature_count: int
    exact_weight: Fraction
    #: The least weight of the rows that have any.
    lightest_weight: float
    #: Likewise of those rows.
    lowest_target: float
    highest_target: float
    #: How many of the rows that have any weight each stratum holds.
    strata: Counter[int]

    @staticmethod
    def of(rows: Rows) -> Summary:
        weights = rows.weights_or_ones()
        targets = rows.targets[weights > 0]
        strata, counts = numpy.unique(strata_of(targets), return_counts=True)
        return Summary(
            len(rows.targets),
            rows.features.shape[1],
            Fraction(len(weights)) if rows.weights is None else exact_sum(weights),
            float(weights.min(initial=numpy.inf, where=weights > 0)),
            float(targets.min()) if len(targets) else math.inf,
            float(targets.max()) if len(targets) else -math.inf,
            Counter(dict(zip(strata.tolist(), counts.tolist()))),
        )

    @staticmethod
    def together(parts: Sequence[Summary]) -> Summary:
        return Summary(
            sum(part.row_count for part in parts),
            parts[0].feature_count,
            sum((part.exact_weight for part in parts), Fraction()),
            min(part.lightest_weight for part in parts),
            min(part.lowest_target for part in parts),
            max(part.highest_target for part in parts),
            sum((part.strata for part in parts), Counter()),
        )

    @property
    def total_weight(self) -> float:
        return as_float(self.exact_weight)

    @property
    def weighted_count(self) -> int:
        return sum(self.strata.values())

    @property
    def is_tiny(self) -> bool:
        """Whether one task takes all its rows."""
        return self.row_count * self.feature_count <= _MOST_TINY_CELLS

    @property
    def most_copies(self) -> int:
        """Trees that draw heavy rows as several differ too little, so this falls to 1 as a table grows.

        In the very smallest, a whole weight gives just the model of repeating its row, as scikit-learn's checks ask.
        """
        if self.total_weight <= self.weighted_count:
            return 1
        return max(1, min(_MOST_COPIES, int(_WEIGHT_WITHOUT_COPIES / self.total_weight)))

    @property
    def copy_count(self) -> float:
        """About how many copies all rows have. A tree draws as many, unless `max_samples` says otherwise."""
        return max(self.weighted_count, min(self.total_weight, self.weighted_count * self.most_copies))

    @property
    def weight_of_a_copy(self) -> float:
        """On average. If all rows weigh alike, it is just their weight."""
        return as_float(self.exact_weight / Fraction(self.copy_count))

    def weighed(self, factors: Array) -> Summary:
        """Of rows that had no weights, given one for each class."""
        strata = Counter({own: count for own, count in self.strata.items() if factors[own] > 0})
        return self._replace(
            exact_weight=sum((Fraction(factors[own]) * count for own, count in strata.items()), Fraction()),
            lightest_weight=float(min(factors[list(strata)], default=math.inf)),
            lowest_target=float(min(strata, default=math.inf)),
            highest_target=float(max(strata, default=-math.inf)),
            strata=strata,
        )

    def renumbered(self, class_numbers: Array) -> Summary:
        strata: Counter[int] = Counter()
        for own, count in self.strata.items():
            strata[int(class_numbers[own])] += count
        return self._replace(strata=strata)


def strata_of(targets: Array) -> Array:
    """A row's class, or else its target's sign and power of two, which need no knowledge of the other rows."""
    return targets.view(numpy.int64) >> 52 if targets.dtype == numpy.float64 else targets
