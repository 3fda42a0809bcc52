"""The estimators: their parameters, their inputs, and the plain forest that they become."""

from __future__ import annotations

import copy
import logging
import math
import warnings
from collections.abc import Iterator, Sequence
from concurrent.futures import BrokenExecutor
from numbers import Integral
from typing import Any, ClassVar

import numpy
from scipy.sparse import issparse
from sklearn import ensemble
from sklearn.base import ClassifierMixin, RegressorMixin, is_classifier
from sklearn.utils import assert_all_finite, check_random_state, check_scalar
from sklearn.utils.multiclass import check_classification_targets
from sklearn.utils.validation import _check_sample_weight, check_is_fitted, validate_data

from .._forest.binning import LARGEST_TARGET, LARGEST_TOTAL_WEIGHT
from .._forest.edges import MOST_BINS
from .._forest.recipe import Recipe
from .._forest.rows import Rows
from .._forest.summary import Summary
from .._model.forest import Batch
from .._run.run import Run
from ._class_weights import check_class_weight
from ._out_of_bag import ScoredOutOfBag
from ._serving import ScoringFiles, Serving, decoded, names_of
from ._training import Training, train
from ._trees import compressed
from ._warm_start import Earlier

_log = logging.getLogger("muster")

_OWN_PARAMETERS = ("growth", "max_bins", "run")
#: Of all rows together, from which the importances come.
_LARGEST_ERRORS = 1e300


class _Forest(ScoredOutOfBag, Serving):
    _plain: ClassVar[Any]
    _criteria: ClassVar[tuple[str, ...]]
    _draws_cuts: ClassVar[bool] = False
    #: Those with which its fits have marked their trees.
    _samplings: frozenset[str]
    estimators_: Sequence[Any]

    def __init__(
        self,
        n_estimators: int = 100,
        *,
        criterion: str = "squared_error",
        max_depth: int | None = None,
        min_samples_split: float = 2,
        min_samples_leaf: float = 1,
        min_weight_fraction_leaf: float = 0.0,
        max_features: str | float | None = "default",
        min_impurity_decrease: float = 0.0,
        bootstrap: bool = True,
        oob_score: bool = False,
        n_jobs: int | None = None,
        random_state: Any = None,
        warm_start: bool = False,
        max_samples: float | None = None,
        growth: str = "auto",
        max_bins: int = MOST_BINS,
        run: Run | None = None,
    ) -> None:
        """The other parameters, and their defaults, are scikit-learn's.

        Args:
            n_jobs: The threads of a prediction. Training takes its cores from the run.
            growth: "trees" gives each worker all the rows and whole trees. "levels" bins the rows, shards them and
                merges histograms. "auto" chooses by the table's size.
            max_bins: Of a feature, for "levels". At 255, which is the most, a feature that needs more gets them.
            run: Whose workers grow the trees. Without one, this process grows the same trees.
        """
        self.n_estimators = n_estimators
        self.criterion = criterion
        self.max_depth = max_depth
        self.min_samples_split = min_samples_split
        self.min_samples_leaf = min_samples_leaf
        self.min_weight_fraction_leaf = min_weight_fraction_leaf
        self.max_features = max_features
        self.min_impurity_decrease = min_impurity_decrease
        self.bootstrap = bootstrap
        self.oob_score = oob_score
        self.n_jobs = n_jobs
        self.random_state = random_state
        self.warm_start = warm_start
        self.max_samples = max_samples
        self.growth = growth
        self.max_bins = max_bins
        self.run = run

    def fit(self, X: Any, y: Any, sample_weight: Any = None, *, features: Any = None, exclude: Any = None) -> Any:
        """Columns of text, and dictionaries, are categories.

        Args:
            X: An array, a sparse matrix or a frame. Or else the fsspec URL of a Parquet or CSV file, of a folder
                or of a glob, or a list of those. `y` and `sample_weight` then name columns.
            features: The names of the columns to train on. By default it is all the others, but for a saved index.
            exclude: The names of columns to leave out.
        """
        self._check_parameters()
        earlier = Earlier(self)
        if self.n_estimators == len(earlier.trees):
            warnings.warn("a warm start grows no trees unless n_estimators is raised", stacklevel=2)
            if not self.oob_score or hasattr(self, "oob_score_"):
                return self
        fitted = copy.copy(self)  # The earlier model stays whole until the new one is.
        fitted._forget_out_of_bag()
        fitted._fit(earlier, X, y, sample_weight, features, exclude)
        self.__dict__ = fitted.__dict__
        return self

    def to_sklearn(self) -> Any:
        """A forest of scikit-learn's own with these trees, whose pickle loads without Muster.

        If any feature is a category, it is a pipeline that turns a frame into numbers, and ends in that forest.
        """
        forest = self._trees()
        if self._batches[0].categories:
            from ._pipeline import pipeline_of

            return pipeline_of(forest, self.feature_names_in_.tolist(), self._present_batches())
        if hasattr(self, "feature_names_in_"):
            forest.feature_names_in_ = self.feature_names_in_
        return forest

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.input_tags.allow_nan = tags.input_tags.sparse = True
        return tags

    def _trees(self) -> Any:
        """As a plain forest that takes an array."""
        check_is_fitted(self, "estimators_")
        forest = self._unfitted()
        vars(forest).update({name: value for name, value in vars(self).items() if name.endswith("_")})
        vars(forest).pop("feature_names_in_", None)
        forest.estimators_, forest.estimator_, forest.n_outputs_ = list(self.estimators_), forest.estimator, 1
        return forest

    def _unfitted(self) -> Any:
        given = {name: value for name, value in self._parameters().items() if name not in _OWN_PARAMETERS}
        if self.max_features == "default":
            del given["max_features"]
        return self._plain(**given)

    def _check_parameters(self) -> None:
        self._unfitted()._validate_params()
        check_scalar(self.max_bins, "max_bins", Integral, min_val=2, max_val=MOST_BINS)
        if self.n_jobs == 0:
            raise ValueError("n_jobs must be a number of threads, or -1 for all cores, not 0")
        if self.growth not in ("auto", "trees", "levels"):
            raise ValueError(f"growth must be 'auto', 'trees' or 'levels', not {self.growth!r}")
        if not isinstance(self.run, (Run, type(None))):
            raise TypeError(f"run must be a muster.Run or None, not {self.run!r}")
        if self.run is not None and self.run._is_left:
            raise BrokenExecutor(
                f"the run {self.run.namespace.name!r} has ended: give the model an open one with"
                " set_params(run=...), or None to train in this process"
            )
        if self.oob_score and not self.bootstrap:
            raise ValueError("an out-of-bag score needs bootstrap=True")
        if self.max_samples is not None and not self.bootstrap:
            raise ValueError("max_samples needs bootstrap=True")
        if not isinstance(self.max_samples, Integral) and (self.max_samples or 1) > 1:
            raise ValueError(f"max_samples must be a count of rows, or a share of at most 1.0, not {self.max_samples}")
        if self.criterion not in self._criteria:
            raise ValueError(f"criterion must be one of {self._criteria}, not {self.criterion!r}")
        check_class_weight(getattr(self, "class_weight", None))

    def _fit(self, earlier: Earlier, X: Any, y: Any, sample_weight: Any, features: Any, exclude: Any) -> None:
        all_seeds = check_random_state(self.random_state).randint(2**31 - 1, size=self.n_estimators)
        seeds = tuple(all_seeds[len(earlier.trees) :].tolist())
        parameters = {
            **self._parameters(),
            "run": None,
            "n_jobs": None,
            "random_state": None,
            "oob_score": bool(self.oob_score),
        }
        X = list(X) if isinstance(X, Iterator) else X

        def steps(training: Training) -> None:
            if isinstance(y, str):
                summary, texts = self._read(training, earlier, X, y, sample_weight, features, exclude)
            else:
                held, texts = self._validate(earlier, X, decoded(y), decoded(sample_weight), features, exclude)
                summary = training.hold(held, texts)
            _check_sizes(summary)
            training.counters().warn(getattr(self, "feature_names_in_", range(summary.feature_count)))
            own_classes = getattr(self, "classes_", None)
            classes: Any = None if own_classes is None else earlier.classes_with(own_classes)
            categories: dict[int, Any] = {}
            if texts:
                named = {feature: self.feature_names_in_[feature] for feature in texts}
                categories, summary = training.rank(named, getattr(self, "n_classes_", 0), list(texts.values()))
            if (class_weight := getattr(self, "class_weight", None)) is not None:
                _check_sizes(summary := training.weigh(class_weight, self.classes_, classes))
            self.growth_ = growth = training.usual_growth() if self.growth == "auto" else self.growth
            rows, width = summary.row_count, summary.feature_count
            _log.info("growing a forest by %s, on %d rows of %d features", growth, rows, width)
            recipe = self._recipe(seeds, summary)._replace(categories=tuple(categories))
            sampling, names = training.sampling(recipe, growth, own_classes), getattr(self, "feature_names_in_", None)
            trees = training.grow(
                recipe, growth, range(width) if names is None else names, bool(self.oob_score), sampling
            )
            self._take(earlier.joined(trees, own_classes, classes), earlier.batches_with(Batch(len(seeds), categories)))
            if classes is not None:
                self.classes_, self.n_classes_ = classes, len(classes)
            self._samplings = earlier.samplings | {sampling}
            if self.oob_score:
                self._score_out_of_bag(training.out_of_bag(earlier.sampled(sampling, own_classes), trees), own_classes)

        train(self.run, seeds, (self._plain.__name__, parameters), steps)

    def _validate(
        self, earlier: Earlier, X: Any, y: Any, sample_weight: Any, features: Any, exclude: Any
    ) -> tuple[Rows, dict[int, Any]]:
        """Also gives the categories' texts, by the numbers of their features."""
        texts: dict[int, Any] = {}
        if names := names_of(X):
            from .._lake.choice import Choice
            from ._frames import for_training

            names, X, texts = for_training(X, names, Choice.of(*earlier.choice(features, exclude)))
        elif features is not None or exclude is not None:
            raise ValueError("features= and exclude= need files, or a data frame with named columns")
        X, y = validate_data(
            self,
            X,
            y,
            accept_sparse="csr",
            dtype=numpy.float32,
            order=None if texts else "C",
            ensure_all_finite="allow-nan",
        )
        if issparse(X):
            assert_all_finite(X := compressed(X), input_name="sparse X")
        earlier.check(X.shape[1], names or None, texts)
        if names or earlier.names is not None:
            self.feature_names_in_ = numpy.array(names or earlier.names, object)
        if is_classifier(self):
            check_classification_targets(y)
            self.classes_, y = numpy.unique(y, return_inverse=True)
            self.n_classes_ = len(self.classes_)
        else:
            y = numpy.asarray_chkfinite(y, numpy.float64)
        if sample_weight is not None:
            sample_weight = _check_sample_weight(sample_weight, X, dtype=numpy.float64, ensure_non_negative=True)
        return Rows(X, y, sample_weight), texts

    def _read(
        self, training: Training, earlier: Earlier, source: Any, label: str, weight: Any, features: Any, exclude: Any
    ) -> tuple[Summary, dict[int, Any]]:
        """Also gives the numbers of the features that are categories."""
        from .._forest.files import piece_bytes_for
        from .._lake import open_table

        features, exclude = earlier.choice(features, exclude)
        table, pieces = open_table(
            source,
            label,
            weight,
            has_classes=is_classifier(self),
            features=features,
            exclude=exclude,
            known_categories=earlier.categories,
            piece_bytes=piece_bytes_for(training.memory),
        )
        earlier.check(len(table.features), table.features, list(map(table.features.index, table.categories)))
        census = training.read(table, pieces, self.growth)
        categories = dict.fromkeys(map(table.features.index, census.table.categories))
        earlier.check(len(table.features), table.features, categories)
        self.feature_names_in_, self.n_features_in_ = numpy.array(table.features, object), len(table.features)
        if census.classes is not None:
            self.classes_, self.n_classes_ = census.classes, len(census.classes)
        return census.summary, categories

    def _recipe(self, seeds: tuple[int, ...], summary: Summary) -> Recipe:
        def of_rows(limit: float) -> int:
            return int(limit) if isinstance(limit, Integral) else math.ceil(limit * summary.row_count)

        return Recipe(
            seeds,
            self.n_classes_ if is_classifier(self) else 0,
            bool(self.bootstrap),
            self.max_depth,
            self._tries(summary.feature_count),
            max(2, of_rows(self.min_samples_split)),
            of_rows(self.min_samples_leaf),
            self.max_bins,
            summary.weight_of_a_copy if self.bootstrap else 0.0,
            summary.most_copies,
            self._sample_share(summary),
            self.criterion in ("entropy", "log_loss"),
            float(self.min_impurity_decrease),
            draws_cuts=self._draws_cuts,
            min_weight_fraction_leaf=float(self.min_weight_fraction_leaf),
        )

    def _tries(self, columns: int) -> int:
        """How many columns a node tries. The categories' further columns must not crowd the other features out."""
        features, tried = self.n_features_in_, self._unfitted().max_features
        if isinstance(tried, str):
            # For "sqrt", that is midway between the root of the columns and the features' share, on a log scale.
            tried = {"sqrt": math.sqrt, "log2": math.log2}[tried](features) * (columns / features) ** 0.75
        elif isinstance(tried, Integral):
            tried = int(tried) * columns / features
        else:
            tried = (tried or 1) * columns
        return max(1, min(int(tried), columns))

    def _sample_share(self, summary: Summary) -> float:
        if not isinstance(self.max_samples, Integral):
            return float(self.max_samples or 1)
        rows = summary.copy_count
        if int(self.max_samples) > max(rows, summary.row_count):
            raise ValueError(f"max_samples is {self.max_samples}, but the table has only {summary.row_count} rows")
        return min(1.0, int(self.max_samples) / rows)


def _check_sizes(summary: Summary) -> None:
    if not summary.total_weight:
        raise ValueError("all sample weights are zero")
    if not 1 / LARGEST_TOTAL_WEIGHT < summary.total_weight < LARGEST_TOTAL_WEIGHT:
        raise ValueError(f"the sample weights add up to {summary.total_weight:g}: scale them to be nearer to 1")
    if abs(largest := max(summary.lowest_target, summary.highest_target, key=abs)) > LARGEST_TARGET:
        raise ValueError(f"the target {largest:g} is too large for squared errors: the limit is {LARGEST_TARGET:g}")
    spread, weight = summary.highest_target - summary.lowest_target, summary.total_weight
    if spread and not (spread > 1 / LARGEST_TARGET and 1 / _LARGEST_ERRORS < spread**2 * weight < _LARGEST_ERRORS):
        raise ValueError(
            f"the targets span {spread:g} and the weights add up to {weight:g}, so the squared errors would not fit"
            " floats: scale them to be nearer to 1"
        )


class RandomForestClassifier(ScoringFiles, ClassifierMixin, _Forest):  # type: ignore[misc]
    """A forest that predicts classes. One `random_state` gives one model, whichever workers grow it."""

    _plain = ensemble.RandomForestClassifier
    _criteria = "gini", "entropy", "log_loss"

    def __init__(
        self,
        n_estimators: int = 100,
        *,
        criterion: str = "gini",
        max_depth: int | None = None,
        min_samples_split: float = 2,
        min_samples_leaf: float = 1,
        min_weight_fraction_leaf: float = 0.0,
        max_features: str | float | None = "default",
        min_impurity_decrease: float = 0.0,
        bootstrap: bool = True,
        oob_score: bool = False,
        n_jobs: int | None = None,
        random_state: Any = None,
        warm_start: bool = False,
        class_weight: Any = None,
        max_samples: float | None = None,
        growth: str = "auto",
        max_bins: int = MOST_BINS,
        run: Run | None = None,
    ) -> None:
        """As a `RandomForestRegressor`'s, with scikit-learn's `class_weight`."""
        super().__init__(
            n_estimators,
            criterion=criterion,
            max_depth=max_depth,
            min_samples_split=min_samples_split,
            min_samples_leaf=min_samples_leaf,
            min_weight_fraction_leaf=min_weight_fraction_leaf,
            max_features=max_features,
            min_impurity_decrease=min_impurity_decrease,
            bootstrap=bootstrap,
            oob_score=oob_score,
            n_jobs=n_jobs,
            random_state=random_state,
            warm_start=warm_start,
            max_samples=max_samples,
            growth=growth,
            max_bins=max_bins,
            run=run,
        )
        self.class_weight = class_weight

    def predict_proba(self, X: Any) -> Any:
        return self._means(X)


class RandomForestRegressor(ScoringFiles, RegressorMixin, _Forest):  # type: ignore[misc]
    """A forest that splits by squared error. One `random_state` gives one model, whichever workers grow it."""

    _plain = ensemble.RandomForestRegressor
    _criteria = ("squared_error",)
