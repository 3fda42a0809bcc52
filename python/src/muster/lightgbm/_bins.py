"""Bins from the rows of all the ranks. LightGBM itself would bin each feature by one rank's rows alone."""

from __future__ import annotations

import json
import math
import os
import struct
import tempfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

import lightgbm
import numpy
from numpy.typing import NDArray

from . import _samples, _settings
from ._rounds import DivergedError, Rounds
from ._sketches import Sketch, table_like

#: A rank's rows, and their cells or their bytes.
_SIZE = struct.Struct("<qq")
#: Of the sample of all ranks. One of cells may also be as large as any rank's own rows.
_MOST_CELLS, _MOST_TEXT_BYTES = 1 << 24, 64 << 20
#: How many values of a feature the ranks keep between them, for each bin.
_VALUES_FOR_A_BIN = 8
_IN_MEMORY, _IN_TEXT, _GIVEN = "rows in memory", "a file of text", "a binary file or a constructed reference"


class _Sample(NamedTuple):
    #: The numbers of this rank's rows in it.
    rows: NDArray[Any]
    #: How many rows it has from all the ranks, and how many those have.
    size: int
    total: int

    @staticmethod
    def of(sizes: list[tuple[int, int]], most: float, rank: int, params: dict[str, Any]) -> _Sample:
        total = sum(rows for rows, _ in sizes)
        size = min(total, max(1, int(most)), int(_settings.value_of(params, "bin_construct_sample_cnt", 200_000)))
        shares = [-(-size * rows // total) for rows, _ in sizes]
        rows = numpy.random.default_rng(rank).choice(sizes[rank][0], shares[rank], replace=False)
        return _Sample(numpy.sort(rows), sum(shares), total)

    def params(self, params: dict[str, Any]) -> dict[str, Any]:
        """LightGBM drops a feature whose leaves would be too small, and must not take the sample for all the rows."""
        in_leaf = int(_settings.value_of(params, "min_data_in_leaf", 20)) * self.size // self.total
        return _settings.replaced(
            params, min_data_in_leaf=in_leaf, bin_construct_sample_cnt=self.size, enable_bundle=False
        )


def is_constructed(rows: lightgbm.Dataset) -> bool:
    with suppress(lightgbm.basic.LightGBMError):
        rows.num_data()
        return True
    return False


def origin_of(rows: lightgbm.Dataset) -> str:
    """Of its bins. All ranks must have the same."""
    root = _root_of(rows)
    if is_constructed(root) or _samples.is_binary_file(root.data):
        return _GIVEN
    return _IN_TEXT if _samples.is_file(root.data) else _IN_MEMORY


@contextmanager
def shared(rounds: Rounds, params: dict[str, Any], rows: lightgbm.Dataset) -> Iterator[None]:
    """Within it, constructing the rows gives all the ranks the same bins."""
    root, origin = _root_of(rows), origin_of(rows)
    params = {**(root.params or {}), **(params if root is rows else {})}
    if rounds.ranks == 1 or origin == _GIVEN:
        if rounds.ranks > 1:
            _require_like_bins(rounds, root if is_constructed(root) else lightgbm.Dataset(root.data, params=params))
        yield
        return
    reference = (_of_text if origin == _IN_TEXT else _of_cells)(rounds, params, root)
    rounds.between_steps(is_due=True)
    reference.params, reference.categorical_feature = params, root.categorical_feature  # The rows adopt them.
    root.reference = reference
    try:
        yield
    finally:
        root.reference = None


def _root_of(rows: lightgbm.Dataset) -> lightgbm.Dataset:
    return rows if rows.reference is None or is_constructed(rows) else _root_of(rows.reference)


def _require_like_bins(rounds: Rounds, given: lightgbm.Dataset) -> None:
    """Other edges show only in the trees, which the ranks compare at the end."""
    counts = [given.feature_num_bin(feature) for feature in range(given.construct().num_feature())]
    own = struct.pack("<I", zlib.crc32(repr(counts).encode()))
    if rounds.gather(own) != own * rounds.ranks:
        raise DivergedError(
            "the ranks' binary files or references have different bins: give train the rows themselves, or make all of"
            " those from one reference"
        )


def _sizes(rounds: Rounds, rows: int, amount: int) -> list[tuple[int, int]]:
    if not rows:
        raise ValueError(f"rank {rounds.rank} has no rows")
    return list(_SIZE.iter_unpack(rounds.gather(_SIZE.pack(rows, amount))))


def _rows_within(amount: int, sizes: list[tuple[int, int]]) -> float:
    return amount * sum(rows for rows, _ in sizes) / max(1, sum(own for _, own in sizes))


def _of_text(rounds: Rounds, params: dict[str, Any], root: lightgbm.Dataset) -> lightgbm.Dataset:
    lines = _samples.Lines(root.data, _settings.is_true(_settings.value_of(params, "header", False)))
    if len(headers := set(rounds.gather_large(lines.header()))) > 1:
        raise DivergedError("the ranks' files have different headers: all must have the same columns in one order")
    sizes = _sizes(rounds, lines.row_count(), os.path.getsize(lines.path))
    sample = _Sample.of(sizes, _rows_within(_MOST_TEXT_BYTES, sizes), rounds.rank, params)
    parts = rounds.gather_large(zlib.compress(lines.at(sample.rows), 1))
    with tempfile.TemporaryDirectory() as folder:
        (path := Path(folder, "sample")).write_bytes(b"".join([*headers, *map(zlib.decompress, parts)]))
        return _constructed(path, None, root.feature_name, root.categorical_feature, sample.params(params))


def _of_cells(rounds: Rounds, params: dict[str, Any], root: lightgbm.Dataset) -> lightgbm.Dataset:
    parts, names, categorical = _samples.parts_of(root.data), root.feature_name, root.categorical_feature
    sizes = _sizes(rounds, *_samples.size_of(parts))
    sample = _Sample.of(sizes, max(_rows_within(_MOST_CELLS, sizes), max(sizes)[0]), rounds.rank, params)
    labels = _labels_of_categories(rounds, frame := parts[0])
    if labels is not None:
        cells, names, categorical, _ = vars(lightgbm.basic)["_data_from_pandas"](
            frame.iloc[sample.rows], names, categorical, labels
        )
        columns = cells.T
    else:
        columns = _samples.columns_at(parts, sample.rows)
        if names == "auto" and hasattr(frame, "columns"):
            names = list(getattr(frame, "column_names", frame.columns))
    categories, bins = _settings.categories(params, categorical, names), _settings.most_bins(params)
    most = bins * max(1, _VALUES_FOR_A_BIN * len(sample.rows) / sample.size)
    limited = ((cells, math.inf if feature in categories else most) for feature, cells in enumerate(columns))
    own = Sketch.of(limited, rounds.rank / rounds.ranks)
    sketches = list(map(Sketch.from_bytes, rounds.gather_large(own.to_bytes())))
    if len(widths := {len(each.starts) - 1 for each in sketches}) > 1:
        raise DivergedError(f"the ranks have different numbers of features: {sorted(widths)}")
    table = table_like(sketches, sample.size)
    reference = _constructed(table, numpy.zeros(sample.size), names, categorical, sample.params(params))
    reference.pandas_categorical = labels
    return reference


def _labels_of_categories(rounds: Rounds, frame: Any) -> list[list[Any]] | None:
    """For each such column of a pandas frame. Each rank's dtype may have only the labels that its own rows have."""
    dtypes = [own for own in frame.dtypes if hasattr(own, "categories")] if hasattr(frame, "iloc") else []
    own = [dtype.categories.tolist() for dtype in dtypes]
    by_rank = list(map(json.loads, rounds.gather_large(json.dumps(own).encode())))
    if len(set(map(len, by_rank))) > 1:
        raise DivergedError("the ranks must have the same categories, but their columns of the dtype category differ")
    labels = []
    for dtype, lists in zip(dtypes, zip(*by_rank)):
        labels.append(union := list(dict.fromkeys(chain(*lists))))
        if any(each != union for each in lists):
            if dtype.ordered:
                raise DivergedError("the ranks' ordered categories differ: give them one CategoricalDtype")
            union.sort(key=lambda label: (isinstance(label, str), label))
    return labels if hasattr(frame, "iloc") else None


def _constructed(data: Any, label: Any, names: Any, categorical: Any, params: dict[str, Any]) -> lightgbm.Dataset:
    return lightgbm.Dataset(data, label, feature_name=names, categorical_feature=categorical, params=params).construct()
