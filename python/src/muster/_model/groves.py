"""Trees in the form that predicts fastest. A grove is some neighbouring trees of one batch."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Callable, NamedTuple, Protocol

import numpy

from .._forest.rows import Array, even_slices
from .._run.threads import map_on_threads
from .trees import Tree

#: The rows that go through all the trees together take about so much, which stays in a core's cache.
_BLOCK_BYTES = 512 << 10
_FEWEST_ROWS_OF_A_BLOCK, _MOST_ROWS_OF_A_BLOCK = 64, 16384
#: Rows times trees. Fewer take less time than starting a thread does.
_FEWEST_WALKS_OF_A_THREAD = 20_000


class Walkable(Protocol):
    @property
    def batch(self) -> int: ...

    @property
    def tree_count(self) -> int: ...

    @property
    def width(self) -> int: ...

    def walk(self, matrix: Array, threads: int, totals: Array, leaves: Array) -> None: ...


class Grove(NamedTuple):
    batch: int
    #: For each split: its threshold's bits, twice its feature plus 1 if gaps go right, and its children.
    splits: Array
    #: Like a child, each is a split's place, or the complement of a leaf's.
    roots: Array
    #: By leaf: what it predicts, and its number among its own tree's nodes.
    values: Array
    numbers: Array

    @staticmethod
    def of(batch: int, tree: Tree) -> Grove:
        nodes = tree.nodes
        is_split = nodes["left_child"] >= 0
        inner, leaves = numpy.flatnonzero(is_split), numpy.flatnonzero(~is_split)
        places = numpy.empty(len(is_split), numpy.int32)
        places[inner], places[leaves] = numpy.arange(len(inner)), ~numpy.arange(len(leaves))
        # The same float32 cells lie above a threshold as above that threshold rounded down.
        exact = nodes["threshold"][inner]
        narrow = exact.astype(numpy.float32)
        narrow = numpy.where(narrow > exact, numpy.nextafter(narrow, numpy.float32(-numpy.inf)), narrow)
        splits = numpy.empty((len(inner), 4), numpy.int32)
        splits[:, 0] = narrow.view(numpy.int32)
        splits[:, 1] = 2 * nodes["feature"][inner] + (nodes["missing_go_to_left"][inner] == 0)
        splits[:, 2], splits[:, 3] = places[nodes["left_child"][inner]], places[nodes["right_child"][inner]]
        return Grove(batch, splits, places[:1].copy(), tree.values.take(leaves, 0), leaves.astype(numpy.int32))

    @staticmethod
    def joined(groves: Sequence[Grove]) -> Grove:
        """It uses them up."""
        splits = leaves = 0
        for grove in groves:
            for places in grove.splits[:, 2], grove.splits[:, 3], grove.roots:
                places += splits - (places < 0) * numpy.int32(splits + leaves)
            splits, leaves = splits + len(grove.splits), leaves + len(grove.values)
        return Grove(groves[0].batch, *map(numpy.concatenate, list(zip(*groves))[1:]))

    @property
    def tree_count(self) -> int:
        return len(self.roots)

    @property
    def width(self) -> int:
        return int(self.values.shape[1])

    @property
    def nbytes(self) -> int:
        return self.splits.nbytes + self.roots.nbytes + self.values.nbytes + self.numbers.nbytes

    def walk(self, matrix: Array, threads: int, totals: Array, leaves: Array) -> None:
        """Threads share out the rows, so each row's sum has the same order of terms whatever their number."""
        from .loops import walk

        splits, cells = self.splits.ravel(), matrix.ravel("K")
        grove = tuple(map(_read_only, (splits, splits.view(numpy.float32), self.roots, self.values, self.numbers)))
        (row_count, features), row_bytes = matrix.shape, 4 * matrix.shape[1] + 8 * totals.shape[1] + 16
        steps = (features, 1) if matrix.flags.c_contiguous else (1, row_count)
        block = min(max(_FEWEST_ROWS_OF_A_BLOCK, _BLOCK_BYTES // row_bytes), _MOST_ROWS_OF_A_BLOCK, row_count)

        def walk_rows(rows: slice) -> None:
            room = numpy.empty((7, block), numpy.int32)
            walk(grove, _read_only(cells), steps, (rows.start, rows.stop), room, totals, leaves)  # type: ignore[arg-type]

        threads = min(threads, row_count, row_count * len(self.roots) // _FEWEST_WALKS_OF_A_THREAD)
        if threads > 1:
            map_on_threads("muster-predict", threads, walk_rows, even_slices(row_count, threads))
        else:
            walk_rows(slice(0, row_count))


def gathered(singles: Iterable[Grove], most_bytes: int) -> Iterator[Grove]:
    waiting: list[Grove] = []
    size = 0
    for grove in singles:
        if waiting and (size + grove.nbytes > most_bytes or grove.batch != waiting[0].batch):
            yield Grove.joined(waiting)
            waiting, size = [], 0
        waiting.append(grove)
        size += grove.nbytes
    yield Grove.joined(waiting)


def means_of(groves: Iterable[Walkable], matrix_for: Callable[[int], Array], threads: int) -> Array:
    """For each row, the mean of the trees' values. `matrix_for` gives the rows as a batch's trees take them."""
    totals: Any = None
    trees = 0
    for grove, matrix in _with_matrices(groves, matrix_for):
        if totals is None:
            totals = numpy.zeros((len(matrix), grove.width))
        grove.walk(matrix, threads, totals, numpy.empty((0, 0), numpy.intp))
        trees += grove.tree_count
    means: Array = numpy.divide(totals, trees, out=totals)
    return means


def leaves_of(groves: Iterable[Walkable], matrix_for: Callable[[int], Array], threads: int) -> Array:
    """For each row and tree, the number of the node that the row ends in."""
    found = []
    for grove, matrix in _with_matrices(groves, matrix_for):
        found.append(numpy.empty((grove.tree_count, len(matrix)), numpy.intp))
        grove.walk(matrix, threads, numpy.empty((0, 0)), found[-1])
    return (found[0] if len(found) == 1 else numpy.concatenate(found)).T


def load_loop() -> None:
    """Call it when an image is built, to fill Numba's cache."""
    leaf = Grove(0, numpy.empty((0, 4), "i4"), numpy.array([~0], "i4"), numpy.zeros((1, 1)), numpy.zeros(1, "i4"))
    means_of([leaf], lambda _: numpy.zeros((1, 1), numpy.float32), 1)


def _with_matrices(groves: Iterable[Walkable], matrix_for: Callable[[int], Array]) -> Iterator[tuple[Walkable, Array]]:
    batch = None
    for grove in groves:
        if grove.batch != batch:
            batch, matrix = grove.batch, matrix_for(grove.batch)
            matrix = matrix if matrix.flags.forc else numpy.ascontiguousarray(matrix)
        yield grove, matrix


def _read_only(array: Array) -> Array:
    """Some inputs are, and Numba would compile each mixture by itself."""
    view = array.view()
    view.flags.writeable = False
    return view
