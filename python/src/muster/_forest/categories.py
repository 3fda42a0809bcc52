"""The stages that order a table's categories. After them, each category is a column of numbers like any other."""

from __future__ import annotations

import logging
import math
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

import numpy

from .._categories.order import Order
from .._categories.sums import FOLDS, Scale, Sums, sums_of, sums_together
from .._categories.tally import Tally, tallies_of, tallies_together, vocabularies
from .._categories.texts import Texts, on_columns
from .rows import Array, Rows, scramble, tickets_at
from .staff import Desk, Staff, Stage
from .summary import Summary

_log = logging.getLogger("muster")

#: Of a regression's targets that are not zero. So few may be clipped, or one outlier would drown all values' means.
_OUTLYING_SHARE = 0.001


class Orders(NamedTuple):
    #: It pins the table's contents, and how they are bundled.
    key: str
    by_feature: dict[int, Order]


class Unranked(NamedTuple):
    """Neighbouring rows, whose categories' columns have yet to be filled in."""

    first_row: int
    rows: Rows
    texts: Sequence[Texts]

    def unranked(self, desk: Desk) -> Unranked:
        return self

    def folds(self) -> Array:
        """By the rows' places. By their contents, all rows with one value and label could share a fold."""
        return (scramble(~tickets_at(self.first_row, len(self.rows.targets))) % numpy.uint64(FOLDS)).astype(numpy.int32)

    def slots(self, desk: Desk, key: str, vocabularies: Sequence[Any]) -> list[Array]:
        """Of each category's rows. Three stages need them, so the desk keeps them."""
        slots: list[Array] | None = desk.held((key, self.first_row))
        if slots is None:
            slots = list(map(Texts.slots_in, self.texts, vocabularies))
            desk.hold((key, self.first_row), slots, sum(own.nbytes for own in slots))
        return slots

    def ranked(self, desk: Desk, orders: Orders, is_last_use: bool) -> Rows:
        """It fills in the rows that it holds."""
        folds, vocabularies = self.folds(), [order.vocabulary for order in orders.by_feature.values()]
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

    def tally(among: Sequence[Any] | None) -> list[Tally]:
        name = f"{'tally' if among is None else 'recount'}-{key}"
        return staff.merged(Stage(name, _tally, (among, list(names.values())), bundles, seats), tallies_together)

    kept = vocabularies(tally, classes)
    for name, own in zip(names.values(), kept):
        pooled = 1 - own.counts.sum() / own.rows
        _log.info(
            "%r has %d values of its own, and %.1f%% of the rows have rarer ones", name, len(own.counts), 100 * pooled
        )
    bound = math.inf if classes else _bound_of_usual_targets(table)
    lowest, highest = max(table.lowest_target, -bound), min(table.highest_target, bound)
    scale, values = (
        Scale(classes, table.weighted_count, table.total_weight, lowest, highest),
        [k.values for k in kept],
    )
    sums: list[Sums] = staff.merged(Stage(f"sums-{key}", _sum, (key, values, scale), bundles, seats), sums_together)
    orders = on_columns(lambda k: Order.of(values[k], sums[k], scale), range(len(sums)))
    _log.debug("ordered the categories")
    return Orders(key, dict(zip(names, orders)))


def _bound_of_usual_targets(table: Summary) -> float:
    exponents = sorted(((stratum & 0x7FF, count) for stratum, count in table.strata.items() if stratum & 0x7FF))
    outliers = _OUTLYING_SHARE * sum(count for _, count in exponents)
    for exponent, count in reversed(exponents):
        if (outliers := outliers - count) < 0:
            return math.ldexp(1, exponent - 1022)
    return math.inf


def _tally(desk: Desk, terms: tuple[Sequence[Any] | None, Sequence[str]], bundle: _Bundle) -> list[Tally]:
    (among, names), own = terms, bundle.unranked(desk)
    tallies = [] if own is None else tallies_of(own.texts, own.rows.weights, among)
    for name, tally in zip(names, tallies):
        if tally.holds_measurements():
            raise ValueError(
                f"column {name!r} is text, but nearly all its cells are different numbers such as"
                f" {tally.values[0].as_py()!r}: turn it into numbers, or leave it out with exclude="
            )
    return tallies


def _sum(desk: Desk, terms: tuple[str, Sequence[Any], Scale], bundle: _Bundle) -> list[Sums]:
    (key, values, scale), own = terms, bundle.unranked(desk)
    if own is None:
        return []
    return sums_of(own.slots(desk, key, values), own.folds(), own.rows.targets, own.rows.weights, scale)
