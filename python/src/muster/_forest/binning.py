"""Rows as bins and whole amounts, whose sums are exact, and so do not depend on how the rows are sharded."""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy

from .edges import MOST_BINS, Edges
from .recipe import Recipe
from .rows import MOST_COPIES, MOST_DRAWS, Array, Lots, Rows, power_of_two_above
from .summary import Summary

#: The columns of a split. Its feature is a column of bins, and a leaf's is negative. A right child follows its sibling.
FEATURE, LAST_LEFT_BIN, GAPS_GO_LEFT, LEFT_CHILD = range(4)
GAP = 255
_ROWS_AT_ONCE = 1 << 12
#: scikit-learn takes a node for pure if its targets deviate by less.
_FINEST_DEVIATION = 2.0**-26
#: The share of a mean square that the floats' own rounding can leave in a variance.
_FLOAT_NOISE = 2e-15
#: Above this, floats cannot hold both a target's square and that of the finest deviation.
LARGEST_TARGET = 1e140


class Binned(NamedTuple):
    bins: Array
    lots: Lots
    #: For each row, the channels of a histogram that it adds to, and what it adds each time that it is drawn.
    channels: Array
    amounts: Array


class Binning:
    """A histogram's channels are the classes' weights, or else the targets' weighted powers from 0 to 2.

    The first and second powers each take as many channels, as digits, as keep small targets apart beside the largest.
    A last one counts the draws, if the recipe limits those. The last bin is for missing values, if there are any.

    Each feature has a column of bins. Its finer edges are dealt among further columns, so that a bin stays one byte.
    """

    def __init__(self, recipe: Recipe, summary: Summary, edges: Edges, has_weights: bool) -> None:
        self.classes = recipe.classes
        self.least_weight = recipe.least_weight
        self.has_gaps = summary.has_gaps
        columns = list(enumerate(edges.usual))
        for feature, finer in edges.finer.items():
            count = math.ceil(len(finer) / (MOST_BINS - 1))
            columns += [(feature, finer[first::count]) for first in range(count)]
        #: The feature of each column.
        self.features = numpy.array([feature for feature, _ in columns])
        #: By column. A bin holds the values up to its edge.
        self.edges = numpy.full((len(columns), max(len(own) for _, own in columns) + 1), numpy.inf)
        for padded, (_, own) in zip(self.edges, columns):
            padded[: len(own)] = own
        #: How many columns a node tries: the same share of them as the recipe's is of the features.
        self.tries = -(-recipe.max_features * len(columns) // summary.feature_count)
        self.counts_draws = recipe.min_samples_leaf > 1 or recipe.min_samples_split > 2
        most_weight, most_copies = summary.total_weight * MOST_DRAWS, MOST_COPIES if has_weights else 1
        only_counts = self.classes and not has_weights and most_weight < 2**31
        self.dtype = numpy.dtype(numpy.int32 if only_counts else numpy.int64)
        #: The amount that stands for a weight of 1.
        self.scale = 1.0 if only_counts else 2.0**62 / power_of_two_above(most_weight)
        #: Targets are measured from here. None is further from it than from zero, so none loses precision.
        self.origin = float(min(max(0, summary.lowest_target), summary.highest_target))
        self.spread = power_of_two_above(max(summary.highest_target - self.origin, self.origin - summary.lowest_target))
        #: Of the digits. It leaves room for the sum of all draws, so nothing is ever carried.
        self.base = 2.0**62 / power_of_two_above(summary.row_count * most_copies * MOST_DRAWS)
        lightest = max(1.0, summary.lightest_weight / most_copies * self.scale)
        self._finest = _FINEST_DEVIATION / max(1.0, self.spread)
        self.sum_digits = self._digits_to_keep(lightest * self._finest)
        self._square_digits = self._digits_to_keep(lightest * self._finest**2)
        channels = self.classes or 1 + self.sum_digits + self._square_digits
        self.shape = self.tries, self.edges.shape[1] + self.has_gaps, channels + self.counts_draws

    def apply(self, rows: Rows, lots: Lots) -> Binned:
        weights = numpy.maximum(1, (lots.weight_of_a_copy(rows.weights) * self.scale).round())
        if self.classes:
            channels, amounts = rows.targets[:, None], weights[:, None]
        else:
            sums = self._to_digits(weights * ((rows.targets - self.origin) / self.spread), self.sum_digits)
            # Squaring the rounded target keeps its rounding out of the difference that gives a variance.
            squares = self._to_digits(self._from_digits(sums) ** 2 / weights, self._square_digits)
            amounts = numpy.column_stack([weights, sums, squares])
            channels = numpy.broadcast_to(numpy.arange(amounts.shape[1]), amounts.shape)
        if self.counts_draws:
            channels = numpy.pad(channels, [(0, 0), (0, 1)], constant_values=self.shape[2] - 1)
            amounts = numpy.pad(amounts, [(0, 0), (0, 1)], constant_values=1)
        bins = _find_bins(rows.features, self.features, self.edges)
        return Binned(bins, lots, channels.astype(numpy.int32, order="C"), amounts.astype(self.dtype, order="C"))

    def describe(self, sums: Array) -> tuple[Array, Array, Array]:
        """The weights, predictions and impurities of the nodes with these sums."""
        weights = sums[:, : self.classes or 1].sum(axis=1)
        divisors = numpy.maximum(weights, 1)
        if self.classes:
            shares = sums[:, : self.classes] / divisors[:, None]
            return weights / self.scale, shares, 1 - (shares * shares).sum(axis=1)
        means = self._from_digits(sums[:, 1 : 1 + self.sum_digits]) / divisors
        squares = self._from_digits(sums[:, 1 + self.sum_digits :][:, : self._square_digits]) / divisors
        variances = squares - means * means
        variances[variances <= self._finest**2 + _FLOAT_NOISE * squares] = 0
        return weights / self.scale, means[:, None] * self.spread + self.origin, variances * self.spread * self.spread

    def _digits_to_keep(self, amount: float) -> int:
        digits = 1
        while amount < 1:
            amount, digits = amount * self.base, digits + 1
        return digits

    def _to_digits(self, amounts: Array, count: int) -> Array:
        """The first is the nearest whole amount. Any of them may be negative."""
        digits = numpy.empty((len(amounts), count))
        for digit in digits.T:
            digit[:] = amounts.round()
            amounts = (amounts - digit) * self.base
        return digits

    def _from_digits(self, digits: Array) -> Array:
        amounts: Array = numpy.zeros(len(digits))
        for digit in digits.T[::-1]:
            amounts = amounts / self.base + digit
        return amounts


def _find_bins(cells: Array, features: Array, edges: Array) -> Array:
    # The same float32 values lie above an edge as above that edge rounded down, and they compare faster.
    narrow = edges.astype(numpy.float32)
    narrow[narrow > edges] = numpy.nextafter(narrow[narrow > edges], numpy.float32(-numpy.inf))
    bins = numpy.empty((len(cells), len(features)), numpy.uint8)
    for start in range(0, len(cells), _ROWS_AT_ONCE):
        columns = cells[start : start + _ROWS_AT_ONCE].T[features]
        found = numpy.array([own.searchsorted(column).astype(numpy.uint8) for own, column in zip(narrow, columns)])
        found[numpy.isnan(columns)] = GAP
        bins[start : start + _ROWS_AT_ONCE] = found.T
    return bins
