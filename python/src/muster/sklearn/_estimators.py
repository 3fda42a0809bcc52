"""The estimators: their parameters, their inputs, and the plain forest that they become."""

from __future__ import annotations

import copy
import logging
import math
import os
import warnings
from numbers import Integral
from typing import Any, ClassVar

import numpy
from sklearn import ensemble, metrics
from sklearn.base import BaseEstimator, ClassifierMixin, RegressorMixin, is_classifier
from sklearn.utils import check_random_state, check_scalar
from sklearn.utils.multiclass import check_classification_targets
from sklearn.utils.validation import _check_sample_weight, check_is_fitted, validate_data

from .._forest.binning import LARGEST_TARGET, LARGEST_TOTAL_WEIGHT
from .._forest.edges import MOST_BINS
from .._forest.recipe import Recipe
from .._forest.rows import Array, Rows
from .._forest.summary import Summary
from .._run.run import Run
from . import _frames
from ._training import Training, growth_for

_log = logging.getLogger("muster")

_OWN_PARAMETERS = ("growth", "max_bins", "run")
_OUT_OF_BAG = ("oob_score_", "oob_prediction_", "oob_decision_function_")


class _Forest(BaseEstimator):  # type: ignore[misc]
    _plain: ClassVar[Any]

    def __init__(
        self,
        n_estimators: int = 100,
        *,
        max_depth: int | None = None,
        min_samples_split: float = 2,
        min_samples_leaf: float = 1,
        max_features: str | float | None = "default",
        bootstrap: bool = True,
        oob_score: bool = False,
        random_state: Any = None,
        growth: str = "auto",
        max_bins: int = MOST_BINS,
        run: Run | None = None,
    ) -> None:
        """The other parameters, and their defaults, are scikit-learn's.

        Args:
            growth: "trees" gives each worker all the rows and whole trees. "levels" bins the rows, shards them and
                merges histograms. "auto" chooses by the table's size.
            max_bins: Of a feature, for "levels". At 255, which is the most, a feature that needs more gets them.
            run: Whose workers grow the trees. Without one, this process grows the same trees.
        """
        self.n_estimators = n_estimators
        self.max_depth = max_depth
        self.min_samples_split = min_samples_split
        self.min_samples_leaf = min_samples_leaf
        self.max_features = max_features
        self.bootstrap = bootstrap
        self.oob_score = oob_score
        self.random_state = random_state
        self.growth = growth
        self.max_bins = max_bins
        self.run = run

    def fit(self, X: Any, y: Any, sample_weight: Any = None) -> Any:
        """`X` may also be a list of Parquet or CSV files' fsspec URLs. `y` and `sample_weight` then name columns."""
        self._check_parameters()
        fitted = copy.copy(self)  # The earlier model stays whole until the new one is.
        for name in _OUT_OF_BAG:
            fitted.__dict__.pop(name, None)
        fitted._fit(X, y, sample_weight)
        self.__dict__ = fitted.__dict__
        return self

    def predict(self, X: Any) -> Any:
        return self.to_sklearn().predict(self._features_of(X))

    @property
    def feature_importances_(self) -> Any:
        return self.to_sklearn().feature_importances_

    def to_sklearn(self) -> Any:
        """A forest of scikit-learn's own with these trees, whose pickle loads without Muster."""
        check_is_fitted(self, "estimators_")
        forest = self._unfitted()
        vars(forest).update({name: value for name, value in vars(self).items() if name.endswith("_")})
        forest.estimators_, forest.estimator_, forest.n_outputs_ = list(self.estimators_), forest.estimator, 1
        return forest

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.input_tags.allow_nan = True
        return tags

    def _features_of(self, X: Any) -> Any:
        return _frames.for_predicting(X, getattr(self, "feature_names_in_", None))

    def _unfitted(self) -> Any:
        given = {name: value for name, value in self.get_params(deep=False).items() if name not in _OWN_PARAMETERS}
        if self.max_features == "default":
            del given["max_features"]
        return self._plain(**given)

    def _check_parameters(self) -> None:
        self._unfitted()._validate_params()
        check_scalar(self.max_bins, "max_bins", Integral, min_val=2, max_val=MOST_BINS)
        if self.growth not in ("auto", "trees", "levels"):
            raise ValueError(f"growth must be 'auto', 'trees' or 'levels', not {self.growth!r}")
        if not isinstance(self.run, (Run, type(None))):
            raise TypeError(f"run must be a muster.Run or None, not {self.run!r}")
        if self.oob_score and not self.bootstrap:
            raise ValueError("an out-of-bag score needs bootstrap=True")

    def _fit(self, X: Any, y: Any, sample_weight: Any) -> None:
        seeds = tuple(check_random_state(self.random_state).randint(2**31 - 1, size=self.n_estimators).tolist())
        parameters = {
            **self.get_params(deep=False),
            "run": None,
            "random_state": None,
            "oob_score": bool(self.oob_score),
        }
        with Training(self.run, seeds, (is_classifier(self), parameters)) as training:
            if isinstance(y, str):
                summary = self._read(training, X, y, sample_weight)
            else:
                summary = training.hold(self._validate(X, y, sample_weight))
            _check_sizes(summary)
            self.growth_ = growth = growth_for(summary) if self.growth == "auto" else self.growth
            rows, features = summary.row_count, summary.feature_count
            _log.info("growing a forest by %s, on %d rows of %d features", growth, rows, features)
            recipe, names = self._recipe(seeds, summary, growth), getattr(self, "feature_names_in_", range(features))
            self.estimators_ = training.grow(recipe, growth, names, bool(self.oob_score))
            if self.oob_score:
                self._score_out_of_bag(*training.out_of_bag(self.estimators_))

    def _validate(self, X: Any, y: Any, sample_weight: Any) -> Rows:
        X, y = validate_data(
            self, _frames.for_training(X), y, dtype=numpy.float32, order="C", ensure_all_finite="allow-nan"
        )
        if is_classifier(self):
            check_classification_targets(y)
            self.classes_, y = numpy.unique(y, return_inverse=True)
            self.n_classes_ = len(self.classes_)
        else:
            y = numpy.asarray_chkfinite(y, numpy.float64)
        if sample_weight is not None:
            sample_weight = _check_sample_weight(sample_weight, X, dtype=numpy.float64, ensure_non_negative=True)
        return Rows(X, y, sample_weight)

    def _read(self, training: Training, source: Any, label: str, weight: Any) -> Summary:
        from .._forest.files import piece_bytes_for
        from .._lake import open_table

        if not isinstance(source, (str, os.PathLike, list, tuple)) or not isinstance(weight, (str, type(None))):
            raise ValueError("if y names a column, X must name one or more files, and sample_weight may name a column")
        piece_bytes = piece_bytes_for(training.memory)
        table, pieces = open_table(source, label, weight, has_classes=is_classifier(self), piece_bytes=piece_bytes)
        if table.categories:
            raise ValueError(f"the columns {list(table.categories)} must hold numbers")
        census = training.read(table, pieces, may_be_levels=self.growth != "trees")
        self.feature_names_in_, self.n_features_in_ = numpy.array(table.features, object), len(table.features)
        if census.classes is not None:
            self.classes_, self.n_classes_ = census.classes, len(census.classes)
        return census.summary

    def _recipe(self, seeds: tuple[int, ...], summary: Summary, growth: str) -> Recipe:
        # Levels count each copy of a row against the limits on samples.
        has_copies = growth == "levels" and summary.has_counts
        rows = max(summary.row_count, summary.total_weight) if has_copies else summary.row_count

        def of_rows(limit: float) -> int:
            return int(limit) if isinstance(limit, Integral) else math.ceil(limit * rows)

        features, tried = self.n_features_in_, self._unfitted().max_features
        if tried is None or isinstance(tried, str):
            tried = {None: features, "sqrt": math.sqrt(features), "log2": math.log2(features)}[tried]
        elif not isinstance(tried, Integral):
            tried *= features
        return Recipe(
            seeds,
            self.n_classes_ if is_classifier(self) else 0,
            bool(self.bootstrap),
            self.max_depth,
            max(1, min(int(tried), features)),
            max(2, of_rows(self.min_samples_split)),
            of_rows(self.min_samples_leaf),
            self.max_bins,
            summary.usual_weight() if self.bootstrap else 0.0,
            summary.most_copies,
        )

    def _score_out_of_bag(self, predictions: Array, targets: Array) -> None:
        known = ~numpy.isnan(predictions[:, 0])
        if not known.all():
            warnings.warn(f"every tree drew {(~known).sum()} of the rows, which the score leaves out", stacklevel=4)
        if is_classifier(self):
            self.oob_decision_function_, guesses, score = predictions, predictions.argmax(1), metrics.accuracy_score
        else:
            self.oob_prediction_, guesses, score = predictions[:, 0], predictions[:, 0], metrics.r2_score
        score = self.oob_score if callable(self.oob_score) else score
        self.oob_score_ = score(targets[known], guesses[known]) if known.any() else math.nan


def _check_sizes(summary: Summary) -> None:
    if not summary.total_weight:
        raise ValueError("all sample weights are zero")
    if not 1 / LARGEST_TOTAL_WEIGHT < summary.total_weight < LARGEST_TOTAL_WEIGHT:
        raise ValueError(f"the sample weights add up to {summary.total_weight:g}: scale them to be nearer to 1")
    if abs(largest := max(summary.lowest_target, summary.highest_target, key=abs)) > LARGEST_TARGET:
        raise ValueError(f"the target {largest:g} is too large for squared errors: the limit is {LARGEST_TARGET:g}")


class RandomForestClassifier(ClassifierMixin, _Forest):  # type: ignore[misc]
    """A forest that splits by Gini impurity. One `random_state` gives one model, whichever workers grow it."""

    _plain = ensemble.RandomForestClassifier

    def predict_proba(self, X: Any) -> Any:
        return self.to_sklearn().predict_proba(self._features_of(X))


class RandomForestRegressor(RegressorMixin, _Forest):  # type: ignore[misc]
    """A forest that splits by squared error. One `random_state` gives one model, whichever workers grow it."""

    _plain = ensemble.RandomForestRegressor
