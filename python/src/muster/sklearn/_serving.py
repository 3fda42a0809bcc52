"""What an estimator does once it is fitted: predicting, scoring files, and being saved and loaded."""

from __future__ import annotations

import hashlib
import inspect
import os
import weakref
from collections.abc import Sequence
from functools import partial
from itertools import groupby, islice
from numbers import Integral
from typing import TYPE_CHECKING, Any, Callable

import joblib
import numpy
from scipy.sparse import issparse
from sklearn.base import BaseEstimator, is_classifier
from sklearn.utils.validation import check_is_fitted, validate_data

from .._forest.rows import Array, even_slices
from .._model.forest import Batch, Forest, Outline
from .._model.groves import Walkable, leaves_of, means_of
from .._run.run import Run
from .._run.threads import map_on_threads
from . import _trees

if TYPE_CHECKING:
    from .._model.saving import Saved

#: Beside the features, the classes and the trees. JSON must be able to hold them.
_SAVED = ("growth_", "oob_score_")
_FEWEST_SPARSE_ROWS_OF_A_THREAD = 1000
#: In about the time that scikit-learn's own trees lose to packed ones, for each row and tree.
_NODES_STAMPED_IN_A_WALK = 12

#: Each estimator's forest, and the trees that it was made of. Predicting must not change an estimator.
_forests: weakref.WeakKeyDictionary[Any, tuple[Any, Forest]] = weakref.WeakKeyDictionary()
_importances: weakref.WeakKeyDictionary[Forest, Array] = weakref.WeakKeyDictionary()


class ScoringFiles:
    """It goes before scikit-learn's mixin, whose `score` it extends."""

    def score(self: Any, X: Any, y: Any, sample_weight: Any = None) -> float:
        """The accuracy, or a regressor's R². If `y` and `sample_weight` name columns, the run's workers read files."""
        if not isinstance(y, str):
            return float(super().score(X, decoded(y), decoded(sample_weight)))  # type: ignore[misc]
        from .._model.scores import score

        return score(self._forest(), self._own_run(), self._threads(), X, y, sample_weight)


class Serving(BaseEstimator):  # type: ignore[misc]
    _batches: list[Batch]

    def predict(self, X: Any) -> Any:
        means = self._means(X)
        return self.classes_.take(means.argmax(1)) if is_classifier(self) else means[:, 0]

    def apply(self, X: Any) -> Any:
        """For each row and tree, the number of the row's leaf in that tree's `tree_`."""
        return self._walked(leaves_of, X)

    def predict_to(self, source: Any, folder: str | os.PathLike[str], *, keep: Sequence[str] | None = None) -> int:
        """Has the run's workers write a prediction for each row, as Parquet. Returns the number of rows.

        Args:
            source: The fsspec URL of a Parquet or CSV file, of a folder or of a glob, or a list of those.
            folder: It must be new, empty, or hold earlier predictions, which are replaced.
            keep: The source's columns to copy beside the predictions.
        """
        from .._model.outputs import predict_to

        return predict_to(self._forest(), self._own_run(), self._threads(), source, folder, keep)

    def save(self, url: str | os.PathLike[str]) -> None:
        """Writes one file, which `muster.sklearn.load` reads. It replaces an earlier file only once it is whole."""
        from .._model.saving import save

        forest, kind = self._forest(), _own_class(self)
        parameters = {name: _as_json(name, value) for name, value in self._parameters().items() if name != "run"}
        attributes = {name: getattr(self, name) for name in _SAVED if hasattr(self, name)}
        estimator = {"class": kind.__name__, "parameters": parameters, "attributes": attributes}
        save(url, forest, estimator, partial(_model_in, kind=kind, run=None))

    @property
    def feature_importances_(self) -> Any:
        """As scikit-learn's, but it keeps no tree."""
        forest = self._forest()
        if forest not in _importances:
            trees = zip(_trees.snapshot(self.estimators_), forest.outline.columns_by_tree())
            each = [numpy.bincount(own, tree.feature_importances_) for tree, own in trees if tree.tree_.node_count > 1]
            means = numpy.mean(each, axis=0) if each else numpy.zeros(self.n_features_in_)
            _importances[forest] = means / means.sum() if each else means
        return _importances[forest].copy()

    def __setstate__(self, state: dict[str, Any]) -> None:
        """A pickle of release 0.6.0 lacks some parameters, and the batches."""
        if "_batches" not in state:
            defaults = inspect.signature(type(self).__init__).parameters.items()
            state = {**{name: own.default for name, own in defaults if own.default is not own.empty}, **state}
            if "estimators_" in state:
                state["_batches"] = [Batch(len(state["estimators_"]), {})]
        super().__setstate__(state)

    def _parameters(self) -> dict[str, Any]:
        """Those of Muster's own class. A user's subclass may have others."""
        return {name: getattr(self, name) for name in _own_class(self)._get_param_names()}

    def _means(self, X: Any) -> Array:
        return self._walked(means_of, X)

    def _walked(self, walk: Callable[..., Array], X: Any) -> Array:
        outline = self._outline()
        features, batches = outline.features, outline.batches
        if names := names_of(X):
            from .._categories.misses import Noted, warn_of_misses
            from ._frames import for_predicting

            if features is None:  # It was fitted on an array, so the columns count by their places.
                validate_data(self, X, reset=False, skip_check_array=True)
                if len(names) != self.n_features_in_:  # scikit-learn cannot count every frame's columns.
                    raise ValueError(f"X has {len(names)} features, but the model needs {self.n_features_in_}")
            noted: Noted = []

            def matrix_for(batch: int) -> Array:
                matrix, misses = for_predicting(X, names, features or names, batches[batch].categories)
                noted.extend((name, batch, own) for name, own in misses.items())
                return batches[batch].widened(matrix)

            found = walk(self._groves(len(X), batches), matrix_for, self._threads())
            warn_of_misses(noted)
            return found
        if isinstance(X, (str, os.PathLike)):
            raise ValueError(f"predictions for the files of {os.fspath(X)} are written by predict_to(source, folder)")
        if batches[0].categories:
            raise ValueError(f"a model with categories needs a data frame with named columns, not {type(X).__name__}")
        if issparse(X):  # Dense rows could be a million times as large.
            return self._walked_sparse(walk, _trees.compressed(X))
        X = validate_data(self, X, reset=False, dtype=numpy.float32, ensure_all_finite="allow-nan")
        return walk(self._groves(len(X), batches), lambda _: X, self._threads())

    def _walked_sparse(self, walk: Callable[..., Array], X: Any) -> Array:
        """Threads share out the rows. scikit-learn's own would share out the trees, and add them up in any order."""
        plain = self.to_sklearn().set_params(n_jobs=1)
        method = plain.apply if walk is leaves_of else plain.predict_proba if is_classifier(self) else plain.predict
        if (threads := min(self._threads(), X.shape[0] // _FEWEST_SPARSE_ROWS_OF_A_THREAD)) > 1:
            parts = (X[own] for own in even_slices(X.shape[0], threads))
            found = numpy.concatenate(map_on_threads("muster-predict", threads, method, list(parts)))
        else:
            found = method(X)
        return found.reshape(X.shape[0], -1)

    def _groves(self, row_count: int, batches: Sequence[Batch]) -> Sequence[Walkable]:
        trees = _trees.snapshot(self.estimators_)
        if isinstance(trees, list) and row_count * _NODES_STAMPED_IN_A_WALK < trees[0].tree_.node_count:
            rest = iter(trees)
            return [_trees.OwnGrove(number, list(islice(rest, own.tree_count))) for number, own in enumerate(batches)]
        return self._forest().held_groves()

    def _outline(self) -> Outline:
        if "estimators_" not in vars(self):
            check_is_fitted(self, "estimators_")
        names = getattr(self, "feature_names_in_", None)
        features, classes = None if names is None else names.tolist(), getattr(self, "classes_", None)
        return Outline(self.n_features_in_, features, classes, self._present_batches())

    def _forest(self) -> Forest:
        """It is made again if `estimators_` has been changed, as it is to try fewer trees, or any tree has."""
        outline, trees = self._outline(), _trees.snapshot(self.estimators_)
        present = trees, _trees.stamp_of(trees, self._threads())
        known, forest = _forests.get(self, (None, None))
        if forest is None or known != present:
            forest = Forest(outline, lambda number: _trees.as_plain(trees[number]))
            _forests[self] = present, forest
        forest.outline = outline
        return forest

    def _take(self, trees: Sequence[Any], batches: list[Batch]) -> None:
        """Marks each tree with its categories' orders, since a user may rearrange `estimators_`."""
        self._batches = batches
        if batches[0].categories:
            marks = [hashlib.sha256(repr(batch.categories).encode()).hexdigest() for batch in batches]
            self._orders = {mark: batch.categories for mark, batch in zip(marks, batches)}
            trees = _trees.marked(trees, [mark for mark, own in zip(marks, batches) for _ in range(own.tree_count)])
        self.estimators_ = trees

    def _present_batches(self) -> list[Batch]:
        if not len(self.estimators_):
            raise ValueError("estimators_ has no trees")
        if not self._batches[0].categories:
            return [Batch(len(self.estimators_), {})]
        marks = _trees.marks_of(self.estimators_)
        if not self._orders.keys() >= set(marks):
            raise ValueError("estimators_ has trees of another forest, which orders its categories otherwise")
        return [Batch(len(list(own)), self._orders[mark]) for mark, own in groupby(marks)]

    def _own_run(self) -> Run | None:
        if not isinstance(self.run, (Run, type(None))):
            raise TypeError(f"run must be a muster.Run or None, not {self.run!r}")
        return self.run

    def _threads(self) -> int:
        jobs = getattr(self, "n_jobs", None)
        return 1 if jobs == 1 else int(joblib.effective_n_jobs(jobs))


def loaded(url: str | os.PathLike[str], run: Run | None, classes: Sequence[Any]) -> Any:
    from .._model.saving import Saved

    saved = Saved(url)
    own = saved.estimator
    kind = next((kind for kind in classes if kind.__name__ == own["class"]), None)
    if kind is None or own["parameters"].keys() - kind().get_params().keys():
        raise ValueError(f"{url}: it holds a {own['class']} of a later release of Muster")
    return _model_in(saved, kind, run)


def _model_in(saved: Saved, kind: Any, run: Run | None) -> Any:
    own, outline = saved.estimator, saved.outline
    model = kind(**{name: _from_json(value) for name, value in own["parameters"].items()}, run=run)
    model._own_run()
    vars(model).update({name: own["attributes"][name] for name in _SAVED if name in own["attributes"]})
    model.n_features_in_ = outline.feature_count
    if outline.features is not None:
        model.feature_names_in_ = numpy.array(outline.features, object)
    if outline.classes is not None:
        model.classes_, model.n_classes_ = outline.classes, len(outline.classes)
    convert = partial(_trees.from_plain, model._unfitted())
    trees = _trees.LazyTrees.of(range(outline.tree_count), lambda k: convert(len(saved.columns[k]), saved.tree(k)))
    model._take(trees, list(outline.batches))
    return model


def names_of(X: Any) -> list[str]:
    """Of a frame's columns, if they all have one. Arrow's tables have `column_names`, and others `columns`."""
    names = list(getattr(X, "column_names" if hasattr(type(X), "column_names") else "columns", ()))
    return names if all(isinstance(name, str) for name in names) else []


def decoded(column: Any) -> Any:
    """NumPy would get a value for each gap of one of Arrow's dictionaries. Anything else is left as it is."""
    kind = getattr(column, "type", None) if hasattr(type(column), "null_count") else None
    return column.cast(kind.value_type) if hasattr(kind, "index_type") and kind is not None else column


def _own_class(model: Any) -> Any:
    """A user's subclass is saved as the class that it extends."""
    return next(kind for kind in type(model).__mro__ if kind.__module__.startswith(f"{__package__}."))


def _as_json(name: str, value: Any) -> Any:
    """A generator of random numbers and a function cannot be saved, and only matter to a fit."""
    from .._model.saving import array_as_json

    if isinstance(value, dict):
        return {"keys": [array_as_json(numpy.array([key])) for key in value], "values": list(value.values())}
    if name == "random_state" and not isinstance(value, Integral):
        return None
    return True if callable(value) else value


def _from_json(value: Any) -> Any:
    from .._model.saving import array_from_json

    if not isinstance(value, dict):
        return value
    keys = map(array_from_json, value["keys"])
    return dict(zip((key[0] if key.dtype.kind in "mM" else key.item() for key in keys), value["values"]))
