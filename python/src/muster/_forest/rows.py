"""Training rows, and each tree's sample of them."""

from __future__ import annotations

import math
import os
import sys
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy

from .._scrambling import scramble as scramble
from .exact import as_float, exact_sum, exact_sums
from .loops.layout import Array as Array
from .recipe import Recipe

#: The most often that one copy is drawn.
MOST_DRAWS = 8
#: With which a driver prepares a table.
THREADS = min(8, len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1)

_CELLS_AT_ONCE, _ROWS_IN_CACHE = 1 << 18, 15_000
_POISSON = numpy.searchsorted(
    numpy.cumsum([math.exp(-1) / math.factorial(k) for k in range(MOST_DRAWS)]), (numpy.arange(4096) + 0.5) / 4096
).astype(numpy.uint8)


class Rows(NamedTuple):
    #: The rows in a driver's memory may instead be one of SciPy's matrices of compressed rows.
    features: Array
    #: Numbers of classes, or the values to predict.
    targets: Array
    weights: Array | None

    def weights_or_ones(self) -> Array:
        return numpy.ones(len(self.targets)) if self.weights is None else self.weights

    def weighed(self, factors: Array) -> Rows:
        """Given one for each class."""
        return self._replace(weights=self.weights_or_ones() * factors[self.targets])

    def copies(self, most: int) -> Array:
        copies: Array = numpy.minimum(numpy.ceil(self.weights_or_ones()), most).astype(numpy.uint8)
        return copies

    def mean(self, classes: int) -> Array:
        """Each class's share, or the mean target. A tree that has drawn no row predicts it."""
        weights = self.weights_or_ones()
        shares = weights / as_float(exact_sum(weights))
        sums = exact_sums(shares, self.targets, classes) if classes else [exact_sum(shares * self.targets)]
        return numpy.array(sums, float)


class Lots(NamedTuple):
    """What decides how often a tree draws each row."""

    tickets: Array
    copies: Array
    #: That a tree considers the row at all. A deep tree would give a light row a leaf as readily as a heavy one.
    #: A tree that draws only a share of the rows multiplies that by this, which is then above 1 for a heavy row.
    chances: Array | None
    #: How often it draws a copy, on average.
    share: float = 1.0

    @staticmethod
    def of(rows: Rows, recipe: Recipe) -> Lots:
        """Of a whole table, by its rows' contents."""
        return Lots.with_tickets(rows, recipe, tickets_for(Lots.hashes_of(rows), rows.copies(recipe.most_copies)))

    @staticmethod
    def with_tickets(rows: Rows, recipe: Recipe, tickets: Array) -> Lots:
        copies, least_weight = rows.copies(recipe.most_copies), recipe.least_weight
        if rows.weights is None or not least_weight:
            return Lots(tickets, copies, None, recipe.sample_share)
        chances = numpy.minimum(rows.weights / numpy.maximum(copies, 1) / least_weight, 1 / recipe.sample_share)
        chances[copies == 0] = 1
        return Lots(tickets, copies, chances, recipe.sample_share)

    @staticmethod
    def hashes_of(rows: Rows) -> Array:
        """Equal rows get equal ones, whatever bits their gaps and zeros have."""
        factors = scramble(numpy.arange(1, rows.features.shape[1] + 1, dtype=numpy.uint64))
        hashes, step = numpy.empty(len(rows.targets), numpy.uint64), 1 + _CELLS_AT_ONCE // len(factors)
        if isinstance(features := rows.features, numpy.ndarray):
            for first in range(0, len(hashes), step):
                cells = features[first : first + step] + numpy.float32(0)
                cells[numpy.isnan(cells)] = numpy.nan
                hashes[first : first + step] = numpy.einsum("ij,j->i", cells.view(numpy.uint32), factors)
        else:  # A zero adds nothing, and a sparse matrix has no gaps.
            terms = (features.data + numpy.float32(0)).view(numpy.uint32) * factors[features.indices]
            hashes = numpy.diff(numpy.append(numpy.uint64(0), terms.cumsum())[features.indptr])
        return scramble(scramble(hashes) + (rows.targets + 0.0).view(numpy.uint64))

    def part(self, which: slice) -> Lots:
        chances = None if self.chances is None else self.chances[which]
        return Lots(self.tickets[which], self.copies[which], chances, self.share)

    @staticmethod
    def together(parts: Sequence[Lots]) -> Lots:
        tickets, copies, chances, shares = zip(*parts)
        all_chances = None if chances[0] is None else numpy.concatenate(chances)
        return Lots(numpy.concatenate(tickets), numpy.concatenate(copies), all_chances, shares[0])

    def draws(self, seed: int) -> Array:
        """A Poisson sample, which needs no knowledge of other shards."""
        drawn, salt = numpy.zeros(len(self.tickets), numpy.uint8), scramble(numpy.array([seed], numpy.uint64))
        for first in range(0, len(drawn), _ROWS_IN_CACHE):
            own = slice(first, first + _ROWS_IN_CACHE)
            tickets, copies = self.tickets[own] + salt, self.copies[own]
            chances = None if self.chances is None else self.chances[own]
            means = self.share if chances is None or self.share == 1 else self.share * chances
            for copy in range(copies.max()):
                drawn[own] += _poisson(scramble(tickets + numpy.uint64(copy)), means) * (copies > copy)
            if chances is not None and self.share == 1:
                drawn[own] *= (scramble(~tickets) >> 11) < chances * 2.0**53
        return drawn

    def draws_by_loop(self, seed: int) -> Array:
        """The same, in a fraction of the time for most tables. Only a process that has the loops should pay for one."""
        from .loops import sweeps

        if self.chances is not None or self.share != 1:
            return self.draws(seed)
        drawn, salt = numpy.zeros(len(self.tickets), numpy.uint8), scramble(numpy.array([seed], numpy.uint64))
        for copy in range(self.copies.max(initial=0)):
            sweeps.add_draws(self.tickets, self.copies, copy, salt[0], _POISSON, drawn)
        return drawn

    def weight_of_a_copy(self, weights: Array | None) -> Array:
        shares = numpy.ones(len(self.copies)) if weights is None else weights / numpy.maximum(self.copies, 1)
        return shares if self.chances is None else shares / self.chances


def _poisson(lots: Array, means: float | Array) -> Array:
    if not isinstance(means, numpy.ndarray) and means == 1:
        return _POISSON.take((lots >> 52).view(numpy.int64))
    # A table would be too coarse for a small sample of many rows. Plain arithmetic is the same on every machine.
    shares, draws = (lots >> 11).view(numpy.int64) * 2.0**-53, numpy.zeros(len(lots), numpy.uint8)
    rows = numpy.flatnonzero(shares < means)  # No other can be drawn.
    own = means[rows] if isinstance(means, numpy.ndarray) else numpy.array([means])
    terms = numpy.cumprod([own / k for k in range(1, 2 * MOST_DRAWS)], axis=0)
    tails = terms[::-1].cumsum(axis=0)[::-1]
    draws[rows] = (shares[rows] * (1 + tails[0]) < tails[:MOST_DRAWS]).sum(axis=0)
    return draws


def tickets_for(hashes: Array, copies: Array) -> Array:
    """The copies of equal rows are numbered on from each other, so that each is drawn by itself."""
    ordered = numpy.sort(hashes)
    if (ordered[1:] != ordered[:-1]).all():
        return hashes
    order, tickets = hashes.argsort(kind="stable"), hashes.copy()
    before = copies[order].cumsum(dtype=numpy.uint64) - copies[order]
    tickets[order] += before - numpy.maximum.accumulate(before * (numpy.diff(ordered, prepend=ordered[:1]) != 0))
    return tickets


def tickets_at(first_row: int, count: int) -> Array:
    return scramble(numpy.arange(first_row + 1, first_row + count + 1, dtype=numpy.uint64))


def even_slices(total: int, count: int) -> list[slice]:
    return [slice(total * number // count, total * (number + 1) // count) for number in range(count)]


def part_of(rows: Rows, which: Array | slice) -> Rows:
    return Rows(rows.features[which], rows.targets[which], None if rows.weights is None else rows.weights[which])


def dense(features: Any) -> Array:
    cells: Array = features if isinstance(features, numpy.ndarray) else features.toarray()
    return cells


def joined(parts: Sequence[Rows]) -> Rows:
    if len(parts) == 1:
        return parts[0]
    features, targets, weights = zip(*parts)
    all_weights = None if weights[0] is None else numpy.concatenate(weights)
    return Rows(numpy.concatenate(features), numpy.concatenate(targets), all_weights)


def power_of_two_above(number: float) -> float:
    return math.ldexp(1, math.frexp(number)[1])
