"""The stages that order a table's categories. After them, each category is a column of numbers like any other."""

from __future__ import annotations

import logging
import math
from collections.abc import Collection, Iterable, Sequence
from typing import Any, NamedTuple, Protocol

import numpy

from .._categories.copies import Groups, Repeats
from .._categories.order import Order, are_all_common
from .._categories.sums import FOLDS, Scale, Sums, sums_of, sums_together
from .._categories.tally import Tally, tallies_of, tallies_together, vocabularies
from .._categories.texts import Texts, on_columns
from .compressed import Compressed
from .rows import Array, Lots, Rows, scramble, tickets_at
from .staff import Desk, Staff, Stage
from .summary import Summary

_log = logging.getLogger("muster")

#: Of a regression's targets that are not zero. So few may be clipped, or one outlier would drown all values' means.
_OUTLYING_SHARE = 0.001
_ROWS_HASHED_AT_ONCE = 1 << 14
_LEAST_SHARE_OF_COMMON_VALUES = 0.99

#: Each category's tally, and the repeats or else None.
_Counted = Compressed


class Orders(NamedTuple):
    #: It pins the table's contents, and how they are bundled.
    key: str
    by_feature: dict[int, Order]
    has_copies: bool


class Unranked(NamedTuple):
    """Neighbouring rows, whose categories' columns have yet to be filled in."""

    first_row: int
    rows: Rows
    texts: Sequence[Texts]

    def unranked(self, desk: Desk) -> Unranked:
        return self

    def folds(self, categories: Collection[int], has_copies: bool) -> Array:
        """Equal rows share one only if they are copies, or a table with few features would have one for a value."""
        tickets = self.hashes(categories)[0] if has_copies else tickets_at(self.first_row, len(self.rows.targets))
        return (scramble(~tickets) % numpy.uint64(FOLDS)).astype(numpy.int32)

    def hashes(self, categories: Collection[int]) -> tuple[Array, Array]:
        """Of the rows' features, and of those alone that are numbers."""
        of_numbers = numpy.empty(len(self.rows.targets), numpy.uint64)
        for first in range(0, len(of_numbers), _ROWS_HASHED_AT_ONCE):
            features = self.rows.features[first : first + _ROWS_HASHED_AT_ONCE].copy("K")
            features[:, list(categories)] = 0
            of_numbers[first : first + len(features)] = Lots.hashes_of(Rows(features, numpy.zeros(len(features)), None))
        of_all = of_numbers.copy()
        for salt, texts in enumerate(self.texts):
            of_values = numpy.full(len(texts.values), salt, numpy.uint64)
            for marks in texts.marks():
                of_values = scramble(of_values + marks)
            of_all += of_values[texts.which]
        return scramble(of_all), of_numbers

    def repeats(self, categories: Collection[int]) -> Repeats:
        counted = slice(None) if self.rows.weights is None else self.rows.weights > 0
        return Repeats(*(Groups.of(own[counted], self.rows.targets[counted]) for own in self.hashes(categories)))

    def slots(self, desk: Desk, key: str, vocabularies: Sequence[Any]) -> list[Array]:
        """Of each category's rows. Three stages need them, so the desk keeps them."""
        slots: list[Array] | None = desk.held((key, self.first_row))
        if slots is None:
            slots = list(map(Texts.slots_in, self.texts, vocabularies))
            desk.hold((key, self.first_row), slots, sum(own.nbytes for own in slots))
        return slots

    def ranked(self, desk: Desk, orders: Orders, is_last_use: bool) -> Rows:
        """It fills in the rows that it holds."""
        folds = self.folds(orders.by_feature, orders.has_copies)
        vocabularies = [order.vocabulary for order in orders.by_feature.values()]
        for (feature, order), slots in zip(orders.by_feature.items(), self.slots(desk, orders.key, vocabularies)):
            self.rows.features[:, feature] = order.in_training(slots, folds)
        if is_last_use:
            desk.drop((orders.key, self.first_row))
        return self.rows


class _Bundle(Protocol):
    def unranked(self, desk: Desk) -> Unranked | None: ...


def orders_of(
    staff: Staff, key: str, bundles: Sequence[_Bundle], seats: int, table: Summary, classes: int, names: dict[int, str]
) -> Orders:
    """`names` has the categories by the numbers of their features."""

    repeats: list[Repeats] = []

    def tally(among: Sequence[Any] | None) -> list[Tally]:
        name = f"{'tally' if among is None else 'recount'}-{key}"
        terms = None if among is None else Compressed(among), names
        tallies, found = staff.merged(Stage.over_bundles(name, _tally, terms, bundles, seats), _together)
        repeats.extend(filter(None, [found]))
        return list[Tally](tallies)

    kept = vocabularies(tally, classes)
    # A lone category has nothing to lose by a leak, and everything by a mistake here.
    has_company = len(names) > 1 or repeats[0].by_numbers.in_the_table() > 1
    has_rare_values = any(map(_has_rare_values, kept))
    most_values = max(len(own.counts) + own.rows - own.counts.sum() for own in kept)
    if has_copies := has_company and has_rare_values and repeats[0].are_copies(table.weighted_count, most_values):
        _log.info("the table has copied rows, so each category is ordered without a row's own copies")
    for name, own in zip(names.values(), kept):
        pooled = 1 - own.counts.sum() / own.rows
        _log.info(
            "%r has %d values of its own, and %.1f%% of the rows have rarer ones", name, len(own.counts), 100 * pooled
        )
    bound = math.inf if classes else _bound_of_usual_targets(table)
    lowest, highest = max(table.lowest_target, -bound), min(table.highest_target, bound)
    scale, values = (
        Scale(classes, table.weighted_count, table.total_weight, lowest, highest),
        Compressed(k.values for k in kept),
    )
    stage = Stage.over_bundles(f"sums-{key}", _sum, (key, values, scale, list(names), has_copies), bundles, seats)
    sums: list[Sums] = staff.merged(stage, _sums_together)
    unweighted = dict(enumerate(sums[len(values) :]))
    orders = on_columns(lambda k: Order.of(values[k], sums[k], scale, unweighted.get(k), has_copies), range(len(kept)))
    _log.debug("ordered the categories")
    return Orders(key, dict(zip(names, orders)), has_copies)


def _has_rare_values(kept: Tally) -> bool:
    """A few ids with many copies each look common, but the other ids then fill the pool."""
    rows = kept.counts.sum()
    return rows < _LEAST_SHARE_OF_COMMON_VALUES * kept.rows or not are_all_common(len(kept.counts), rows)


def _bound_of_usual_targets(table: Summary) -> float:
    exponents = sorted(((stratum & 0x7FF, count) for stratum, count in table.strata.items() if stratum & 0x7FF))
    outliers = _OUTLYING_SHARE * sum(count for _, count in exponents)
    for exponent, count in reversed(exponents):
        if (outliers := outliers - count) < 0:
            return math.ldexp(1, exponent - 1022)
    return math.inf


def _tally(desk: Desk, terms: tuple[Sequence[Any] | None, dict[int, str]], bundle: _Bundle) -> _Counted:
    (among, names), own = terms, bundle.unranked(desk)
    tallies = [] if own is None else tallies_of(own.texts, own.rows.weights, among)
    for name, tally in zip(names.values(), tallies):
        if tally.holds_measurements():
            raise ValueError(
                f"column {name!r} is text, but nearly all its cells are different numbers such as"
                f" {tally.values[0].as_py()!r}: turn it into numbers, or leave it out with exclude="
            )
    return _Counted([tallies, own.repeats(names) if own and among is None else None])


def _together(parts: Iterable[_Counted]) -> _Counted:
    repeats = []

    def tallies() -> Iterable[list[Tally]]:
        for own, found in parts:
            repeats.append(found)
            yield own

    return _Counted([tallies_together(tallies()), Repeats.together(repeats)])


def _sum(desk: Desk, terms: tuple[str, Sequence[Any], Scale, Sequence[int], bool], bundle: _Bundle) -> list[Sums]:
    """For each category. If the rows have weights, then for each once more without them."""
    (key, values, scale, categories, has_copies), own = terms, bundle.unranked(desk)
    if own is None:
        return []
    (_, targets, weights), slots, folds = own.rows, own.slots(desk, key, values), own.folds(categories, has_copies)
    sums = sums_of(slots, folds, targets, weights, scale)
    if weights is not None:
        sums += sums_of(slots, folds, targets, numpy.sign(weights), scale.unweighted())
    return Compressed(sums)


def _sums_together(parts: Iterable[list[Sums]]) -> list[Sums]:
    return Compressed(sums_together(parts))
