"""The frames of pandas, polars and Arrow. Their columns become Arrow's, and are then read as a file's are."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from fractions import Fraction
from typing import Any, NamedTuple

import numpy
import pyarrow

from .._categories import format_1
from .._categories.misses import Misses
from .._categories.ranks import Ranks
from .._categories.texts import Texts
from .._forest.rows import Array
from .._lake.cells import USABLE_KINDS, Cells, kind_of
from .._lake.choice import Choice, log_features
from .._lake.indexes import (
    are_row_numbers,
    is_index,
    is_nameless,
    may_be_index,
    warn_of_row_numbers,
    warn_unless_it_counts_rows,
)
from .._lake.kinds import warn_of_merged
from .._lake.spellings import merged_in
from .._lake.table import listed

#: How `str` spells an object that is a gap.
GAPS_AS_SPELT = "None", "nan", "NaN", "<NA>", "NaT"
_PLAIN_IN_POLARS = {"Float32", "Float64", *(f"{sign}Int{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64))}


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
        for name in filter(is_nameless, names):
            if name not in choice.exclude and names.count(name) == 1:
                warn_unless_it_counts_rows(name, _cells_of(name, _as_arrow(X[name])))
        doubtful = filter(may_be_index, chosen)
        numbering = [name for name in doubtful if are_row_numbers(name, _as_numpy(name, X[name]))]
        if numbering:
            warn_of_row_numbers(numbering)
        chosen = [name for name in chosen if name not in numbering]
    if not chosen:
        raise ValueError("the table has no features")
    plain_names = _plain_numbers(X)
    arrows = {name: _own_arrow(X[name]) for name in chosen if name not in plain_names}
    kinds = {name: _kind_of(X[name], arrow) for name, arrow in arrows.items()}
    choice.refuse({name: kind for name, kind in kinds.items() if kind not in USABLE_KINDS})
    texts = {}
    for feature, name in enumerate(chosen):
        if kinds.get(name) == "text":
            own = _cells_of(name, _as_category(X[name], arrows[name]), is_settled=False).texts(name)
            warn_of_merged(name, merged_in(*own))
            texts[feature] = Texts.of(*own)
    log_features(chosen, [chosen[feature] for feature in texts])
    return Features(chosen, _numbers_in(X, chosen, set(texts)), texts)


def for_predicting(
    X: Any, names: Sequence[str], features: Sequence[str], categories: dict[int, Ranks]
) -> tuple[Array, dict[str, Misses]]:
    """The frame may have its columns in any order, and others beside them."""
    _require(names, features)
    if not len(X):
        raise ValueError("the table has no rows")
    matrix, misses = _numbers_in(X, features, set(categories)), {}
    for feature, ranks in categories.items():
        name, spell = features[feature], format_1.spelt if ranks.lookup == 1 else _as_category
        cells = _cells_of(name, spell(X[name], _own_arrow(X[name])))
        matrix[:, feature], misses[name] = ranks.of_rows(cells, name, may_have_lost_words=_is_pandas(X))
    return matrix, misses


def _as_numpy(name: str, column: Any) -> Array:
    """Without a row if it holds no numbers."""
    with suppress(ValueError):
        return _cells_of(name, _as_arrow(column)).exact_numbers(name)
    return numpy.empty(0)


def _require(names: Sequence[str], features: Sequence[str]) -> None:
    counts = Counter(names)
    if bad := [name for name in features if counts[name] != 1]:
        raise ValueError(
            f"the table must have one column for each of {listed(bad)}, but its columns are {listed(names)}"
        )


def _is_pandas(X: Any) -> bool:
    return hasattr(type(X), "iloc")


def _cells_of(name: str, column: Any, is_settled: bool = True) -> Cells:
    return Cells(pyarrow.table([column], [name]), "", None, "X", is_settled=is_settled)


def _plain_numbers(X: Any) -> set[str]:
    """The columns of bare numbers in pandas or polars, which convert those all at once. That is much faster."""
    if _is_pandas(X):
        return {name for name, own in zip(X.columns, X.dtypes) if isinstance(own, numpy.dtype) and own.kind in "biuf"}
    dtypes = zip(X.columns, X.dtypes) if hasattr(X, "dtypes") and hasattr(X, "to_arrow") else ()
    return {name for name, own in dtypes if type(own).__name__ in _PLAIN_IN_POLARS}


def _numbers_in(X: Any, features: Sequence[str], categories: set[int]) -> Array:
    plain_names, numeric = _plain_numbers(X), [k for k in range(len(features)) if k not in categories]
    together = [feature for feature in numeric if features[feature] in plain_names]
    with numpy.errstate(over="ignore", invalid="ignore"):
        numbers: Any = numpy.asarray(X[[features[k] for k in together]], numpy.float32) if together else None
        may_be_infinite = together and not numpy.isfinite(numbers.sum())
    if may_be_infinite and numpy.isinf(numbers).any():  # Only the slow way names the cell.
        together = []
    if len(together) == len(features):
        return numpy.asarray(numbers)
    others = {features[feature] for feature in numeric}.difference(features[feature] for feature in together)
    if others:
        arrow = pyarrow.table({name: _as_arrow(X[name]) for name in others})
        matrix = Cells(arrow, "", None, "X", is_settled=True).numbers(features, set(features) - others)
    else:
        matrix = numpy.zeros((len(X), len(features)), numpy.float32, order="F")
    if together:
        matrix[:, together] = numbers
    return matrix


def _own_arrow(column: Any) -> Any:
    """None if it holds Python's objects that no one type of Arrow's does."""
    if isinstance(column, (pyarrow.Array, pyarrow.ChunkedArray)):
        return column if isinstance(column, pyarrow.ChunkedArray) else pyarrow.chunked_array([column])
    try:
        if hasattr(type(column), "to_arrow"):
            return column.to_arrow()
        if hasattr(column, "cat") and getattr(values := column.cat.categories, "tz", None):
            codes = column.cat.codes.to_numpy()  # An older PyArrow would drop the zone.
            return pyarrow.DictionaryArray.from_arrays(codes, pyarrow.array(values), mask=codes < 0)
        return pyarrow.array(column.sparse.to_dense() if hasattr(column, "sparse") else column)
    except (pyarrow.ArrowException, OverflowError, TypeError):
        return None


def _as_arrow(column: Any) -> Any:
    arrow = _own_arrow(column)
    return _spelt(float(cell) if isinstance(cell, Fraction) else cell for cell in column) if arrow is None else arrow


def _spelt(objects: Iterable[Any]) -> Any:
    def text_of(cell: object) -> str | None:
        text = cell.decode() if isinstance(cell, bytes) else str(cell)
        return None if text in GAPS_AS_SPELT and not isinstance(cell, (str, bytes)) else text

    return pyarrow.array(map(text_of, objects), pyarrow.large_string())


def _kind_of(column: Any, arrow: Any) -> str:
    if arrow is not None:
        return kind_of(pyarrow.field("", arrow.type))
    return "text" if str(column.dtype) == "category" or any(isinstance(cell, str) for cell in column) else "number"


def _as_category(column: Any, arrow: Any) -> Any:
    """Whatever its values are, a model can know them by their spelling."""
    if arrow is None:
        return _spelt(column)
    is_coded = pyarrow.types.is_dictionary(arrow.type)
    kind = arrow.type.value_type if is_coded else arrow.type
    if pyarrow.types.is_temporal(kind):
        return arrow if is_coded else arrow.dictionary_encode()
    if kind_of(pyarrow.field("", kind)) in USABLE_KINDS:
        return arrow
    if is_coded and getattr(kind, "extension_name", "").startswith("pandas."):  # Such as the intervals of `cut`.
        return pyarrow.chunked_array(map(_with_pandas_spelling, getattr(arrow, "chunks", [arrow])))
    return _spelt(arrow.to_pandas() if isinstance(column, (pyarrow.Array, pyarrow.ChunkedArray)) else column)


def _with_pandas_spelling(coded: Any) -> Any:
    values = pyarrow.chunked_array([coded.dictionary]).to_pandas()
    return pyarrow.DictionaryArray.from_arrays(coded.indices, _spelt(values))
