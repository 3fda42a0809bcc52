"""scikit-learn's trees: grown by its own code, or made from those that grew on bins."""

from __future__ import annotations

import copy
import threading
import zlib
from collections import UserList
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any, Callable, NamedTuple

import numpy
from scipy.sparse import csr_matrix, issparse
from sklearn.tree import DecisionTreeClassifier, DecisionTreeRegressor, ExtraTreeClassifier, ExtraTreeRegressor
from sklearn.tree._tree import NODE_DTYPE, TREE_LEAF, TREE_UNDEFINED, Tree

from .._forest.binning import Binning
from .._forest.out_of_bag import EarlierTree
from .._forest.pruning import pruned
from .._forest.recipe import Recipe
from .._forest.rows import THREADS, Array, Lots, Rows, power_of_two_above
from .._forest.table import Tree as BinnedTree
from .._forest.tries import further_entries, with_entries
from .._model.trees import FIELDS
from .._model.trees import Tree as PlainTree
from .._run.threads import map_on_threads

_KINDS = (DecisionTreeRegressor, DecisionTreeClassifier), (ExtraTreeRegressor, ExtraTreeClassifier)


class WholeJob(NamedTuple):
    recipe: Recipe
    #: With a column for each entry.
    rows: Rows
    lots: Lots
    #: The feature of each column, and how many columns a node tries.
    entries: Array
    tries: int

    @staticmethod
    def of(recipe: Recipe, rows: Rows) -> WholeJob:
        features = rows.features.shape[1]
        entries, tries = with_entries(recipe, features, further_entries(rows, recipe))
        cells: Any = rows.features if len(entries) == features else rows.features.take(entries, axis=1)
        return WholeJob(
            recipe,
            rows._replace(features=cells.tocsc() if issparse(cells) else cells),
            Lots.of(rows, recipe),
            entries,
            tries,
        )


def grow_whole(job: WholeJob, seeds: Sequence[int]) -> list[Any]:
    recipe, rows, lots, entries, tries = job
    # scikit-learn's search for missing values refuses a read-only array, which a worker's shared one is.
    features = rows.features if issparse(rows.features) else numpy.require(rows.features, requirements="W")
    # scikit-learn takes targets that differ by under 1e-8 for equal, and squares sums of weights.
    largest = float(abs(rows.targets).max(where=lots.copies > 0, initial=0))
    size = 1.0 if recipe.classes else min(1.0, power_of_two_above(largest))
    heaviest = power_of_two_above(rows.weights_or_ones().max())
    targets = rows.targets if size == 1 else numpy.where(lots.copies, rows.targets, 0) / size
    scaled = recipe._replace(max_features=tries, min_impurity_decrease=recipe.min_impurity_decrease / size / size)
    trees, width = [], int(entries.max()) + 1
    for seed in seeds:
        draws = lots.draws(seed) if recipe.bootstrap else lots.copies
        if not draws.any():
            trees.append(stump(recipe, seed, width, rows.mean(recipe.classes)))
            continue
        weights = draws * lots.weight_of_a_copy(rows.weights)
        tree = _unfitted(scaled, seed).fit(features, targets, weights / heaviest)
        tree.min_impurity_decrease = recipe.min_impurity_decrease
        tree.max_features = tree.max_features_ = recipe.max_features
        tree.tree_.value[:] *= size
        tree.tree_.impurity[:] *= size * size
        tree.tree_.weighted_n_node_samples[:] *= heaviest
        trees.append(tree if width == len(entries) else renumbered(tree, entries, width))
    return trees


def grow_whole_as_bytes(job: WholeJob, seeds: Sequence[int]) -> list[bytes]:
    """For another process."""
    return [as_plain(tree).to_bytes() for tree in grow_whole(job, seeds)]


def from_bytes(recipe: Recipe, features: int, data: bytes) -> Any:
    plain = PlainTree.from_bytes(data, features, recipe.classes or 1)
    return _fitted(recipe, plain.seed, features, plain.depth, _nodes_of(plain), plain.values)


def renumbered(tree: Any, numbers: Array, features: int) -> Any:
    """A copy for a table of so many features, among which its own have those numbers."""
    other, nodes = copy.copy(tree), as_plain(tree).nodes.copy()
    nodes["feature"] = numpy.where(nodes["feature"] < 0, TREE_UNDEFINED, numbers[nodes["feature"].clip(0)])
    return _filled(other, features, tree.tree_.max_depth, nodes, tree.tree_.value[:, 0])


def with_classes(tree: Any, own: Any, classes: Array) -> Any:
    """A tree of its own classes as one of those, which must include all that it predicts."""
    if len(own) == len(classes):
        return tree
    plain, values = as_plain(tree), numpy.zeros((tree.tree_.node_count, len(classes)))
    _, columns, own_columns = numpy.intersect1d(classes, own, return_indices=True)
    values[:, columns] = plain.values[:, own_columns]
    return _filled(copy.copy(tree), tree.n_features_in_, plain.depth, plain.nodes, values)


def on_bins(binning: Binning, tree: Any) -> EarlierTree:
    """Of a tree that was made from those bins."""
    own = tree.tree_
    columns = numpy.where(own.children_left < 0, -1, own.feature)
    splits = [columns, binning.last_left_bins(columns, own.threshold), own.missing_go_to_left, own.children_left]
    return EarlierTree(tree.random_state, numpy.column_stack(splits).astype(numpy.int32), own.value[:, 0])


class _Unmade(Sequence[Any]):
    """Makes a tree whenever it is asked for, and keeps none."""

    def __init__(self, grown: Sequence[Any], convert: Callable[[Any], Any]) -> None:
        self._grown, self._convert = grown, convert
        self.marks: list[str] = []
        #: Whether the very trees that it gives have been handed to a user.
        self.is_reached = False

    def __len__(self) -> int:
        return len(self._grown)

    def __getitem__(self, number: Any) -> Any:
        tree = self._convert(self._grown[number])
        if self.marks:
            tree._orders = self.marks[number]
        return tree

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))


class LazyTrees(UserList[Any]):
    """A list that makes its trees when it is first used, since they take four times the room of those on bins."""

    @classmethod
    def of(cls, grown: Sequence[Any], convert: Callable[[Any], Any]) -> LazyTrees:
        trees = cls.__new__(cls)
        vars(trees).update(_unmade=_Unmade(grown, convert), _converting=threading.Lock())
        return trees

    def __getattr__(self, name: str) -> Any:
        own = vars(self)
        if name != "data" or "_converting" not in own:
            raise AttributeError(name)
        with own["_converting"]:
            if "data" not in own:
                own["data"] = map_on_threads("muster-forest", THREADS, own["_unmade"].__getitem__, range(len(self)))
                own["_unmade"].is_reached = own["_unmade"]._convert is _itself
                del own["_unmade"]
        return own["data"]

    def __len__(self) -> int:
        unmade = vars(self).get("_unmade")
        return len(self.data if unmade is None else unmade)

    def __copy__(self) -> Any:
        return list(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (self.data,)


def unreached(trees: list[Any]) -> LazyTrees:
    """Until the list is first used, no one can have changed a tree."""
    return LazyTrees.of(trees, _itself)


def _itself(tree: Any) -> Any:
    return tree


def snapshot(trees: Sequence[Any]) -> Sequence[Any]:
    """It equals a later one unless the list has changed. Lazy trees stay unmade."""
    return getattr(trees, "_unmade", None) or list(trees)


def stamp_of(own: Sequence[Any], threads: int) -> list[int]:
    """Of a snapshot. It changes with any tree that a user can have reached, whose arrays no one can lock."""
    if isinstance(own, _Unmade):
        places = own._grown if _is_joined(own) else []
        own = [trees[number] for trees, _, number in places if isinstance(trees, list) or trees.is_reached]
    if threads > 1 and own:
        return map_on_threads("muster-predict", threads, _checksum, own)
    return list(map(_checksum, own))


def _checksum(tree: Any) -> int:
    plain = as_plain(tree)
    return zlib.crc32(plain.values.data, zlib.crc32(plain.nodes.data))


def _is_joined(own: _Unmade) -> bool:
    return getattr(own._convert, "func", None) is _tree_at


class OwnGrove(NamedTuple):
    """Some of scikit-learn's trees as they are now. A few rows walk them sooner than their stamp could be taken."""

    batch: int
    trees: Sequence[Any]

    @property
    def tree_count(self) -> int:
        return len(self.trees)

    @property
    def width(self) -> int:
        return int(self.trees[0].tree_.max_n_classes)

    def walk(self, matrix: Array, threads: int, totals: Array, leaves: Array) -> None:
        for number, tree in enumerate(self.trees):
            nodes = tree.tree_.apply(matrix)
            if leaves.size:
                leaves[number] = nodes
            else:
                totals += tree.tree_.value.take(nodes, 0)[:, 0]


def joined(parts: Sequence[tuple[Sequence[Any], Array | None]], classes: Array | None) -> LazyTrees:
    """Of some snapshots, each with its own classes. A joined one is taken apart, or many would nest too deeply."""
    places: list[Any] = []
    for own, known in parts:
        if isinstance(own, _Unmade) and _is_joined(own):
            places += own._grown
        else:
            places += [(own, known, number) for number in range(len(own))]
    return LazyTrees.of(places, partial(_tree_at, classes))


def _tree_at(classes: Array | None, place: tuple[Sequence[Any], Array | None, int]) -> Any:
    own, known, number = place
    return own[number] if classes is None else with_classes(own[number], known, classes)


def marked(trees: Sequence[Any], marks: list[str]) -> Sequence[Any]:
    """Lazy trees get their marks when they are made."""
    own = snapshot(trees)
    lazy = LazyTrees.of(own._grown, own._convert) if isinstance(own, _Unmade) else unreached(list(own))
    lazy._unmade.marks = marks
    return lazy if isinstance(own, _Unmade) else list(lazy._unmade)


def marks_of(trees: Sequence[Any]) -> list[str]:
    own = snapshot(trees)
    return getattr(own, "marks", None) or [getattr(tree, "_orders", "") for tree in own]


def with_sampling(sampling: str, tree: Any) -> Any:
    """Its seed does not tell a tree, since seeds come again once trees have been removed."""
    tree._sampling = sampling
    return tree


def sampling_of(tree: Any) -> str:
    return getattr(tree, "_sampling", "")


def as_plain(tree: Any) -> PlainTree:
    state = tree.tree_.__getstate__()
    return PlainTree(tree.random_state, state["max_depth"], state["nodes"], state["values"][:, 0])


def from_plain(forest: Any, features: int, plain: PlainTree) -> Any:
    """As a tree of that unfitted forest of scikit-learn's."""
    parameters = {name: getattr(forest, name) for name in forest.estimator_params}
    tree = type(forest.estimator)(**{**parameters, "random_state": plain.seed})
    return _filled(tree, features, plain.depth, _nodes_of(plain), plain.values)


def _nodes_of(plain: PlainTree) -> Array:
    nodes = numpy.zeros(len(plain.values), NODE_DTYPE)
    for name in FIELDS:
        nodes[name] = plain.nodes[name]
    return nodes


def compressed(X: Any) -> Any:
    """A sparse matrix in the one form that scikit-learn's trees take: with small indexes, sorted and not repeated."""
    rows = X.tocsr()
    rows = csr_matrix((rows.data, rows.indices, rows.indptr), rows.shape)  # It narrows the indexes if they allow it.
    if not rows.has_canonical_format:
        rows = rows.copy()
        rows.sum_duplicates()
    return rows


def from_bins(recipe: Recipe, binning: Binning, features: int, mean: Array, grown: BinnedTree) -> Any:
    """`mean` is what a tree predicts that has drawn no row."""
    if not len(grown.leaves):
        return stump(recipe, grown.seed, features, mean)
    grown.check(len(binning.gaps))
    grown = pruned(grown, binning)
    columns, last_left_bins, gaps_go_left, left_children = grown.splits.T
    is_leaf, sums = columns < 0, grown.sums
    weights, predictions, impurities = binning.describe(sums)
    nodes = numpy.zeros(len(columns), NODE_DTYPE)
    nodes["left_child"] = numpy.where(is_leaf, TREE_LEAF, left_children)
    nodes["right_child"] = numpy.where(is_leaf, TREE_LEAF, left_children + 1)
    nodes["feature"] = numpy.where(is_leaf, TREE_UNDEFINED, columns)
    nodes["threshold"] = numpy.where(is_leaf, TREE_UNDEFINED, binning.thresholds(columns, last_left_bins))
    nodes["missing_go_to_left"] = gaps_go_left > 0
    nodes["impurity"], nodes["weighted_n_node_samples"] = impurities, weights
    nodes["n_node_samples"] = sums[:, -1] if binning.rule.counts_rows else numpy.ceil(weights.clip(max=2**62))
    return _fitted(recipe, grown.seed, features, grown.depth, nodes, predictions)


def predict(tree: Any, features: Array, rows: Array) -> Array:
    predictions: Array = tree.tree_.value[tree.tree_.apply(features[rows]), 0]
    return predictions


def stump(recipe: Recipe, seed: int, features: int, prediction: Array) -> Any:
    nodes = numpy.zeros(1, NODE_DTYPE)
    nodes["left_child"] = nodes["right_child"] = TREE_LEAF
    return _fitted(recipe, seed, features, 0, nodes, prediction[None])


def _fitted(recipe: Recipe, seed: int, features: int, depth: int, nodes: Array, predictions: Array) -> Any:
    tree = _unfitted(recipe, seed)
    tree.max_features_ = recipe.max_features
    return _filled(tree, features, depth, nodes, predictions)


def _filled(tree: Any, features: int, depth: int, nodes: Array, predictions: Array) -> Any:
    tree.n_features_in_, tree.n_outputs_, width = features, 1, predictions.shape[1]
    if isinstance(tree, DecisionTreeClassifier):
        tree.n_classes_, tree.classes_ = width, numpy.arange(width)
    tree.tree_ = Tree(features, numpy.array([width], numpy.intp), 1)
    values = numpy.ascontiguousarray(predictions[:, None])
    tree.tree_.__setstate__({"max_depth": depth, "node_count": len(nodes), "nodes": nodes, "values": values})
    return tree


def _unfitted(recipe: Recipe, seed: int) -> Any:
    return _KINDS[recipe.draws_cuts][recipe.classes > 0](
        criterion="entropy" if recipe.by_entropy else "gini" if recipe.classes else "squared_error",
        min_impurity_decrease=recipe.min_impurity_decrease,
        max_depth=recipe.max_depth,
        max_features=recipe.max_features,
        min_samples_split=recipe.min_samples_split,
        min_samples_leaf=recipe.min_samples_leaf,
        min_weight_fraction_leaf=recipe.min_weight_fraction_leaf,
        random_state=seed,
    )
