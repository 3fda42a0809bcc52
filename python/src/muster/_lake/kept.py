"""The columns that are copied beside predictions. Each gets one type in all files, or readers could not join those."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import pyarrow

from .cells import Cells, kind_of
from .written import UNDECLARED

#: Cells that lose nothing as numbers, unlike 007 and ids of twenty digits.
_PATTERNS = {
    pyarrow.int64(): r"^(0|-?[1-9][0-9]{0,17})$",
    pyarrow.float64(): r"^-?(0|[1-9][0-9]{0,14})(\.[0-9]+([eE][+-]?[0-9]{1,2})?|[eE][+-][0-9]{1,2})?$",
}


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
    """With the schema's types, or else with their own."""
    if schema is None:
        schema = pyarrow.schema(_own_field(cells.arrow.field(name), cells.arrow[name]) for name in names)
    columns = []
    for field in schema:
        column = cells.arrow[field.name]
        try:
            is_empty = column.null_count == len(column)
            columns.append(pyarrow.nulls(len(column), field.type) if is_empty else column.cast(field.type))
        except pyarrow.ArrowException as error:
            raise ValueError(
                f"{cells.url}: column {field.name!r} does not fit other files' type, {field.type}: {error}"
            ) from None
    return pyarrow.Table.from_arrays(columns, schema=schema)


def _own_field(field: Any, column: Any) -> Any:
    if field.metadata != UNDECLARED:
        return _decoded(field)
    from pyarrow import compute

    if column.null_count == len(column):
        return pyarrow.field(field.name, pyarrow.null())
    for kind, pattern in _PATTERNS.items():
        if compute.all(compute.match_substring_regex(column, pattern)).as_py():
            return pyarrow.field(field.name, kind)
    return field.remove_metadata()


def _decoded(field: Any) -> Any:
    kind = field.type.value_type if pyarrow.types.is_dictionary(field.type) else field.type
    return field.with_type(kind).with_nullable(True)


def _widest(field: Any, other: Any) -> Any:
    try:
        schemas = [pyarrow.schema([field]), pyarrow.schema([other])]
        return pyarrow.unify_schemas(schemas, promote_options="permissive").field(0)
    except pyarrow.ArrowException:
        if {kind_of(field), kind_of(other)} <= {"number", "text"}:
            return pyarrow.field(field.name, pyarrow.large_string())
        raise ValueError(f"column {field.name!r} holds {other.type}, but {field.type} in another file") from None
