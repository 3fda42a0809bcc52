"""The tops of a batch of trees. Each member keeps a copy, and applies the same decisions to it."""

from __future__ import annotations

import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy

from .._forest.binning import Binned, Binning
from .._forest.loops import histograms
from .._forest.loops.cells import find_leaves
from .._forest.loops.histograms import MERIT, ROWS, SUMS
from .._forest.loops.layout import FEATURE, GAP, LEFT_CHILD, Array
from .plan import Plan, record_of

#: Of one share's histograms in one round: 8 MiB, which the smallest nodes take.
SUMS_OF_A_ROUND = 1 << 20
#: Their cache lines are still there when they are counted.
_ROWS_AT_ONCE = 4096
#: A worker's memory over all its trails.
_TRAILS_TO_MEMORY = 8


class Root(NamedTuple):
    """Of a subtree."""

    node: int
    depth: int
    key: int


class _Trail(NamedTuple):
    """How far a share's rows have come down a top. It only saves time, so any member may count any share."""

    bins: weakref.ref[Array]
    draws: Array
    #: One more than each row's node, or 0 if it is not drawn.
    places: Array


class Top:
    def __init__(self, seed: int, trail_bytes: int) -> None:
        self.seed = seed
        #: Of the last share, if it takes no more than those bytes.
        self._trail: _Trail | None = None
        self._trail_bytes = trail_bytes
        #: By node, in the order of their birth.
        self.splits = [[-1] * 4]
        #: Each leaf's sums.
        self.leaves: dict[int, Array] = {}
        self.subtrees: list[Root] = []

    def descend(self, binning: Binning, share: Binned, goals: Sequence[int]) -> Iterator[tuple[Array, Array, Array]]:
        """For some drawn rows at a time: their numbers, the nodes that they reach, and all the share's draws.

        It may leave out those that reach none of the goals.
        """
        splits, trail = numpy.array(self.splits, numpy.int32), self._trail_in(binning, share)
        may_lead_there = numpy.append(False, splits[:, LEFT_CHILD] >= 0)
        may_lead_there[numpy.add(goals, 1)] = True
        for start in range(0, len(trail.draws), _ROWS_AT_ONCE):
            places = trail.places[start : start + _ROWS_AT_ONCE]
            if len(own := numpy.flatnonzero(may_lead_there.take(places))):
                rows, nodes = own + start, places.take(own).astype(numpy.int64) - 1
                find_leaves(share.bins, rows, binning.columns, splits, nodes)
                places[own] = nodes + 1
                yield rows, nodes, trail.draws

    def _trail_in(self, binning: Binning, share: Binned) -> _Trail:
        trail, kind = self._trail, numpy.min_scalar_type(len(self.splits))
        if trail is None or trail.bins() is not share.bins:
            draws = share.lots.draws(self.seed) if binning.recipe.bootstrap else share.lots.copies
            trail = _Trail(weakref.ref(share.bins), draws, draws > 0)
        trail = trail._replace(places=trail.places.astype(kind, copy=False))
        self._trail = trail if trail.draws.nbytes + trail.places.nbytes <= self._trail_bytes else None
        return trail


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


class Tops:
    def __init__(self, plan: Plan, seeds: Sequence[int], memory: int) -> None:
        self.tops = [Top(seed, memory // _TRAILS_TO_MEMORY // len(seeds)) for seed in seeds]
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

    def count(self, own: Pass, share: Binned) -> Array:
        sums, places = numpy.zeros(own.size, numpy.int64), {}
        for place, node in enumerate(own.nodes):
            if node.top not in places:
                places[node.top] = numpy.full(len(node.top.splits), -1)
            places[node.top][node.root.node] = place
        cells, layout = (share.bins, share.classes, share.amounts), (own.firsts, own.blocks)
        for top, by_node in places.items():
            for drawn in top.descend(self._binning, share, numpy.flatnonzero(by_node >= 0).tolist()):
                histograms.add_rows(cells, drawn, by_node, layout, self._binning.rule, sums)
        return sums

    def decide(self, own: Pass, totals: Array) -> Array:
        """For each node: its best split, its number of rows, the merit's bits, its left sums, and its own."""
        rule = self._binning.rule
        found = numpy.full((len(own.nodes), SUMS + 2 * rule.channels), -1, numpy.int64)
        filled = numpy.empty(self._binning.gaps.max() + 2, numpy.int64)
        room = filled, numpy.empty(rule.classes or 1 + rule.sum_digits, numpy.int64)
        histograms.find_splits(totals, (own.firsts, own.blocks), rule, room, found, found.view(numpy.float64))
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
                elif self._leaves_rounds(int(best[ROWS]), self._weight(sums) / self._weight(whole), child.depth):
                    top.subtrees.append(child)
                else:
                    self._choose_columns(_Open(top, child))
        elif is_open and node.chosen < len(self._order):
            self._choose_columns(node)  # As in scikit-learn, a node whose columns were all constant tries further ones.
        else:
            top.leaves[number] = whole

    def _weight(self, sums: Array) -> int:
        return int(sums[: self._binning.rule.classes or 1].sum())

    def _leaves_rounds(self, parents_rows: int, part_of_parent: float, depth: int) -> bool:
        """If its rows surely fit a worker, and writing and reading them weighs less than its histograms would."""
        if parents_rows > self._layout.pack_rows:
            return False
        binning, rule, rows = self._binning, self._binning.rule, parents_rows * part_of_parent
        splits_left = min(2.0 ** min(rule.max_depth - depth, 62) - 1, rows / rule.draws_in_leaf)
        histogram_bytes = 8 * binning.tries * (GAP + 1) * rule.channels
        return bool(splits_left * histogram_bytes * self._layout.shares > 2 * rows * record_of(binning).itemsize)
