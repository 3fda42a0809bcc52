"""How often nodes try a category. Its first column takes a split for each class that it tells from the others."""

from __future__ import annotations

import math

import numpy

from .recipe import Recipe
from .rows import Array, Rows

#: The share of nodes that may pass over a category, however much it tells.
_MISSED_SHARE = 0.05


def further_entries(rows: Rows, recipe: Recipe) -> dict[int, int]:
    """By feature: how many more times it stands among the columns that nodes choose from.

    They are at most as many as the features, so a tree takes twice as long at most.
    """
    features = rows.features.shape[1]
    if recipe.classes <= 2 or recipe.max_features == features:
        return {}
    enough = math.ceil(math.log(_MISSED_SHARE) / math.log1p(-recipe.max_features / features))
    wanted = {
        feature: max(1, min(round(_classes_told(rows.features[:, feature], rows, recipe.classes)), enough)) - 1
        for feature in recipe.categories
    }
    total = max(features, sum(wanted.values()))
    return {feature: count * features // total for feature, count in wanted.items()}


def with_entries(recipe: Recipe, features: int, further: dict[int, int]) -> tuple[Array, int]:
    """The columns that nodes choose from, and how many of these each tries: the recipe's share."""
    entries = numpy.array([*range(features), *(feature for feature, count in further.items() for _ in range(count))])
    return entries, -(-recipe.max_features * len(entries) // features)


def _classes_told(column: Array, rows: Rows, classes: int) -> float:
    """The sum of the shares of the classes' variances that the ranks explain. No row vouches for itself."""
    weights = rows.weights_or_ones()
    ranks, weights = column.astype(numpy.int64), weights / weights.max()
    cells, which = numpy.unique(ranks * classes + rows.targets, return_inverse=True)
    pairs = numpy.bincount(which, weights) ** 2 - numpy.bincount(which, weights**2)
    margins = numpy.bincount(ranks, weights)[cells // classes] * numpy.bincount(rows.targets, weights)[cells % classes]
    return math.fsum(pairs[margins > 0] / margins[margins > 0]) - 1
