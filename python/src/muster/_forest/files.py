"""Shards of rows in Parquet or CSV files."""

from __future__ import annotations

import hashlib
import io
import os
import unicodedata
import warnings
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import fsspec
import numpy
import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

from .binning import SAMPLE_ROWS, Binned, Binning, Summary
from .crew import Crew
from .rows import Array, Lots, Rows


class Columns(NamedTuple):
    label: str
    weight: str | None
    has_classes: bool
    #: None for all the others.
    features: tuple[str, ...] | None = None


class _Survey(NamedTuple):
    features: tuple[str, ...]
    digest: bytes
    labels: Array | None
    summary: Summary


class File(NamedTuple):
    """A shard that has been surveyed."""

    url: str
    number: int
    digest: bytes
    columns: Columns
    #: The class of each of its own labels, in their order.
    class_numbers: Array | None

    def rows(self) -> Rows:
        _, _, rows = _read(self.url, self.columns)
        if _digest(rows) != self.digest:
            raise ValueError(f"{self.url} has changed during the training")
        return rows if self.class_numbers is None else rows._replace(targets=self.class_numbers[rows.targets])

    def binned(self, binning: Binning) -> Binned:
        rows = self.rows()
        return binning.apply(rows, Lots.of(rows, self.number))


class Files:
    """Has the workers read and check every shard, so that nobody has to hold them all."""

    def __init__(self, crew: Crew, urls: Sequence[str], columns: Columns) -> None:
        located = [system.unstrip_protocol(path) for system, path in map(fsspec.url_to_fs, urls)]
        sample_rows = -(-SAMPLE_ROWS // len(urls))
        occasion = os.urandom(8)  # The files may have changed since an earlier driver's survey.
        surveys = list(crew.map(_survey, (columns, sample_rows, occasion), located[:1]))
        self.features = surveys[0].features
        columns = columns._replace(features=self.features)
        surveys += crew.map(_survey, (columns, sample_rows, occasion), located[1:])
        self.classes: Array | None = None
        numbers: list[Any] = [None] * len(urls)
        summaries = [survey.summary for survey in surveys]
        if columns.has_classes:
            labels = _of_one_type([numpy.asarray(survey.labels) for survey in surveys], located)
            self.classes = numpy.unique(numpy.concatenate(labels))
            _warn_of_lookalikes(self.classes)
            numbers = [self.classes.searchsorted(own) for own in labels]
            summaries = list(map(Summary.renumbered, summaries, numbers))
        self.summary = Summary.together(summaries)
        self.shards = [File(url, k, surveys[k].digest, columns, numbers[k]) for k, url in enumerate(located)]


def _of_one_type(labels: list[Array], urls: list[str]) -> list[Array]:
    """A CSV file's labels are numbers only if those of every shard are."""
    for kind in (numpy.int64, numpy.float64):
        with suppress(ValueError, OverflowError):
            typed = [own if _is_parquet(url) else own.astype(kind) for own, url in zip(labels, urls)]
            if all(own.dtype.kind != "U" for own in typed):
                return typed
    return [own.astype(str) for own in labels]


def _warn_of_lookalikes(classes: Array) -> None:
    seen: dict[str, str] = {}
    for label in map(str, classes):
        first = seen.setdefault(unicodedata.normalize("NFKC", label).casefold().rstrip("."), label)
        if first != label:
            warnings.warn(f"the labels {first!a} and {label!a} look alike, but count as two classes", stacklevel=2)
            return


def _survey(terms: tuple[Columns, int, bytes], url: str) -> _Survey:
    columns, sample_rows, _ = terms
    features, labels, rows = _read(url, columns)
    return _Survey(features, _digest(rows), labels, Summary.of(rows, sample_rows))


def _digest(rows: Rows) -> bytes:
    return b"".join(hashlib.sha256(array.data).digest()[:8] for array in rows if array is not None)


def _is_parquet(url: str) -> bool:
    return url.lower().endswith((".parquet", ".parq", ".pq"))


def _read(url: str, columns: Columns) -> tuple[tuple[str, ...], Array | None, Rows]:
    try:
        with fsspec.open(url, "rb", compression="infer", expand=False) as file:
            if _is_parquet(url):
                table = pyarrow.parquet.read_table(file)
                index = (table.schema.pandas_metadata or {}).get("index_columns", [])
                table = table.drop_columns([name for name in index if isinstance(name, str)])
            else:
                table = _read_csv(file, columns)
        return _rows_of(table, columns)
    except (ValueError, pyarrow.ArrowException) as error:
        raise ValueError(f"{url}: {error}") from None


def _read_csv(file: Any, columns: Columns) -> Any:
    file = io.BufferedReader(file, 1 << 16)
    header = file.peek().partition(b"\n")[0]
    separator = max(",;\t", key=lambda each: header.count(each.encode()))
    types = {columns.label: pyarrow.string()} if columns.has_classes else {}
    table = pyarrow.csv.read_csv(
        file,
        parse_options=pyarrow.csv.ParseOptions(delimiter=separator),
        convert_options=pyarrow.csv.ConvertOptions(column_types=types),
    )
    # pandas writes its index as a column with no name, which would give away the labels of sorted rows.
    table = table.select([place for place, name in enumerate(table.column_names) if name])
    if columns.has_classes and (place := table.schema.get_field_index(columns.label)) >= 0:
        table = table.set_column(place, columns.label, pyarrow.compute.utf8_trim_whitespace(table[place]))
    return table


def _rows_of(table: Any, columns: Columns) -> tuple[tuple[str, ...], Array | None, Rows]:
    names = table.column_names
    special = [name for name in (columns.label, columns.weight) if name is not None]
    features = columns.features or tuple(name for name in names if name not in special)
    for name in (*special, *features):
        if names.count(name) != 1:
            raise ValueError(f"it must have one column {name!r}, but its columns are {names}")
    if surplus := set(names) - {*special, *features}:
        raise ValueError(f"it has the columns {sorted(surplus)}, which the first shard lacks")
    if not table.num_rows or not features:
        raise ValueError(f"it has no {'rows' if features else 'features'}")
    cells = numpy.stack([_numbers(table, name, numpy.float32, may_lack=True) for name in features], axis=1)
    weights = None if columns.weight is None else _numbers(table, columns.weight, numpy.float64)
    if weights is not None:
        _refuse_any(weights < 0, str(columns.weight), "is negative")
    if not columns.has_classes:
        return features, None, Rows(cells, _numbers(table, columns.label, numpy.float64), weights)
    column = table[columns.label]
    _refuse_any(column.is_null(nan_is_null=True).to_numpy(), columns.label, "is missing")
    values = column.to_numpy()
    if values.dtype == object:
        values = values.astype(str)
        _refuse_any(values == "", columns.label, "is missing")
    labels, targets = numpy.unique(values, return_inverse=True)
    return features, labels, Rows(cells, targets, weights)


def _numbers(table: Any, name: str, kind: type, may_lack: bool = False) -> Array:
    column = table[name]
    if pyarrow.types.is_string(column.type):  # So that the error is about the bad cell, and not an empty one.
        column = pyarrow.compute.if_else(pyarrow.compute.equal(column, ""), None, column)
    try:
        with numpy.errstate(over="ignore"):
            numbers: Array = column.cast(pyarrow.float64(), safe=False).to_numpy().astype(kind)
    except pyarrow.ArrowException as error:
        raise ValueError(f"column {name!r} must hold numbers: {error}") from None
    _refuse_any(numpy.isinf(numbers), name, "is infinite or too large")
    _refuse_any(numpy.isnan(numbers) & (not may_lack), name, "is missing")
    return numbers


def _refuse_any(is_bad: Array, column: str, what: str) -> None:
    if is_bad.any():
        raise ValueError(f"column {column!r} {what} in row {is_bad.argmax() + 1}")
