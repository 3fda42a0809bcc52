"""The columns that are copied beside predictions. Each gets one type in all files, or readers could not join those."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import pyarrow

from .cells import Cells, is_text, kind_of
from .written import OF_A_FOLDER, UNDECLARED

#: Whole numbers that lose nothing as such, unlike 007 and ids of twenty digits.
_WHOLE = r"^(0|-?[1-9][0-9]{0,17})$"
#: A longer whole number is an id or a time, even if a float happens to hold it.
_MOST_DIGITS_OF_A_FLOAT = 15
_TEXT = pyarrow.large_string()


class KeptTypes:
    """The narrowest types that hold all that has been added."""

    def __init__(self) -> None:
        self._fields: dict[str, Any] = {}

    @property
    def schema(self) -> Any:
        return pyarrow.schema(self._fields.values())

    def add(self, fields: Iterable[Any]) -> None:
        for field in map(_decoded, fields):
            self._fields[field.name] = _widest(self._fields.get(field.name, field), field)


def kept_in(cells: Cells, names: Iterable[str], schema: Any = None) -> Any:
    """With the schema's types, or else with their own. A column of numbers that those would change becomes text."""
    fields, columns = [], []
    for name in names:
        own, column = cells.arrow.field(name), cells.arrow[name]
        field = _narrowest(own, column) if schema is None else schema.field(name)
        if (cast := _cast_unchanged(column, field.type)) is None:
            if not {kind_of(_decoded(own)), kind_of(field)} <= {"number", "text"} or is_text(field.type):
                raise ValueError(f"{cells.url}: column {name!r} does not fit other files' type, {field.type}")
            cast = column if is_text(column.type) else column.cast(_TEXT)
            field = pyarrow.field(name, cast.type)
        fields.append(field)
        columns.append(cast)
    return pyarrow.Table.from_arrays(columns, schema=pyarrow.schema(fields))


def _narrowest(field: Any, column: Any) -> Any:
    """That may hold the column."""
    if field.metadata == OF_A_FOLDER:  # Another night's folders may not all be numbers.
        return field.remove_metadata()
    if field.metadata != UNDECLARED:
        return _decoded(field)
    from pyarrow import compute

    if column.null_count == len(column):
        return pyarrow.field(field.name, pyarrow.null())
    are_whole = compute.all(compute.match_substring_regex(column, _WHOLE)).as_py()
    return pyarrow.field(field.name, pyarrow.int64() if are_whole else pyarrow.float64())


def _cast_unchanged(column: Any, kind: Any) -> Any:
    """None if any cell would not come back as it was."""
    if column.null_count == len(column):
        return pyarrow.nulls(len(column), kind)
    if pyarrow.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    try:
        cast = column.cast(kind)  # It fails if a whole number or a time would change.
        if pyarrow.types.is_floating(kind) and is_text(column.type):
            return cast if _are_spellings_of(column, cast) else None
        if pyarrow.types.is_floating(kind) and pyarrow.types.is_decimal(column.type):
            cast = column.cast(_TEXT).cast(kind)
            return cast if cast.cast(_TEXT).cast(column.type).equals(column) else None
        return cast
    except pyarrow.ArrowException:
        return None


def _are_spellings_of(cells: Any, floats: Any) -> bool:
    """Whether each is its float's shortest, as Arrow or Python spells it, and no two merge, as 1 and 1.0 would."""
    from pyarrow import compute

    if not compute.all(compute.is_finite(floats)).as_py():
        return False
    spelt = floats.cast(cells.type)
    differs = compute.not_equal(cells, spelt)
    may_merge = cells.filter(compute.is_in(floats, floats.filter(differs).unique()))
    if len(spellings := may_merge.unique()) > len(spellings.cast(floats.type).unique()):
        return False
    cells, spelt = cells.filter(differs), spelt.filter(differs)
    plain = compute.replace_substring_regex(cells, r"^(-?[0-9]+)\.0$", r"\1")
    others = cells.filter(compute.not_equal(plain, spelt)).unique()
    texts = (each.as_py() for each in others)
    return all(cell in (repr(float(cell)), f"{float(cell):.{_MOST_DIGITS_OF_A_FLOAT}g}") for cell in texts)


def _decoded(field: Any) -> Any:
    kind = field.type.value_type if pyarrow.types.is_dictionary(field.type) else field.type
    return field.with_type(kind).with_nullable(True)


def _widest(field: Any, other: Any) -> Any:
    try:
        schemas = [pyarrow.schema([field]), pyarrow.schema([other])]
        return pyarrow.unify_schemas(schemas, promote_options="permissive").field(0)
    except pyarrow.ArrowException:
        if {kind_of(field), kind_of(other)} <= {"number", "text"}:
            return pyarrow.field(field.name, _TEXT)
        raise ValueError(f"column {field.name!r} holds {other.type}, but {field.type} in another file") from None
