"""Whether a feature holds numbers or a category. All its cells decide that, however they are cut into files."""

from __future__ import annotations

import warnings
from collections.abc import Iterable
from functools import cache
from typing import Any, NamedTuple

import pyarrow

from .arrays import Array
from .cells import Cells, is_text, kind_of
from .choice import Choice
from .errors import naming
from .spellings import merged_in
from .table import Table
from .written import OF_A_FOLDER, UNDECLARED, Written

#: What a piece's column may be. All but the last have values.
_CODES, _TEXT, _FLOATS, _NUMBERS, _WRITTEN, _NO_TEXT = "codes", "text", "floats", "numbers", "written", "empty text"


class Evidence(NamedTuple):
    """What some of a feature's cells show."""

    types: frozenset[str] = frozenset()
    #: Of the cells that declare no type.
    written: Written = Written()
    #: The refusal of the first cell that is no number, should the feature hold numbers.
    misfit: str = ""
    #: As `merged_in` gives them.
    merged: tuple[str, ...] = ()

    @staticmethod
    def of_type(field: Any, has_values: bool) -> Evidence:
        kind = field.type
        if pyarrow.types.is_floating(kind):
            return _of_types(*[_FLOATS] * has_values)
        if kind_of(field) == "text":
            is_coded = pyarrow.types.is_dictionary(kind) and not is_text(kind.value_type)
            return _of_types(_NO_TEXT if not has_values else _CODES if is_coded else _TEXT)
        return _of_types(*[_NUMBERS] * (has_values and not pyarrow.types.is_null(kind)))

    @staticmethod
    def of_column(field: Any, column: Any) -> Evidence:
        """It leaves the cells unread."""
        has_values = column.null_count < len(column)
        if (metadata := field.metadata) and metadata in (UNDECLARED, OF_A_FOLDER):
            return _of_types(*[_WRITTEN] * has_values)
        return Evidence.of_type(field, has_values)

    @staticmethod
    def of_texts(cells: Cells, name: str, values: Any, which: Array) -> Evidence:
        """Given what `cells.texts` gives."""
        own = Evidence.of_column(cells.arrow.field(name), cells.arrow[name])
        if not cells.is_undeclared(name):
            return own._replace(merged=merged_in(values, which))
        written, is_no_number = Written.of(values)
        if cells.arrow.field(name).metadata == OF_A_FOLDER:  # Whoever names a folder of days wants it as a category.
            written = written._replace(has_other_words=bool(written.words))
        is_bad = is_no_number[which] & (which >= 0) if is_no_number.any() else is_no_number
        return own._replace(written=written, misfit=str(cells.no_number(name, is_bad)) if is_bad.any() else "")

    @staticmethod
    def together(parts: Iterable[Evidence]) -> Evidence:
        whole, *others = dict.fromkeys(parts) or [Evidence()]
        for types, written, misfit, merged in others:
            whole = Evidence(
                whole.types | types, whole.written.merged(written), whole.misfit or misfit, whole.merged or merged
            )
        return whole

    @property
    def is_category(self) -> bool:
        """Whole numbers beside text may be codes, but floats would lose their order."""
        has_text = _TEXT in self.types or self.written.has_text or self.types == {_NO_TEXT}
        return _CODES in self.types or (has_text and _FLOATS not in self.types)

    @property
    def has_values(self) -> bool:
        return bool(self.types - {_NO_TEXT})

    @property
    def declares_numbers(self) -> bool:
        return not self.types.isdisjoint([_FLOATS, _NUMBERS])

    @property
    def holds_times(self) -> bool:
        return self._is_only_written and self.written.are_times

    @property
    def has_spoilt_numbers(self) -> bool:
        return bool(self.misfit) and (not self.is_category or (self._is_only_written and self.written.are_numbers))

    @property
    def _is_only_written(self) -> bool:
        return self.types.isdisjoint([_CODES, _TEXT])


@cache
def _of_types(*types: str) -> Evidence:
    """A wide table's columns share these, also in a pickle."""
    return Evidence(frozenset(types))


def evidence_in(cells: Cells, texts: dict[str, tuple[Any, Array]]) -> dict[str, Evidence]:
    """By column. Those that have no `texts` have been read as numbers."""
    found = dict(zip(cells.arrow.column_names, map(Evidence.of_column, cells.arrow.schema, cells.arrow.columns)))
    return found | {name: Evidence.of_texts(cells, name, *own) for name, own in texts.items()}


def with_categories(table: Table, evidence: dict[str, Evidence]) -> Table:
    known = {name for name in table.known_categories if name in evidence and not evidence[name].declares_numbers}
    categories = (name for name in table.features if name in known or evidence[name].is_category)
    return table._replace(categories=tuple(categories))


def refuse_misfits(table: Table, evidence: dict[str, Evidence], url: str) -> None:
    """Given the evidence of all the table's cells."""
    evidence = {name: evidence[name] for name in table.features if name not in table.known_categories}
    with naming(url):
        choice = Choice(table.features if table.left_out is None else None, table.left_out or ())
        choice.refuse({name: "time" for name, own in evidence.items() if own.holds_times})
    if misfit := next((own.misfit for own in evidence.values() if own.has_spoilt_numbers), None):
        raise ValueError(misfit)


def warn_of_merged(name: str, merged: tuple[str, ...]) -> None:
    if merged:
        warnings.warn(f"column {name!r} has both {merged[0]} and {merged[1]}, which count as one value", stacklevel=2)
