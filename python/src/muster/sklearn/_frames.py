"""The frames of pandas, polars and Arrow, whose columns are chosen by name and may hold text."""

from __future__ import annotations

import warnings
from collections import Counter
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy
import pyarrow
from sklearn.utils import check_array

from .._categories.ranks import Ranks
from .._categories.texts import GAPS, Texts
from .._forest.rows import Array
from .._lake.arrays import as_array, taken
from .._lake.cells import Cells, is_text, kind_of
from .._lake.choice import Choice, log_features
from .._lake.indexes import are_row_numbers, is_index, may_be_index, warn_of_row_numbers
from .._lake.table import listed

#: So many rows seldom have only values that are really new.
_FEWEST_ROWS_TO_WARN = 100


class Features(NamedTuple):
    names: list[str]
    #: With zeros for the categories.
    matrix: Array
    #: By the numbers of their features.
    texts: dict[int, Texts]


def for_training(X: Any, names: Sequence[str], choice: Choice) -> Features:
    if unknown := sorted(set(choice.exclude).difference(names)):
        raise ValueError(f"there are no columns {unknown} to exclude among {listed(names)}")
    chosen = list(choice.features or (name for name in names if name not in choice.exclude and not is_index(name)))
    _require(names, chosen)
    if choice.features is None:
        numbering = [name for name in filter(may_be_index, chosen) if are_row_numbers(name, numpy.asarray(X[name]))]
        if numbering:
            warn_of_row_numbers(numbering)
        chosen = [name for name in chosen if name not in numbering]
    if not chosen:
        raise ValueError("the table has no features")
    kinds = {name: _kind_of(X[name]) for name in chosen}
    choice.refuse({name: kind for name, kind in kinds.items() if kind not in ("number", "text", "null")})
    texts = {feature: _texts_of(X[name], name) for feature, name in enumerate(chosen) if kinds[name] == "text"}
    log_features(chosen, [chosen[feature] for feature in texts])
    return Features(chosen, _matrix_of(X, chosen, set(texts)), texts)


def for_predicting(X: Any, names: Sequence[str], features: Sequence[str], categories: dict[int, Ranks]) -> Array:
    """The frame may have its columns in any order, and others beside them."""
    _require(names, features)
    matrix = _matrix_of(X, features, set(categories))
    for feature, ranks in categories.items():
        texts = _texts_of(X[features[feature]], features[feature])
        matrix[:, feature] = ranks.of_rows(texts)
        if len(matrix) >= _FEWEST_ROWS_TO_WARN:
            _warn_if_none_is_known(texts, ranks, features[feature])
    return matrix


def _warn_if_none_is_known(texts: Texts, ranks: Ranks, name: str) -> None:
    """A column of ids is all new too, but all its values have one rank."""
    values = taken(texts.values, numpy.flatnonzero(numpy.bincount(texts.which)))
    if any(value.as_py() in ranks.by_value and value.as_py() not in GAPS for value in values):
        return
    new = [value for value in values.to_pylist() if value not in GAPS]
    if len(new) > 1 and any(rank != ranks.of_others for value, rank in ranks.by_value.items() if value not in GAPS):
        warnings.warn(
            f"the model has seen none of the {len(new)} values of {name!r}, such as {min(new)!r}: they may be spelt"
            " otherwise than in training",
            stacklevel=2,
        )


def _require(names: Sequence[str], features: Sequence[str]) -> None:
    counts = Counter(names)
    if bad := [name for name in features if counts[name] != 1]:
        raise ValueError(
            f"the table must have one column for each of {listed(bad)}, but its columns are {listed(names)}"
        )


def _matrix_of(X: Any, features: Sequence[str], categories: set[int]) -> Array:
    numeric = [feature for feature in range(len(features)) if feature not in categories]
    if not numeric:
        return numpy.zeros((len(X), len(features)), numpy.float32)
    names = [features[feature] for feature in numeric]
    frame = X.select(names) if isinstance(X, pyarrow.Table) else X[names]
    if hasattr(getattr(frame, "sparse", None), "to_dense"):  # pandas's, if all its columns are sparse.
        frame = frame.sparse.to_dense()
    try:
        numbers: Array = check_array(frame, dtype=numpy.float32, ensure_all_finite="allow-nan", input_name="X")
    except (TypeError, ValueError) as error:
        if others := [name for name in names if _kind_of(X[name]) not in ("number", "null")]:
            raise ValueError(f"the columns {listed(others)} must hold numbers, as they did in training") from error
        raise
    if not categories:
        return numbers
    matrix = numpy.zeros((len(numbers), len(features)), numpy.float32, order="F")
    matrix[:, numeric] = numbers
    return matrix


def _as_arrow(column: Any) -> Any:
    """None if it holds Python's objects of several kinds."""
    try:
        if isinstance(column, pyarrow.ChunkedArray):
            return column
        return column.to_arrow() if hasattr(type(column), "to_arrow") else pyarrow.array(column)
    except (pyarrow.ArrowException, OverflowError):
        return None


def _kind_of(column: Any) -> str:
    if getattr(getattr(column, "dtype", None), "kind", "O") in "biufc":  # scikit-learn refuses the last.
        return "number"
    if (arrow := _as_arrow(column)) is None:
        return "text" if any(isinstance(cell, str) for cell in column) else "number"
    return kind_of(pyarrow.field("", arrow.type))


def _decoded(column: Any, kind: Any) -> Any:
    """pandas's own types, such as the intervals of `cut`, become its objects again."""
    if getattr(kind, "extension_name", "").startswith("pandas.") and pyarrow.types.is_dictionary(column.type):
        whole = column.combine_chunks()
        values = numpy.asarray(pyarrow.chunked_array([whole.dictionary]).to_pandas(), object)
        return numpy.append(values, [None])[as_array(whole.indices.cast(pyarrow.int32()), numpy.int32, -1)]
    return column.cast(kind).to_pylist()


def _texts_of(column: Any, name: str) -> Texts:
    """Any value but a text or a whole number is spelt as a plain pipeline would spell it."""
    arrow = _as_arrow(column)
    kind = None if arrow is None else getattr(arrow.type, "value_type", arrow.type)
    if kind is None or not (is_text(kind) or pyarrow.types.is_integer(kind)):
        if isinstance(column, pyarrow.ChunkedArray):  # NumPy would get a value for each of a dictionary's gaps.
            column = _decoded(column, kind)
        arrow = pyarrow.array(numpy.asarray(column, object).astype(str))
    return Texts.of(*Cells(pyarrow.table({name: arrow}), "", None, "X").texts(name))
