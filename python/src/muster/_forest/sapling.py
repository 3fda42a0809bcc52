"""A tree that grows by histograms. The driver and each worker keep a copy, and apply the same decisions to it."""

from __future__ import annotations

import numpy

from .binning import FEATURE, LEFT_CHILD, Binned, Binning
from .recipe import Recipe
from .rows import Array, scramble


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
        #: The leaves that may yet be split, in line: each one's number, depth, and how many features it has tried.
        self._open = numpy.zeros((1, 3), numpy.int64)
        self._tried: Array | None = None
        #: By shard: the rows that this tree has drawn, how often, and the node that each has reached.
        self._drawn: dict[int, tuple[Array, Array, Array]] = {}

    def is_growing(self) -> bool:
        return len(self._open) > 0

    def count(self, number: int, shard: Binned) -> Array:
        """The shard's histograms for this pass."""
        from . import kernels

        if number not in self._drawn:
            draws = shard.lots.draws(self.seed) if self._recipe.bootstrap else shard.lots.copies
            rows = numpy.flatnonzero(draws).astype(numpy.uint32)
            self._drawn[number] = rows, draws[rows], numpy.zeros(len(rows), numpy.int32)
        nodes = self._open[: self._nodes_per_pass, 0]
        places = numpy.full(len(self.splits), -1, numpy.int32)
        places[nodes] = numpy.arange(len(nodes))
        tried = self._features_to_try()
        out = numpy.zeros((*tried.shape, *self._binning.shape[1:]), self._binning.dtype)
        rows_of_shard = shard.bins, shard.channels, shard.amounts
        for array in rows_of_shard:
            array.flags.writeable = False  # Some arrive so, and each mixture would be compiled by itself.
        kernels.add_rows(rows_of_shard, self._drawn[number], self.splits, places, tried, out)
        return out

    def forget(self, shard_number: int) -> None:
        self._drawn.pop(shard_number, None)

    def decide(self, totals: Array) -> Array:
        from . import kernels

        binning, least_draws = self._binning, self._recipe.min_samples_leaf
        layout = binning.classes, binning.sum_digits, binning.base
        tried = self._features_to_try()
        return kernels.best_splits(totals, tried, self._best_so_far, layout, binning.has_gaps, least_draws)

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
        left, whole = numpy.split(decisions[:, LEFT_CHILD:], 2, axis=1)
        self.sums[current[:, 0]] = whole
        is_split = decisions[:, FEATURE] >= 0
        parents, depths, _ = current[is_split].T
        children = len(self.splits) + numpy.arange(2 * len(parents))
        self.splits[parents] = numpy.column_stack([decisions[is_split, :LEFT_CHILD], children[::2]])
        self.splits = numpy.pad(self.splits, [(0, len(children)), (0, 0)], constant_values=-1)
        sums = numpy.hstack([left, whole - left])[is_split].reshape(-1, whole.shape[1])
        self.sums = numpy.vstack([self.sums, sums])
        born = numpy.column_stack([children, depths.repeat(2) + 1, numpy.zeros_like(children)])
        self.depth = int(born[:, 1].max(initial=self.depth))
        # As in scikit-learn, a node whose features were all constant tries further ones.
        again = current[~is_split] + [0, 0, self._binning.tries]
        # Nodes' numbers choose their features, so the line's order must not depend on how many nodes a pass holds.
        origins = numpy.concatenate([numpy.flatnonzero(is_split).repeat(2), numpy.flatnonzero(~is_split)])
        following = numpy.vstack([born, again])[origins.argsort(kind="stable")]
        self._open = numpy.vstack([waiting, self._splittable(following)])

    def _splittable(self, leaves: Array) -> Array:
        nodes, depths, tried = leaves.T
        weights, _, impurities = self._binning.describe(self.sums[nodes])
        may_split = (weights > 0) & (impurities > 0) & (tried < len(self._binning.edges))
        may_split &= depths < (self._recipe.max_depth or numpy.inf)
        if self._binning.counts_draws:
            may_split &= self.sums[nodes, -1] >= max(self._recipe.min_samples_split, 2 * self._recipe.min_samples_leaf)
        return leaves.compress(may_split, axis=0)

    def _features_to_try(self) -> Array:
        if self._tried is None:
            nodes, _, tried = self._open[: self._nodes_per_pass].T
            features = len(self._binning.edges)
            starts = scramble((nodes + (self.seed << 32)).astype(numpy.uint64))
            orders = scramble(starts[:, None] + numpy.arange(features, dtype=numpy.uint64)).argsort(axis=1)
            in_pass = numpy.arange(self._features_done, self._binning.tries)[: self._features_per_pass]
            ranks = (tried[:, None] + in_pass) % features
            self._tried = numpy.take_along_axis(orders, ranks, axis=1).astype(numpy.uint32)
        return self._tried
