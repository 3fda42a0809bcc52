"""The tops of a batch of trees. Their captain keeps them, and the shares' holders get outlines to count by."""

from __future__ import annotations

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .._forest.binning import Binned, Binning
from .._forest.loops import histograms, sweeps
from .._forest.loops.histograms import MERIT, ROWS, SUMS
from .._forest.loops.layout import FEATURE, GAP, LEFT_CHILD, Array
from .plan import Plan
from .records import record_of

#: Of one share's histograms in one round: 8 MiB, which the smallest nodes take.
SUMS_OF_A_ROUND = 1 << 20


class Root(NamedTuple):
    """Of a subtree."""

    node: int
    depth: int
    key: int


class Outline(NamedTuple):
    """What a share's holder needs of a top, to find the rows of some of its nodes."""

    seed: int
    splits: Array
    #: By node: its place among those that are wanted, or whether it is above any.
    places: Array

    def sweep_of(self, binning: Binning, share: Binned) -> tuple[Array, tuple[Array, Array, Array], sweeps.Room]:
        """The share's draws, and what else the loops need."""
        draws = share.lots.draws_by_loop(self.seed) if binning.recipe.bootstrap else share.lots.copies
        return draws, (self.splits, self.places, binning.columns), sweeps.Room.of(len(self.splits))


class Top:
    def __init__(self, seed: int) -> None:
        self.seed = seed
        #: By node, in the order of their birth.
        self.splits = [[-1] * 4]
        #: Each leaf's sums.
        self.leaves: dict[int, Array] = {}
        self.subtrees: list[Root] = []

    def outline(self, places: dict[int, int]) -> Outline:
        by_node = [places.get(node, -1) for node in range(len(self.splits))]
        for node in reversed(range(len(by_node))):
            if (left := self.splits[node][LEFT_CHILD]) >= 0 and by_node[left : left + 2] != [-1, -1]:
                by_node[node] = sweeps.ABOVE
        return Outline(self.seed, numpy.array(self.splits, numpy.int32), numpy.array(by_node))


class _Open:
    """A node that is trying columns."""

    def __init__(self, top: Top, root: Root) -> None:
        self.top, self.root = top, root
        #: How many of the entries it has chosen, and those columns of them that have yet to be counted.
        self.chosen = 0
        self.columns: list[int] = []
        self.best: Array | None = None


class Pass(NamedTuple):
    """Some nodes' histograms, in one vector that ends with each node's number of rows."""

    nodes: list[_Open]
    #: Where each node's blocks begin, and the last one's end.
    firsts: Array
    #: A block is a node's histogram of one column. Each has its column, offset in a row, bin of gaps, and first sum.
    blocks: Array
    size: int

    @property
    def windows(self) -> list[slice]:
        """One for each round. There are several only if a single block is too large for one."""
        return [slice(first, first + SUMS_OF_A_ROUND) for first in range(0, self.size, SUMS_OF_A_ROUND)]

    @property
    def census(self) -> Census:
        places: dict[Top, dict[int, int]] = {}
        for place, node in enumerate(self.nodes):
            places.setdefault(node.top, {})[node.root.node] = place
        return Census([top.outline(own) for top, own in places.items()], self.firsts, self.blocks, self.size)


class Census(NamedTuple):
    """A pass, as the shares' holders get it."""

    outlines: list[Outline]
    firsts: Array
    blocks: Array
    size: int

    def sums_in(self, binning: Binning, share: Binned) -> Array:
        sums = numpy.zeros(self.size, numpy.int64)
        for own in self.outlines:
            draws, outline, room = own.sweep_of(binning, share)
            rows = share.bins.T, draws, share.classes, share.amounts
            sweeps.add_rows(rows, outline, (self.firsts, self.blocks), binning.rule, room, sums)
        return sums


class Tops:
    def __init__(self, plan: Plan, seeds: Sequence[int]) -> None:
        self.tops = list(map(Top, seeds))
        self._layout, self._binning = plan.layout, plan.binning
        self._order = numpy.arange(len(plan.binning.entries))
        self._line: deque[_Open] = deque()
        for top in self.tops:
            self._choose_columns(_Open(top, Root(0, 0, top.seed)))

    def next_pass(self) -> Pass | None:
        """The first blocks in line."""
        nodes: list[_Open] = []
        blocks: list[tuple[int, ...]] = []
        binning, firsts, size = self._binning, [0], 0
        for node in self._line:
            for column in node.columns:
                length = (int(binning.gaps[column]) + 1) * binning.rule.channels
                if blocks and size + length + len(nodes) >= SUMS_OF_A_ROUND:
                    break
                blocks.append((column, *binning.columns[column], size))
                size += length
            if taken := len(blocks) - firsts[-1]:
                nodes.append(node)
                firsts.append(len(blocks))
            if taken < len(node.columns):
                break
        return Pass(nodes, numpy.array(firsts), numpy.array(blocks), size + len(nodes)) if nodes else None

    def decide(self, own: Pass, totals: Array) -> Array:
        """For each node: its best split, its number of rows, the merit's bits, its left sums, and its own."""
        rule = self._binning.rule
        found = numpy.full((len(own.nodes), SUMS + 2 * rule.channels), -1, numpy.int64)
        filled = numpy.empty(self._binning.gaps.max() + 2, numpy.int64)
        room = filled, numpy.empty(rule.classes or 1 + rule.sum_digits, numpy.int64)
        lots = numpy.array([node.root.key for node in own.nodes], numpy.int64), self._binning.middles
        histograms.find_splits(totals, (own.firsts, own.blocks), lots, rule, room, found, found.view(numpy.float64))
        return found

    def apply(self, own: Pass, decisions: Array) -> None:
        for node, taken, found in zip(own.nodes, numpy.diff(own.firsts), decisions):
            del node.columns[:taken]
            if node.best is None or found.view(numpy.float64)[MERIT] > node.best.view(numpy.float64)[MERIT]:
                node.best = found
            if not node.columns:
                self._settle(self._line.popleft(), node.best)

    def _choose_columns(self, node: _Open) -> None:
        entries = numpy.empty(min(self._binning.tries, len(self._order) - node.chosen), numpy.int64)
        histograms.choose_entries(self._order, node.root.key, node.chosen, entries)
        node.chosen += len(entries)
        node.columns = list(dict.fromkeys(self._binning.entries[entries].tolist()))
        self._line.append(node)

    def _settle(self, node: _Open, best: Array) -> None:
        top, (number, depth, key), rule = node.top, node.root, self._binning.rule
        left, whole = best[SUMS:].reshape(2, -1).copy()
        is_open = histograms.is_open(whole, depth, rule)  # A root's sums were not known before.
        if is_open and best[FEATURE] >= 0:
            top.splits[number] = [*best[:LEFT_CHILD].tolist(), len(top.splits)]
            for is_right, sums in enumerate([left, whole - left]):
                child = Root(len(top.splits), depth + 1, histograms.key_of_child(key, is_right))
                top.splits.append([-1] * 4)
                if not histograms.is_open(sums, child.depth, rule):
                    top.leaves[child.node] = sums
                elif self._leaves_rounds(int(best[ROWS]), whole, sums, child.depth):
                    top.subtrees.append(child)
                else:
                    self._choose_columns(_Open(top, child))
        elif is_open and node.chosen < len(self._order):
            self._choose_columns(node)  # As in scikit-learn, a node whose columns were all constant tries further ones.
        else:
            top.leaves[number] = whole

    def _weight(self, sums: Array) -> int:
        return int(sums[: self._binning.rule.classes or 1].sum())

    def _leaves_rounds(self, parents_rows: int, parents_sums: Array, sums: Array, depth: int) -> bool:
        """If its rows fit a worker, and writing and reading them weighs less than its histograms would."""
        binning, rule = self._binning, self._binning.rule
        most_rows = rows = parents_rows * self._weight(sums) / self._weight(parents_sums)
        if binning.has_weights:  # A light child may have nearly all the rows.
            most_rows = min(parents_rows, int(sums[-1])) if rule.counts_rows else parents_rows
        if most_rows > self._layout.pack_rows:
            return False
        splits_left = min(2.0 ** min(rule.max_depth - depth, 62) - 1, rows / rule.rows_in_leaf)
        histogram_bytes = 8 * binning.tries * (GAP + 1) * rule.channels
        return bool(splits_left * histogram_bytes * self._layout.shares > 2 * rows * record_of(binning).itemsize)
