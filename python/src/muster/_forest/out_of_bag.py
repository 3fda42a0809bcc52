"""What the trees that did not draw a row predict for it. Workers need no scikit-learn for this."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Callable, NamedTuple

import numpy

from .rows import Array, Lots, Rows

if TYPE_CHECKING:
    from .files import File


class PlainTree(NamedTuple):
    seed: int
    #: Whose features are the table's own.
    splits: Array
    thresholds: Array
    predictions: Array

    def predict(self, features: Array) -> Array:
        from .loops.cells import find_leaves

        leaves = numpy.empty(len(features), numpy.int64)
        find_leaves(numpy.ascontiguousarray(features), self.splits.copy(), self.thresholds.copy(), leaves)
        predictions: Array = self.predictions[leaves]
        return predictions


def out_of_bag(trees: Iterable[tuple[int, Callable[[Array], Array]]], width: int, rows: Rows, lots: Lots) -> Array:
    """For each row, the mean prediction of the trees that did not draw it, or NaN. A tree is a seed and a function."""
    totals, votes = numpy.zeros((len(rows.targets), width)), numpy.zeros((len(rows.targets), 1))
    features = numpy.ascontiguousarray(rows.features)
    for seed, predict in trees:
        left_out = numpy.flatnonzero(lots.draws(seed) == 0)
        totals[left_out] += predict(features[left_out])
        votes[left_out] += 1
    means: Array = totals / numpy.where(votes, votes, numpy.nan)
    return means


def out_of_bag_in_file(
    forest: tuple[float, Sequence[PlainTree]], shard: tuple[File, Array | None]
) -> tuple[Array, Array]:
    """And the rows' targets. The file comes with its rows' tickets, if those were numbered in the whole table."""
    (least_weight, trees), (file, tickets) = forest, shard
    rows = file.rows()
    lots = (
        Lots.of(rows, least_weight, file.number) if tickets is None else Lots.with_tickets(rows, least_weight, tickets)
    )
    predicting = [(tree.seed, tree.predict) for tree in trees]
    return out_of_bag(predicting, trees[0].predictions.shape[1], rows, lots), rows.targets
