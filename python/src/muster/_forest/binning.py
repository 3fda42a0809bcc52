"""Rows as bins and whole amounts, whose sums are exact, and so do not depend on how the rows are cut."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy

from .edges import MOST_BINS, Edges
from .loops.layout import GAP, Rule
from .recipe import Recipe
from .rows import MOST_DRAWS, Array, Lots, Rows, power_of_two_above
from .summary import Summary
from .tries import with_entries

_CELLS_AT_ONCE, _FEWEST_ROWS_AT_ONCE = 1 << 16, 128
#: scikit-learn takes a node for pure if its targets deviate by less.
_FINEST_DEVIATION = 2.0**-26
#: Above this, floats cannot hold both a target's square and that of the finest deviation.
LARGEST_TARGET = 1e140
#: Beyond this and its inverse, the scale from weights to whole amounts is no float.
LARGEST_TOTAL_WEIGHT = 1e280


class Binned(NamedTuple):
    #: By row, its columns' bins. A wide column's takes two bytes, the low one first.
    bins: Array
    lots: Lots
    #: None of them in a regression.
    classes: Array
    #: By row, what each draw adds to its class or to a regression's channels. Rows of classes add 1 if they have none.
    amounts: Array

    def part(self, which: slice) -> Binned:
        return Binned(self.bins[which], self.lots.part(which), self.classes[which], self.amounts[which])

    @staticmethod
    def together(parts: Sequence[Binned]) -> Binned:
        bins, lots, classes, amounts = zip(*parts)
        return Binned(numpy.concatenate(bins), Lots.together(lots), *map(numpy.concatenate, (classes, amounts)))


class Binning:
    """Each feature has a column of bins, which is wide if its edges are.

    Nodes try a feature more often if it needs finer bins, as it takes more splits to learn.
    """

    def __init__(
        self, recipe: Recipe, summary: Summary, edges: Edges, has_weights: bool, further: dict[int, int] | None = None
    ) -> None:
        """`further` has the further entries of categories."""
        self.recipe, self.has_weights = recipe, has_weights
        columns = [edges.wide.get(feature, own) for feature, own in enumerate(edges.usual)]
        finer = Counter({feature: math.ceil(count / (MOST_BINS - 1)) for feature, count in edges.finer.items()})
        #: The columns that nodes choose from, and how many of these entries each tries.
        self.entries, self.tries = with_entries(recipe, len(columns), finer | Counter(further))
        #: By column: its bin of gaps, where it begins in a row, and both in the other order.
        self.gaps = numpy.array([max(GAP, (1 << (len(own) + 1).bit_length()) - 1) for own in columns])
        *offsets, self.row_bytes = numpy.append(0, (1 + (self.gaps > GAP)).cumsum()).tolist()
        self.offsets, self.columns = numpy.array(offsets), numpy.column_stack([offsets, self.gaps])
        #: The edge of each bin below the gaps', column after column. A bin holds the values up to its edge.
        self._edges, self._first_edges = numpy.full(self.gaps.sum(), numpy.inf), self.gaps.cumsum() - self.gaps
        for first, own in zip(self._first_edges, columns):
            self._edges[first : first + len(own)] = own
        most_weight, most_copies = summary.total_weight * MOST_DRAWS, recipe.most_copies
        self._only_counts = bool(recipe.classes) and not has_weights and most_weight < 2**31
        #: The amount that stands for a weight of 1.
        self._scale = 1.0 if self._only_counts else 2.0**62 / power_of_two_above(most_weight)
        #: Targets are measured from here. None is further from it than from zero, so none loses precision.
        self._origin = float(min(max(0, summary.lowest_target), summary.highest_target))
        self._spread = power_of_two_above(
            max(summary.highest_target - self._origin, self._origin - summary.lowest_target)
        )
        base = 2.0**62 / power_of_two_above(summary.row_count * most_copies * MOST_DRAWS)
        lightest = max(1.0, summary.lightest_weight / most_copies * self._scale)
        finest = _FINEST_DEVIATION / max(1.0, self._spread)
        self.rule = Rule(
            int(recipe.classes),
            _digits_to_keep(lightest * finest, base),
            _digits_to_keep(lightest * finest**2, base),
            base,
            finest**2,
            int(min(recipe.max_depth or math.inf, 2**31)),
            bool(recipe.min_samples_leaf > 1 or recipe.min_samples_split > 2),
            int(max(recipe.min_samples_split, 2 * recipe.min_samples_leaf)),
            int(recipe.min_samples_leaf),
            bool(recipe.by_entropy),
            bool(recipe.draws_cuts),
            math.ceil(recipe.min_weight_fraction_leaf * recipe.sample_share * summary.total_weight * self._scale),
        )
        #: How many amounts each row has.
        self.amount_count = int(not self._only_counts) if recipe.classes else self.rule.channels - self.rule.counts_rows

    def apply(self, rows: Rows, lots: Lots) -> Binned:
        rule, weights = self.rule, numpy.maximum(1, (lots.weight_of_a_copy(rows.weights) * self._scale).round())
        if rule.classes:
            classes, amounts = rows.targets, weights[:, None][:, : not self._only_counts]
        else:
            # A row with no weight may lie far outside the others' spread.
            targets = numpy.where(lots.copies, rows.targets, self._origin)
            sums = _to_digits(weights * ((targets - self._origin) / self._spread), rule.sum_digits, rule.base)
            # Squaring the rounded target keeps its rounding out of the difference that gives a variance.
            squares = _to_digits(_from_digits(sums, rule.base) ** 2 / weights, rule.square_digits, rule.base)
            classes, amounts = rows.targets[:0], numpy.column_stack([weights, sums, squares])
        bins = self._find_bins(rows.features)
        return Binned(bins, lots, classes.astype(numpy.int32), amounts.astype(numpy.int64, order="C"))

    @cached_property
    def middles(self) -> tuple[Array, Array]:
        """A value amid each bin, column after column, and where each column's begin. Only drawn cuts need them."""
        middles = numpy.zeros(len(self._edges) * self.rule.draws_cuts)
        for first, gap in zip(self._first_edges, self.gaps) if self.rule.draws_cuts else ():
            edges = (own := self._edges[first : first + gap])[numpy.isfinite(own)]
            if len(edges) > 1:  # An outer bin is taken to be as wide as its neighbour.
                bounds = numpy.concatenate([2 * edges[:1] - edges[1], edges, 2 * edges[-1:] - edges[-2]])
                middles[first : first + len(edges) + 1] = (bounds[:-1] + bounds[1:]) / 2
        return middles, self._first_edges.copy()  # Shared arrays are read-only, and would be compiled for again.

    def thresholds(self, columns: Array, last_left_bins: Array) -> Array:
        thresholds: Array = self._edges[self._first_edges[columns] + last_left_bins]
        return thresholds

    def last_left_bins(self, columns: Array, thresholds: Array) -> Array:
        """The inverse of `thresholds`."""
        bins = numpy.zeros(len(columns), numpy.int32)
        for column in numpy.unique(columns[columns >= 0]):
            edges = self._edges[self._first_edges[column] :][: self.gaps[column]]
            bins[columns == column] = edges.searchsorted(thresholds[columns == column])
        return bins

    def describe(self, sums: Array) -> tuple[Array, Array, Array]:
        """The weights, predictions and impurities of the nodes with these sums."""
        from .loops.nodes import describe

        weights, impurities = numpy.empty((2, len(sums)))
        predictions = numpy.empty((len(sums), self.rule.classes or 1))
        describe(sums, self.rule, weights, predictions, impurities)
        if self.rule.classes:
            return weights / self._scale, predictions, impurities
        return weights / self._scale, predictions * self._spread + self._origin, impurities * self._spread**2

    def _find_bins(self, cells: Array) -> Array:
        from .loops.cells import find_bins

        # The same float32 values lie above an edge as above that edge rounded down, and they compare faster.
        narrow = self._edges.astype(numpy.float32)
        narrow[narrow > self._edges] = numpy.nextafter(narrow[narrow > self._edges], numpy.float32(-numpy.inf))
        columns = numpy.column_stack([self._first_edges, self.gaps, self.offsets])
        step = max(_FEWEST_ROWS_AT_ONCE, _CELLS_AT_ONCE // cells.shape[1])
        bins = numpy.empty((len(cells), self.row_bytes), numpy.uint8)
        for start in range(0, len(cells), step):
            find_bins(cells[start : start + step].T.copy(), columns, narrow, bins[start : start + step])
        return bins


def _digits_to_keep(amount: float, base: float) -> int:
    digits = 1
    while amount < 1:
        amount, digits = amount * base, digits + 1
    return digits


def _to_digits(amounts: Array, count: int, base: float) -> Array:
    """The first is the nearest whole amount. Any of them may be negative."""
    digits = numpy.empty((len(amounts), count))
    for digit in digits.T:
        digit[:] = amounts.round()
        amounts = (amounts - digit) * base
    return digits


def _from_digits(digits: Array, base: float) -> Array:
    amounts: Array = numpy.zeros(len(digits))
    for digit in digits.T[::-1]:
        amounts = amounts / base + digit
    return amounts
