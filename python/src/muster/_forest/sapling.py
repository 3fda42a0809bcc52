"""A tree that grows by histograms. The driver and each worker keep a copy, and apply the same decisions to it."""

from __future__ import annotations

import numpy

from .binning import Binned, Binning
from .loops import histograms
from .loops.histograms import DEPTH, NODE, TRIED
from .loops.layout import FEATURE, LEFT_CHILD
from .loops.nodes import NO_MERIT
from .recipe import Recipe
from .rows import Array


class Sapling:
    def __init__(
        self, recipe: Recipe, binning: Binning, seed: int, nodes_per_pass: int, features_per_pass: int
    ) -> None:
        self.seed = seed
        self._recipe = recipe
        self._binning = binning
        self._nodes_per_pass = nodes_per_pass
        self._features_per_pass = features_per_pass
        #: A node that is too wide for a pass takes several alone: how many features it has been through, and the best.
        self._features_done = 0
        self._best_so_far: Array = numpy.zeros((0, 0), numpy.int64)
        self.splits = numpy.full((1, 4), -1, numpy.int32)
        self.sums = numpy.zeros((1, binning.shape[2]), numpy.int64)
        self.depth = 0
        #: The leaves that may yet be split, in line.
        self._open = numpy.array([[0, 0, seed, 0]], numpy.int64)
        self._tried: Array | None = None
        #: By shard: the rows that this tree has drawn, how often, and the node that each has reached.
        self._drawn: dict[int, tuple[Array, Array, Array]] = {}

    def is_growing(self) -> bool:
        return len(self._open) > 0

    def count(self, number: int, shard: Binned) -> Array:
        """The shard's histograms for this pass."""
        if number not in self._drawn:
            draws = shard.lots.draws(self.seed) if self._recipe.bootstrap else shard.lots.copies
            rows = numpy.flatnonzero(draws).astype(numpy.uint32)
            self._drawn[number] = rows, draws[rows], numpy.zeros(len(rows), numpy.int32)
        nodes = self._open[: self._nodes_per_pass, NODE]
        places = numpy.full(len(self.splits), -1, numpy.int32)
        places[nodes] = numpy.arange(len(nodes))
        tried = self._features_to_try()
        out = numpy.zeros((*tried.shape, *self._binning.shape[1:]), self._binning.dtype)
        rows_of_shard = shard.bins, shard.classes, shard.amounts
        for array in rows_of_shard:
            array.flags.writeable = False  # Some arrive so, and each mixture would be compiled by itself.
        histograms.add_rows(rows_of_shard, self._drawn[number], self.splits, places, tried, self._binning.rule, out)
        return out

    def forget(self, shard_number: int) -> None:
        self._drawn.pop(shard_number, None)

    def decide(self, totals: Array) -> Array:
        """For each node: its split without its child, its left child's sums, its own, and the bits of the merit."""
        rule, (nodes, tries, bins, channels) = self._binning.rule, totals.shape
        if len(self._best_so_far):
            found, merits = self._best_so_far[:, :-1].copy(), self._best_so_far[:, -1].copy().view(float)
        else:
            found, merits = numpy.full((nodes, LEFT_CHILD + 2 * channels), -1, numpy.int64), numpy.full(nodes, NO_MERIT)
        room = numpy.empty(bins, numpy.int64), numpy.empty(rule.classes or 1 + rule.sum_digits, numpy.int64)
        totals, tried = totals.reshape(nodes, tries, -1), self._features_to_try()
        histograms.best_splits(totals, tried, rule, self._binning.has_gaps, room, merits, found)
        return numpy.column_stack([found, merits.view(numpy.int64)])

    def apply(self, decisions: Array) -> None:
        self._tried = None
        self._features_done += self._features_per_pass
        if self._features_done < self._binning.tries:
            self._best_so_far = decisions.copy()
        else:
            self._features_done, self._best_so_far = 0, self._best_so_far[:0]
            self._split(decisions)

    def _split(self, decisions: Array) -> None:
        current, waiting = numpy.split(self._open, [len(decisions)])
        left, whole = numpy.split(decisions[:, LEFT_CHILD:-1], 2, axis=1)
        self.sums[current[:, NODE]] = whole
        is_split = decisions[:, FEATURE] >= 0
        parents, depths, keys, _ = current[is_split].T
        children = len(self.splits) + numpy.arange(2 * len(parents))
        self.splits[parents] = numpy.column_stack([decisions[is_split, :LEFT_CHILD], children[::2]])
        self.splits = numpy.pad(self.splits, [(0, len(children)), (0, 0)], constant_values=-1)
        sums = numpy.hstack([left, whole - left])[is_split].reshape(-1, whole.shape[1])
        self.sums = numpy.vstack([self.sums, sums])
        born = numpy.column_stack([children, depths.repeat(2) + 1, keys.repeat(2), numpy.zeros_like(children)])
        self.depth = int(born[:, DEPTH].max(initial=self.depth))
        are_open: Array = numpy.empty(len(born), bool)
        histograms.open_children(born, numpy.ascontiguousarray(sums), self._binning.rule, are_open)
        # As in scikit-learn, a node whose features were all constant tries further ones.
        again = current[~is_split]
        again[:, TRIED] += self._binning.tries
        # The line's order numbers the nodes, so it must not depend on how many nodes a pass holds.
        order = numpy.concatenate([numpy.flatnonzero(is_split).repeat(2), numpy.flatnonzero(~is_split)]).argsort(
            kind="stable"
        )
        are_open = numpy.append(are_open, again[:, TRIED] < len(self._binning.features))[order]
        self._open = numpy.vstack([waiting, numpy.vstack([born, again])[order][are_open]])

    def _features_to_try(self) -> Array:
        if self._tried is None:
            leaves, order = self._open[: self._nodes_per_pass].copy(), numpy.arange(len(self._binning.features))
            count = min(self._binning.tries - self._features_done, self._features_per_pass)
            self._tried = numpy.empty((len(leaves), count), numpy.uint32)
            histograms.choose_columns(leaves, self._features_done, order, self._tried)
        return self._tried
