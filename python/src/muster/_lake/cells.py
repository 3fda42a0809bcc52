"""The cells of a piece of a table, as features, targets and weights."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from decimal import Decimal
from typing import Any, NamedTuple, NoReturn

import numpy
import pyarrow

from .arrays import Array, as_array, as_texts
from .labels import MISSING, Labels
from .written import UNDECLARED, numbers_in

_EXTENSION = b"ARROW:extension:name"
_kinds = pyarrow.types
#: These need no `pyarrow.compute`, which takes a worker 0.1 s to import.
_DTYPES: dict[str, Any] = {
    str(pyarrow.from_numpy_dtype(dtype)): dtype
    for dtype in [bool, "f2", "f4", "f8", *(kind + size for kind in "iu" for size in "1248")]
}


def is_text(kind: Any) -> bool:
    return str(kind).removeprefix("large_").removesuffix("_view") in ("string", "binary")


def _is_number(kind: Any) -> bool:
    return any(
        is_kind(kind) for is_kind in (_kinds.is_boolean, _kinds.is_integer, _kinds.is_floating, _kinds.is_decimal)
    )


def _is_extension(field: Any) -> bool:
    """PyArrow reads one, such as pandas's periods, as bare numbers where nobody has registered it."""
    return isinstance(field.type, pyarrow.BaseExtensionType) or _EXTENSION in (field.metadata or {})


def kind_of(field: Any) -> str:
    """Is "number" or "text", or else the name of its type."""
    if _is_extension(field):
        return "an extension's type"
    if _kinds.is_dictionary(field.type) or is_text(field.type):
        return "text"
    return "number" if _is_number(field.type) else str(field.type)


def _as_python_spells(column: Any) -> tuple[Any, Array]:
    """A model knows truths and floats by the spelling that they have in a data frame, which is not Arrow's."""
    column = column if _kinds.is_boolean(column.type) else column.cast(pyarrow.float64())
    encoded = column.combine_chunks().dictionary_encode()
    return as_texts(list(map(str, encoded.dictionary.to_pylist()))), as_array(encoded.indices, numpy.int32, -1)


class Cells(NamedTuple):
    arrow: Any
    label: str
    weight: str | None
    url: str
    #: In its file.
    rows_before: int = 0
    #: Whether a model has settled the features.
    is_settled: bool = False

    @property
    def row_count(self) -> int:
        return int(self.arrow.num_rows)

    def part(self, start: int, count: int) -> Cells:
        return self._replace(arrow=self.arrow.slice(start, count), rows_before=self.rows_before + start)

    def numbers(self, names: Sequence[str], skipped: Collection[str] = ()) -> Array:
        """A row for each row, laid out by columns. A gap is NaN, and a skipped column has zeros."""
        columns = numpy.zeros((len(names), self.row_count), numpy.float32)
        for name, column in zip(names, columns):
            if name in skipped:
                continue
            with numpy.errstate(over="ignore"):
                column[:] = self.exact_numbers(name)
            self._refuse_any(numpy.isinf(column), name, "is infinite or too large")
        return columns.T

    def exact_numbers(self, name: str) -> Array:
        column = self._decoded(name)
        if (dtype := _DTYPES.get(str(column.type))) and (numpy.dtype(dtype).kind == "f" or not column.null_count):
            return as_array(column, dtype, numpy.nan)
        if is_text(column.type):
            numbers, is_bad = numbers_in(self._as_text(column, name))
            if is_bad.any():
                row = int(is_bad.argmax())
                found = f"row {self.rows_before + row + 1} has {column[row].as_py()[:80]!r}"
                self._refuse(name, f"must hold numbers such as -1234.5, but {found}{self._remedy(name)}")
            return numbers
        if not _is_number(column.type) and not _kinds.is_null(column.type):
            self._refuse(name, f"must hold numbers, but holds {column.type}{self._remedy(name)}")
        return as_array(column.cast(pyarrow.float64(), safe=False), numpy.float64, numpy.nan)

    def texts(self, name: str) -> tuple[Any, Array]:
        """The values of a category, and which each row has, or -1 for a gap. A value may repeat, or have no row."""
        column = self.arrow[name]
        if self.is_settled and (_kinds.is_boolean(column.type) or _kinds.is_floating(column.type)):
            return _as_python_spells(column)
        if not _kinds.is_dictionary(column.type):
            column = self._as_text(column, name).dictionary_encode()
        column = column.combine_chunks()
        values = self._as_text(column.dictionary, name)
        which = as_array(column.indices.cast(pyarrow.int32()), numpy.int32, -1)
        is_gap = as_array(values.is_null(), bool)
        if self._is_undeclared(name):
            from pyarrow import compute

            values = compute.utf8_trim_whitespace(values)
            is_gap = as_array(compute.match_substring_regex(values, f"^({MISSING.pattern}|)$"), bool, True)
        return values, numpy.where(numpy.append(is_gap, True)[which], -1, which) if is_gap.any() else which

    def weights(self) -> Array | None:
        if self.weight is None:
            return None
        weights = self._whole_column(self.weight)
        self._refuse_any(weights < 0, self.weight, "is negative")
        return weights

    def targets(self) -> Array:
        return self._whole_column(self.label)

    def labels(self) -> tuple[Labels, Array]:
        """The distinct labels, and which of them each row has."""
        name, column = self.label, self._decoded(self.label)
        if column.null_count:
            self._refuse_any(as_array(column.is_null(nan_is_null=True), bool), name, "is missing")
        if _is_extension(self.arrow.field(name)) or _kinds.is_time(column.type):
            self._refuse(name, "must hold numbers, text, dates, timestamps or durations: save it as text")
        dtype = _DTYPES.get(str(column.type))
        if dtype is None and not _kinds.is_temporal(column.type):
            return self._spelt_labels(column)
        values = as_array(column, dtype) if dtype else column.to_numpy()
        self._refuse_any(numpy.isnan(values), name, "is missing")
        self._refuse_any(numpy.isinf(values), name, "is infinite")
        distinct, first_rows, which = numpy.unique(values, return_index=True, return_inverse=True)
        distinct = distinct.view(numpy.int64) if values.dtype.kind == "m" else distinct
        texts = [str(Decimal(float(each)) if values.dtype.kind == "f" and each % 1 == 0 else each) for each in distinct]
        return Labels(texts, (first_rows + self.rows_before).tolist(), values.dtype), which

    def _spelt_labels(self, column: Any) -> tuple[Labels, Array]:
        from pyarrow import compute

        cells, dtype = self._as_text(column, self.label), numpy.dtype(object if _kinds.is_decimal(column.type) else str)
        is_undeclared = self._is_undeclared(self.label)
        encoded = (compute.utf8_trim_whitespace(cells) if is_undeclared else cells).combine_chunks().dictionary_encode()
        texts, which = encoded.dictionary.to_pylist(), as_array(encoded.indices, numpy.int32).astype(numpy.intp)
        self._refuse_any(numpy.array([not text for text in texts], bool)[which], self.label, "is missing")
        first_rows = numpy.maximum.accumulate(which).searchsorted(range(len(texts))) + self.rows_before
        return Labels(texts, first_rows.tolist(), None if is_undeclared else dtype), which

    def _whole_column(self, name: str) -> Array:
        numbers = self.exact_numbers(name).astype(numpy.float64)
        self._refuse_any(numpy.isinf(numbers), name, "is infinite or too large")
        self._refuse_any(numpy.isnan(numbers), name, "is missing")
        return numbers

    def _decoded(self, name: str) -> Any:
        column = self.arrow[name]
        return column.cast(column.type.value_type) if _kinds.is_dictionary(column.type) else column

    def _as_text(self, column: Any, name: str) -> Any:
        try:
            return column.cast(pyarrow.large_string())
        except pyarrow.ArrowException as error:
            self._refuse(name, f"must hold numbers or text: {error}{self._remedy(name)}")

    def _is_undeclared(self, name: str) -> bool:
        return bool(self.arrow.field(name).metadata == UNDECLARED)

    def _remedy(self, name: str) -> str:
        is_needed = self.is_settled or name in (self.label, self.weight)
        return "" if is_needed else f": mend it, or leave it out with exclude={[name]}"

    def _refuse_any(self, is_bad: Array, name: str, what: str) -> None:
        if is_bad.any():
            self._refuse(name, f"{what} in row {self.rows_before + is_bad.argmax() + 1}")

    def _refuse(self, name: str, what: str) -> NoReturn:
        raise ValueError(f"{self.url}: column {name!r} {what}") from None
