"""Adding a batch of trees to a fitted forest. Each batch has its own bins and orders, and may have other classes."""

from __future__ import annotations

import logging
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import numpy

from .._forest.rows import Array
from .._model.forest import Batch
from . import _trees

_log = logging.getLogger("muster")


class Earlier:
    """What a fit keeps of the model before it. That is nothing, unless it is a warm start."""

    def __init__(self, model: Any) -> None:
        is_warm = model.warm_start and len(getattr(model, "estimators_", ())) > 0
        self._fitted = dict(vars(model)) if is_warm else {}
        self.trees: Sequence[Any] = _trees.snapshot(model.estimators_) if is_warm else []
        self._batches: list[Batch] = model._present_batches() if is_warm else []
        self.classes: Array | None = self._fitted.get("classes_")
        self.names: Array | None = self._fitted.get("feature_names_in_")
        self.samplings: frozenset[str] = self._fitted.get("_samplings", frozenset())
        if model.n_estimators < len(self.trees):
            raise ValueError(
                f"n_estimators is {model.n_estimators}, but a warm start keeps the {len(self.trees)} fitted trees"
            )

    @property
    def categories(self) -> list[str]:
        return [] if self.names is None else [self.names[feature] for feature in self._batches[0].categories]

    def choice(self, features: Any, exclude: Any) -> tuple[Any, Any]:
        """Its own features, so that a later table may have them in another order, and others beside them."""
        if self.names is None or features is not None:
            return features, exclude
        excluded = [exclude] if isinstance(exclude, str) else list(() if exclude is None else exclude)
        if lost := [name for name in self.names if name in excluded]:
            raise ValueError(f"a warm start cannot exclude {lost}, which the fitted trees use")
        return self.names.tolist(), None

    def check(self, count: int, names: Sequence[str] | None, categories: Collection[int]) -> None:
        """Of the new table's features."""
        if not self.trees:
            return
        if names is not None and self.names is not None and list(names) != self.names.tolist():
            raise ValueError(f"a warm start needs the features {self.names.tolist()}, not {list(names)}")
        if count != self._fitted["n_features_in_"]:
            raise ValueError(f"X has {count} features, but a warm start needs {self._fitted['n_features_in_']}")
        if changed := sorted(set(categories) ^ set(self._batches[0].categories)):
            named: Any = self.names if names is None else names
            raise ValueError(
                f"a warm start needs the same categories, but {[named[feature] for feature in changed]} held text in"
                " only one of the fits"
            )

    def classes_with(self, new: Array) -> Array:
        if self.classes is None:
            return new
        if _kind_of(new) != _kind_of(self.classes):
            raise ValueError(f"a warm start needs labels like the fitted {self.classes[0]!r}, not {new[0]!r}")
        return self.classes if numpy.isin(new, self.classes).all() else numpy.union1d(self.classes, new)

    def sampled(self, sampling: str, own_classes: Array | None) -> Iterator[Any]:
        """Its trees that drew the same table's rows in the same way, for the table's classes.

        No others can tell which rows they have left out.
        """
        if self.trees and sampling not in self.samplings:
            _log.info("the earlier trees were not drawn from this table, so the out-of-bag score is of the new ones")
            return
        for tree in self.trees:
            if _trees.sampling_of(tree) == sampling:
                yield tree if own_classes is None else _trees.with_classes(tree, self.classes, own_classes)

    def joined(self, trees: Sequence[Any], own_classes: Array | None, classes: Array | None) -> Sequence[Any]:
        """Its trees and those new ones, which all stay unmade until they are used."""
        parts = (self.trees, self.classes), (_trees.snapshot(trees), own_classes)
        return _trees.joined(parts, classes) if self.trees else trees

    def batches_with(self, new: Batch) -> list[Batch]:
        if self._batches and (not new.tree_count or self._batches[-1].categories == new.categories):
            *others, last = self._batches
            return [*others, last._replace(tree_count=last.tree_count + new.tree_count)]
        return [*self._batches, new]


def _kind_of(classes: Array) -> str:
    kind = numpy.array(classes[0]).dtype.kind  # Of the first label, since an array of objects may hold anything.
    return "f" if kind in "biu" else kind
