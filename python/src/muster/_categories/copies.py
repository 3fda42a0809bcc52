"""Whether a table's equal rows may be copies of one observation, as after oversampling. Those must share a fold.

No rule can be sure: a resampled table is also a fair sample of a small population. See journal/categories.md.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

import numpy

from .._lake.arrays import Array

_SAMPLED_GROUPS = 1 << 14
#: Separate observations that happen to be equal would have a lone dissenter more often than this.
_AGREEING_TO_A_DISSENTER = 4
_LEAST_SHARE_OF_LONE_ROWS = 0.1
#: Groups of even sizes that differ more often are a panel, such as one with a row for each quarter.
_MOST_SHARE_DIFFERING = 0.02
#: Fewer say nothing by their sizes.
_FEWEST_GROUPS = 64
#: A category with more values for each group may be a column of ids.
_SHARE_OF_IDS = 0.8


class Groups(NamedTuple):
    """The groups of equal rows whose hashes are least. They are the same however the table is cut."""

    hashes: Array
    sizes: Array
    #: A row of each group's lowest target, and one of its highest, negated.
    ends: Array
    #: How many of its rows have those.
    counts: Array

    @staticmethod
    def of(hashes: Array, targets: Array) -> Groups:
        ones = numpy.ones((2, len(hashes)), numpy.int64)
        return Groups(hashes, ones[0], numpy.array([[1.0], [-1.0]]) * targets, ones)._least()

    def merged(self, other: Groups) -> Groups:
        return Groups(*map(numpy.hstack, zip(self, other)))._least()

    def in_the_table(self) -> float:
        """An estimate of how many there are."""
        count = len(self.hashes)
        return count if count < _SAMPLED_GROUPS else count * 2.0**64 / float(self.hashes[-1])

    def _least(self) -> Groups:
        order = self.hashes.argsort()
        hashes, starts = (own[: _SAMPLED_GROUPS + 1] for own in numpy.unique(self.hashes[order], return_index=True))
        if len(hashes) > _SAMPLED_GROUPS:
            hashes, starts, order = hashes[:-1], starts[:-1], order[: starts[-1]]
        sizes, ends, counts = (own[..., order] for own in self[1:])
        least = numpy.minimum.reduceat(ends, starts, axis=1)
        counts *= ends == least.repeat(numpy.diff(starts, append=len(order)), axis=1)
        return Groups(hashes, numpy.add.reduceat(sizes, starts), least, numpy.add.reduceat(counts, starts, axis=1))


class Repeats(NamedTuple):
    by_all_features: Groups
    by_numbers: Groups

    @staticmethod
    def together(parts: Iterable[Repeats | None]) -> Repeats | None:
        whole = None
        for part in filter(None, parts):
            whole = Repeats(*map(Groups.merged, whole, part)) if whole else part
        return whole

    def are_copies(self, rows: int, most_values: int) -> bool:
        """They are, if they seldom differ on the target, in a table whose features can tell observations apart.

        No category has more values than `most_values`.
        """
        groups = self.by_all_features
        targets, agree = groups.ends * [[1], [-1]], groups.counts[0] == groups.sizes
        values, counts = numpy.unique(targets, return_counts=True)
        # Rows with the usual target agree by chance, and are those that oversampling leaves alone.
        usual = targets == values[counts.argmax()]
        # The sample may hold none of a very rare class's copies.
        agreeing = (agree & ~usual[0] & (groups.sizes > 1)).sum() + (rows > 1.2 * groups.in_the_table())
        # A copied row can be outvoted by the copies of an equal one, but is never alone in that.
        dissenters = (~agree & (~usual & (groups.counts == 1)).any(axis=0)).sum()
        if agreeing <= _AGREEING_TO_A_DISSENTER * dissenters:
            return False
        # Large groups of separate observations have no lone dissenter either, but they do differ.
        differing = (~agree).sum()
        is_fine = 2 * self.by_numbers.in_the_table() > groups.in_the_table()
        is_fine = bool(is_fine and agreeing > _AGREEING_TO_A_DISSENTER * differing)
        if len(agree) < _FEWEST_GROUPS:
            return is_fine
        if differing < _MOST_SHARE_DIFFERING * len(agree) and not recur_by_chance(groups.sizes, usual[0], 1):
            return True
        # Many rows are lone, or would be had the table been loaded once.
        is_lone = groups.sizes == numpy.gcd.reduce(groups.counts, axis=None)
        is_sparse = groups.sizes[is_lone].sum() >= _LEAST_SHARE_OF_LONE_ROWS * groups.sizes.sum()
        if _is_oversampled(groups, usual, is_lone):
            return True
        if agree.all() and most_values < _SHARE_OF_IDS * groups.in_the_table():
            return bool(is_fine and is_sparse)  # Or else the features may decide the target, as in a list of prices.
        return bool(is_fine or is_sparse)


def _is_oversampled(groups: Groups, usual: Array, is_lone: Array) -> bool:
    """Whether many rows of the usual target are lone, and the other targets' groups are larger."""
    own, others = (groups.counts * usual).max(axis=0)[usual.any(axis=0)], groups.counts[~usual]
    if len(own) < _FEWEST_GROUPS or groups.sizes[is_lone & usual[0]].sum() < _LEAST_SHARE_OF_LONE_ROWS * own.sum():
        return False
    return not len(others) or bool(numpy.median(others) > numpy.median(own))


def recur_by_chance(rows: Array, classes: Array, values: Array | int) -> bool:
    """Given that so many values have so many rows each in those classes.

    Chance gives Poisson's spread or more. Copying treats many rows alike, or leaves the commonest class alone.
    """
    count, total, squares = (numpy.bincount(classes, values * (rows - 1.0) ** power) for power in range(3))
    mean, square = (own[count.argmax()] / count.max() for own in (total, squares))
    return bool(square - mean**2 > mean - min(mean, mean**2) / 2)
