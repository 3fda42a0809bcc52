"""Which columns are a saved index. On rows that are sorted by their labels, it would give those away."""

from __future__ import annotations

import re
import warnings
from collections.abc import Sequence

import numpy

from .rows import Array

# The Java example's `SavedIndex` has the same rule, and indexes.tsv has the examples that both are tested with.
#: No name, or what pandas, Dask, Spark, R or polars call a column that had none, also after another tool's renaming.
_CERTAIN = re.compile(
    r"\s*|x?unnamed[:._ ]*[0-9]+([._][0-9]+|_level_[0-9]+|_[xy])*|x?_*index_level_[0-9]+_*|x?_*null_dask_index_*"
    r"|__natural_order__|\.\.\.[0-9]+|_duplicated_[0-9]+|row[._ ]?names?",
    re.IGNORECASE,
)
#: What tools call row numbers or a first column with no name, but people may call a feature.
_DOUBTFUL = re.compile(
    r"(?i:(index|idx|level_0)([._][0-9]+|_[xy])?|row[._ ]?(id|nr|num|number|index)?|column0+|_c0|(int64_)?field_[01])"
    r"|X(\.[0-9]+)?|X1|V1|C1|Column1"
)


def is_index(name: object) -> bool:
    return isinstance(name, str) and bool(_CERTAIN.fullmatch(name))


def may_be_index(name: object) -> bool:
    return is_index(name) or (isinstance(name, str) and bool(_DOUBTFUL.fullmatch(name)))


def are_row_numbers(values: Array) -> bool:
    """They stay distinct when rows are sorted or filtered, and mostly count on when tables are joined end to end."""
    if values.dtype.kind not in "iuf" or not ((values >= 0) & (values == values.round())).all():
        return False
    counts_on = numpy.count_nonzero(numpy.diff(values) == 1) > 0.9 * len(values)
    return bool(counts_on) or len(numpy.unique(values)) == len(values)


def warn_of_row_numbers(names: Sequence[str]) -> None:
    warnings.warn(
        f"the columns {list(names)} are left out, as they look like saved row numbers: rename one to train on it",
        stacklevel=2,
    )
