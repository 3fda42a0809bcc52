"""One forest's training, on rows in memory or in files, by whole trees or by levels."""

from __future__ import annotations

import copy
import logging
import math
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING, Any, Callable

import numpy

from .._forest.binning import Binning
from .._forest.counters import Counters
from .._forest.crew import Crew, import_module
from .._forest.edges import Edges
from .._forest.exact import exact_sums
from .._forest.fingerprint import Fingerprint, digest_of
from .._forest.front import Front, key_of
from .._forest.harvest import BYTES_OF_A_LEAF, Harvest, most_leaves, warn_if_absurd
from .._forest.job import Job
from .._forest.losses import despite_losses
from .._forest.out_of_bag import Forest, OutOfBag, Poll, Sums, score_in_parts, shelved
from .._forest.recipe import Recipe
from .._forest.repeats import Repeats
from .._forest.rows import THREADS, Array, Lots, Rows, joined
from .._forest.shelf import FolderShelf, Parcel, Shelf
from .._forest.staff import USUAL_MEMORY, Desk, Here, Staff, Stage
from .._forest.summary import Summary
from .._forest.table import grow_tree, has_room
from .._forest.tries import further_entries
from .._forest.warming import load_growing_loops, load_survey_loops
from .._record.fits import FitProgress
from .._run.run import Run
from . import _trees
from ._class_weights import factors_for

if TYPE_CHECKING:
    from .._categories.ranks import Ranks
    from .._categories.texts import Texts
    from .._forest.files import Census
    from .._lake import Piece, Table

_log = logging.getLogger("muster")

#: By default, a table with more cells is grown by levels, since each worker would have to hold it all.
_MOST_CELLS_FOR_TREES = 64 << 20
#: Trees that look at fewer cells in each level are grown several to a call.
_CELLS_PER_CALL = 2_000_000
#: What a core looks at in about ten seconds. Workers would spend a fifth of that on their imports and on sending trees.
_MOST_CELLS_FOR_THREAD = 200_000_000
#: How many bins a core looks at in the time of one exact value.
_BINS_FOR_A_CELL = 10
#: On the shelf, beside its bins.
_OTHER_BYTES_OF_A_ROW = 13
#: Beyond so many cells for each that is stored, a sparse matrix's bins would take more room than it does, twice over.
_MOST_CELLS_FOR_A_STORED_ONE = 16


def train(run: Run | None, seeds: Sequence[int], parameters: object, steps: Callable[[Training], None]) -> None:
    """It takes the steps again if a working file is lost. The finished trees stay."""
    progress = FitProgress(len(seeds))

    def attempt() -> None:
        nonlocal progress
        with Training(run, seeds, parameters) as training, training.progress:
            progress = training.progress
            steps(training)

    despite_losses(attempt, lambda: progress.trees_done)


class Training(ExitStack):
    """In its `with` block, give it a table by `hold` or `read`, and then have it `grow`."""

    def __init__(self, run: Run | None, seeds: Sequence[int], parameters: object) -> None:
        """`parameters` must have all else that decides the forest, besides its table."""
        super().__init__()
        self._run, self._crew, self._trees, self._parameters = run, Crew(run), len(seeds), (seeds, parameters)
        self.memory = USUAL_MEMORY if run is None else run.worker_memory
        self._held: Rows | None = None
        self.progress = FitProgress(self._trees)
        if run is not None:
            run._record.fit = self.progress

    def hold(self, rows: Rows, texts: dict[int, Texts]) -> Summary:
        """`texts` are those of the categories, by the numbers of their features."""
        self._held, self._summary = rows, Summary.of(rows)
        of_texts = numpy.zeros(len(rows.targets), numpy.uint64)
        if texts:
            from .._forest.categories import hashes_of_texts

            of_texts = hashes_of_texts(len(rows.targets), texts.items())
        #: Of the table as it was given, and later of its classes' weights too.
        self._digest = Fingerprint.on_threads(rows, of_texts).digest(self._summary.feature_count)
        return self._summary

    def read(self, table: Table, pieces: Sequence[Piece], growth: str) -> Census:
        from .._forest.files import Census

        self._staff = self._staff_for((table, [str(piece) for piece in pieces if not piece.number]))
        is_large = sum(piece.bytes for piece in pieces) > _MOST_CELLS_FOR_TREES
        foresees_levels = growth == "levels" or (growth == "auto" and is_large)
        self._seats = self._trees * foresees_levels
        self._census = Census(self._staff, table, pieces, self._seats, load_survey_loops if foresees_levels else None)
        self._summary, self._digest = self._census.summary, self._census.digest
        return self._census

    def counters(self) -> Counters:
        """Before `rank`, which fills in the categories' columns."""
        return self._census.counters if self._held is None else Counters.of(self._held.features)

    def rank(
        self, categories: dict[int, str], classes: int, texts: Sequence[Texts]
    ) -> tuple[dict[int, Ranks], Summary]:
        """The categories' names are by the numbers of their features. `texts` are theirs if the rows are held.

        From then on, the table's features include the categories' further columns.
        """
        from .._categories.ranks import Ranks
        from .._forest.categories import Unranked, orders_of

        if self._held is None:
            census = self._census
            key = key_of(census.digest, census.bundles)
            orders = orders_of(self._staff, key, census.bundles, self._seats, self._summary, classes, categories)
            census.bundles = [bundle._replace(orders=orders) for bundle in census.bundles]
        else:
            whole, here = Unranked(0, self._held, texts), Here(1)
            orders = orders_of(here, "", [whole], 0, self._summary, classes, categories)
            rows = whole.ranked(here.desk, orders, is_last_use=True)
            self._held = rows._replace(features=numpy.ascontiguousarray(rows.features))
        self._summary = self._summary._replace(feature_count=self._summary.feature_count + orders.further_count)
        return {feature: Ranks.of(order) for feature, order in orders.by_feature.items()}, self._summary

    def weigh(self, class_weight: Any, classes: Array, all_classes: Array) -> Summary:
        """After `rank`, since a rare class's heavy rows would make a value's mean seem surer than it is."""
        if (held := self._held) is not None:
            totals = partial(exact_sums, held.weights_or_ones(), held.targets, len(classes))
            factors = factors_for(class_weight, classes, all_classes, totals)
            self._held = held.weighed(factors)
            self._summary = Summary.of(self._held)
        else:
            self._census.weigh(factors := factors_for(class_weight, classes, all_classes, self._census.class_totals))
            self._summary = self._census.summary._replace(feature_count=self._summary.feature_count)
        self._digest = digest_of(self._digest, factors.tolist())
        return self._summary

    def usual_growth(self) -> str:
        cells = self._summary.row_count * self._summary.feature_count
        stored = cells if self._held is None else self._held.features.size  # A sparse matrix counts no others.
        return "levels" if _MOST_CELLS_FOR_TREES < cells <= stored * _MOST_CELLS_FOR_A_STORED_ONE else "trees"

    def sampling(self, recipe: Recipe, growth: str, classes: Array | None) -> str:
        """It tells tables apart, and ways of drawing their rows."""
        draws = recipe.bootstrap, recipe.least_weight, recipe.most_copies, recipe.sample_share
        return digest_of(self._digest, None if classes is None else classes.tolist(), growth, recipe.max_bins, draws)

    def grow(
        self, recipe: Recipe, growth: str, names: Sequence[object], with_out_of_bag: bool, sampling: str
    ) -> Sequence[Any]:
        """`names` are those of the features. Each tree is marked with the sampling."""
        self._recipe, self._growth, self._mark = recipe, growth, partial(_trees.with_sampling, sampling)
        if growth == "levels":
            trees = self._by_levels(names, with_out_of_bag)
        else:
            trees = _trees.unreached(self._with_progress(map(self._mark, self._whole())))
            if with_out_of_bag and self._held is not None:
                Repeats.of(self._held).warn(self._summary.weighted_count)
        _log.debug("grew the trees")
        return trees

    def out_of_bag(self, earlier: Iterable[Any], trees: Sequence[Any]) -> OutOfBag:
        """Of the trees that it has grown, and earlier ones of the same sampling."""
        self.progress.phase = "scoring out of bag"
        shape, origin = (self._summary.row_count, self._recipe.classes or 1), self._summary.lowest_target
        if self._growth == "trees":
            assert self._held is not None
            features, lots = self._held.features, Lots.of(self._held, self._recipe)
            predicting = ((own.random_state, partial(_trees.predict, own, features)) for own in chain(earlier, trees))
            (poll := Poll.empty(*shape)).add(predicting, lots)
            votes = poll.votes(self._held.targets)
            return OutOfBag(Sums.of(votes, origin), *shape, [lambda: votes])
        staff, forest = self._staff, self._forest
        parcels, digest, nodes = shelved(staff, map(partial(_trees.on_bins, forest.binning), earlier))
        forest = forest._replace(trees=[*parcels, *forest.trees], nodes=max(nodes, forest.nodes))
        sums, parcels_of_votes = score_in_parts(staff, f"{self._front.digest}-{digest}", forest, self._parts, origin)
        found = OutOfBag(sums, *shape, [partial(staff.shelf.get, parcel) for parcel in parcels_of_votes])
        if found.is_large and self._harvest.can_leave:
            return found._replace(slices=list(map(self._harvest.leave, parcels_of_votes)), is_in_storage=True)
        return found

    def _staff_for(self, table: object) -> Staff:
        return Here(THREADS) if self._run is None else self.enter_context(Job(self._run, (self._parameters, table)))

    def _on_local_cores(self, shelf: Shelf | None = None) -> Here:
        """For brief work. Without a run it takes one core, as scikit-learn's would."""
        if self._run is None:
            return Here(1, shelf)
        return Here(self._crew.local_cores, memory=self.memory, check=self._run.executor._require_open)

    def _with_progress(self, trees: Iterable[Any]) -> list[Any]:
        from tqdm.auto import tqdm

        found = []
        self.progress.begin_growing()
        with tqdm(total=self._trees, unit="tree", disable=None, leave=False) as bar:
            for tree in trees:
                found.append(tree)
                bar.update()
                self.progress.reach(len(found))
        return found

    def _whole(self) -> Iterator[Any]:
        if self._held is None:
            self.close()  # Its workers are needed for the trees.
            desk = self._staff.desk if isinstance(self._staff, Here) else Desk(Shelf(), 0)
            self._held = joined(list(filter(None, (own.rows(desk, is_last_use=True) for own in self._census.bundles))))
        seeds = self._recipe.seeds
        if self._cells_looked_at() <= _MOST_CELLS_FOR_THREAD * self._crew.local_cores:
            job = _trees.WholeJob.of(self._recipe, self._held)
            grown = self._on_local_cores().parcels(Stage("", _grow_whole, job, [[seed] for seed in seeds]))
        else:
            self._crew.prepare(len(seeds), import_module, _trees.__name__)
            job = _trees.WholeJob.of(self._recipe, self._held)
            if self._run is not None:
                sent = chain.from_iterable(self._crew.map(_trees.grow_whole_as_bytes, job, self._batches(seeds)))
                return map(partial(_trees.from_bytes, self._recipe, self._held.features.shape[1]), sent)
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

    def _by_levels(self, names: Sequence[object], with_out_of_bag: bool) -> Sequence[Any]:
        recipe, features = self._recipe, self._summary.feature_count
        _trees.stump(recipe, 0, features, numpy.zeros(recipe.classes or 1))  # Fails now if scikit-learn's do not fit.
        warn_if_absurd(recipe, self._summary.row_count)
        self.progress.phase = "binning"
        surveyors, binners = self._prepare_front(self._fits(2 * features))  # A wide column takes two bytes.
        binning, mean = self._choose_binning(surveyors, names, with_out_of_bag)
        self._parts = self._front.parts(binners, binning, with_out_of_bag)
        _log.debug("binned")
        self._harvest = harvest = Harvest(self._staff.shelf)
        grown = self._with_progress(map(harvest.take, self._watched(binning) if recipe.seeds else ()))
        self._forest = Forest(binning, harvest.parcels, mean, len(grown[0]().splits) if grown else 0)
        self.push(lambda kind, _error, _trace: harvest.save_from_clearing() if kind is None else None)
        convert, mark = partial(_trees.from_bins, recipe, binning, features, mean), self._mark
        return _trees.LazyTrees.of(grown, lambda load: mark(convert(load())))

    def _fits(self, row_bytes: int) -> bool:
        """Whether one worker can hold the table. A process with no run has room for the bins of the rows it holds."""
        is_held_here = self._run is None and self._held is not None
        return has_room(self._summary.row_count, row_bytes, math.inf if is_held_here else self.memory)

    def _prepare_front(self, surely_fits: bool) -> tuple[Staff, Staff]:
        """Says who surveys and who bins. Those who grow the trees become the staff."""
        folder = None
        if self._run is None and not surely_fits:
            folder = FolderShelf(self.enter_context(tempfile.TemporaryDirectory()))
        if self._held is None:
            if isinstance(self._staff, Job):
                self._census.shelve_orders()
            self._front = Front(self._summary, self._digest, self._census.bundles, self._trees)
            surveyors = binners = self._staff
            if isinstance(self._staff, Here):
                self._staff.desk.shelf = folder or self._staff.shelf
                self._staff = self._on_local_cores(folder)
        else:
            most_cells = _BINS_FOR_A_CELL * _MOST_CELLS_FOR_THREAD * self._crew.local_cores
            is_here = self._run is None or (surely_fits and self._cells_looked_at() <= most_cells)
            self._front = Front.of(self._held, self._summary, self._digest)
            self._staff = self._on_local_cores(folder) if is_here else self._staff_for(self._front.digest)
            list(self._staff.parcels(Stage("start", grow_tree, None, (), self._trees, then=load_growing_loops)))
            surveyors, binners = (Here(THREADS, shelf, self.memory) for shelf in (None, self._staff.shelf))
        if isinstance(self._staff, Job):
            self._staff.require_room(self._least_bytes_on_shelf())
        return surveyors, binners

    def _least_bytes_on_shelf(self) -> int:
        """A classifier's trees may be small, however many the rows."""
        recipe, table = self._recipe, self._summary
        trees = 0 if recipe.classes else most_leaves(recipe, table.row_count) * BYTES_OF_A_LEAF
        return table.row_count * (table.feature_count + _OTHER_BYTES_OF_A_ROW) + trees

    def _choose_binning(self, staff: Staff, names: Sequence[object], with_out_of_bag: bool) -> tuple[Binning, Array]:
        """And the sample's mean."""
        recipe, (survey, repeats) = self._recipe, self._front.survey(staff, self._recipe, with_out_of_bag)
        _log.debug("surveyed")
        if repeats is not None:
            repeats.warn(self._summary.weighted_count)
        edges = Edges.of(survey, recipe.classes, recipe.max_bins)
        if edges.too_coarse:
            warnings.warn(
                f"the features {[names[k] for k in edges.too_coarse]} have more meaningful values than levels can keep"
                " apart: replace each code by a statistic of its target, or use growth='trees'",
                stacklevel=2,
            )
        _log.debug("chose the edges")
        sample = survey.sample._replace(weights=survey.sample.weights_or_ones() / survey.chances)
        has_weights, further = survey.sample.weights is not None, further_entries(sample, recipe)
        return Binning(recipe, self._summary, edges, has_weights, further), sample.mean(recipe.classes)

    def _watched(self, binning: Binning) -> Iterator[Parcel]:
        if isinstance(staff := self._staff, Job):
            staff.on_results, staff.on_early_result = self.progress.reach, self._harvest.foresee
        yield from staff.lasting(self._front.digest, len(self._recipe.seeds), partial(self._grown, binning))
        if isinstance(staff, Job):
            staff.on_early_result = None

    def _grown(self, binning: Binning, numbers: Sequence[int]) -> Iterator[Parcel]:
        """The trees with those numbers. Both ways give the same."""
        binning = copy.copy(binning)
        binning.recipe = recipe = binning.recipe._replace(seeds=tuple(self._recipe.seeds[own] for own in numbers))
        if not self._fits(binning.row_bytes):
            from .._teams.leading import grow_in_teams

            return grow_in_teams(self._staff, self._front.digest, binning, self._parts)
        terms = recipe, binning, self._summary.row_count, [part.binned for part in self._parts]
        stage = Stage(f"trees-{self._front.digest}", grow_tree, terms, recipe.seeds, duplicates=True)
        return self._staff.parcels(stage)


def _grow_whole(_desk: Desk, job: _trees.WholeJob, seeds: Sequence[int]) -> list[Any]:
    return _trees.grow_whole(job, seeds)
