"""The front of a fit, for a table of any size: it is surveyed, and then binned into parts that wait on the shelf."""

from __future__ import annotations

import hashlib
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple, Protocol

import numpy

from .._run.threads import map_on_threads
from .binning import Binned, Binning
from .recipe import Recipe
from .repeats import Repeats
from .rows import THREADS, Array, Lots, Rows, dense, even_slices, part_of, tickets_at, tickets_for
from .shelf import Parcel, Shelf
from .staff import Desk, Staff, Stage
from .summary import Summary
from .survey import Survey
from .warming import load_growing_loops

#: A worker's memory over the cells of a part.
_PARTS_TO_MEMORY = 512
_PARTS_OF_A_PAGE = 256
#: Of the slices in which rows in memory are surveyed and binned.
_FEWEST_HELD_CELLS, _MOST_HELD_CELLS = 1 << 20, 1 << 24


class Bundle(Protocol):
    """Neighbouring rows, perhaps none. A tiny table is one bundle."""

    @property
    def first_row(self) -> int: ...

    def rows(self, desk: Desk, is_last_use: bool = False) -> Rows | None: ...


class HeldBundle(NamedTuple):
    first_row: int
    held: Rows

    def rows(self, desk: Desk, is_last_use: bool = False) -> Rows:
        return self.held._replace(features=dense(self.held.features))


class Part(NamedTuple):
    """A slice of the binned table."""

    first_row: int
    row_count: int
    binned: Parcel
    #: Only if they were asked for.
    targets: Parcel


class Catalogue(NamedTuple):
    """Lists a table's parts in pages, so that a worker need not fetch the names of all to read a few."""

    row_count: int
    #: Of each page.
    first_rows: list[int]
    pages: list[Parcel]

    @staticmethod
    def of(shelf: Shelf, parts: Sequence[Part]) -> Catalogue:
        pages = [parts[first : first + _PARTS_OF_A_PAGE] for first in range(0, len(parts), _PARTS_OF_A_PAGE)]
        put = partial(shelf.put, apart=len(pages) > 1)
        parcels = map_on_threads("muster-forest", shelf.requests_at_once, put, pages)
        return Catalogue(parts[-1].first_row + parts[-1].row_count, [page[0].first_row for page in pages], parcels)

    def rows_between(self, shelf: Shelf, rows: slice) -> Iterator[Binned]:
        """Reads only the parts that hold any of them."""
        pages = self.pages[bisect_right(self.first_rows, rows.start) - 1 : bisect_left(self.first_rows, rows.stop)]
        near = chain.from_iterable(shelf.get_all(pages))
        parts = [part for part in near if rows.start < part.first_row + part.row_count and part.first_row < rows.stop]
        for part, binned in zip(parts, shelf.get_all([part.binned for part in parts])):
            yield binned.part(slice(max(0, rows.start - part.first_row), rows.stop - part.first_row))


class Surveyed(NamedTuple):
    survey: Survey
    #: Only if they were asked for.
    repeats: Repeats | None


class Front(NamedTuple):
    summary: Summary
    #: It pins the table's contents.
    digest: str
    bundles: Sequence[Bundle]
    #: How many workers the later stages can use.
    seats: int = 0

    @staticmethod
    def of(rows: Rows, summary: Summary, digest: str) -> Front:
        cells = summary.row_count * summary.feature_count
        count = max(math.ceil(cells / _MOST_HELD_CELLS), min(THREADS, cells // _FEWEST_HELD_CELLS))
        slices = even_slices(summary.row_count, 1 if summary.is_tiny else min(count, summary.row_count))
        return Front(summary, digest, [HeldBundle(own.start, part_of(rows, own)) for own in slices])

    def survey(self, staff: Staff, recipe: Recipe, with_repeats: bool) -> Surveyed:
        terms = self.summary, recipe, with_repeats
        stage = Stage.over_bundles(
            self._name("survey"), _survey, terms, self.bundles, self.seats, then=load_growing_loops
        )
        survey: Surveyed | None = staff.merged(stage, _together)
        assert survey is not None
        return survey

    def parts(self, staff: Staff, binning: Binning, with_targets: bool) -> list[Part]:
        terms = self.summary, binning, with_targets
        stage = Stage.over_bundles(self._name("bin"), _bin, terms, self.bundles, self.seats)
        return [part for own in staff.results(stage) for part in own]

    def _name(self, stage: str) -> str:
        return f"{stage}-{key_of(self.digest, self.bundles)}"


def key_of(digest: str, bundles: Sequence[Bundle]) -> str:
    """It pins what each of a table's bundles holds."""
    cuts = numpy.array([bundle.first_row for bundle in bundles])
    return f"{digest}-{hashlib.sha256(cuts.data).hexdigest()[:8]}"


def _tickets_of(rows: Rows, first_row: int, table: Summary, recipe: Recipe) -> Array:
    """A ticket comes from the row's place in the table, which no cut changes and no equal row shares.

    A tiny table's come from its contents, so that there a whole weight gives just the model of repeating its row.
    """
    if table.is_tiny:
        return tickets_for(Lots.hashes_of(rows), rows.copies(recipe.most_copies))
    return tickets_at(first_row, len(rows.targets))


def _survey(desk: Desk, terms: tuple[Summary, Recipe, bool], bundle: Bundle) -> Surveyed | None:
    (table, recipe, with_repeats), rows = terms, bundle.rows(desk)
    if rows is None:
        return None
    survey = Survey.of(rows, _tickets_of(rows, bundle.first_row, table, recipe), table)
    return Surveyed(survey, Repeats.of(rows) if with_repeats else None)


def _together(parts: Iterator[Surveyed | None]) -> Surveyed | None:
    if not (found := list(filter(None, parts))):
        return None
    surveys, repeats = zip(*found)
    return Surveyed(Survey.together(surveys), repeats[0] and Repeats.together(repeats))


def _bin(desk: Desk, terms: tuple[Summary, Binning, bool], bundle: Bundle) -> list[Part]:
    (table, binning, with_targets), rows = terms, bundle.rows(desk, is_last_use=True)
    if rows is None:
        return []
    lots = Lots.with_tickets(rows, binning.recipe, _tickets_of(rows, bundle.first_row, table, binning.recipe))
    count = math.ceil(rows.features.size * _PARTS_TO_MEMORY / desk.memory)

    def part_at(own: slice) -> Part:
        desk.check()
        binned = desk.shelf.put(binning.apply(part_of(rows, own), lots.part(own)), apart=True)
        targets = desk.shelf.put(rows.targets[own], apart=True) if with_targets else None
        return Part(bundle.first_row + own.start, own.stop - own.start, binned, targets)

    slices = even_slices(len(rows.targets), min(count, len(rows.targets)))
    return map_on_threads("muster-forest", desk.shelf.requests_at_once, part_at, slices)
