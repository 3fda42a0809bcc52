"""Shards of rows in Parquet or CSV files."""

from __future__ import annotations

import gzip
import hashlib
import lzma
import os
import warnings
import zipfile
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import fsspec
import pyarrow

from .binning import Binned, Binning
from .columns import Columns, row_numbers_among, rows_of
from .crew import Crew
from .indexes import warn_of_row_numbers
from .labels import Labels, classes_of
from .rows import Array, Lots, Rows
from .summary import Summary
from .survey import EXTREMES, SAMPLE_ROWS, Survey
from .tables import partitions_among, read_table

#: Of each feature, at each end, however small a file's share of the rows.
_FEWEST_EXTREMES = 32


class _Contents(NamedTuple):
    features: tuple[str, ...]
    #: The features that look like saved row numbers in this file.
    row_numbers: set[str]
    digest: bytes
    labels: Labels | None
    summary: Summary


class File(NamedTuple):
    """A shard that has been read and checked."""

    url: str
    number: int
    digest: bytes
    row_count: int
    columns: Columns
    #: The class of each of its own labels, in their order.
    class_numbers: Array | None

    def rows(self) -> Rows:
        _, _, _, rows = _read(self.url, self.columns)
        if _digest(rows) != self.digest:
            raise ValueError(f"{self.url} has changed during the training")
        return rows if self.class_numbers is None else rows._replace(targets=self.class_numbers[rows.targets])

    def binned(self, binning: Binning) -> Binned:
        rows = self.rows()
        return binning.apply(rows, Lots.of(rows, binning.least_weight, self.number))


class Files:
    """Has the workers read and check every shard, so that nobody has to hold them all."""

    def __init__(self, crew: Crew, urls: Sequence[str], columns: Columns) -> None:
        located = list(map(_anchored, urls))
        partitions, unusable = partitions_among(located, columns.special)
        columns = columns._replace(partitions=partitions)
        occasion = os.urandom(8)  # The files may have changed since an earlier call read them.
        contents = list(crew.map_in_bundles(_contents_of, (columns, occasion), located))
        self.features = contents[0].features
        if left_out := [name for name in unusable if name not in self.features]:
            warnings.warn(
                f"the partitions {left_out} are left out, as not every shard has a number there", stacklevel=2
            )
        columns = columns._replace(features=self.features)
        # Those with other columns than the first, or in another order, are read again and judged by its.
        others = [k for k, own in enumerate(contents) if own.features != self.features]
        for k, own in zip(others, crew.map_in_bundles(_contents_of, (columns, occasion), [located[k] for k in others])):
            contents[k] = own
        if skipped := sorted(set.intersection(*(own.row_numbers for own in contents))):
            warn_of_row_numbers(skipped)
            self.features = tuple(name for name in self.features if name not in skipped)
            columns = columns._replace(features=self.features, skipped=tuple(skipped))
            contents = list(crew.map_in_bundles(_contents_of, (columns, occasion), located))
        self.classes: Array | None = None
        numbers: list[Any] = [None] * len(urls)
        summaries = [own.summary for own in contents]
        if columns.has_classes:
            labels = [own.labels for own in contents if own.labels is not None]
            self.classes, numbers = classes_of(labels, located, columns.label)
            summaries = list(map(Summary.renumbered, summaries, numbers))
        self.summary = Summary.together(summaries)
        self.shards = [
            File(url, k, own.digest, own.summary.row_count, columns, numbers[k])
            for k, (url, own) in enumerate(zip(located, contents))
        ]


def survey_of(table: Summary, file: File) -> Survey:
    """For a table that no worker holds.

    The file's contents salt its tickets, so that equal rows are drawn apart, and the files' order cannot matter.
    """
    rows = file.rows()
    tickets = Lots.of(rows, 0, int.from_bytes(file.digest[:8], "little")).tickets
    # Twice its share, since all that a file sends passes through the driver.
    extremes = min(EXTREMES, _FEWEST_EXTREMES + 2 * EXTREMES * len(tickets) // table.row_count)
    return Survey.of(rows, tickets, table, EXTREMES if table.row_count <= SAMPLE_ROWS else extremes)


def _anchored(url: str) -> str:
    """Makes a local path absolute, since a worker's current folder may differ. Hosts and chains stay as they are."""
    *chain, last = url.split("::")
    if fsspec.core.split_protocol(last)[0] in (None, "file", "local"):
        last = fsspec.filesystem("file").unstrip_protocol(last)
    return "::".join([*chain, last])


def _contents_of(terms: tuple[Columns, bytes], url: str) -> _Contents:
    features, row_numbers, labels, rows = _read(url, terms[0])
    return _Contents(features, row_numbers, _digest(rows), labels, Summary.of(rows))


def _digest(rows: Rows) -> bytes:
    return b"".join(hashlib.sha256(array.T.data).digest()[:8] for array in rows if array is not None)


def _read(url: str, columns: Columns) -> tuple[tuple[str, ...], set[str], Labels | None, Rows]:
    try:
        text = columns.label if columns.has_classes else None
        table = read_table(url, columns.special, text, columns.partitions)
        features, labels, rows = rows_of(table, columns)
        return features, row_numbers_among(table, features), labels, rows
    except (ValueError, EOFError, lzma.LZMAError, zlib.error, zipfile.BadZipFile, pyarrow.ArrowException) as error:
        raise ValueError(f"{url}: {error}") from None
    except OSError as error:
        if type(error) not in (OSError, gzip.BadGzipFile) or error.errno is not None:
            raise
        raise ValueError(f"{url}: {error}") from None  # A decompressor's complaint, which names no file.
