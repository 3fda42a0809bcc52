"""How often a column's values occur, and which of them are told apart."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy
import pyarrow
import pyarrow.compute

from .._lake.arrays import Array, as_array, taken
from .._scrambling import scramble
from .sample import Sample, hashes_of
from .sums import FOLDS, MOST_SUMS
from .texts import Texts, on_columns

#: That the first count keeps, of one column and of all together. So a column of ids costs little.
MOST_VALUES, _MOST_VALUES_IN_ALL = 1 << 18, 1 << 22
#: Columns with more are counted again if their values recur, and then fill the table's vocabularies up to so many.
MOST_RECOUNTED = 1 << 21
#: Trees learn what a rank means only from values that recur. With fewer rows of those, the others are not kept.
_LEAST_SHARE_RECURRING = 0.01
#: Of a table's rows. To forget recurring values that fill fewer is worth neither a second count nor a warning.
NEGLIGIBLE_SHARE = 0.05


class Wanted(NamedTuple):
    """What a second count keeps of a column."""

    values: Any
    #: Of all values, chosen by their hashes.
    share: float

    def draws(self, hashes: Array) -> Array:
        drawn: Array = scramble(hashes) >> 11 < self.share * 2.0**53  # Or the sample would have only drawn ones.
        return drawn


class Tally(NamedTuple):
    """Misra and Gries's summary. It is exact unless the whole table has too many values."""

    values: Any
    counts: Array
    #: By how much at most a count falls short, also that of a value which is left out.
    error: int
    rows: int
    #: How many values it may have.
    most: float
    sample: Sample

    @staticmethod
    def of(texts: Texts, hashes: Array, weights: Array | None, most: int, wanted: Wanted | None) -> Tally:
        """`hashes` are those of the texts' values. Rows with no weight do not count."""
        which = texts.which if weights is None else texts.which[weights > 0]
        counts = numpy.bincount(which, minlength=len(texts.values))
        if wanted is not None:
            counts *= as_array(pyarrow.compute.is_in(texts.values, wanted.values), bool) | wanted.draws(hashes)
        sample = Sample.of(texts.values, hashes, counts)
        return Tally(texts.values, counts, 0, len(which), math.inf if wanted else most, sample)._compacted()

    @staticmethod
    def together(parts: Sequence[Tally]) -> Tally:
        values, counts, errors, rows, most, samples = zip(*parts)
        all_values, sample = pyarrow.concat_arrays(values), Sample.together(samples)
        return Tally(all_values, numpy.concatenate(counts), sum(errors), sum(rows), most[0], sample)._compacted()

    def forgotten_share(self) -> float:
        """An estimate of the share of the rows whose values recur, but are not among its own."""
        outside = self.sample.counts_outside(self.values)
        return float(outside[outside > 1].sum() / max(1, outside.sum()) * (1 - self.counts.sum() / self.rows))

    def only(self, which: Array) -> Tally:
        kept = numpy.flatnonzero(which)
        return self._replace(values=taken(self.values, kept), counts=self.counts[kept])

    def _compacted(self) -> Tally:
        encoded = self.values.dictionary_encode(null_encoding="encode")
        counts, excess = numpy.bincount(as_array(encoded.indices, numpy.int32), self.counts).astype(numpy.int64), 0
        if len(counts) > self.most:
            excess = int(numpy.partition(counts, place := -int(self.most) - 1)[place])
        counted = self._replace(values=encoded.dictionary, counts=counts - excess, error=self.error + excess)
        return counted.only(counted.counts > 0)


def tallies_of(
    columns: Sequence[Texts], hashes: Sequence[Array], weights: Array | None, wanted: Sequence[Wanted] | None
) -> list[Tally]:
    most = min(MOST_VALUES, _MOST_VALUES_IN_ALL // len(columns))
    return [Tally.of(texts, hashes[k], weights, most, wanted[k] if wanted else None) for k, texts in enumerate(columns)]


def tallies_together(parts: Iterable[list[Tally]]) -> list[Tally]:
    """A part with no rows has no tallies. Parts wait while there is room, so that few values are hashed twice."""
    waiting: list[list[Tally]] = []
    for part in filter(None, parts):
        if sum(len(tally.counts) for own in waiting for tally in own) > _MOST_VALUES_IN_ALL:
            waiting = [_merged(waiting)]
        waiting.append(part)
    return waiting[0] if len(waiting) == 1 else _merged(waiting)


def _merged(parts: list[list[Tally]]) -> list[Tally]:
    return on_columns(Tally.together, list(zip(*parts)))


def vocabularies(
    first: Sequence[Tally], recount: Callable[[Sequence[Wanted]], list[Tally]], classes: int
) -> list[Tally]:
    """The values that are told apart, commonest first, given the whole table's first count."""
    tallies = on_columns(_commonest_first, _exact(first, recount))
    counts = numpy.concatenate([own.counts for own in tallies])
    order = numpy.argsort(-counts, kind="stable")
    fitting = order[counts[order].clip(max=FOLDS * max(1, classes)).cumsum() <= MOST_SUMS]
    columns = numpy.arange(len(tallies)).repeat([len(own.counts) for own in tallies])
    kept = numpy.bincount(columns[fitting], minlength=len(tallies))
    return [own._replace(values=own.values[:count], counts=own.counts[:count]) for own, count in zip(tallies, kept)]


def _exact(first: Sequence[Tally], recount: Callable[[Sequence[Wanted]], list[Tally]]) -> list[Tally]:
    """A column with too many values keeps its common ones, and as large a share of the others as there is room for."""
    # A value with so many rows has outlived every overflow, however the table was cut.
    sure = max(2, first[0].rows // (int(first[0].most) + 1) + 1)
    tallies = [own.only(own.counts >= (sure - own.error if own.error else _fewest_rows(own))) for own in first]
    needs = [own.sample.different_values() * _do_rare_values_recur(own, sure) for own in first]
    room = MOST_RECOUNTED - sum(len(own.counts) for own in tallies if not own.error)
    share = min(1, room / sum(needs)) if any(needs) else 0
    wanted = [
        Wanted(own.values if own.error else own.values[:0], max(share, own.most / need) if need else 0)
        for own, need in zip(tallies, needs)
    ]
    if any(len(own.values) or own.share for own in wanted):
        for k, again in enumerate(recount(wanted)):
            if first[k].error:
                is_kept = (again.counts >= sure) | wanted[k].draws(hashes_of(again.values))
                tallies[k] = again._replace(sample=first[k].sample).only(is_kept)
    return tallies


def _do_rare_values_recur(tally: Tally, sure: int) -> bool:
    """In a column with too many values. Those that are sure to be kept say nothing of the others."""
    counts = tally.sample.counts
    recurring = counts[(counts > 1) & (counts < max(3, sure))].sum() * tally.sample.different_values() / len(counts)
    return bool(tally.error and recurring > NEGLIGIBLE_SHARE * tally.rows)


def _fewest_rows(exact: Tally) -> int:
    return 2 if exact.counts[exact.counts > 1].sum() < _LEAST_SHARE_RECURRING * exact.rows else 1


def _commonest_first(tally: Tally) -> Tally:
    by_text = as_array(pyarrow.compute.sort_indices(tally.values), numpy.uint64).astype(numpy.int64)
    order = by_text[numpy.argsort(-tally.counts[by_text], kind="stable")]
    return tally._replace(values=taken(tally.values, order), counts=tally.counts[order], error=0)
