"""A forest with categories as a pipeline of scikit-learn's own parts, whose pickle loads without Muster."""

from __future__ import annotations

from collections.abc import Sequence
from functools import partial
from itertools import count, groupby
from operator import add, itemgetter, methodcaller
from typing import Any, Callable

import numpy
from sklearn.pipeline import FeatureUnion, Pipeline, make_pipeline
from sklearn.preprocessing import FunctionTransformer
from sklearn.utils import check_array

from .._categories import format_1
from .._categories.lookup import Way
from .._categories.ranks import Ranks
from .._lake.spellings import PADDING, composed
from .._model.forest import Batch
from ._frames import GAPS_AS_SPELT
from ._trees import renumbered

#: Only this type of NumPy's decodes bytes as UTF-8, and only from that release on.
_TEXT = "T" if numpy.lib.NumpyVersion(numpy.__version__) >= "2.2.3" else "U"
#: Only `repr` tells these gaps from the texts that are spelt like them.
_GAPS_AS_SHOWN = "None", "nan", "<NA>", "NaT", "np.float64(nan)", "np.float32(nan)", "Decimal('NaN')"


def pipeline_of(forest: Any, features: Sequence[str], batches: Sequence[Batch]) -> Any:
    """It takes a frame of pandas or polars. A `ColumnTransformer` could only be fitted on one."""
    names, categories = _spread(forest, features, batches)
    columns: list[tuple[str, Any]] = []
    for category, numbers in groupby(range(len(names)), lambda number: number if number in categories else None):
        own = [names[number] for number in numbers]
        steps = _for_numbers(own) if category is None else _for_category(own[0], categories[category])
        columns.append((f"from-{len(columns)}", steps))
    return Pipeline([("columns", FeatureUnion(columns)), ("forest", forest)])


def _spread(forest: Any, features: Sequence[str], batches: Sequence[Batch]) -> tuple[list[str], dict[int, Ranks]]:
    """What the pipeline reads: the features, and each later batch's categories again. It renumbers the trees."""
    names, categories = list(features), dict(batches[0].categories)
    inputs = [numpy.arange(len(features)) for _ in batches]
    for batch, numbers in zip(batches[1:], inputs[1:]):
        for feature, ranks in batch.categories.items():
            numbers[feature], categories[len(names)] = len(names), ranks
            names.append(features[feature])
    widths = [len(categories[number].columns) or 1 if number in categories else 1 for number in range(len(names))]
    *starts, width = numpy.cumsum([0, *widths]).tolist()
    numberings = []
    for batch, numbers in zip(batches, inputs):
        unused = [count(starts[number]) for number in numbers]
        numberings += [
            numpy.array([next(unused[k]) for k in batch.features_of_columns(len(features))])
        ] * batch.tree_count
    if width > len(features):
        forest.n_features_in_ = width
        forest.estimators_ = [renumbered(tree, own, width) for tree, own in zip(forest.estimators_, numberings)]
    return names, categories


def _for_numbers(names: list[str]) -> Any:
    return _chain(itemgetter(names), partial(check_array, dtype=numpy.float32, ensure_all_finite="allow-nan"))


def _for_category(name: str, category: Ranks) -> Any:
    """Each way gives a cell's rank or NaN. Later ways add more to theirs, so the least is the first that was found."""
    span = 1 + max(category.of_others, *category.by_value.values(), 0)
    of_gaps = category.ways[0].ranks.get("", category.of_others)
    ways = [Way([repr], dict.fromkeys(_GAPS_AS_SHOWN, of_gaps)), *category.ways]

    def way(number: int) -> tuple[str, Any]:
        by_cell = [partial(map, step) for step in (*ways[number].steps, ways[number].ranks.get)]
        as_column: Any = partial(numpy.array, dtype=float), methodcaller("reshape", -1, 1), partial(add, number * span)
        return f"way-{number}", _chain(*by_cell, list, *as_column)

    read: Any
    if category.lookup == 1:
        read = itemgetter([name]), partial(numpy.asarray, dtype=object), numpy.ravel
        tidy: Any = [methodcaller("strip", format_1.PADDING)]
    else:  # Taken one by one, whole numbers stay whole beside a gap.
        read = itemgetter(name), partial(numpy.fromiter, dtype=object)
        tidy = methodcaller("strip", PADDING), composed
    spell = _chain(methodcaller("astype", _TEXT), methodcaller("tolist"), *(partial(map, own) for own in tidy), list)
    found = [("texts", make_pipeline(spell, FeatureUnion(list(map(way, range(1, len(ways)))))))]
    if category.lookup > 1 and category.by_value.keys() & GAPS_AS_SPELT:
        found.append(way(0))
    or_others = partial(numpy.nan_to_num, nan=len(ways) * span + category.of_others)
    first: Any = or_others, methodcaller("min", axis=1, keepdims=True), methodcaller("__mod__", span)
    if category.columns:
        first += methodcaller("astype", int), numpy.ravel, partial(numpy.take, numpy.transpose(category.table), axis=0)
    return make_pipeline(_chain(*read), FeatureUnion(found), _chain(*first))


def _chain(*functions: Callable[[Any], Any]) -> Any:
    return make_pipeline(*map(FunctionTransformer, functions))
