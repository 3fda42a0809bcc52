"""Whether a table has copied rows. A row that a tree left out is no test for it if the tree drew the row's copy."""

from __future__ import annotations

import math
import warnings
from collections.abc import Iterable
from typing import NamedTuple

import numpy

from .rows import Array, Lots, Rows, part_of

_SAMPLED, _GROUPS = 4096, 8
#: Of the rows: with fewer copies the score hardly changes.
_LEAST_SHARE = 0.05
#: How many equals a row would have if its features were unrelated. With more, equal rows are a matter of course.
_MOST_BY_CHANCE = 0.01
#: Of the sets of equal rows. Separate observations differ in their targets, and copies do not.
_MOST_DISAGREEING = 0.05


class Repeats(NamedTuple):
    """The different rows whose features have the least hashes. They are the same however the table is cut."""

    hashes: Array
    #: Of the rows with each hash: how many there are, and their least and greatest target.
    counts: Array
    lowest: Array
    highest: Array
    #: For each, the hashes of a few groups of its features.
    by_group: Array

    @staticmethod
    def of(rows: Rows) -> Repeats:
        """Rows with no weight are left out."""
        features, counted = rows._replace(targets=numpy.zeros(len(rows.targets))), rows.weights_or_ones() > 0
        hashes, targets = Lots.hashes_of(features)[counted], rows.targets[counted]
        places = numpy.flatnonzero(counted)
        found = Repeats(hashes, numpy.ones(len(hashes), int), targets, targets, places)._least()
        some = part_of(features, found.by_group)
        groups = range(min(_GROUPS, some.features.shape[1]))
        by_group = [Lots.hashes_of(some._replace(features=some.features[:, own::_GROUPS])) for own in groups]
        return found._replace(by_group=numpy.column_stack(by_group))

    @staticmethod
    def together(parts: Iterable[Repeats]) -> Repeats:
        return Repeats(*map(numpy.concatenate, zip(*parts)))._least()

    def warn(self, row_count: int) -> None:
        """Of a whole table."""
        repeated, shares = self.counts > 1, self.counts / self.counts.sum()
        if (share := math.fsum(shares[repeated])) < _LEAST_SHARE:
            return
        kinds = (numpy.unique(own, return_inverse=True)[1] for own in self.by_group.T)
        by_chance = row_count * math.prod(math.fsum(numpy.bincount(own, shares) ** 2) for own in kinds)
        if by_chance < _MOST_BY_CHANCE and (self.lowest != self.highest)[repeated].mean() <= _MOST_DISAGREEING:
            warnings.warn(
                f"about {share:.0%} of the rows have copies in the table, which make the out-of-bag score too good:"
                " give each row once, with sample_weight or class_weight in place of its copies",
                stacklevel=2,
            )

    def _least(self) -> Repeats:
        hashes = numpy.unique(self.hashes)[:_SAMPLED].copy()
        order = numpy.flatnonzero(self.hashes <= hashes.max(initial=0))
        order = order[self.hashes[order].argsort()]
        starts = self.hashes[order].searchsorted(hashes)
        return Repeats(
            hashes,
            numpy.add.reduceat(self.counts[order], starts),
            numpy.minimum.reduceat(self.lowest[order], starts),
            numpy.maximum.reduceat(self.highest[order], starts),
            self.by_group[order[starts]],
        )
