"""A pass of a forest over a table in files, on a run's workers or in this process."""

from __future__ import annotations

import math
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import groupby
from operator import itemgetter
from typing import Any, Callable, NamedTuple, TypeVar

import numpy

from .._categories.misses import Misses, Noted, warn_of_misses
from .._forest.files import piece_bytes_for
from .._forest.losses import despite_losses
from .._forest.rows import Array
from .._forest.shelf import Parcel
from .._forest.staff import USUAL_MEMORY, Desk, Here, Staff, Stage
from .._lake import Cells, Piece, Table, open_settled
from .._run.run import Run
from .forest import MOST_GROVE_BYTES, Forest, Outline
from .groves import Grove, means_of

T = TypeVar("T")

#: A worker's memory over what a grove takes, and over what the rows that go through the groves together take.
_GROVES_TO_MEMORY, _ROWS_TO_MEMORY = 16, 8
#: However little memory a run claims.
_FEWEST_ROWS_AT_ONCE = 1000
#: Files' sizes tell their work only roughly, so each worker gets several tasks if it can keep the model between them.
_TASKS_OF_A_WORKER = 4
#: A file's bytes times the trees. That takes some seconds, which even a short-lived worker has.
_MOST_WORK_OF_A_TASK = 1 << 30
#: Opening a file takes about as long as predicting for so many of its bytes.
_BYTES_FOR_OPENING = 128 << 10


class Terms(NamedTuple):
    outline: Outline
    table: Table
    groves: Sequence[Parcel]
    threads: int
    #: Makes a result of some rows and their predictions.
    finish: Callable[[Cells, Array], Any]


class Pass:
    """Making one lists and checks the files. No worker is called before `results`."""

    def __init__(self, forest: Forest, run: Run | None, threads: int, source: object, table: Table) -> None:
        """The table's features are filled in. A run that has ended counts as none."""
        features = forest.outline.features
        if features is None:
            raise ValueError("the model was fitted on an array, so it has no names by which to find a file's columns")
        categories = tuple(features[feature] for feature in forest.outline.batches[0].categories)
        self._forest, self._run, self._threads = forest, None if run is None or run._is_left else run, threads
        self._table = table._replace(
            features=tuple(features),
            categories=categories,
            is_settled=True,
            values_like_names=_values_like_names(forest.outline, features),
        )
        self._memory = USUAL_MEMORY if self._run is None else self._run.worker_memory
        self._task_bytes = max(1, _MOST_WORK_OF_A_TASK // forest.outline.tree_count)
        self.pieces = open_settled(source, self._table, min(piece_bytes_for(self._memory), self._task_bytes))

    def staffed(self, work: Callable[[], T]) -> T:
        """It does the work again if a working file is lost."""
        return despite_losses(self._staffed()(work))

    @contextmanager
    def _staffed(self) -> Iterator[None]:
        """No later driver carries on with the job, since only reading the files shows what they hold by then."""
        self._staff: Staff
        self._model_bytes = 0
        if self._run is None:
            self._staff, self._groves = Here(1), list[Parcel](self._forest.held_groves())
            yield
            return
        from .._forest.job import Job

        with Job(self._run, uuid.uuid4().hex) as job:
            self._staff, self._groves, self._threads = job, [], 1
            for grove in self._forest.groves(min(MOST_GROVE_BYTES, self._memory // _GROVES_TO_MEMORY)):
                job.require_room(grove.nbytes)
                self._groves.append(job.shelf.put(grove, apart=True))
                self._model_bytes += grove.nbytes
            yield

    def results(self, finish: Callable[[Cells, Array], T], numbers: Sequence[int] | None = None) -> list[list[T]]:
        """For each piece, or each with one of those numbers: the results of its slices."""
        pieces = self.pieces if numbers is None else [self.pieces[number] for number in numbers]
        terms = Terms(self._forest.outline, self._table, self._groves, self._threads, finish)
        fewest = self._staff.size * (_TASKS_OF_A_WORKER if self._model_bytes <= self._memory // 2 else 1)
        bundles = _bundled(pieces, fewest, self._task_bytes)
        stage = Stage(f"predict-{uuid.uuid4().hex[:12]}", _predict, terms, bundles)
        done = list(self._staff.results(stage))
        if numbers is None:
            warn_of_misses([each for _, noted in done for each in noted])
        return [own for bundle, _ in done for own in bundle]


def _values_like_names(outline: Outline, features: Sequence[str]) -> tuple[str, ...]:
    return tuple(
        value
        for batch in outline.batches
        for feature, ranks in batch.categories.items()
        for spell in (str, str.lower, str.upper, str.capitalize, str.title)
        if (value := spell(features[feature])) in ranks.by_value
    )


def _bundled(pieces: Sequence[Piece], fewest: int, most_bytes: float) -> list[list[Piece]]:
    """Neighbours, with about as much work in each bundle."""
    sizes = numpy.array([piece.bytes + _BYTES_FOR_OPENING for piece in pieces], float)
    count = fewest * math.ceil(sizes.sum() / most_bytes / fewest)
    places = ((sizes.cumsum() - sizes / 2) / sizes.sum() * count).astype(int)
    return [[piece for _, piece in own] for _, own in groupby(zip(places, pieces), itemgetter(0))]


def _predict(desk: Desk, terms: Terms, pieces: Sequence[Piece]) -> tuple[list[list[Any]], Noted]:
    """A task. Small pieces go through the groves together, since those that the desk cannot hold are read each time."""
    results: list[list[Any]] = [[] for _ in pieces]
    row_bytes = 8 * max(map(len, terms.outline.columns_by_tree())) + 24 * terms.outline.width + 16
    most_rows = max(_FEWEST_ROWS_AT_ONCE, desk.memory // _ROWS_TO_MEMORY // row_bytes)
    waiting: list[tuple[int, Cells]] = []
    noted: Noted = []
    row_count = size = 0

    def finish_waiting() -> None:
        means, first = _means(desk, terms, [cells for _, cells in waiting], noted), 0
        for number, cells in waiting:
            results[number].append(terms.finish(cells, means[first : first + cells.row_count]))
            first += cells.row_count

    for number, piece in enumerate(pieces):
        whole = terms.table.read(piece)
        for start in range(0, whole.row_count, most_rows):
            cells = whole.part(start, most_rows)
            if waiting and (row_count + cells.row_count > most_rows or size > desk.memory // _ROWS_TO_MEMORY):
                finish_waiting()
                waiting, row_count, size = [], 0, 0
            waiting.append((number, cells))
            row_count, size = row_count + cells.row_count, size + cells.arrow.nbytes
    if waiting:
        finish_waiting()
    return results, noted


def _means(desk: Desk, terms: Terms, slices: Sequence[Cells], noted: Noted) -> Array:
    """It adds to `noted`."""
    table, batches = terms.table, terms.outline.batches
    matrix = numpy.empty((sum(cells.row_count for cells in slices), len(table.features)), numpy.float32, order="F")
    numpy.concatenate([cells.numbers(table.features, table.categories) for cells in slices], out=matrix)

    def matrix_for(batch: int) -> Array:
        for feature, ranks in batches[batch].categories.items():
            parts, misses = zip(*(ranks.of_rows(cells, table.features[feature]) for cells in slices))
            matrix[:, feature] = numpy.concatenate(parts)
            noted.append((table.features[feature], batch, Misses.together(misses)))
        return batches[batch].widened(matrix)

    def grove_at(number: int) -> Grove:
        grove: Grove | None = desk.held(number)
        if grove is None:
            grove = desk.shelf.get(terms.groves[number])
            desk.hold(number, grove, grove.nbytes)
        return grove

    return means_of(map(grove_at, range(len(terms.groves))), matrix_for, terms.threads)
