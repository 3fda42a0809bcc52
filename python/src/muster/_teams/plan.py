"""How a table and a forest are dealt among teams. None of it changes the model."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .._forest.binning import Binned, Binning
from .._forest.front import Part, rows_between
from .._forest.shelf import Shelf
from .._tasks.teams import MAX_PARTS

#: How many shares a worker holds at most, and its memory over one share.
SHARES_HELD, _SHARES_TO_MEMORY = 3, 8
#: Of a worker's memory, for the subtrees that it grows and those that it fetches meanwhile.
_PACKS_SHARE = 0.4
#: Beside its record: a row's lot in a share, and its room in a growing subtree.
_BYTES_OF_A_LOT, _GROWING_BYTES_OF_A_ROW = 20, 160
#: Only memory makes a share smaller, since each sends whole histograms.
_FEWEST_SHARE_ROWS = 50_000
_TREES_IN_A_BATCH = 32
#: So that members finish together, each gets about so many packs of subtrees in a round.
_PACKS_OF_A_MEMBER = 3


class Layout(NamedTuple):
    teams: int
    #: Of the table. A full team has a member for each.
    shares: int
    #: How many trees' tops a team grows together, and how many trees' rows it moves together.
    batch: int
    group: int
    #: The most rows that a worker fetches and grows at once.
    pack_rows: int

    @staticmethod
    def of(binning: Binning, row_count: int, workers: int, memory: int) -> Layout:
        trees, record = len(binning.recipe.seeds), record_of(binning).itemsize
        most_rows = max(1, memory // _SHARES_TO_MEMORY // (record + _BYTES_OF_A_LOT))
        fewest = math.ceil(row_count / most_rows)
        teams = max(1, min(trees, workers // fewest))
        shares = workers // teams if workers >= fewest else math.ceil(fewest / workers) * workers
        shares = min(shares, max(fewest, row_count // _FEWEST_SHARE_ROWS), row_count, MAX_PARTS)
        batch = min(_TREES_IN_A_BATCH, math.ceil(trees / teams))
        drawn = row_count / shares * binning.recipe.drawn_share
        group = max(1, min(batch, int(1.5 * most_rows / drawn)))
        most_packed = int(memory * _PACKS_SHARE) // (4 * record + _GROWING_BYTES_OF_A_ROW)
        pack_rows = min(most_packed, max(most_packed // 8, int(group * drawn / _PACKS_OF_A_MEMBER)))
        return Layout(teams, shares, batch, group, max(2, pack_rows))


class Plan(NamedTuple):
    layout: Layout
    binning: Binning
    parts: Sequence[Part]

    @property
    def row_count(self) -> int:
        return self.parts[-1].first_row + self.parts[-1].row_count

    def batches_of(self, team: int) -> list[range]:
        """The numbers of its trees."""
        trees = range(team, len(self.binning.recipe.seeds), self.layout.teams)
        return [trees[first:][: self.layout.batch] for first in range(0, len(trees), self.layout.batch)]

    def load(self, shelf: Shelf, share: int) -> Binned:
        first, end = (self.row_count * each // self.layout.shares for each in (share, share + 1))
        return Binned.together(list(rows_between(shelf, self.parts, slice(first, end))))


def record_of(binning: Binning) -> numpy.dtype[numpy.void]:
    """Of a drawn row on its way to a subtree's worker."""
    return numpy.dtype(
        [
            ("bins", numpy.uint8, (binning.row_bytes,)),
            ("draws", numpy.uint8),
            ("class", numpy.min_scalar_type(binning.rule.classes), (min(1, binning.rule.classes),)),
            ("amounts", numpy.int64, (binning.amount_count,)),
        ]
    )
