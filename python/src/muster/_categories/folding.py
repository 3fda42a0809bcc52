"""How a column's rows are dealt into folds.

Equal rows may be copies, which must not teach each other, or separate observations, which must. No rule can be sure,
since a resampled table is also a fair sample of a small population. See journal/categories.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .._lake.arrays import Array
from .glimpse import Glimpse
from .tally import Tally

#: Each common value, of any column, tells the trees about one row's label. So there is at most one for so many rows.
_ROWS_FOR_A_COMMON_VALUE = 12
#: A column with about a value for each different row, and with at least so many, may hold the ids of copied rows.
_SHARE_OF_IDS, _FEWEST_IDS = 0.9, 64


class Folding(NamedTuple):
    #: Whether equal rows share a fold. Otherwise folds go by the rows' places.
    by_contents: bool
    #: Whether rows repeat, and those with one value are all equal.
    may_be_ids: bool
    #: Whether the table has no other feature.
    is_alone: bool
    #: Each value's rows, commonest first.
    counts: Array
    #: How many rows are equal to a row on average, if they may be its copies.
    most_copies: float
    #: A common value has more than so many.
    too_few: float


def foldings_of(kept: Sequence[Tally], glimpse: Glimpse, features: int) -> list[Folding]:
    rows = kept[0].rows
    different = min(rows, glimpse.different_rows()) if glimpse.sizes.max() > 1 else rows
    by_contents = [glimpse.has_unique_rows(own.counts, rows) for own in kept]
    copies = float((glimpse.sizes**2.0).sum() / glimpse.sizes.sum())
    most_common = int((different if any(by_contents) else rows) // _ROWS_FOR_A_COMMON_VALUE)
    too_few = float(-numpy.sort(-numpy.concatenate([own.counts for own in kept]))[most_common:][:1].sum())

    def may_be_ids(own: Tally) -> bool:
        values = len(own.counts) if own.counts.sum() == rows else own.sample.different_values()
        has_copies = features > 1 and len(own.counts) > 0 and different <= _SHARE_OF_IDS * rows
        return has_copies and _FEWEST_IDS <= _SHARE_OF_IDS * different <= values

    return [
        Folding(way, not way and may_be_ids(own), features == 1, own.counts, copies if way else 1, too_few)
        for own, way in zip(kept, by_contents)
    ]
