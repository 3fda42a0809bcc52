"""Undoes the splits that gain too little. That gives the tree which would have stopped there, however it grew."""

from __future__ import annotations

import numpy

from .binning import Binning
from .loops.layout import LEFT_CHILD
from .table import Tree


def pruned(tree: Tree, binning: Binning) -> Tree:
    least = binning.recipe.min_impurity_decrease
    if not least or len(tree.splits) == 1:
        return tree
    sums, lefts = tree.sums, tree.splits[:, LEFT_CHILD]
    weights, _, impurities = binning.describe(sums)
    shares = weights / weights[0] * impurities
    noise = numpy.finfo(float).eps * min(1.0, impurities[0])
    is_split = (lefts >= 0) & (shares - shares[lefts] - shares[lefts + 1] + noise >= least)
    levels = [numpy.zeros(1, int)]
    while len(parents := levels[-1][is_split[levels[-1]]]):
        levels.append((lefts[parents, None] + [0, 1]).ravel())
    kept = numpy.concatenate(levels)
    splits = numpy.where(is_split[kept, None], tree.splits[kept], -1)
    splits[is_split[kept], LEFT_CHILD] = numpy.arange(1, len(kept), 2)
    of_leaves = (sums[kept] * ~is_split[kept, None]).ravel()
    places = numpy.flatnonzero(of_leaves)
    return tree._replace(depth=len(levels) - 1, splits=splits, leaves=numpy.column_stack([places, of_leaves[places]]))
