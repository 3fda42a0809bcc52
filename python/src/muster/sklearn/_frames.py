"""Data frames without their saved indexes. Other tables have no names, and stay as they are."""

from __future__ import annotations

from collections.abc import Collection
from typing import Any

import numpy
from sklearn.utils import _safe_indexing

from .._lake.indexes import are_row_numbers, is_index, may_be_index, warn_of_row_numbers


def for_training(X: Any) -> Any:
    names = _names(X)
    doubtful = [k for k, name in enumerate(names) if may_be_index(name) and not is_index(name)]
    numbering = [names[k] for k in doubtful if are_row_numbers(names[k], numpy.asarray(_safe_indexing(X, k, axis=1)))]
    if numbering:
        warn_of_row_numbers(numbering)
    return _without(X, [*numbering, *filter(is_index, names)])


def for_predicting(X: Any, features: Collection[str] | None) -> Any:
    """A model that was trained without names knows its features only by their places."""
    if features is None:
        return X
    return _without(X, [name for name in _names(X) if may_be_index(name) and name not in features])


def _names(X: Any) -> list[Any]:
    """Arrow's tables have `column_names`, and the frames of pandas and polars `columns`."""
    return list(getattr(X, "column_names" if hasattr(type(X), "column_names") else "columns", ()))


def _without(X: Any, names: list[str]) -> Any:
    return _safe_indexing(X, [k for k, name in enumerate(_names(X)) if name not in names], axis=1) if names else X
