"""How far each value's mean lies from the table's, in each channel: a class, or a regression's target."""

from __future__ import annotations

import math
from collections.abc import Iterator

import numpy

from .._lake.arrays import Array
from .folding import Folding
from .sums import FOLDS, Scale, Sums

#: A common value has so many rows outside its fullest fold, so that they are not all copies of one.
_FEWEST_ROWS_OUTSIDE = 8
#: Its whole share of one among many classes is used only if a row of that class has about so many others beside it.
_FEWEST_OF_A_CLASS = 3
#: Of a column. Its ranks then still fit two bytes.
_MOST_COMMON = 1 << 15
_FEW_VALUES = 16
#: How many rows' worth of the table's mean a value's mean is mixed with.
_LEAST_SHRINKAGE, _MOST_SHRINKAGE = 0.01, 1000.0
#: By which the folds' agreement must differ from chance.
_DEVIATIONS = 2.5
_DEVIATIONS_OF_NEIGHBOURS = 4
_ROWS_OF_A_TINY_TABLE = 300
#: Fewer values of about one count are measured from the table's mean, and not from their own.
_FEWEST_IN_A_STRATUM = 10
_CELLS_AT_ONCE = 1 << 20


class Effects:
    def __init__(self, sums: Sums, scale: Scale, folding: Folding) -> None:
        counts = numpy.append(0, folding.counts)
        total, slots, self.channels = float(sums.amounts[0].sum()), len(counts), max(1, scale.classes)
        self._cells, self._channel = numpy.divmod(sums.keys, self.channels)
        weights, self._amounts = sums.amounts[[0, -1]] * (scale.rows / total)
        #: The weight of each slot and fold, in rows of the mean weight.
        self._rows = numpy.bincount(self._cells, weights, slots * FOLDS).reshape(slots, FOLDS)
        self.means = numpy.bincount(self._channel, self._amounts, self.channels) / scale.rows
        variances = ((self.means if scale.classes else sums.squares / total) - self.means**2).clip(min=1e-300)
        self.spreads, numbers = numpy.sqrt(variances), numpy.arange(slots)
        #: The pool, and the values whose rows may be one observation's, since they all lie in one fold.
        self.is_lone = (numpy.count_nonzero(self._rows, axis=1) < 2) | (numbers == 0)
        shares = self._rows / self._rows.sum(axis=1, keepdims=True).clip(min=1e-300)
        # Copies share a fold, so the folds are the more uneven the more copies a row has.
        copies = (counts * ((shares - 1 / FOLDS) ** 2).sum(axis=1) * FOLDS / (FOLDS - 1)).clip(1, folding.most_copies)
        outside = (counts * (1 - shares.max(axis=1)) / copies).round()
        self.is_common = (outside >= _FEWEST_ROWS_OUTSIDE) & (counts > folding.too_few) & (numbers <= _MOST_COMMON)
        #: Whether trees can single out each value in any order.
        self.has_few_values = slots - 1 <= _FEW_VALUES and counts.sum() == scale.rows
        are_own_labels_harmless = self.has_few_values or folding.is_a_list
        if are_own_labels_harmless:
            self.is_common, self.is_lone = (counts > 1) & (numbers <= _MOST_COMMON), counts < 2
        #: By channel, since a value may tell much of some classes and nothing of others.
        self.shrinkages = self._fitting_shrinkages(variances, scale.rows)
        self._strata, self._shifts = self._by_strata(counts)
        agreement = self._agreement()
        # A tiny table can seldom prove an effect, and has no use for codes.
        self.folds_agree = agreement > _DEVIATIONS * min(1, scale.rows / _ROWS_OF_A_TINY_TABLE)
        self.folds_disagree = agreement < -_DEVIATIONS
        #: By channel: the rows outside its fullest fold that a common value needs to stand by its whole mean.
        self._outside, self._fewest_outside = outside, numpy.zeros(self.channels)
        if self.folds_agree and not are_own_labels_harmless:
            self.is_common &= (outside * folding.worth >= _FEWEST_ROWS_OUTSIDE) & (counts > folding.too_few_for_a_mean)
            if self.channels > 2:
                # Of the other rows of a row's value, the share that has its class.
                alike = self.means + (1 - self.means) / (1 + self.shrinkages)
                self._fewest_outside = _FEWEST_OF_A_CLASS / alike
        self.are_most_rows_common = 2 * counts[self.is_common].sum() > scale.rows
        #: Folds disagree in a full panel, and in races. The whole mean is then sound, but other folds' would leak.
        self._has_effect = numpy.full(slots, True) if self.folds_agree else self.is_common & self.folds_disagree

    def blocks(self) -> Iterator[Array]:
        """For some slots at a time: by slot, left-out fold and channel. The last leaves no fold out."""
        in_pool = self.is_lone[self._cells // FOLDS]
        rows_of_pool = self._rows[self.is_lone].sum()
        of_pool = numpy.bincount(self._channel[in_pool], self._amounts[in_pool], self.channels)
        for own, rows, deviations in self._deviations():
            if not self.folds_agree:  # Or a race's rank would stand in for its size, which a new race's cannot.
                deviations -= rows[..., None] * self._shifts[self._strata[own], None]
            effects = _of_other_folds(deviations) / (_of_other_folds(rows)[..., None] + self.shrinkages)
            is_steady = self.is_common[own, None] & (self._outside[own, None] >= self._fewest_outside)
            effects = numpy.where(is_steady[:, None], effects[:, FOLDS:], effects)
            if not own.start:
                effects[0] = (of_pool - rows_of_pool * self.means) / (rows_of_pool + self.shrinkages)
            yield effects * self._has_effect[own, None, None]

    def steps(self, sizes: Array, count: int) -> Array:
        """Cuts sizes, by slot and left-out fold, into so many steps of equal weight and as many of equal width."""
        known = ~self.is_lone
        steps: Array = _edges(sizes[known, :FOLDS].ravel(), self._rows[known].ravel(), count).searchsorted(sizes)
        return steps

    def foretold(self) -> Array:
        """By channel: about what share of its variance the values' shrunk means explain in new rows."""
        rows = self._rows.sum(axis=1)
        counts, values = numpy.unique(rows[1:].round(), return_counts=True)
        sureness = ((counts**2 * values)[:, None] / (counts[:, None] + self.shrinkages)).sum(axis=0) / rows.sum()
        shares: Array = sureness / (1 + self.shrinkages) * (self.means > 0) * self.folds_agree
        return shares

    def products(self) -> Array:
        """Of each two channels' effects, in their deviations."""
        products = numpy.zeros((self.channels, self.channels))
        for _, rows, deviations in self._deviations():
            own = deviations.sum(axis=1) / numpy.sqrt(rows.sum(axis=1)[:, None] + self.shrinkages) / self.spreads
            products += own.T @ own
        return products

    def told_by(self, keys: Array) -> float:
        """How much the training rows' keys tell of their classes, beyond chance. Each class has the same say."""
        count, cells = int(keys.max()) + 1, keys[:, :FOLDS].ravel()[self._cells * ~self.is_lone[self._cells // FOLDS]]
        found = numpy.bincount(cells * self.channels + self._channel, self._amounts, count * self.channels)
        expected = found.reshape(count, -1).sum(axis=1, keepdims=True) * self.means
        is_possible = expected.ravel() > 0
        return float(((found - expected.ravel())[is_possible] ** 2 / expected.ravel()[is_possible] - 1).sum())

    def were_numbered_by_label(self, ordered: Array) -> bool:
        """Whether neighbours among these slots are more alike than a value's own rows, which no true effect can cause.

        That happens if values were numbered as they first occur in a table that was sorted by its target.
        """
        ordered, rows = ordered[~self.is_lone[ordered]], self._rows.sum(axis=1)
        pairs = (rows[ordered[1:]] * rows[ordered[:-1]]) ** 0.5
        for channel in {0, self.channels - 1, int(self.means.argmin())}:  # The classes that may have come first.
            own = self._channel == channel
            amounts = numpy.bincount(self._cells[own] // FOLDS, self._amounts[own], len(rows))
            scores = (amounts - rows * self.means[channel])[ordered] / rows[ordered] ** 0.5 / self.spreads[channel]
            products = scores[1:] * scores[:-1]
            excess = products.sum() - pairs.sum() / (1 + self.shrinkages[channel])
            if excess > _DEVIATIONS_OF_NEIGHBOURS * math.sqrt((products**2).sum()):
                return True
        return False

    def _deviations(self) -> Iterator[tuple[slice, Array, Array]]:
        """For some slots at a time, since many classes would not fit in memory."""
        count = max(1, _CELLS_AT_ONCE // (FOLDS * self.channels))
        for first in range(0, len(self._rows), count):
            rows = self._rows[first : first + count]
            own = slice(*self._cells.searchsorted([first * FOLDS, (first + count) * FOLDS]))
            deviations = -rows.reshape(-1, 1) * self.means
            deviations[self._cells[own] - first * FOLDS, self._channel[own]] += self._amounts[own]
            yield slice(first, first + count), rows, deviations.reshape(len(rows), FOLDS, -1)

    def _fitting_shrinkages(self, variances: Array, rows: int) -> Array:
        """The variance within a value over that between values. The channels share one as far as chance explains."""
        counts, explained = self._rows.sum(axis=1), numpy.zeros(self.channels)
        for own, _, deviations in self._deviations():
            explained += (deviations.sum(axis=1) ** 2 / counts[own, None].clip(min=1e-300)).sum(axis=0)
        groups = numpy.count_nonzero(counts)
        within = (variances * rows - explained).clip(min=1e-12 * variances * rows) / max(1, rows - groups)
        between = (explained - (groups - 1) * within) / max(1e-9, rows - (counts**2).sum() / rows)
        shared = (between.sum() / within.sum()).clip(0, 1 / _LEAST_SHRINKAGE)
        differences = (between / within).clip(0, 1 / _LEAST_SHRINKAGE) - shared
        by_chance = 8 / groups * (shared + groups / rows) ** 2
        ratios: Array = shared + differences * (1 - by_chance / max(by_chance, (differences**2).mean()))
        return 1 / ratios.clip(min=1 / _MOST_SHRINKAGE)

    def _by_strata(self, counts: Array) -> tuple[Array, Array]:
        """Each slot's stratum of counts, with five to a doubling, and how far each lies from the table's mean."""
        strata = numpy.frexp(numpy.multiply.reduce([numpy.maximum(counts, 1.0)] * 5))[1] * ~self.is_lone
        count, of_cells = strata.max() + 1, strata[self._cells // FOLDS]
        amounts = numpy.bincount(of_cells * self.channels + self._channel, self._amounts, count * self.channels)
        rows = numpy.bincount(strata, self._rows.sum(axis=1)).clip(min=1e-300)
        return strata, amounts.reshape(count, -1) / rows[:, None] - self.means

    def _agreement(self) -> float:
        """The covariance of a value's folds, in deviations of chance.

        Values are measured from those of about their count, since small races have more winners than large ones.
        """
        shifts = self._shifts * (numpy.bincount(self._strata) >= _FEWEST_IN_A_STRATUM)[:, None]
        products = squares = 0.0
        for own, rows, deviations in self._deviations():
            deviations -= rows[..., None] * shifts[self._strata[own], None]
            deviations = (deviations / numpy.sqrt(rows.clip(min=1e-300))[..., None])[~self.is_lone[own]]
            deviations *= (self.spreads > 1e-100) / self.spreads
            for fold in range(1, FOLDS):
                pairs = deviations[:, :fold] * deviations[:, fold, None]
                products, squares = products + pairs.sum(), squares + (pairs.sum(axis=2) ** 2).sum()
        return products / math.sqrt(squares + 1e-9)


def _of_other_folds(by_fold: Array) -> Array:
    """And last of all folds. Subtracting a fold from the whole would leave its labels in the rounding errors."""
    sums = numpy.zeros((len(by_fold), FOLDS + 1, *by_fold.shape[2:]))
    for fold in range(FOLDS):
        sums[:, :fold] += by_fold[:, fold, None]
        sums[:, fold + 1 :] += by_fold[:, fold, None]
    return sums


def _edges(sizes: Array, weights: Array, steps: int) -> Array:
    order = numpy.flatnonzero(weights)
    order = order[sizes[order].argsort()]
    below = numpy.ceil(weights[order] * 1024).cumsum()  # Whole, so that the order of equal sizes cannot matter.
    by_weight = sizes[order[below.searchsorted(below[-1] * numpy.arange(1, steps) / steps)]]
    return numpy.union1d(by_weight, numpy.linspace(sizes[order[0]], sizes[order[-1]], steps + 1)[1:-1])
