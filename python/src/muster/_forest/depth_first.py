"""The driver's part in growing a forest on a table that fits one worker."""

from __future__ import annotations

import logging
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Callable

import numpy

from .._run.threads import map_on_threads
from .binning import Binned, Binning
from .crew import Crew
from .edges import Edges
from .parts import Bundles, slices_of, survey_here
from .recipe import Recipe
from .rows import THREADS, Array, Lots, Rows, part_of
from .shelf import parcel
from .summary import Summary
from .survey import Survey
from .table import Table, Tree
from .tree_tasks import Job

if TYPE_CHECKING:
    from .files import File

_log = logging.getLogger("muster")


class DepthFirst:
    def __init__(self, crew: Crew, recipe: Recipe, table: Summary, binning_for: Callable[[Survey], Binning]) -> None:
        self._crew, self._recipe, self._table, self._binning_for = crew, recipe, table, binning_for
        #: Of the rows in files, once those have been surveyed.
        self.tickets: Array | None = None

    def grow_on_rows(self, rows: Rows, on_threads: bool) -> Iterator[Tree]:
        crew, recipe, row_count = self._crew, self._recipe, self._table.row_count
        if not on_threads:
            crew.prepare(len(recipe.seeds), load_loops)
        lots = Lots.of(rows, recipe.least_weight)
        binning = self._binning_for(survey_here(rows, lots.tickets, self._table))

        def binned(own: slice) -> Binned:
            return binning.apply(part_of(rows, own), lots.part(own))

        parts = map_on_threads("muster-forest", THREADS, binned, slices_of(rows))
        _log.debug("binned")
        if crew.run is None or on_threads:
            table = Table(recipe, binning, row_count, (parts.pop(0) for _ in range(len(parts))))
            yield from (crew.map_on_threads if on_threads else crew.map)(Table.grow, table, recipe.seeds)
            return
        with Job(crew.run, recipe, (binning, parts)) as job:
            sent = map_on_threads("muster-forest", THREADS, lambda own: job.for_workers(parcel(job.folder, own)), parts)
            del parts
            yield from job.grow(binning, row_count, sent)

    def grow_on_files(self, files: Sequence[File]) -> Iterator[Tree]:
        crew, recipe, row_count = self._crew, self._recipe, self._table.row_count
        if crew.run is None:
            binning, parts = self._bin(files, None)
            yield from map(Table(recipe, binning, row_count, (part() for part in parts)).grow, recipe.seeds)
            return
        with Job(crew.run, recipe, files) as job:
            binning, parts = self._bin(files, job.folder)
            sent = map_on_threads("muster-forest", THREADS, job.for_workers, parts)
            _log.debug("binned")
            yield from job.grow(binning, row_count, sent)

    def _bin(self, files: Sequence[File], folder: str | None) -> tuple[Binning, Iterator[Callable[[], Binned]]]:
        bundles = Bundles(self._crew, folder, self._table, files)

        def meanwhile() -> None:
            self._crew.prepare(len(self._recipe.seeds), load_loops)
            rows = _two_rows()
            Edges.of(Survey.of(rows, Lots.hashes_of(rows), Summary.of(rows)), 2, 2)  # Loads the driver's loops.

        survey, self.tickets = bundles.survey(meanwhile)
        binning = self._binning_for(survey)
        return binning, bundles.parts(binning)


def load_loops() -> None:
    """Has a worker load or compile them, which are the same for every forest, while the driver chooses the edges."""
    rows, recipe = _two_rows(), Recipe((0,), 2, False, None, 1, 2, 1, 2, 0.0)
    binning = Binning(recipe, Summary.of(rows), Edges([numpy.zeros(1)], {}, {}, []), has_weights=False)
    Table(recipe, binning, 2, [binning.apply(rows, Lots.of(rows, 0))]).grow(0)


def _two_rows() -> Rows:
    return Rows(numpy.zeros((2, 1), numpy.float32), numpy.arange(2), None)
