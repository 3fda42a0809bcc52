"""A fitted forest, whose trees are fetched one by one, since all together may not fit in memory."""

from __future__ import annotations

import threading
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import TYPE_CHECKING, Callable, NamedTuple, TypeVar

import numpy

from .._forest.rows import THREADS, Array
from .._run.threads import map_on_threads
from .groves import Grove, gathered
from .trees import Tree

if TYPE_CHECKING:
    from .._categories.ranks import Ranks

T = TypeVar("T")

MOST_GROVE_BYTES = 64 << 20
#: In scikit-learn's form, the trees that are handled side by side take about so much.
_BYTES_AT_ONCE = 256 << 20
#: Threads gain nothing on smaller trees.
_FEWEST_NODES_FOR_THREADS = 2000


class Batch(NamedTuple):
    """The trees of one fit, which share their categories' orders."""

    tree_count: int
    #: By the numbers of their features, which are the same in all batches.
    categories: dict[int, Ranks]

    def features_of_columns(self, feature_count: int) -> list[int]:
        """Its trees split on the features, and then on the further columns of each category."""
        further = (feature for feature, own in sorted(self.categories.items()) for _ in own.columns[1:])
        return [*range(feature_count), *further]

    def widened(self, matrix: Array) -> Array:
        """The rows as its trees take them, given those that have each category's numbers."""
        features = numpy.array(self.features_of_columns(matrix.shape[1]))
        if len(features) == matrix.shape[1]:
            return matrix
        cells = numpy.empty((len(matrix), len(features)), numpy.float32, order="F")
        cells[:, : matrix.shape[1]] = matrix
        for feature, own in self.categories.items():
            numbers = matrix[:, feature].astype(numpy.intp)
            for column, ranks in zip(numpy.flatnonzero(features == feature), own.table):
                cells[:, column] = ranks[numbers]
        return cells


class Outline(NamedTuple):
    """All that a prediction needs, but the trees."""

    feature_count: int
    #: None if it was fitted on an array.
    features: list[str] | None
    #: None for a regressor.
    classes: Array | None
    batches: Sequence[Batch]

    @property
    def width(self) -> int:
        return 1 if self.classes is None else len(self.classes)

    @property
    def tree_count(self) -> int:
        return sum(batch.tree_count for batch in self.batches)

    def columns_by_tree(self) -> list[list[int]]:
        """The feature of each column that the tree splits on."""
        each = ([batch.features_of_columns(self.feature_count)] * batch.tree_count for batch in self.batches)
        return list(chain.from_iterable(each))


class Forest:
    def __init__(self, outline: Outline, tree: Callable[[int], Tree]) -> None:
        self.outline, self._tree = outline, tree
        self._held: list[Grove] = []
        self._packing = threading.Lock()

    def map(self, function: Callable[[int, Tree], T]) -> Iterator[T]:
        """Calls it with each tree's number and the tree, a few at a time."""

        def call(number: int) -> tuple[T, int]:
            tree = self._tree(number)
            return function(number, tree), len(tree.values)

        numbers, threads = range(self.outline.tree_count), 1
        while numbers:
            own, numbers = numbers[:threads], numbers[threads:]
            results, sizes = zip(*(map_on_threads("muster-model", threads, call, own) if own[1:] else map(call, own)))
            yield from results
            fitting = _BYTES_AT_ONCE // (max(sizes) * (64 + 8 * self.outline.width))
            threads = max(1, min(THREADS, fitting)) if max(sizes) >= _FEWEST_NODES_FOR_THREADS else 1

    def groves(self, most_bytes: int) -> Iterator[Grove]:
        """Only a grove of one tree is larger."""
        batches = [number for number, batch in enumerate(self.outline.batches) for _ in range(batch.tree_count)]
        return gathered(self.map(lambda number, tree: Grove.of(batches[number], tree)), most_bytes)

    def held_groves(self) -> list[Grove]:
        """For predictions in this process, which keeps them."""
        with self._packing:
            self._held = self._held or list(self.groves(MOST_GROVE_BYTES))
        return self._held
