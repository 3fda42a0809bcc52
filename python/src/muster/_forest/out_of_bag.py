"""What the trees that did not draw a row predict for it. Workers need no scikit-learn for this."""

from __future__ import annotations

import math
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Callable, NamedTuple

import numpy

from .binning import Binned, Binning
from .front import Part
from .pruning import pruned
from .rows import Array, Lots, even_slices
from .shelf import Parcel
from .staff import Desk, Staff, Stage
from .table import Tree

#: A worker's memory over what one task's rows take.
_TASKS_TO_MEMORY = 8


class Forest(NamedTuple):
    binning: Binning
    trees: Sequence[Parcel]
    #: What a tree predicts that has drawn no row.
    mean: Array


def out_of_bag(trees: Iterable[tuple[int, Callable[[Array], Array]]], width: int, lots: Lots) -> Array:
    """For each row, the mean prediction of the trees that did not draw it, or NaN.

    A tree is a seed, and a function of rows' numbers.
    """
    totals, votes = numpy.zeros((len(lots.tickets), width)), numpy.zeros((len(lots.tickets), 1))
    for seed, predict in trees:
        left_out = numpy.flatnonzero(lots.draws(seed) == 0)
        totals[left_out] += predict(left_out)
        votes[left_out] += 1
    means: Array = totals / numpy.where(votes, votes, numpy.nan)
    return means


def out_of_bag_in_parts(staff: Staff, digest: str, forest: Forest, parts: Sequence[Part]) -> tuple[Array, Array]:
    """And the rows' targets. Each task reads all the trees, so there are as few as keep the workers busy."""
    size = sum(part.row_count for part in parts) * (forest.binning.row_bytes + 24 * len(forest.mean) + 64)
    count = min(len(parts), max(staff.size, math.ceil(size * _TASKS_TO_MEMORY / staff.memory)))
    groups = [parts[own] for own in even_slices(len(parts), count)]
    name = f"out-of-bag-{digest}-{len(parts)}-{count}"
    predictions, targets = zip(*staff.results(Stage(name, _score, forest, groups, duplicates=True)))
    return numpy.concatenate(predictions), numpy.concatenate(targets)


def _score(desk: Desk, forest: Forest, parts: Sequence[Part]) -> tuple[Array, Array]:
    desk.clear()
    rows = Binned.together(list(desk.shelf.get_all([part.binned for part in parts])))

    def predict(tree: Tree, numbers: Array) -> Array:
        if not len(tree.leaves):
            return forest.mean
        return pruned(tree, forest.binning).predict(forest.binning, rows.bins, numbers)

    trees = ((tree.seed, partial(predict, tree)) for tree in desk.shelf.get_all(forest.trees))
    targets = numpy.concatenate(list(desk.shelf.get_all([part.targets for part in parts])))
    return out_of_bag(trees, len(forest.mean), rows.lots), targets
