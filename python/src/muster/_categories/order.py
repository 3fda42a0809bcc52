"""The order of a column's values by the target. A row's own fold has no say in where its value stands."""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy

from .._lake.arrays import Array
from .copies import recur_by_chance
from .sums import FOLDS, Scale, Sums

#: So many of the commonest values keep places of their own, for they may matter only beside another feature.
_COMMON_VALUES = 64
#: All of a column's values do, if their ranks still about fit a byte, and they have so many rows on average.
_MOST_VALUES_APART, _FEWEST_ROWS_APART = 240, 30
#: Their effects are rounded to so many standard errors, so that a value's folds seldom stand apart.
_ERRORS_TO_A_STEP = 3
#: Effects are cut into so many steps of equal weight, and as many of equal width. The ranks then mostly fit a byte.
_STEPS, _FEWEST_STEPS = 60, 2
#: How many rows' worth of the table's mean a value's mean is mixed with.
_LEAST_SHRINKAGE, _MOST_SHRINKAGE = 0.01, 1000.0
_DEVIATIONS = 4
#: In a table with copies, where one observation has as many rows as a lone value usually does.
_OBSERVATIONS_TO_TRUST = 50
#: Of the variance of the folds' means, if the values decide the target.
_MOST_SHARE_WITHIN = 0.1
_CELLS_AT_ONCE = 1 << 20
#: So many classes may lie on a line, as grades do.
_MOST_CLASSES_IN_LINE = 64
#: With more, there would be too many pairs of classes to give each its ranks.
_MOST_CLASSES_IN_PAIRS = 32
#: A second class is a rival from the first of these shares of the favourite's strength, and a close one from the last.
_SHARES_OF_A_RIVAL = 0.3, 0.7


class Order(NamedTuple):
    vocabulary: Any
    #: A row for each slot. It has a rank for the training rows of each fold, and last that for new rows.
    ranks: Array

    @staticmethod
    def of(
        vocabulary: Any, sums: Sums, scale: Scale, unweighted: Sums | None = None, has_copies: bool = False
    ) -> Order:
        slots, ways = len(vocabulary) + 1, [(sums, scale)]
        if unweighted is not None:
            ways.insert(0, (unweighted, scale.unweighted()))
        lone = _Lone.of(*ways[0], slots, has_copies)
        each = [_Effects(own, its, lone) for own, its in ways]
        # Weights that only say which rows matter blur the means. Those of an aggregated table are what it tells.
        effects = max(each, key=each[-1].foretold_by) if len(each) > 1 else each[0]
        if numpy.count_nonzero(effects.in_training.sum(axis=1)) < 2:
            return Order(vocabulary, numpy.zeros((slots, FOLDS + 1), numpy.uint8))
        keys = _keys(effects)
        places = numpy.flatnonzero(effects.is_common)
        keys *= len(places) + 1
        common, rows = keys[places] + numpy.arange(1, len(places) + 1)[:, None], effects.in_training[places]
        # A new row goes where most of its value's training rows went.
        company = ((common[:, :FOLDS, None] == common[:, None, :FOLDS]) * rows[:, None]).sum(axis=2)
        common[:, FOLDS] = common[numpy.arange(len(common)), company.argmax(axis=1)]
        is_like_the_pool = lone.pooled & (keys[:, FOLDS] == keys[0, FOLDS])
        keys[places] = common
        if effects.are_too_alike:
            keys[0] = keys[~effects.is_common] = 0
        keys[lone.pooled, :FOLDS], keys[is_like_the_pool, FOLDS] = keys[0, :FOLDS], keys[0, FOLDS]
        ranks = numpy.append(0, (numpy.bincount(keys.ravel()) > 0).cumsum())[keys]
        return Order(vocabulary, ranks.astype(numpy.min_scalar_type(ranks.max())))

    def in_training(self, slots: Array, folds: Array) -> Array:
        ranks: Array = self.ranks.ravel()[slots * (FOLDS + 1) + folds]
        return ranks


class _Lone(NamedTuple):
    """The slots that may have but one observation. A new row gets such a value's own rank."""

    #: No other fold knows these, so in training they stand in the pool, as unseen values will.
    pooled: Array
    #: These stand for themselves in training too, and so their own folds do have a say.
    trusted: Array

    @staticmethod
    def of(unweighted: Sums, scale: Scale, count: int, has_copies: bool) -> _Lone:
        none, are_values = numpy.zeros(count, bool), numpy.arange(count) > 0
        slots, classes, amounts = unweighted.by_slot_and_class(scale.classes)
        rows = (amounts * (scale.rows / amounts.sum())).round()
        if not has_copies:
            return _Lone(are_values & (numpy.bincount(slots, rows, count) == 1), none)
        effects = _Effects(unweighted, scale, _Lone(none, none))
        lone = are_values & (numpy.count_nonzero(effects.rows, axis=1) == 1)
        # A common value's rows may be a few large groups, which other folds cannot foretell. It has too many to leak.
        of_lone = classes[lone[slots]]
        logs = numpy.bincount(of_lone, numpy.log(rows[lone[slots]])) / numpy.bincount(of_lone).clip(min=1)
        fewest = round(_OBSERVATIONS_TO_TRUST * math.exp(logs.max())) if len(logs) else math.inf
        trusted = are_values & effects.is_common & (effects.rows.sum(axis=1).round() >= fewest)
        # A value whose rows are all equal may be a copied id, or may truly decide the target. Unless the column
        # speaks against that, the trees learn both: those in fold 0 are trusted. The pool's rows count one by one.
        repeats = numpy.where(slots > 0, 1, rows)
        may_be_ids = len(of_lone) == lone.sum() and not recur_by_chance(rows / repeats, classes, repeats)
        if not may_be_ids and effects.folds_agree():
            trusted |= lone & (effects.rows[:, 0].round() > 1)
        return _Lone(lone & ~trusted, trusted)


class _Effects:
    """How far each value's mean lies from the table's, in each channel: a class, or a regression's target."""

    def __init__(self, sums: Sums, scale: Scale, lone: _Lone) -> None:
        self._lone, slots = lone, len(lone.pooled)
        total, self._channels = float(sums.amounts[0].sum()), max(1, scale.classes)
        self._cells, self._channel = numpy.divmod(sums.keys, self._channels)
        weights, self._amounts = sums.amounts[[0, -1]] * (scale.rows / total)
        #: The weight of each slot and fold, in rows of the mean weight.
        self.rows = numpy.bincount(self._cells, weights, slots * FOLDS).reshape(slots, FOLDS)
        cells = numpy.where(lone.pooled[self._cells // FOLDS], self._cells % FOLDS, self._cells)
        #: The same, once the lone values have joined the pool.
        self.in_training = numpy.bincount(cells, weights, slots * FOLDS).reshape(slots, FOLDS)
        apart = numpy.flatnonzero(~lone.pooled)
        is_few = are_all_common(len(apart) - 1, self.in_training[1:].sum())
        self.is_common = numpy.isin(numpy.arange(slots), apart if is_few else apart[: _COMMON_VALUES + 1])
        self._means = numpy.bincount(self._channel, self._amounts, self._channels) / scale.rows
        of_pool = (cells * self._channels + self._channel)[cells < FOLDS], self._amounts[cells < FOLDS]
        self._pool = numpy.bincount(*of_pool, FOLDS * self._channels).reshape(FOLDS, -1)
        self._pool = self._pool - self.in_training[0, :, None] * self._means
        self._training_cells = cells
        variances = ((self._means if scale.classes else sums.squares / total) - self._means**2).clip(min=1e-300)
        within, between, is_too_even = self._spread(variances, scale.rows)
        #: By channel, since a value may tell much of some classes and nothing of others.
        self._shrinkage = _shrinkages(within, between, self.rows.sum(axis=1))
        #: As with races that have one winner each. The other folds' mean would then tell a row's own label.
        self.are_too_alike = is_too_even
        self.classes, self._deviations_of_classes = scale.classes, numpy.sqrt(variances)
        self._least_step = numpy.sqrt(variances) / _STEPS
        self._within = within.sum() * (variances / variances.sum())

    def along(self, direction: Array) -> Array:
        """Keys by how far each value lies in that direction."""
        return self._steps(numpy.concatenate([(own * direction).sum(axis=2) for own in self._blocks()]), _STEPS)

    def by_favourites(self, with_rivals: bool) -> Array:
        """Keys by the class most above its share. Then by its rival, if there is one, or else by how far above."""
        found = []
        for effects in self._blocks():
            effects /= self._deviations_of_classes  # Or a rare class would never be the furthest.
            favourites, sizes = effects.argmax(axis=2), effects.max(axis=2)
            rivals = numpy.full_like(favourites, 2 * self.classes * with_rivals)
            if with_rivals:
                effects += self._means / self._deviations_of_classes  # A rival must be likely too.
                strengths = numpy.take_along_axis(effects, favourites[..., None], 2)
                numpy.put_along_axis(effects, favourites[..., None], -1, 2)
                is_rival, is_close = (effects.max(axis=2) > share * strengths[..., 0] for share in _SHARES_OF_A_RIVAL)
                rivals = numpy.where(is_rival, 2 * effects.argmax(axis=2) + ~is_close, rivals)
            found.append(((favourites + 1) * (sizes > 0), rivals * (sizes > 0), sizes))
        sides, rivals, sizes = map(numpy.concatenate, zip(*found))
        steps = self._steps(sizes, max(_FEWEST_STEPS, _STEPS // self.classes // (1 + with_rivals)))
        within = rivals + steps * (rivals == 2 * self.classes * with_rivals)
        keys: Array = sides * (within.max() + 1) + within
        return keys

    def _steps(self, sizes: Array, count: int) -> Array:
        steps: Array = _edges(sizes[:, :FOLDS].ravel(), self.in_training.ravel(), count).searchsorted(sizes)
        return steps

    def _blocks(self) -> Iterator[Array]:
        """The effects by slot and left-out fold, and last with none left out."""
        of_pool = self._pool.sum(axis=0) / (self.in_training[0].sum() + self._shrinkage)
        for first, rows, deviations in self._deviations():
            own = slice(first, first + len(rows))
            if not first:
                rows, deviations[0] = numpy.vstack([self.in_training[0], rows[1:]]), self._pool
            all_rows, effects = rows.sum(axis=1, keepdims=True), self._out_of_fold(rows, deviations)
            pooled, trusted, common = self._lone.pooled[own], self._lone.trusted[own], self.is_common[own]
            effects[trusted] = effects[trusted, FOLDS:]
            errors = numpy.sqrt(all_rows[common] * self._within) / (all_rows[common] + self._shrinkage)
            step = numpy.maximum(_ERRORS_TO_A_STEP * errors, self._least_step)[:, None]
            effects[common] = (effects[common] / step).round() * step
            if not first:
                place_of_pool = effects[0, FOLDS].copy()
            # Rare values may differ from common ones, so a lone one is measured from the pool.
            beyond = effects[pooled, FOLDS] - of_pool * all_rows[pooled] / (all_rows[pooled] + self._shrinkage)
            effects[pooled, FOLDS] = place_of_pool + (beyond / self._least_step).round() * self._least_step
            yield effects

    def main_direction(self) -> Array:
        """The mixture of classes in which the values differ most. It is rounded, so that machines agree on it."""
        products = numpy.zeros((self._channels, self._channels))
        for _, rows, deviations in self._deviations():
            own = deviations.sum(axis=1) / numpy.sqrt(rows.sum(axis=1)[:, None] + self._shrinkage)
            products += own.T @ own
        scales = self._deviations_of_classes * (self._means > 0) + (self._means == 0)
        direction = numpy.linalg.eigh(products / scales / scales[:, None])[1][:, -1].round(3)
        signed: Array = direction * (-1 if direction @ numpy.linspace(-1, 1, len(scales)) < 0 else 1) / scales
        return signed

    def told_by(self, keys: Array) -> float:
        """How much the training rows' keys tell of their classes, beyond chance. Each class has the same say."""
        count, cells = int(keys.max()) + 1, keys[:, :FOLDS].ravel()[self._training_cells]
        found = numpy.bincount(cells * self._channels + self._channel, self._amounts, count * self._channels)
        expected = found.reshape(count, -1).sum(axis=1, keepdims=True) * self._means
        is_possible = expected.ravel() > 0
        return float(((found - expected.ravel())[is_possible] ** 2 / expected.ravel()[is_possible] - 1).sum())

    def foretold_by(self, other: _Effects) -> float:
        """How much of these rows' variance the other's effects explain, where each leaves out the row's own fold."""
        products, squares = numpy.zeros((2, self._channels))
        for (_, rows, deviations), (_, other_rows, others) in zip(self._deviations(), other._deviations()):
            effects = other._out_of_fold(other_rows, others)[:, :FOLDS]
            products += (effects * deviations).sum(axis=(0, 1))
            squares += (effects**2 * rows[..., None]).sum(axis=(0, 1))
        return float(((products.clip(min=0) / self._deviations_of_classes) ** 2 / squares.clip(min=1e-300)).sum())

    def folds_agree(self) -> bool:
        """Whether the values that lie in several folds, if any do, have about one mean in all. Copies count once."""
        within = between = 0.0
        for first, rows, deviations in self._deviations():
            several = (numpy.count_nonzero(rows, axis=1) > 1) & (numpy.arange(len(rows)) + first > 0)
            present = rows[several, :, None] > 0
            means = deviations[several] / rows[several, :, None].clip(min=1e-300) * present
            centres = means.sum(axis=1, keepdims=True) / present.sum(axis=1, keepdims=True)
            within += ((means - centres) ** 2 * present).sum()
            between += (means**2).sum()
        return within <= _MOST_SHARE_WITHIN * between

    def _out_of_fold(self, rows: Array, deviations: Array) -> Array:
        effects: Array = _of_other_folds(deviations) / (_of_other_folds(rows)[..., None] + self._shrinkage)
        return effects

    def _deviations(self) -> Iterator[tuple[int, Array, Array]]:
        """For some slots at a time, since many classes would not fit in memory."""
        count = max(1, _CELLS_AT_ONCE // (FOLDS * self._channels))
        for first in range(0, len(self.rows), count):
            rows = self.rows[first : first + count]
            own = slice(*self._cells.searchsorted([first * FOLDS, (first + count) * FOLDS]))
            deviations = -rows.reshape(-1, 1) * self._means
            deviations[self._cells[own] - first * FOLDS, self._channel[own]] += self._amounts[own]
            yield first, rows, deviations.reshape(len(rows), FOLDS, -1)

    def _spread(self, variances: Array, rows: int) -> tuple[Array, Array, bool]:
        """The variances within a value and between values, and whether their means differ less than chance allows."""
        counts = self.rows.sum(axis=1)
        # The pool is left out of the last, since groups of one row may all be winners.
        kept, groups = self.in_training.any(axis=1) & (numpy.arange(len(counts)) > 0), numpy.count_nonzero(counts)
        explained, apart, of_kept = numpy.zeros((3, self._channels))
        for first, _, deviations in self._deviations():
            own, totals = slice(first, first + len(deviations)), deviations.sum(axis=1)
            squares = totals**2 / counts[own, None].clip(min=1e-300)
            explained += squares.sum(axis=0)
            apart += squares[kept[own]].sum(axis=0)
            of_kept += totals[kept[own]].sum(axis=0)
        within = (variances * rows - explained).clip(min=1e-12 * variances * rows) / max(1, rows - groups)
        between = (explained - (groups - 1) * within) / max(1e-9, rows - (counts**2).sum() / rows)
        apart -= of_kept**2 / max(1e-9, counts[kept].sum())
        least = kept.sum() - 1 - _DEVIATIONS * math.sqrt(2 * kept.sum() + 2)
        return within, between, apart.sum() < least * within.sum()


def are_all_common(values: int, their_rows: float) -> bool:
    return values <= min(_MOST_VALUES_APART, their_rows / _FEWEST_ROWS_APART)


def _shrinkages(within: Array, between: Array, counts: Array) -> Array:
    """The channels share one, as far as chance explains how they differ."""
    groups, shared = numpy.count_nonzero(counts), (between.sum() / within.sum()).clip(0, 1 / _LEAST_SHRINKAGE)
    differences = (between / within).clip(0, 1 / _LEAST_SHRINKAGE) - shared
    by_chance = _DEVIATIONS * 2 / groups * (shared + groups / counts.sum()) ** 2
    ratios: Array = shared + differences * (1 - by_chance / max(by_chance, (differences**2).mean()))
    return 1 / ratios.clip(min=1 / _MOST_SHRINKAGE)


def _of_other_folds(by_fold: Array) -> Array:
    """And last of all folds. Subtracting a fold from the whole would leave its labels in the rounding errors."""
    sums = numpy.zeros((len(by_fold), FOLDS + 1, *by_fold.shape[2:]))
    for fold in range(FOLDS):
        sums[:, :fold] += by_fold[:, fold, None]
        sums[:, fold + 1 :] += by_fold[:, fold, None]
    return sums


def _keys(effects: _Effects) -> Array:
    """With several classes, by their favourites alone, unless another way tells more of them than chance explains."""
    if effects.classes <= 2:
        return effects.along(numpy.eye(max(1, effects.classes))[-1])
    plain, others = effects.by_favourites(with_rivals=False), []
    if effects.classes <= _MOST_CLASSES_IN_PAIRS:
        others.append(effects.by_favourites(with_rivals=True))
    if effects.classes <= _MOST_CLASSES_IN_LINE:
        others.append(effects.along(effects.main_direction()))
    if not others:
        return plain
    by_chance = 2 * math.sqrt(2 * numpy.count_nonzero(numpy.bincount(plain.ravel())) * effects.classes)
    return max([plain, *others], key=lambda own: effects.told_by(own) + by_chance * (own is plain))


def _edges(sizes: Array, weights: Array, steps: int) -> Array:
    order = numpy.flatnonzero(weights)
    order = order[sizes[order].argsort()]
    below = numpy.ceil(weights[order] * 1024).cumsum()  # Whole, so that the order of equal sizes cannot matter.
    by_weight = sizes[order[below.searchsorted(below[-1] * numpy.arange(1, steps) / steps)]]
    return numpy.union1d(by_weight, numpy.linspace(sizes[order[0]], sizes[order[-1]], steps + 1)[1:-1])
