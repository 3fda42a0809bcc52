"""How a table that fits one worker is surveyed and binned, in parts whose sizes do not follow its files'.

A row's ticket is numbered in the whole table, so the sample and the trees are the same however the rows are cut.
"""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Callable

import numpy

from .._run.threads import map_on_threads
from .binning import Binned, Binning
from .crew import Crew
from .rows import THREADS, Array, Lots, Rows, even_slices, joined, part_of, tickets_for
from .shelf import parcel
from .summary import Summary
from .survey import ROWS_AT_ONCE, Survey

if TYPE_CHECKING:
    from .files import File

_PART_CELLS = 1 << 22
#: Of the files that one call reads, unless a single one has more. Each call sends the features' extremes.
_FEWEST_BUNDLE_CELLS, _MOST_BUNDLE_CELLS = 1 << 20, 1 << 24


def slices_of(rows: Rows) -> list[slice]:
    return even_slices(len(rows.targets), min(len(rows.targets), math.ceil(rows.features.size / _PART_CELLS)))


def survey_here(rows: Rows, tickets: Array, table: Summary) -> Survey:
    def survey(own: slice) -> Survey:
        return Survey.of(part_of(rows, own), tickets[own], table)

    slices = even_slices(len(tickets), min(THREADS, math.ceil(len(tickets) / ROWS_AT_ONCE)))
    return Survey.together(map_on_threads("muster-forest", THREADS, survey, slices))


class Bundles:
    """Files that workers read, several to a call if they are small."""

    def __init__(self, crew: Crew, folder: str | None, table: Summary, files: Sequence[File]) -> None:
        self._crew, self._folder, self._table = crew, folder, table
        cells = table.row_count * table.feature_count
        rounds = math.ceil(cells / _MOST_BUNDLE_CELLS / crew.expected_size)
        count = max(1, min(rounds * crew.expected_size, cells // _FEWEST_BUNDLE_CELLS))
        bundles: dict[int, list[File]] = {}
        first = 0
        for file in files:
            bundles.setdefault((2 * first + file.row_count) * count // (2 * table.row_count), []).append(file)
            first += file.row_count
        self._bundles = list(bundles.values())
        #: By bundle, its tickets if it has copies of an earlier one's rows. Otherwise it can number its own.
        self._given: list[Array | None] = [None] * len(bundles)

    def survey(self, meanwhile: Callable[[], object]) -> tuple[Survey, Array]:
        """And all the rows' tickets."""
        found = self._surveys(range(len(self._bundles)))
        meanwhile()
        surveys, hashes, copies = map(list, zip(*(own() for own in found)))
        tickets = tickets_for(numpy.concatenate(hashes), numpy.concatenate(copies))
        for k, own in enumerate(numpy.split(tickets, numpy.cumsum(list(map(len, hashes)))[:-1])):
            self._given[k] = None if numpy.array_equal(own, tickets_for(hashes[k], copies[k])) else own
        again = [k for k, own in enumerate(self._given) if own is not None]
        for k, mended in zip(again, self._surveys(again)):
            surveys[k] = mended()[0]
        return Survey.together(surveys), tickets

    def parts(self, binning: Binning) -> Iterator[Callable[[], Binned]]:
        for own in self._crew.map(_bin, (binning, self._folder), zip(self._bundles, self._given)):
            yield from own

    def _surveys(self, numbers: Sequence[int]) -> Iterator[Callable[[], tuple[Survey, Array, Array]]]:
        bundles = [(self._bundles[k], self._given[k]) for k in numbers]
        return self._crew.map(_survey, (self._table, self._folder), bundles)


def _read(files: list[File], given: Array | None) -> tuple[Rows, Array, Array]:
    rows = joined([file.rows() for file in files])
    hashes = Lots.hashes_of(rows)
    return rows, hashes, tickets_for(hashes, rows.copies()) if given is None else given


def _survey(
    terms: tuple[Summary, str | None], bundle: tuple[list[File], Array | None]
) -> Callable[[], tuple[Survey, Array, Array]]:
    (table, folder), (rows, hashes, tickets) = terms, _read(*bundle)
    return parcel(folder, (Survey.of(rows, tickets, table), hashes, rows.copies()))


def _bin(terms: tuple[Binning, str | None], bundle: tuple[list[File], Array | None]) -> list[Callable[[], Binned]]:
    (binning, folder), (rows, _, tickets) = terms, _read(*bundle)
    lots = Lots.with_tickets(rows, binning.least_weight, tickets)
    return [parcel(folder, binning.apply(part_of(rows, own), lots.part(own))) for own in slices_of(rows)]
