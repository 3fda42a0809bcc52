"""A Parquet file, of which only the wanted columns and row groups are fetched."""

from __future__ import annotations

import base64
from collections.abc import Collection, Iterable, Sequence
from typing import Any, Callable

import numpy
import pyarrow.parquet

from .arrays import as_array


class ParquetFile:
    def __init__(self, file: Any, fetch: Callable[[Iterable[tuple[int, int]]], None] | None = None) -> None:
        self._file, self._fetch = file, fetch
        # In nanoseconds, Spark's timestamps of the year 9999 would wrap.
        footer = pyarrow.parquet.ParquetFile(file, coerce_int96_timestamp_unit="us")
        self._metadata, self.schema = footer.metadata, footer.schema_arrow
        self.names: list[str] = self.schema.names
        #: Some writers leave the footer's own count at zero.
        self._row_count = sum(self._metadata.row_group(k).num_rows for k in range(self._metadata.num_row_groups))
        self.is_empty: bool = not self._row_count
        #: The columns that pandas says are its index.
        self.index: list[object] = (self.schema.pandas_metadata or {}).get("index_columns", [])
        self._coded = self._coded_columns()
        for name, kind in self._coded.items():
            place = self.names.index(name)
            self.schema = self.schema.set(place, pyarrow.field(name, pyarrow.dictionary(pyarrow.int32(), kind)))

    def _coded_columns(self) -> dict[str, Any]:
        """The types of the dictionaries' values, as in pandas's categories. PyArrow restores only those of text."""
        saved = (self._metadata.metadata or {}).get(b"ARROW:schema")
        schema = pyarrow.ipc.read_schema(pyarrow.py_buffer(base64.b64decode(saved))) if saved else pyarrow.schema([])
        kinds = {
            name: own.value_type for name, own in zip(schema.names, schema.types) if pyarrow.types.is_dictionary(own)
        }
        is_plain = pyarrow.types.is_primitive, pyarrow.types.is_decimal
        return {
            name: kind
            for name, kind in kinds.items()
            if self.names.count(name) == 1 and any(is_so(kind) for is_so in is_plain)
        }

    def leave_uncoded(self, names: Collection[str]) -> None:
        """They are then read as PyArrow and pandas read them, which give a category of durations as bare counts."""
        self._coded = {name: kind for name, kind in self._coded.items() if name not in names}

    def filled_columns(self) -> set[str]:
        """All but those whose statistics say that every cell is null."""
        groups = map(self._metadata.row_group, range(self._metadata.num_row_groups))
        filled: set[str] = set()
        for chunks in (map(group.column, range(group.num_columns)) for group in groups):
            filled.update(
                own.path_in_schema
                for own in chunks
                if not own.statistics or own.statistics.null_count != own.num_values
            )
            if len(filled) == self._metadata.num_columns:
                break
        return filled

    def spelling_of(self, name: str) -> str:
        return name

    def read(self, names: Sequence[str], texts: Collection[str], share: tuple[int, int]) -> tuple[Any, int]:
        """The row groups of share k of n, and how many rows lie before them. Those named `texts` are no numbers."""
        metadata, (own, count) = self._metadata, share
        groups, numbers, rows_before, passed = [], [], 0, 0
        for number in range(metadata.num_row_groups):
            group = metadata.row_group(number)
            its_share = min(count - 1, (passed + group.num_rows // 2) * count // self._row_count)
            passed += group.num_rows
            if its_share < own:
                rows_before = passed
            elif its_share == own and group.num_rows:
                groups.append(group)
                numbers.append(number)
        if not numbers:  # An older PyArrow refuses to read none.
            return pyarrow.Table.from_batches([], self.schema).select(list(names)), rows_before
        columns = list(map(metadata.schema.column, range(metadata.num_columns)))
        flat = {column.path: place for place, column in enumerate(columns)}
        if self._fetch:
            self._fetch(_range_of(group.column(flat[name])) for group in groups for name in names if name in flat)
        table = self._row_groups(numbers, names, [name for name in texts if name in flat], "us")
        for place, name in enumerate(names):
            if name in flat and columns[flat[name]].physical_type == "INT96":
                table = table.set_column(
                    place, name, _finer(table[name], self._row_groups(numbers, [name], [], "ns")[name])
                )
            if name in self._coded:
                table = table.set_column(place, name, table[name].cast(self._coded[name]).dictionary_encode())
        return table, rows_before

    def _row_groups(self, numbers: list[int], names: Sequence[str], texts: list[str], unit_of_int96: str) -> Any:
        file = pyarrow.parquet.ParquetFile(
            self._file,
            metadata=self._metadata,
            read_dictionary=texts,
            pre_buffer=False,
            coerce_int96_timestamp_unit=unit_of_int96,
            page_checksum_verification=True,
        )
        return file.read_row_groups(numbers, list(names), use_threads=False).select(list(names))


def _finer(in_microseconds: Any, in_nanoseconds: Any) -> Any:
    """The second, if it has nanoseconds to show and none of its times has wrapped."""
    coarse, fine = (as_array(column, numpy.int64) for column in (in_microseconds, in_nanoseconds))
    return in_nanoseconds if (fine % 1000).any() and (fine // 1000 == coarse).all() else in_microseconds


def _range_of(chunk: Any) -> tuple[int, int]:
    start = min(chunk.data_page_offset, chunk.dictionary_page_offset or chunk.data_page_offset)
    return start, start + chunk.total_compressed_size
