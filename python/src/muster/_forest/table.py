"""A table that fits one worker, and the trees that grow on it."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy

from .binning import Binned, Binning
from .loops.layout import GAP, LEFT_CHILD
from .recipe import Recipe
from .rows import Array, Lots
from .shelf import Parcel
from .staff import Desk

#: Of a worker's memory.
_TABLE_SHARE = 3 / 4
#: Beside its bins, a row has its ticket and amounts, and its share of a growing tree and of the loop's room.
_OTHER_BYTES_OF_A_ROW = 200
#: The bins of a node's rows that are read in one go, if the tree has drawn fewer rows than this.
_FEWEST_GATHERED = 1 << 16
#: Without the copy, each reading costs the same however few columns it takes.
_COLUMNS_OF_A_READING = 4


def has_room(row_count: int, row_bytes: int, memory: float) -> bool:
    return row_count * (row_bytes + _OTHER_BYTES_OF_A_ROW) <= _TABLE_SHARE * memory


class Tree(NamedTuple):
    seed: int
    depth: int
    splits: Array
    #: For each sum of a leaf that is not zero: its place among all the nodes' sums, and its amount.
    leaves: Array
    channels: int

    @property
    def sums(self) -> Array:
        from .loops import cells

        sums = numpy.zeros((len(self.splits), self.channels), numpy.int64)
        sums.put(*self.leaves.T)
        cells.add_up_parents(self.splits[:, LEFT_CHILD].copy(), sums)
        return sums

    def check(self, features: int) -> None:
        """Loops follow a tree's numbers unchecked, so the driver refuses any that lead outside the tree or the row."""
        columns, _, _, lefts = self.splits.T
        is_inside = (numpy.arange(len(lefts)) < lefts) & (lefts < len(lefts) - 1) & (columns < features)
        if not numpy.where(columns < 0, lefts < 0, is_inside).all():
            raise ValueError("a worker's tree names a node or a feature that does not exist")

    def predict(self, binning: Binning, bins: Array, rows: Array) -> Array:
        """For the rows with those numbers."""
        predictions: Array = binning.describe(self.sums)[1].take(leaves_of(self.splits, binning, bins, rows), 0)
        return predictions


def leaves_of(splits: Array, binning: Binning, bins: Array, rows: Array) -> Array:
    from .loops.cells import find_leaves

    leaves = numpy.zeros(len(rows), numpy.int64)
    find_leaves(bins, rows, binning.columns, splits.copy(), leaves)
    return leaves


class Table:
    """Threads may grow trees on it side by side."""

    def __init__(self, recipe: Recipe, binning: Binning, row_count: int, parts: Iterable[Binned], memory: int) -> None:
        from .loops import cells, depth_first

        self._recipe, self._rule = recipe, binning.rule
        has_copy = has_room(row_count, 2 * binning.row_bytes, memory)
        by_row = numpy.empty((row_count, binning.row_bytes), numpy.uint8)
        by_column = numpy.empty((binning.row_bytes, row_count * has_copy), numpy.uint8)
        first, others = 0, []
        for part in parts:
            end = first + len(part.bins)
            by_row[first:end] = part.bins
            cells.transpose(by_row, first, end if has_copy else first, by_column)
            others.append((part.lots, part.classes, part.amounts))
            first = end
        assert first == row_count
        lots, classes, amounts = zip(*others)
        self._lots, self._classes = Lots.together(lots), numpy.concatenate(classes)
        self._cells = depth_first.Cells(
            by_row.ravel(),
            by_column.ravel(),
            row_count,
            binning.row_bytes,
            # Shared arrays are read-only, and each mixture would be compiled by itself.
            binning.offsets.copy(),
            binning.gaps.copy(),
            binning.entries.copy(),
            int(binning.tries),
            numpy.concatenate(amounts),
            binning.middles,
        )

    def grow(self, seed: int, depth: int = 0) -> Tree:
        """Or a subtree, whose root has that key and depth."""
        from .loops import depth_first

        rule = self._rule._replace(max_depth=self._rule.max_depth - depth)
        draws = self._lots.draws(seed) if self._recipe.bootstrap else self._lots.copies
        drawn = int(numpy.count_nonzero(draws))
        items = numpy.empty(drawn + 1, numpy.int64)
        depth_first.list_drawn(draws, self._classes, items)
        # Memory that is never written takes no room, so all may be as large as the worst tree needs.
        most_leaves = min(drawn + 1, 1 << min(rule.max_depth, 32))
        splits = numpy.empty((2 * most_leaves, 4), numpy.int32)
        leaves = numpy.empty((min(most_leaves * rule.channels, (drawn + 1) * self._sums_of_a_row()), 2), numpy.int64)
        room = self._room_for(items[:drawn])
        node_count, sum_count, depth = depth_first.grow(self._cells, room, rule, seed, splits, leaves)
        splits.resize((node_count, 4), refcheck=False)  # A copy of a full tree could take too much room.
        leaves.resize((sum_count, 2), refcheck=False)
        return Tree(seed, depth, splits, leaves, rule.channels)

    def _sums_of_a_row(self) -> int:
        return max(1, int(self._cells.amounts.shape[1])) + self._rule.counts_rows

    def _room_for(self, items: Array) -> Any:
        from .loops.depth_first import Room

        rule, table, drawn = self._rule, self._cells, len(items)
        bins, width = int(table.gaps.max()) + 1, rule.classes or 1 + rule.sum_digits
        gathered = max(_FEWEST_GATHERED, drawn * (1 if len(table.by_column) else _COLUMNS_OF_A_READING))
        return Room(
            items=items,
            spare_items=numpy.empty(drawn + 1, numpy.int64),
            stack=numpy.empty((min(drawn, rule.max_depth) + 2, 5), numpy.int64),
            bins=numpy.empty(gathered, numpy.uint16),
            channels=numpy.empty(drawn, numpy.uint32),
            addends=numpy.empty((1 + rule.counts_rows if rule.classes else width + 1, drawn), numpy.int64),
            histogram=numpy.zeros(bins * (width + rule.counts_rows), numpy.int64),
            marks=numpy.zeros(bins, numpy.uint8),
            coarse_marks=numpy.zeros(max(64, bins // 64), numpy.uint8),
            filled=numpy.empty(bins + 1, numpy.int64),
            sums=numpy.empty(rule.channels, numpy.int64),
            whole=numpy.empty(width + 1, numpy.int64),
            channel_of_class=numpy.empty(width, numpy.uint32),
            left=numpy.empty(width, numpy.int64),
            order=numpy.arange(len(table.entries)),
            tried=numpy.empty(table.tries, numpy.int64),
            last_tried_by=numpy.full(len(table.gaps), -1),
            pairs=numpy.empty(GAP + 2, numpy.int64),
            merits=numpy.empty(GAP + 2),
        )


def grow_tree(desk: Desk, terms: tuple[Recipe, Binning, int, Sequence[Parcel]], seed: int) -> Tree:
    """A task. The terms end with the table's number of rows, and its parts."""
    recipe, binning, row_count, parts = terms
    table = desk.only("table", lambda: Table(recipe, binning, row_count, desk.shelf.get_all(parts), desk.memory))
    return table.grow(seed)
