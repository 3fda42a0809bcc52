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
#: Of the targets' variance, that equal rows may differ by if their features decide the target.
_LITTLE_NOISE = 0.1


class Folding(NamedTuple):
    #: Whether equal rows share a fold. Otherwise folds go by the rows' places.
    by_contents: bool
    #: Whether rows repeat, and those with one value are all equal, also in their targets.
    may_be_ids: bool
    #: Whether a new row will mostly equal an old one and have its target, as in a list of prices.
    is_a_list: bool
    #: Whether the table has no other feature.
    is_alone: bool
    #: Each value's rows, commonest first.
    counts: Array
    #: How many rows are equal to a row on average, if they may be its copies.
    most_copies: float
    #: A common value has more than so many.
    too_few: float
    #: What a row counts for towards a mean, and `too_few` by that measure. Few events tell their own labels.
    worth: float
    too_few_for_a_mean: float


def foldings_of(kept: Sequence[Tally], glimpse: Glimpse, categories: Sequence[int], has_classes: bool) -> list[Folding]:
    """`categories` are the numbers of their features."""
    rows, is_alone = kept[0].rows, glimpse.cells.shape[1] == 1
    different = min(rows, glimpse.different_rows()) if glimpse.sizes.max() > 1 else rows
    differ = glimpse.repeats_differ()
    are_separate = [
        different < rows and (differ or glimpse.repeats_by_chance(feature, own.counts, rows))
        for feature, own in zip(categories, kept)
    ]
    by_contents = [
        not is_separate and (glimpse.has_unique_rows(own.counts, rows) or glimpse.rows_differ_finely(feature))
        for feature, own, is_separate in zip(categories, kept, are_separate)
    ]
    copies = float((glimpse.sizes**2.0).sum() / glimpse.sizes.sum())
    most_common = (different if any(by_contents) else rows) / _ROWS_FOR_A_COMMON_VALUE
    descending, worth = -numpy.sort(-numpy.concatenate([own.counts for own in kept])), worth_of_a_row(glimpse.targets)
    too_few, for_a_mean = (float(descending[int(most_common * share) :][:1].sum()) for share in (1, worth))
    is_quiet = glimpse.noise(has_classes) < _LITTLE_NOISE
    mostly_repeats = 2 * glimpse.sizes[glimpse.sizes > 1].sum() > glimpse.sizes.sum()
    has_copies = is_quiet and not is_alone and _FEWEST_IDS <= _SHARE_OF_IDS * different <= _SHARE_OF_IDS**2 * rows

    def folding_of(own: Tally, is_separate: bool, is_by_contents: bool) -> Folding:
        values = len(own.counts) if own.counts.sum() == rows else own.sample.different_values()
        may_be_ids = has_copies and not (is_by_contents or is_separate) and len(own.counts) > 0
        may_be_ids = may_be_ids and values >= _SHARE_OF_IDS * different
        is_a_list = is_separate and is_quiet and mostly_repeats
        most_copies = copies if is_by_contents else 1
        return Folding(
            is_by_contents, may_be_ids, is_a_list, is_alone, own.counts, most_copies, too_few, worth, for_a_mean
        )

    return list(map(folding_of, kept, are_separate, by_contents))


def worth_of_a_row(targets: Array) -> float:
    """Twice the share of the events, which are the rows that lack the commonest target, and at most 1."""
    events = len(targets) - int(numpy.unique(targets, return_counts=True)[1].max())
    return min(1, 2 * max(1, events) / len(targets))
