"""scikit-learn's trees: grown by its own code, or made from those that grew on bins."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy
from sklearn.tree import DecisionTreeClassifier, DecisionTreeRegressor
from sklearn.tree._tree import NODE_DTYPE, TREE_LEAF, TREE_UNDEFINED, Tree

from .._forest.binning import Binning
from .._forest.loops.layout import FEATURE, GAPS_GO_LEFT, LEFT_CHILD
from .._forest.out_of_bag import PlainTree
from .._forest.recipe import Recipe
from .._forest.rows import Array, Lots, Rows

if TYPE_CHECKING:
    from .._forest.sapling import Sapling
    from .._forest.table import Tree as BinnedTree


def grow_whole(job: tuple[Recipe, Rows, Lots], seeds: Sequence[int]) -> list[Any]:
    recipe, rows, lots = job
    # scikit-learn's search for missing values refuses a read-only array, which a worker's shared one is.
    features = numpy.require(rows.features, requirements="W")
    trees = []
    for seed in seeds:
        draws = lots.draws(seed) if recipe.bootstrap else lots.copies
        weights = (draws if draws.any() else lots.copies) * lots.weight_of_a_copy(rows.weights)
        trees.append(_unfitted(recipe, seed).fit(features, rows.targets, weights))
    return trees


def from_bins(grown: BinnedTree | Sapling, recipe: Recipe, binning: Binning, sample: Rows) -> Any:
    columns, last_left_bins, gaps_go_left, left_children = grown.splits.T
    is_leaf, sums = columns < 0, grown.sums
    weights, predictions, impurities = binning.describe(sums)
    if not weights[0]:  # It has drawn no row, so there are so few that the sample has them all.
        return _stump(recipe, grown.seed, sample)
    nodes = numpy.zeros(len(columns), NODE_DTYPE)
    nodes["left_child"] = numpy.where(is_leaf, TREE_LEAF, left_children)
    nodes["right_child"] = numpy.where(is_leaf, TREE_LEAF, left_children + 1)
    nodes["feature"] = numpy.where(is_leaf, TREE_UNDEFINED, binning.features[columns])
    nodes["threshold"] = numpy.where(is_leaf, TREE_UNDEFINED, binning.thresholds(columns, last_left_bins))
    nodes["missing_go_to_left"] = gaps_go_left > 0
    nodes["impurity"], nodes["weighted_n_node_samples"] = impurities, weights
    nodes["n_node_samples"] = sums[:, -1] if binning.rule.counts_draws else numpy.ceil(weights.clip(max=2**62))
    return _fitted(recipe, grown.seed, sample.features.shape[1], grown.depth, nodes, predictions)


def predict(tree: Any, features: Array) -> Array:
    predictions: Array = tree.tree_.value[tree.tree_.apply(features), 0]
    return predictions


def plain(tree: Any) -> PlainTree:
    """Of one that grew on bins."""
    own = tree.tree_
    splits = numpy.zeros((own.node_count, 4), numpy.int32)
    splits[:, FEATURE], splits[:, GAPS_GO_LEFT] = own.feature, own.missing_go_to_left
    splits[:, LEFT_CHILD] = own.children_left
    return PlainTree(tree.random_state, splits, own.threshold.copy(), own.value[:, 0])


def _stump(recipe: Recipe, seed: int, rows: Rows) -> Any:
    nodes = numpy.zeros(1, NODE_DTYPE)
    nodes["left_child"] = nodes["right_child"] = TREE_LEAF
    targets = numpy.eye(recipe.classes)[rows.targets] if recipe.classes else rows.targets[:, None]
    return _fitted(recipe, seed, rows.features.shape[1], 0, nodes, numpy.average(targets, 0, rows.weights)[None])


def _fitted(recipe: Recipe, seed: int, features: int, depth: int, nodes: Array, predictions: Array) -> Any:
    tree = _unfitted(recipe, seed)
    tree.n_features_in_, tree.n_outputs_, tree.max_features_ = features, 1, recipe.max_features
    if recipe.classes:
        tree.n_classes_, tree.classes_ = recipe.classes, numpy.arange(recipe.classes)
    tree.tree_ = Tree(features, numpy.array([recipe.classes or 1], numpy.intp), 1)
    values = numpy.ascontiguousarray(predictions[:, None])
    tree.tree_.__setstate__({"max_depth": depth, "node_count": len(nodes), "nodes": nodes, "values": values})
    return tree


def _unfitted(recipe: Recipe, seed: int) -> Any:
    return (DecisionTreeClassifier if recipe.classes else DecisionTreeRegressor)(
        max_depth=recipe.max_depth,
        max_features=recipe.max_features,
        min_samples_split=recipe.min_samples_split,
        min_samples_leaf=recipe.min_samples_leaf,
        random_state=seed,
    )
