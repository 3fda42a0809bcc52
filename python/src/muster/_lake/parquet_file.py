"""A Parquet file, of which only the wanted columns and row groups are fetched."""

from __future__ import annotations

import base64
from collections.abc import Collection, Iterable, Sequence
from typing import Any, Callable

import pyarrow.parquet


class ParquetFile:
    def __init__(self, file: Any, fetch: Callable[[Iterable[tuple[int, int]]], None] | None = None) -> None:
        self._file, self._fetch = file, fetch
        footer = pyarrow.parquet.ParquetFile(file)
        self._metadata, self.schema = footer.metadata, footer.schema_arrow
        self.names: list[str] = self.schema.names
        self.is_empty: bool = not self._metadata.num_rows
        #: The columns that pandas says are its index.
        self.index: list[object] = (self.schema.pandas_metadata or {}).get("index_columns", [])

    def coded_columns(self) -> list[str]:
        """The dictionaries of whole numbers, such as pandas's categories. PyArrow restores only those of text."""
        saved = (self._metadata.metadata or {}).get(b"ARROW:schema")
        fields = pyarrow.ipc.read_schema(pyarrow.py_buffer(base64.b64decode(saved))) if saved else ()
        dictionaries = (field for field in fields if pyarrow.types.is_dictionary(field.type))
        return [field.name for field in dictionaries if pyarrow.types.is_integer(field.type.value_type)]

    def has_values(self, name: str) -> bool:
        """Unless its statistics say that all its cells are null."""
        groups = map(self._metadata.row_group, range(self._metadata.num_row_groups))
        chunks = (group.column(k) for group in groups for k in range(group.num_columns))
        own = (chunk for chunk in chunks if chunk.path_in_schema == name)
        return any(not chunk.statistics or chunk.statistics.null_count != chunk.num_values for chunk in own)

    def spelling_of(self, name: str) -> str:
        return name

    def read(self, names: Sequence[str], texts: Collection[str], share: tuple[int, int]) -> tuple[Any, int]:
        """The row groups of share k of n, and how many rows lie before them. Those named `texts` are no numbers."""
        metadata, (own, count) = self._metadata, share
        groups, numbers, rows_before, passed = [], [], 0, 0
        for number in range(metadata.num_row_groups):
            group = metadata.row_group(number)
            its_share = min(count - 1, (passed + group.num_rows // 2) * count // metadata.num_rows)
            passed += group.num_rows
            if its_share < own:
                rows_before = passed
            elif its_share == own and group.num_rows:
                groups.append(group)
                numbers.append(number)
        if not numbers:  # An older PyArrow refuses to read none.
            return pyarrow.Table.from_batches([], self.schema).select(list(names)), rows_before
        flat = {metadata.schema.column(k).path: k for k in range(metadata.num_columns)}
        if self._fetch:
            self._fetch(_range_of(group.column(flat[name])) for group in groups for name in names if name in flat)
        file = pyarrow.parquet.ParquetFile(
            self._file,
            metadata=metadata,
            read_dictionary=[name for name in texts if name in flat],
            pre_buffer=False,
            page_checksum_verification=True,
        )
        return file.read_row_groups(numbers, list(names), use_threads=False).select(list(names)), rows_before


def _range_of(chunk: Any) -> tuple[int, int]:
    start = min(chunk.data_page_offset, chunk.dictionary_page_offset or chunk.data_page_offset)
    return start, start + chunk.total_compressed_size
