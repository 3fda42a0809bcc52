"""Rows as bins and whole amounts, whose sums are exact, and so do not depend on how the rows are sharded."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .edges import edges_of
from .recipe import Recipe
from .rows import MOST_COPIES, MOST_DRAWS, Array, Lots, Rows, scramble

SAMPLE_ROWS = 100_000
#: The columns of a split. A leaf's feature is negative. A right child follows its sibling.
FEATURE, LAST_LEFT_BIN, GAPS_GO_LEFT, LEFT_CHILD = range(4)
GAP = 255
_CELLS_IN_CACHE = 1 << 18
#: scikit-learn takes a node for pure if its targets deviate by less.
_FINEST_DEVIATION = 2.0**-26
#: The share of a mean square that the floats' own rounding can leave in a variance.
_FLOAT_NOISE = 2e-15
#: Above this, floats cannot hold both a target's square and that of the finest deviation.
LARGEST_TARGET = 1e140


class Summary(NamedTuple):
    row_count: int
    copy_count: int
    total_weight: float
    #: How many rows have any weight, and the least that one of them has.
    weighted_count: int
    lightest_weight: float
    has_gaps: bool
    lowest_target: float
    highest_target: float
    lowest_features: Array
    highest_features: Array
    #: Of the rows that have any weight.
    sample: Rows

    @staticmethod
    def of(rows: Rows, sample_rows: int = SAMPLE_ROWS) -> Summary:
        count = len(rows.targets)
        chosen = weighted = numpy.arange(count) if rows.weights is None else numpy.flatnonzero(rows.weights)
        if len(weighted) > sample_rows:
            places = scramble(numpy.arange(sample_rows, dtype=numpy.uint64)) % numpy.uint64(len(weighted))
            chosen = weighted[numpy.sort(places)]
        return Summary(
            count,
            int(rows.copies().sum()),
            float(count if rows.weights is None else rows.weights.sum()),
            len(weighted),
            1.0 if rows.weights is None else float(rows.weights[weighted].min(initial=numpy.inf)),
            bool(numpy.isnan(rows.features.min())),
            rows.targets.min(),
            rows.targets.max(),
            numpy.fmin.reduce(rows.features),
            numpy.fmax.reduce(rows.features),
            part_of(rows, chosen),
        )

    @staticmethod
    def shares_of_sample(parts: Sequence[Summary]) -> list[int]:
        """How many rows each part must give, so that all rows are equally likely to be in the sample."""
        ends = numpy.cumsum([0, *(part.weighted_count for part in parts)])
        shares: list[int] = numpy.diff(ends * SAMPLE_ROWS // max(ends[-1], SAMPLE_ROWS)).tolist()
        return shares

    @staticmethod
    def together(parts: Sequence[Summary]) -> Summary:
        """Each part's sample must have at least its share of rows."""
        samples = [_thinned(part.sample, share) for part, share in zip(parts, Summary.shares_of_sample(parts))]
        return Summary(
            sum(part.row_count for part in parts),
            sum(part.copy_count for part in parts),
            sum(part.total_weight for part in parts),
            sum(part.weighted_count for part in parts),
            min(part.lightest_weight for part in parts),
            any(part.has_gaps for part in parts),
            min(part.lowest_target for part in parts),
            max(part.highest_target for part in parts),
            numpy.fmin.reduce([part.lowest_features for part in parts]),
            numpy.fmax.reduce([part.highest_features for part in parts]),
            joined(samples),
        )

    def usual_weight(self) -> float:
        """At most 1, so that a whole weight means the same as repeating its row."""
        return min(1.0, _power_of_two_above(self.total_weight / self.weighted_count) / 2)

    def renumbered(self, class_numbers: Array) -> Summary:
        return self._replace(sample=self.sample._replace(targets=class_numbers[self.sample.targets]))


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
    """

    def __init__(self, recipe: Recipe, summary: Summary) -> None:
        self.classes = recipe.classes
        self.least_weight = recipe.least_weight
        self.has_gaps = summary.has_gaps
        columns = zip(summary.sample.features.T, summary.lowest_features, summary.highest_features)
        edges = [edges_of(sample, lowest, highest, recipe.max_bins) for sample, lowest, highest in columns]
        #: A bin holds the values up to its edge.
        self.edges = numpy.full((len(edges), max(map(len, edges)) + 1), numpy.inf)
        for padded, own in zip(self.edges, edges):
            padded[: len(own)] = own
        self.counts_draws = recipe.min_samples_leaf > 1 or recipe.min_samples_split > 2
        has_weights = summary.sample.weights is not None
        most_weight, most_copies = summary.total_weight * MOST_DRAWS, MOST_COPIES if has_weights else 1
        only_counts = self.classes and not has_weights and most_weight < 2**31
        self.dtype = numpy.dtype(numpy.int32 if only_counts else numpy.int64)
        #: The amount that stands for a weight of 1.
        self.scale = 1.0 if only_counts else 2.0**62 / _power_of_two_above(most_weight)
        #: Targets are measured from here. None is further from it than from zero, so none loses precision.
        self.origin = float(min(max(0, summary.lowest_target), summary.highest_target))
        self.spread = _power_of_two_above(
            max(summary.highest_target - self.origin, self.origin - summary.lowest_target)
        )
        #: Of the digits. It leaves room for the sum of all draws, so nothing is ever carried.
        self.base = 2.0**62 / _power_of_two_above(summary.row_count * most_copies * MOST_DRAWS)
        lightest = max(1.0, summary.lightest_weight / most_copies * self.scale)
        self._finest = _FINEST_DEVIATION / max(1.0, self.spread)
        self.sum_digits = self._digits_to_keep(lightest * self._finest)
        self._square_digits = self._digits_to_keep(lightest * self._finest**2)
        channels = self.classes or 1 + self.sum_digits + self._square_digits
        self.shape = recipe.max_features, self.edges.shape[1] + self.has_gaps, channels + self.counts_draws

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
        bins = _find_bins(rows.features, self.edges)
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


def part_of(rows: Rows, which: Array | slice) -> Rows:
    return Rows(rows.features[which], rows.targets[which], None if rows.weights is None else rows.weights[which])


def joined(parts: Sequence[Rows]) -> Rows:
    features, targets, weights = zip(*parts)
    all_weights = None if weights[0] is None else numpy.concatenate(weights)
    return Rows(numpy.concatenate(features), numpy.concatenate(targets), all_weights)


def _find_bins(features: Array, edges: Array) -> Array:
    # The same float32 values lie above an edge as above that edge rounded down, and they compare faster.
    narrow = edges.astype(numpy.float32)
    narrow[narrow > edges] = numpy.nextafter(narrow[narrow > edges], numpy.float32(-numpy.inf))
    bins = numpy.empty(features.shape, numpy.uint8)
    step = max(256, _CELLS_IN_CACHE // features.shape[1])
    for start in range(0, len(features), step):
        columns = features[start : start + step].T.copy()
        below = numpy.zeros(columns.shape, numpy.uint8)
        for edge in narrow.T[:-1]:
            below += (columns > edge[:, None]).view(numpy.uint8)
        below[numpy.isnan(columns)] = GAP
        bins[start : start + step] = below.T
    return bins


def _thinned(rows: Rows, count: int) -> Rows:
    """At random, since every so-manieth row could follow a period of the table's."""
    order = scramble(numpy.arange(1, len(rows.targets) + 1, dtype=numpy.uint64)).argsort()
    return part_of(rows, numpy.sort(order[:count]))


def _power_of_two_above(number: float) -> float:
    return math.ldexp(1, math.frexp(number)[1])
