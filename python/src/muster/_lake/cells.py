"""The cells of a frame or of a piece of a table, as features, targets and weights. Every source is read by this."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from decimal import Decimal
from typing import Any, NamedTuple, NoReturn

import numpy
import pyarrow

from .arrays import Array, as_array, as_texts
from .labels import Labels
from .written import OF_A_FOLDER, UNDECLARED, numbers_in

_EXTENSION = b"ARROW:extension:name"
_kinds = pyarrow.types
#: Of what `kind_of` gives.
USABLE_KINDS = "number", "text", "null"
#: These need no `pyarrow.compute`, which takes a worker 0.1 s to import.
_DTYPES: dict[int, Any] = {
    pyarrow.from_numpy_dtype(dtype).id: dtype
    for dtype in [bool, "f2", "f4", "f8", *(kind + size for kind in "iu" for size in "1248")]
}


def is_text(kind: Any) -> bool:
    return str(kind).removeprefix("large_").removesuffix("_view") in ("string", "binary")


def _is_number(kind: Any) -> bool:
    return kind.id in _DTYPES or bool(_kinds.is_decimal(kind))


def _is_extension(field: Any) -> bool:
    """PyArrow reads one, such as pandas's periods, as bare numbers where nobody has registered it."""
    return isinstance(field.type, pyarrow.BaseExtensionType) or _EXTENSION in (field.metadata or {})


def kind_of(field: Any) -> str:
    """Is "number" or "text", or else the name of its type."""
    if _is_extension(field):
        return "an extension's type"
    if _is_number(kind := field.type):
        return "number"
    return "text" if _kinds.is_dictionary(kind) or is_text(kind) else str(kind)


def _widened(column: Any) -> Any:
    return column.cast(pyarrow.float64()) if _kinds.is_floating(column.type) else column


class NoNumberError(ValueError):
    """A feature that was taken for numbers has text, so it may be a category."""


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
        with numpy.errstate(over="ignore"):
            for name, column in zip(names, columns):
                if name not in skipped:
                    column[:] = self.exact_numbers(name)
        if (is_bad := numpy.isinf(columns)).any():
            place, row = divmod(int(is_bad.argmax()), self.row_count)
            raise self._misfit(names[place], f"is infinite or too large in row {self.rows_before + row + 1}")
        return columns.T

    def exact_numbers(self, name: str) -> Array:
        column = self._decoded(name)
        if (field := self.arrow.field(name)).metadata:
            self._require_usable(name, field, "numbers")
        if (dtype := _DTYPES.get(column.type.id)) and (numpy.dtype(dtype).kind == "f" or not column.null_count):
            return as_array(column, dtype, numpy.nan)
        self._require_usable(name, pyarrow.field(name, column.type), "numbers")
        # Arrow's own cast of a decimal may be off in the last bit, which only a target or a weight keeps.
        if not (is_text(column.type) or (_kinds.is_decimal(column.type) and name in (self.label, self.weight))):
            return as_array(column.cast(pyarrow.float64(), safe=False), numpy.float64, numpy.nan)
        numbers, is_bad = numbers_in(self._as_text(column, name))
        if is_bad.any():
            raise self.no_number(name, is_bad)
        return numbers

    def no_number(self, name: str, is_bad: Array) -> ValueError:
        row = int(is_bad.argmax())
        found = f"row {self.rows_before + row + 1} has {self.arrow[name][row].as_py()[:80]!r}{self._remedy(name)}"
        if self.is_undeclared(name) and not self._is_settled(name):
            found += ". If it is a category, save it as text in Parquet"
        return self._misfit(name, f"must hold numbers such as -1234.5, but {found}")

    def texts(self, name: str) -> tuple[Any, Array]:
        """A category's cells as they are spelt, and which each row has, or -1 for none. One may have no row."""
        column = self.arrow[name]
        self._require_usable(name, self.arrow.field(name), "text")
        if _kinds.is_dictionary(column.type) and any(chunk.dictionary.null_count for chunk in column.chunks):
            column = self._decoded(name)  # Arrow cannot join such dictionaries.
        if not _kinds.is_dictionary(column.type):
            is_spelt_by_arrow = self._is_spelt_by_arrow(column.type)
            column = (self._as_text(column, name) if is_spelt_by_arrow else _widened(column)).dictionary_encode()
        # Together, the chunks may have more values than their own indexes can count.
        column = column.cast(pyarrow.dictionary(pyarrow.int32(), column.type.value_type)).combine_chunks()
        values, which = self._spelt(column.dictionary, name), as_array(column.indices, numpy.int32, -1)
        if not values.null_count:
            return values, which
        is_gap = as_array(values.is_null(), bool)
        places = numpy.append(numpy.where(is_gap, -1, (~is_gap).cumsum() - 1), -1).astype(numpy.int32)
        return values.drop_null(), places[which]

    def is_undeclared(self, name: str) -> bool:
        return bool(self.arrow.field(name).metadata in (UNDECLARED, OF_A_FOLDER))

    def has_lost_spellings(self, name: str) -> bool:
        """As numbers and truths have, which a reader may have made of 007 or TRUE."""
        kind = self.arrow.field(name).type
        return _is_number(kind.value_type if _kinds.is_dictionary(kind) else kind)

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
        dtype = _DTYPES.get(column.type.id)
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
        is_undeclared = self.is_undeclared(self.label)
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

    @staticmethod
    def _is_spelt_by_arrow(kind: Any) -> bool:
        return not (_kinds.is_floating(kind) or _kinds.is_boolean(kind) or _kinds.is_temporal(kind))

    def _spelt(self, values: Any, name: str) -> Any:
        """As Python spells them, which is all that a plain pipeline can do."""
        if self._is_spelt_by_arrow(values.type):
            return self._as_text(values, name)
        cells = _widened(values).to_pylist()
        if not self.is_settled:  # One gap turns a file's codes into floats, and they must stay the other files' values.
            cells = [int(cell) if isinstance(cell, float) and cell.is_integer() else cell for cell in cells]
        return as_texts([None if cell is None or cell != cell else str(cell) for cell in cells])

    def _require_usable(self, name: str, field: Any, wanted: str) -> None:
        if (kind := kind_of(field)) not in USABLE_KINDS:
            self._refuse(name, f"must hold {wanted}, but holds {kind}{self._remedy(name)}")

    def _is_settled(self, name: str) -> bool:
        return self.is_settled or name in (self.label, self.weight)

    def _misfit(self, name: str, what: str) -> ValueError:
        may_be_category = not self._is_settled(name) and is_text(self._decoded(name).type)  # Even 12e345 may be a code.
        return (NoNumberError if may_be_category else ValueError)(f"{self.url}: column {name!r} {what}")

    def _remedy(self, name: str) -> str:
        return "" if self._is_settled(name) else f": mend it, or leave it out with exclude={[name]}"

    def _refuse_any(self, is_bad: Array, name: str, what: str) -> None:
        if is_bad.any():
            self._refuse(name, f"{what} in row {self.rows_before + is_bad.argmax() + 1}")

    def _refuse(self, name: str, what: str) -> NoReturn:
        raise ValueError(f"{self.url}: column {name!r} {what}") from None
