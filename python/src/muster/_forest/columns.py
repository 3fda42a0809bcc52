"""A shard's table as features, targets and weights."""

from __future__ import annotations

from collections import Counter
from decimal import Decimal
from typing import Any, NamedTuple

import numpy
import pyarrow
import pyarrow.compute

from .indexes import are_row_numbers, may_be_index
from .labels import Labels
from .rows import Array, Rows
from .tables import UNDECLARED

_EXTENSION = b"ARROW:extension:name"


class Columns(NamedTuple):
    label: str
    weight: str | None
    has_classes: bool
    #: None for all the others.
    features: tuple[str, ...] | None = None
    #: Those that the names of the shards' folders give.
    partitions: tuple[str, ...] = ()
    #: Those that have been found to be saved row numbers.
    skipped: tuple[str, ...] = ()

    @property
    def special(self) -> tuple[str, ...]:
        return (self.label,) if self.weight is None else (self.label, self.weight)


def rows_of(table: Any, columns: Columns) -> tuple[tuple[str, ...], Labels | None, Rows]:
    names, special = table.column_names, columns.special
    counts = Counter(names)
    features = tuple(name for name in names if name not in special) if columns.features is None else columns.features
    for name in (*special, *features):
        if counts[name] != 1:
            raise ValueError(f"it must have one column {name!r}, but its columns are {names}")
    if surplus := set(names) - {*special, *features, *columns.skipped}:
        raise ValueError(f"it has the columns {sorted(surplus)}, which the first shard lacks")
    if not table.num_rows or not features:
        raise ValueError(f"it has no {'rows' if features else 'features'}")
    cells = numpy.stack([_numbers(table, name, numpy.float32, may_lack=True) for name in features]).T
    weights = None if columns.weight is None else _numbers(table, columns.weight, numpy.float64)
    if weights is not None:
        _refuse_any(weights < 0, str(columns.weight), "is negative")
    if not columns.has_classes:
        return features, None, Rows(cells, _numbers(table, columns.label, numpy.float64), weights)
    labels, targets = _labels(table, columns.label)
    return features, labels, Rows(cells, targets, weights)


def row_numbers_among(table: Any, features: tuple[str, ...]) -> set[str]:
    """Judged before they become float32, in which large numbers merge."""
    return {
        name for name in features if may_be_index(name) and are_row_numbers(name, _numbers(table, name, float, True))
    }


def _labels(table: Any, name: str) -> tuple[Labels, Array]:
    """The distinct labels, and which of them each row has."""
    column, kinds = table[name], pyarrow.types
    if kinds.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    _refuse_any(column.is_null(nan_is_null=True).to_numpy(), name, "is missing")
    # PyArrow reads an extension, such as pandas's periods, as bare numbers where nobody has registered it.
    is_extension = isinstance(column.type, pyarrow.BaseExtensionType) or _EXTENSION in (
        table.field(name).metadata or {}
    )
    if is_extension or kinds.is_time(column.type):
        raise ValueError(f"column {name!r} must hold numbers, text, dates, timestamps or durations: save it as text")
    is_plain = (kinds.is_boolean, kinds.is_integer, kinds.is_floating, kinds.is_temporal)
    if any(is_kind(column.type) for is_kind in is_plain):
        values = column.to_numpy()
        _refuse_any(numpy.isinf(values), name, "is infinite")
        distinct, first_rows, targets = numpy.unique(values, return_index=True, return_inverse=True)
        distinct = distinct.view(numpy.int64) if values.dtype.kind == "m" else distinct
        texts = [
            str(Decimal(float(value)) if values.dtype.kind == "f" and value % 1 == 0 else value) for value in distinct
        ]
        return Labels(texts, first_rows.tolist(), values.dtype), targets
    try:
        cells = column.cast(pyarrow.large_string())
    except pyarrow.ArrowException as error:
        raise ValueError(f"column {name!r} must hold numbers or text: {error}") from None
    dtype: Any = numpy.dtype(object if kinds.is_decimal(column.type) else str)
    if table.field(name).metadata == UNDECLARED:
        cells, dtype = pyarrow.compute.utf8_trim_whitespace(cells), None
    _refuse_any(pyarrow.compute.equal(cells, "").to_numpy(), name, "is missing")
    encoded = cells.combine_chunks().dictionary_encode()
    targets = encoded.indices.to_numpy()
    return Labels(encoded.dictionary.to_pylist(), numpy.unique(targets, return_index=True)[1].tolist(), dtype), targets


def _numbers(table: Any, name: str, kind: type, may_lack: bool = False) -> Array:
    column = table[name]
    if pyarrow.types.is_string(column.type):  # So that the error is about the bad cell, and not an empty one.
        column = pyarrow.compute.if_else(pyarrow.compute.equal(column, ""), None, column)
    try:
        with numpy.errstate(over="ignore"):
            floats = column if pyarrow.types.is_floating(column.type) else column.cast(pyarrow.float64(), safe=False)
            numbers: Array = floats.to_numpy().astype(kind)
    except pyarrow.ArrowException as error:
        raise ValueError(f"column {name!r} must hold numbers: {error}") from None
    _refuse_any(numpy.isinf(numbers), name, "is infinite or too large")
    _refuse_any(numpy.isnan(numbers) & (not may_lack), name, "is missing")
    return numbers


def _refuse_any(is_bad: Array, column: str, what: str) -> None:
    if is_bad.any():
        raise ValueError(f"column {column!r} {what} in row {is_bad.argmax() + 1}")
