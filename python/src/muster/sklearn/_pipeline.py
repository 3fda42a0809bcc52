"""A forest with categories as a pipeline of scikit-learn's own parts, whose pickle loads without Muster."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import groupby
from operator import itemgetter, methodcaller
from typing import Any

import numpy
from sklearn.pipeline import FeatureUnion, Pipeline, make_pipeline
from sklearn.preprocessing import FunctionTransformer, TargetEncoder
from sklearn.utils import check_array

from .._categories.ranks import Ranks
from .._categories.texts import PADDING
from .._model.forest import Batch
from ._trees import renumbered

#: Only this type of NumPy's decodes bytes as UTF-8, and only from that release on.
_TEXT = "T" if numpy.lib.NumpyVersion(numpy.__version__) >= "2.2.3" else "U"


def pipeline_of(forest: Any, features: Sequence[str], batches: Sequence[Batch]) -> Any:
    """It takes a frame of pandas or polars. A `ColumnTransformer` could only be fitted on one."""
    features, categories = _spread(forest, features, batches)
    columns: list[tuple[str, Any]] = []
    for category, numbers in groupby(range(len(features)), lambda feature: feature if feature in categories else None):
        names = [features[feature] for feature in numbers]
        steps = _for_numbers() if category is None else _for_texts(categories[category])
        columns.append((f"from-{len(columns)}", make_pipeline(FunctionTransformer(itemgetter(names)), *steps)))
    return Pipeline([("columns", FeatureUnion(columns)), ("forest", forest)])


def _spread(forest: Any, features: Sequence[str], batches: Sequence[Batch]) -> tuple[list[str], dict[int, Ranks]]:
    """Gives each later batch's categories further columns, and has the forest's trees use them."""
    names, categories = list(features), dict(batches[0].categories)
    numberings = [numpy.arange(len(features))] * batches[0].tree_count
    for batch in batches[1:]:
        numbers = numpy.arange(len(features))
        for feature, ranks in batch.categories.items():
            numbers[feature], categories[len(names)] = len(names), ranks
            names.append(features[feature])
        numberings += [numbers] * batch.tree_count
    if batches[1:]:
        forest.n_features_in_ = len(names)
        forest.estimators_ = [renumbered(tree, own, len(names)) for tree, own in zip(forest.estimators_, numberings)]
    return names, categories


def _for_numbers() -> list[Any]:
    return [FunctionTransformer(check_array, kw_args={"dtype": numpy.float32, "ensure_all_finite": "allow-nan"})]


def _for_texts(category: Ranks) -> list[Any]:
    """With one row for each value, the encoder's means are the ranks."""
    values, ranks = numpy.array(list(category.by_value), object), numpy.array(list(category.by_value.values()), float)
    encoder = TargetEncoder(target_type="continuous", smooth=0.0).fit(values[:, None], ranks)
    encoder.target_mean_ = float(category.of_others)
    as_objects = FunctionTransformer(numpy.asarray, kw_args={"dtype": object})
    trimmed = FunctionTransformer(numpy.char.strip, kw_args={"chars": PADDING})
    return [as_objects, FunctionTransformer(methodcaller("astype", _TEXT)), trimmed, as_objects, encoder]
