"""Whether a table's equal rows are copies of one observation, as after oversampling. Those must share a fold."""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

import numpy

from .._lake.arrays import Array

_SAMPLED_GROUPS = 1 << 14
#: Separate observations that happen to be equal would disagree on their targets more often than this.
_AGREEING_TO_ONE_THAT_DIFFERS = 4
_LEAST_SHARE_OF_LONE_ROWS, _FEWEST_RESAMPLED, _MOST_COPIES_TO_THE_USUAL = 0.2, 16, 10


class Groups(NamedTuple):
    """The groups of equal rows whose hashes are least. They are the same however the table is cut."""

    hashes: Array
    sizes: Array
    lowest_targets: Array
    highest_targets: Array

    @staticmethod
    def of(hashes: Array, targets: Array) -> Groups:
        return Groups(hashes, numpy.ones(len(hashes), numpy.int64), targets, targets)._least()

    def merged(self, other: Groups) -> Groups:
        return Groups(*map(numpy.append, self, other))._least()

    def in_the_table(self) -> float:
        """An estimate of how many there are."""
        count = len(self.hashes)
        return count if count < _SAMPLED_GROUPS else count * 2.0**64 / float(self.hashes[-1])

    def _least(self) -> Groups:
        order = self.hashes.argsort()
        hashes, starts = (own[: _SAMPLED_GROUPS + 1] for own in numpy.unique(self.hashes[order], return_index=True))
        if len(hashes) > _SAMPLED_GROUPS:
            hashes, starts, order = hashes[:-1], starts[:-1], order[: starts[-1]]
        ways = numpy.add, numpy.minimum, numpy.maximum
        return Groups(hashes, *(way.reduceat(own[order], starts) for way, own in zip(ways, self[1:])))


class Repeats(NamedTuple):
    by_all_features: Groups
    by_numbers: Groups

    @staticmethod
    def together(parts: Iterable[Repeats | None]) -> Repeats | None:
        whole = None
        for part in filter(None, parts):
            whole = Repeats(*map(Groups.merged, whole, part)) if whole else part
        return whole

    def are_copies(self, rows: int) -> bool:
        _, sizes, lowest, highest = self.by_all_features
        different = self.by_all_features.in_the_table()
        targets, counts = numpy.unique(lowest, return_counts=True)
        # Rows with the usual target agree by chance. The sample may hold none of a very rare class's copies.
        usual, agree = lowest == targets[counts.argmax()], lowest == highest
        agreeing, lone = (agree & ~usual & (sizes > 1)).sum(), sizes == 1
        # Oversampling leaves no row of the rarer classes lone, though most others are. Equal rows may then also differ.
        if agreeing >= max(_FEWEST_RESAMPLED, _AGREEING_TO_ONE_THAT_DIFFERS * (lone & ~usual).sum()) and (
            2 * (lone & usual).sum() > (agree & usual).sum()
        ):
            return True
        if agreeing + (rows > 1.2 * different) <= _AGREEING_TO_ONE_THAT_DIFFERS * (~agree).sum():
            return False
        # A category that decides the target also makes equal rows that agree, but no number tells those apart.
        return 2 * self.by_numbers.in_the_table() > different or _are_like_resampled(sizes, different / rows)


def _are_like_resampled(sizes: Array, groups_to_a_row: float) -> bool:
    """Many rows are still lone, and the others have about as many copies each. Real values differ far more."""
    repeated = sizes[sizes > 1]
    if (sizes == 1).mean() * groups_to_a_row < _LEAST_SHARE_OF_LONE_ROWS or len(repeated) < _FEWEST_RESAMPLED:
        return False
    return bool(numpy.quantile(repeated, 0.99) <= _MOST_COPIES_TO_THE_USUAL * numpy.median(repeated))
