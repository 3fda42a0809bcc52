"""Which columns are a saved index. On rows that are sorted by their labels, it would give those away."""

from __future__ import annotations

import re
import warnings
from collections.abc import Sequence
from contextlib import suppress

import numpy

from .arrays import Array
from .cells import Cells

# The Java example's `SavedIndex` has the same rule, and indexes.tsv has the examples that both are tested with.
#: No name, or what pandas, Dask, Spark, R or polars call a column that had none, also after another tool's renaming.
_CERTAIN = re.compile(
    r"\s*|x?unnamed[:._ ]*[0-9]+([._][0-9]+|_level_[0-9]+|_[xy])*|x?_*index_level_[0-9]+_*|x?_*null_dask_index_*"
    r"|__natural_order__|\.\.\.[0-9]+|_duplicated_[0-9]+|row[._ ]?names?|monotonically_increasing_id\(\)",
    re.IGNORECASE,
)
#: Those of them that say nothing of what the column holds.
_NAMELESS = re.compile(r"\s*|x?unnamed[:._ ]*[0-9]+|\.\.\.[0-9]+", re.IGNORECASE)
#: What tools call row numbers, though people may call a feature so.
_LIKELY = re.compile(r"(index|idx|level_[0-9]+)([._][0-9]+|_[xy])?|row[._ ]?(id|nr|num|number|index)", re.IGNORECASE)
#: What tools call a first column with no name, and people often call a feature.
_DOUBTFUL = re.compile(r"(?i:row[._ ]?|column0+|_c0|(int64_)?field_[01])|X(\.[0-9]+)?|X1|V1|C1|Column1")
#: Row numbers that repeat have more values than a scale has, and few rows to each unless they ascend.
_MOST_VALUES_OF_A_SCALE, _MOST_ROWS_TO_A_NUMBER = 20, 10


def is_index(name: object) -> bool:
    return isinstance(name, str) and bool(_CERTAIN.fullmatch(name))


def is_nameless(name: str) -> bool:
    return bool(_NAMELESS.fullmatch(name))


def may_be_index(name: object) -> bool:
    return is_index(name) or (isinstance(name, str) and bool(_LIKELY.fullmatch(name) or _DOUBTFUL.fullmatch(name)))


def could_number_rows(values: Array) -> bool:
    """An outer join leaves gaps among row numbers."""
    filled = values[~numpy.isnan(values)]
    return 2 * len(filled) > len(values) and bool(((filled >= 0) & (filled == filled.round())).all())


def are_row_numbers(name: str, column: Array) -> bool:
    """They stay distinct when rows are sorted or filtered, and mostly count on when tables are joined end to end.

    They repeat when rows are oversampled or exploded, which only a likely name tells from a feature's values.
    """
    values = column.astype(float)
    if not could_number_rows(values):
        return False
    values = values[~numpy.isnan(values)]
    steps, distinct = numpy.diff(values), len(numpy.unique(values))
    if distinct == len(values) or numpy.count_nonzero(steps == 1) > 0.9 * len(values):
        return True
    may_repeat = bool(_LIKELY.fullmatch(name)) and distinct > _MOST_VALUES_OF_A_SCALE
    return may_repeat and (distinct * _MOST_ROWS_TO_A_NUMBER >= len(values) or bool((steps >= 0).all()))


def warn_of_row_numbers(names: Sequence[str]) -> None:
    warnings.warn(
        f"the columns {list(names)} are left out, as they look like saved row numbers: features= can keep them",
        stacklevel=2,
    )


def warn_unless_it_counts_rows(name: str, cells: Cells) -> None:
    """Of a column that is left out since it has no name."""
    with suppress(ValueError):  # It holds no numbers.
        numbers = cells.exact_numbers(name).astype(float)
        ascends = could_number_rows(numbers) and (numpy.diff(numbers) >= 0).all() and len(numpy.unique(numbers)) > 2
        if ascends or numpy.isnan(numbers).all() or are_row_numbers("index", numbers):
            return
    warnings.warn(
        f"the column {name!r} is left out, as it has no name, but it holds no row numbers: name it if it is a feature",
        stacklevel=2,
    )
