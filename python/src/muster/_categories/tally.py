"""How often a column's common values occur, and which of them are told apart."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy
import pyarrow
import pyarrow.compute

from .._lake.arrays import Array, as_array, taken
from .sums import FOLDS, MOST_SUMS
from .texts import Texts, on_columns

#: Of one column, and of all together.
MOST_VALUES, _MOST_VALUES_IN_ALL = 1 << 18, 1 << 22
#: Trees learn what a rank means only from values that recur. With fewer rows of those, the others are not kept.
_LEAST_SHARE_RECURRING = 0.01
_FEWEST_MEASUREMENTS, _SHARE_OF_MEASUREMENTS = 100, 0.7


class Tally(NamedTuple):
    """Misra and Gries's summary. It is exact unless the whole table has too many values."""

    values: Any
    counts: Array
    #: By how much at most a count falls short, also that of a value which is left out.
    error: int
    rows: int

    @staticmethod
    def of(texts: Texts, weights: Array | None, most: int, among: Any = None) -> Tally:
        """Rows with no weight do not count. If `among` is given, nor do other values."""
        which = texts.which if weights is None else texts.which[weights > 0]
        counts = numpy.bincount(which, minlength=len(texts.values))
        if among is not None:
            counts *= as_array(pyarrow.compute.is_in(texts.values, among), bool)
        return Tally(texts.values, counts, 0, len(which))._compacted(most)

    @staticmethod
    def together(parts: Sequence[Tally], most: int) -> Tally:
        values, counts, errors, rows = zip(*parts)
        return Tally(pyarrow.concat_arrays(values), numpy.concatenate(counts), sum(errors), sum(rows))._compacted(most)

    def holds_measurements(self) -> bool:
        """As a column of numbers does that one word has turned into text. Its rows would all get one rank."""
        if len(self.counts) < max(_FEWEST_MEASUREMENTS, _SHARE_OF_MEASUREMENTS * self.rows):
            return False
        some = self.values[: 10 * _FEWEST_MEASUREMENTS]
        are_fractions = pyarrow.compute.match_substring_regex(some, r"^[-+]?[0-9]*\.[0-9]+([eE][-+]?[0-9]+)?$")
        return bool(as_array(are_fractions, bool).mean() > _SHARE_OF_MEASUREMENTS)

    def at_least(self, count: int) -> Tally:
        kept = numpy.flatnonzero(self.counts >= count)
        return self._replace(values=taken(self.values, kept), counts=self.counts[kept])

    def _compacted(self, most: int) -> Tally:
        encoded = self.values.dictionary_encode(null_encoding="encode")
        counts = numpy.bincount(as_array(encoded.indices, numpy.int32), self.counts).astype(numpy.int64)
        excess = int(numpy.partition(counts, -most - 1)[-most - 1]) if len(counts) > most else 0
        return Tally(encoded.dictionary, counts - excess, self.error + excess, self.rows).at_least(1)


def most_values(columns: int) -> int:
    return min(MOST_VALUES, _MOST_VALUES_IN_ALL // columns)


def tallies_of(columns: Sequence[Texts], weights: Array | None, among: Sequence[Any] | None) -> list[Tally]:
    most = most_values(len(columns))
    return [Tally.of(texts, weights, most, own) for texts, own in zip(columns, among or [None] * len(columns))]


def tallies_together(parts: Iterable[list[Tally]]) -> list[Tally]:
    """A part with no rows has no tallies. Parts wait while there is room, so that few values are hashed twice."""
    waiting: list[list[Tally]] = []
    for part in filter(None, parts):
        if sum(len(tally.counts) for own in waiting for tally in own) > _MOST_VALUES_IN_ALL:
            waiting = [_merged(waiting)]
        waiting.append(part)
    return waiting[0] if len(waiting) == 1 else _merged(waiting)


def _merged(parts: list[list[Tally]]) -> list[Tally]:
    return on_columns(lambda own: Tally.together(own, most_values(len(parts[0]))), list(zip(*parts)))


def vocabularies(tally: Callable[[Sequence[Any] | None], list[Tally]], classes: int) -> list[Tally]:
    """The values that are told apart, commonest first. `tally` counts the whole table, or else only some values."""
    tallies = tally(None)
    # A value with so many rows has outlived every overflow, however the table was cut.
    sure = tallies[0].rows // (most_values(len(tallies)) + 1) + 1
    floors = [max(2, sure) if own.error else _fewest_rows(own) for own in tallies]
    tallies = [own.at_least(floor - own.error) for own, floor in zip(tallies, floors)]
    if any(own.error and len(own.counts) for own in tallies):
        tallies = [own.at_least(floor) for own, floor in zip(tally([own.values for own in tallies]), floors)]
    tallies = on_columns(_commonest_first, tallies)
    counts = numpy.concatenate([own.counts for own in tallies])
    order = numpy.argsort(-counts, kind="stable")
    fitting = order[counts[order].clip(max=FOLDS * max(1, classes)).cumsum() <= MOST_SUMS]
    columns = numpy.arange(len(tallies)).repeat([len(own.counts) for own in tallies])
    kept = numpy.bincount(columns[fitting], minlength=len(tallies))
    return [own._replace(values=own.values[:count], counts=own.counts[:count]) for own, count in zip(tallies, kept)]


def _fewest_rows(exact: Tally) -> int:
    return 2 if exact.counts[exact.counts > 1].sum() < _LEAST_SHARE_RECURRING * exact.rows else 1


def _commonest_first(tally: Tally) -> Tally:
    by_text = as_array(pyarrow.compute.sort_indices(tally.values), numpy.uint64).astype(numpy.int64)
    order = by_text[numpy.argsort(-tally.counts[by_text], kind="stable")]
    return Tally(taken(tally.values, order), tally.counts[order], 0, tally.rows)
