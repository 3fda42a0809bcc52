"""One forest's training, on rows in memory or in files, by whole trees or by levels."""

from __future__ import annotations

import logging
import math
import warnings
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING, Any, Callable

import numpy

from .._forest.binning import Binning
from .._forest.crew import Crew, import_module
from .._forest.depth_first import DepthFirst
from .._forest.edges import Edges
from .._forest.out_of_bag import out_of_bag, out_of_bag_in_file
from .._forest.parts import survey_here
from .._forest.recipe import Recipe
from .._forest.rows import Array, Lots, Rows, joined
from .._forest.summary import Summary
from .._forest.survey import Survey
from .._forest.table import has_room_twice
from . import _trees

if TYPE_CHECKING:
    from .._forest.files import File

_log = logging.getLogger("muster")

#: By default, a table with more cells is grown by levels, since each worker would have to hold it all.
_MOST_CELLS_FOR_TREES = 64 << 20
#: Trees that look at fewer cells in each level are grown several to a call.
_CELLS_PER_CALL = 2_000_000
#: What a core looks at in about ten seconds. Workers would spend a fifth of that on their imports and on sending trees.
_MOST_CELLS_FOR_THREAD = 200_000_000
#: How many bins a core looks at in the time of one exact value.
_BINS_FOR_A_CELL = 10


def growth_for(summary: Summary) -> str:
    return "levels" if summary.row_count * summary.feature_count > _MOST_CELLS_FOR_TREES else "trees"


class Training:
    def __init__(self, crew: Crew, recipe: Recipe, growth: str, summary: Summary, data: Rows | list[File]) -> None:
        self._crew = crew
        self._recipe = recipe
        self._summary = summary
        self.growth = growth
        if isinstance(data, list) and self.growth == "trees":
            data = joined([file.rows() for file in data])
        self._files = data if isinstance(data, list) else []
        self._held = None if isinstance(data, list) else data
        #: Of the rows in files, if they were numbered in the whole table.
        self._tickets: Array | None = None

    def grow(self, names: Sequence[object]) -> list[Any]:
        """`names` are those of the features."""
        from tqdm.auto import tqdm

        trees = []
        with tqdm(total=len(self._recipe.seeds), unit="tree", disable=None, leave=False) as bar:
            by_levels = partial(self._by_levels, names, lambda depth: bar.set_postfix(level=depth))
            for tree in by_levels() if self.growth == "levels" else self._whole():
                trees.append(tree)
                bar.update()
        _log.debug("grew the trees")
        return trees

    def out_of_bag(self, trees: list[Any]) -> tuple[Array, Array]:
        """The rows' predictions, and their targets."""
        rows, least_weight = self._held, self._recipe.least_weight
        if rows is not None:
            predicting = [(tree.random_state, partial(_trees.predict, tree)) for tree in trees]
            return out_of_bag(predicting, self._recipe.classes or 1, rows, Lots.of(rows, least_weight)), rows.targets
        ends = numpy.cumsum([file.row_count for file in self._files])
        tickets = [None] * len(ends) if self._tickets is None else numpy.split(self._tickets, ends[:-1])
        forest, shards = (least_weight, list(map(_trees.plain, trees))), list(zip(self._files, tickets))
        predictions, targets = zip(*self._crew.map_in_bundles(out_of_bag_in_file, forest, shards))
        return numpy.concatenate(predictions), numpy.concatenate(targets)

    def _whole(self) -> Iterator[Any]:
        assert self._held is not None
        seeds = self._recipe.seeds
        if self._cells_looked_at() <= _MOST_CELLS_FOR_THREAD * self._crew.local_cores:
            job = self._recipe, self._held, Lots.of(self._held, self._recipe.least_weight)
            grown = self._crew.map_on_threads(_trees.grow_whole, job, ([seed] for seed in seeds))
        else:
            self._crew.prepare(len(seeds), import_module, _trees.__name__)
            job = self._recipe, self._held, Lots.of(self._held, self._recipe.least_weight)
            grown = self._crew.map(_trees.grow_whole, job, self._batches(seeds))
        return chain.from_iterable(grown)

    def _cells_looked_at(self) -> float:
        """For the whole forest, if its trees are balanced."""
        recipe, rows = self._recipe, self._summary.row_count
        return len(recipe.seeds) * rows * recipe.max_features * min(recipe.max_depth or math.inf, math.log2(rows + 1))

    def _batches(self, seeds: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
        """They shrink towards the end, so that calls are few and yet the workers finish together."""
        most = max(1, _CELLS_PER_CALL // (self._summary.row_count * self._recipe.max_features))
        while seeds:
            size = min(most, math.ceil(len(seeds) / 2 / self._crew.size))
            yield seeds[:size]
            seeds = seeds[size:]

    def _by_levels(self, names: Sequence[object], on_pass: Callable[[int], object]) -> Iterator[Any]:
        fits_a_worker = has_room_twice(self._summary.row_count, self._summary.feature_count)
        binning_for = partial(self._choose_binning, names, fits_a_worker)
        for grown in self._depth_first(binning_for) if fits_a_worker else self._in_shards(binning_for, on_pass):
            yield _trees.from_bins(grown, self._recipe, self._binning, self._sample)

    def _choose_binning(self, names: Sequence[object], fits_a_worker: bool, survey: Survey) -> Binning:
        _log.debug("surveyed")
        edges = Edges.of(survey, self._recipe.classes, self._recipe.max_bins, may_be_wide=fits_a_worker)
        if edges.too_coarse:
            warnings.warn(
                f"the features {[names[k] for k in edges.too_coarse]} have more meaningful values than levels can keep"
                " apart: replace each code by a statistic of its target, or use growth='trees'",
                stacklevel=2,
            )
        self._sample = survey.sample
        self._binning = Binning(self._recipe, self._summary, edges, survey.sample.weights is not None)
        _log.debug("chose the edges")
        return self._binning

    def _depth_first(self, binning_for: Callable[[Survey], Binning]) -> Iterator[Any]:
        growing = DepthFirst(self._crew, self._recipe, self._summary, binning_for)
        if self._held is None:
            yield from growing.grow_on_files(self._files)
            self._tickets = growing.tickets
        else:
            most_cells = _BINS_FOR_A_CELL * _MOST_CELLS_FOR_THREAD * self._crew.local_cores
            yield from growing.grow_on_rows(self._held, on_threads=self._cells_looked_at() <= most_cells)

    def _in_shards(self, binning_for: Callable[[Survey], Binning], on_pass: Callable[[int], object]) -> Iterator[Any]:
        from .._forest.levels import Levels

        recipe, summary, rows = self._recipe, self._summary, self._held
        if rows is None:
            from .._forest.files import survey_of

            binning = binning_for(Survey.together(self._crew.map(survey_of, summary, self._files)))
            shards = [partial(file.binned, binning) for file in self._files]
            return Levels(self._crew, recipe, binning).grow(shards, on_pass)
        lots = Lots.of(rows, recipe.least_weight)
        binning = binning_for(survey_here(rows, lots.tickets, summary))
        return Levels(self._crew, recipe, binning).grow_on_rows(rows, lots, on_pass)
