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

from .binning import SAMPLE_ROWS, Binned, Binning, Summary
from .columns import Columns, rows_of
from .crew import Crew
from .labels import Labels, classes_of
from .rows import Array, Lots, Rows
from .tables import partitions_among, read_table


class _Survey(NamedTuple):
    features: tuple[str, ...]
    digest: bytes
    labels: Labels | None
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
        _require_unchanged(self.url, _digest(rows), self.digest)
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
        # Twice an equal share, so that only a file of over twice the mean size has to be sampled again.
        wanted = [(url, min(SAMPLE_ROWS, 2 * SAMPLE_ROWS // len(urls) + 1)) for url in located]
        occasion = os.urandom(8)  # The files may have changed since an earlier driver's survey.
        surveys = list(crew.map(_survey, (columns, occasion), wanted[:1]))
        self.features = surveys[0].features
        if left_out := [name for name in unusable if name not in self.features]:
            warnings.warn(
                f"the partitions {left_out} are left out, as not every shard has a number there", stacklevel=2
            )
        columns = columns._replace(features=self.features)
        surveys += crew.map(_survey, (columns, occasion), wanted[1:])
        shares = Summary.shares_of_sample([survey.summary for survey in surveys])
        large = [k for k, share in enumerate(shares) if share > len(surveys[k].summary.sample.targets)]
        for k, survey in zip(large, crew.map(_survey, (columns, occasion), [(located[k], shares[k]) for k in large])):
            _require_unchanged(located[k], survey.digest, surveys[k].digest)
            surveys[k] = survey
        self.classes: Array | None = None
        numbers: list[Any] = [None] * len(urls)
        summaries = [survey.summary for survey in surveys]
        if columns.has_classes:
            labels = [survey.labels for survey in surveys if survey.labels is not None]
            self.classes, numbers = classes_of(labels, located, columns.label)
            summaries = list(map(Summary.renumbered, summaries, numbers))
        self.summary = Summary.together(summaries)
        self.shards = [File(url, k, surveys[k].digest, columns, numbers[k]) for k, url in enumerate(located)]


def _anchored(url: str) -> str:
    """Makes a local path absolute, since a worker's current folder may differ. Hosts and chains stay as they are."""
    *chain, last = url.split("::")
    if fsspec.core.split_protocol(last)[0] in (None, "file", "local"):
        last = fsspec.filesystem("file").unstrip_protocol(last)
    return "::".join([*chain, last])


def _survey(terms: tuple[Columns, bytes], wanted: tuple[str, int]) -> _Survey:
    (columns, _), (url, sample_rows) = terms, wanted
    features, labels, rows = _read(url, columns)
    return _Survey(features, _digest(rows), labels, Summary.of(rows, sample_rows))


def _digest(rows: Rows) -> bytes:
    return b"".join(hashlib.sha256(array.data).digest()[:8] for array in rows if array is not None)


def _require_unchanged(url: str, digest: bytes, surveyed: bytes) -> None:
    if digest != surveyed:
        raise ValueError(f"{url} has changed during the training")


def _read(url: str, columns: Columns) -> tuple[tuple[str, ...], Labels | None, Rows]:
    try:
        text = columns.label if columns.has_classes else None
        return rows_of(read_table(url, columns.special, text, columns.partitions), columns)
    except (ValueError, EOFError, lzma.LZMAError, zlib.error, zipfile.BadZipFile, pyarrow.ArrowException) as error:
        raise ValueError(f"{url}: {error}") from None
    except OSError as error:
        if type(error) not in (OSError, gzip.BadGzipFile) or error.errno is not None:
            raise
        raise ValueError(f"{url}: {error}") from None  # A decompressor's complaint, which names no file.
