"""Rows as bins and whole amounts, whose sums are exact, and so do not depend on how the rows are sharded."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .recipe import Recipe
from .rows import MOST_DRAWS, Array, Lots, Rows, scramble

SAMPLE_ROWS = 100_000
#: The columns of a split. A leaf's feature is negative. A right child follows its sibling.
FEATURE, LAST_LEFT_BIN, GAPS_GO_LEFT, LEFT_CHILD = range(4)
GAP = 255
_CELLS_IN_CACHE = 1 << 18


class Summary(NamedTuple):
    row_count: int
    total_weight: float
    has_gaps: bool
    lowest_target: float
    highest_target: float
    #: Of the rows that have any weight.
    sample: Rows

    @staticmethod
    def of(rows: Rows, sample_rows: int = SAMPLE_ROWS) -> Summary:
        count = len(rows.targets)
        chosen = numpy.arange(count) if rows.weights is None else numpy.flatnonzero(rows.weights)
        if len(chosen) > sample_rows:
            places = scramble(numpy.arange(sample_rows, dtype=numpy.uint64)) % numpy.uint64(len(chosen))
            chosen = chosen[numpy.sort(places)]
        weight = float(count if rows.weights is None else rows.weights.sum())
        gaps = bool(numpy.isnan(rows.features.min()))
        return Summary(count, weight, gaps, rows.targets.min(), rows.targets.max(), part_of(rows, chosen))

    @staticmethod
    def together(parts: Sequence[Summary]) -> Summary:
        counts, weights, gaps, lowest, highest, samples = zip(*parts)
        return Summary(sum(counts), sum(weights), any(gaps), min(lowest), max(highest), joined(samples))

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

    A last one counts the draws, if the recipe limits those. The last bin is for missing values, if there are any.
    """

    def __init__(self, recipe: Recipe, summary: Summary) -> None:
        self.classes = recipe.classes
        self.has_gaps = summary.has_gaps
        edges = [_edges(column, recipe.max_bins) for column in summary.sample.features.T]
        #: A bin holds the values up to its edge.
        self.edges = numpy.full((len(edges), max(map(len, edges)) + 1), numpy.inf)
        for padded, own in zip(self.edges, edges):
            padded[: len(own)] = own
        self.counts_draws = recipe.min_samples_leaf > 1 or recipe.min_samples_split > 2
        self.shape = recipe.max_features, self.edges.shape[1] + self.has_gaps, (self.classes or 3) + self.counts_draws
        self.middle = 0.0 if self.classes else float(numpy.median(numpy.unique(summary.sample.targets)))
        self.spread = _power_of_two_above(
            max(summary.highest_target - self.middle, self.middle - summary.lowest_target)
        )
        most_weight = summary.total_weight * MOST_DRAWS
        only_counts = self.classes and summary.sample.weights is None and most_weight < 2**31
        self.dtype = numpy.dtype(numpy.int32 if only_counts else numpy.int64)
        #: The amount that stands for a weight of 1.
        self.scale = 1.0 if only_counts else 2.0**62 / _power_of_two_above(most_weight)
        #: A variance of no more than this may be nothing but rounding.
        self.noise = 1e-15 + 2 * summary.row_count / (summary.total_weight * self.scale)

    def apply(self, rows: Rows, lots: Lots) -> Binned:
        weights = lots.weight_of_a_copy(rows.weights)[:, None] * self.scale
        if self.classes:
            channels, amounts = rows.targets[:, None], weights
        else:
            channels = numpy.broadcast_to(numpy.arange(3), (len(weights), 3))
            amounts = weights * numpy.vander((rows.targets - self.middle) / self.spread, 3, increasing=True)
        if self.counts_draws:
            channels = numpy.pad(channels, [(0, 0), (0, 1)], constant_values=self.shape[2] - 1)
            amounts = numpy.pad(amounts, [(0, 0), (0, 1)], constant_values=1)
        bins = _find_bins(rows.features, self.edges)
        return Binned(
            bins, lots, channels.astype(numpy.int32, order="C"), amounts.round().astype(self.dtype, order="C")
        )

    def describe(self, sums: Array) -> tuple[Array, Array, Array]:
        """The weights, predictions and impurities of the nodes with these sums."""
        weights = sums[:, : self.classes or 1].sum(axis=1)
        shares = sums[:, : self.classes or 3] / numpy.maximum(weights, 1)[:, None]
        if self.classes:
            return weights / self.scale, shares, 1 - (shares * shares).sum(axis=1)
        variances = shares[:, 2] - shares[:, 1] * shares[:, 1]
        variances[variances <= self.noise] = 0
        return weights / self.scale, shares[:, 1:2] * self.spread + self.middle, variances * self.spread * self.spread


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


def _edges(column: Array, max_bins: int) -> Array:
    values = numpy.sort(column[~numpy.isnan(column)]).astype(float)
    last_of_equals = numpy.flatnonzero(numpy.diff(values))
    if len(last_of_equals) >= max_bins:
        nearest = last_of_equals.searchsorted(numpy.arange(1, max_bins) * len(values) // max_bins)
        last_of_equals = last_of_equals[numpy.unique(nearest.clip(max=len(last_of_equals) - 1))]
    edges: Array = (values[last_of_equals] + values[last_of_equals + 1]) / 2
    return edges


def _power_of_two_above(number: float) -> float:
    return math.ldexp(1, math.frexp(number)[1])
