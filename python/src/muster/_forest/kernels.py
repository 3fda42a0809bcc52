"""The loops over rows and histograms. Numba takes most of a second to load, so a driver does without them."""

from __future__ import annotations

from typing import Any, Callable, TypeVar, cast

import numba
import numpy
from numba.core.caching import FunctionCache

from .binning import FEATURE, GAP, GAPS_GO_LEFT, LAST_LEFT_BIN, LEFT_CHILD
from .rows import Array

F = TypeVar("F", bound=Callable[..., Any])


class _Cache(FunctionCache):  # type: ignore[misc]
    """Numba neither syncs nor locks its files, so a power cut can empty one, and two writers can mix theirs up."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        try:
            loaded = super().load_overload(sig, target_context)
        except Exception:  # Unpickling damaged bytes can raise anything.
            self.flush()
            return None
        return loaded if loaded is not None and loaded.signature.args == tuple(sig) else None


def _compiled(function: F) -> F:
    kernel = numba.njit(nogil=True)(function)
    kernel._cache = _Cache(function)
    return cast(F, kernel)


@_compiled
def add_rows(
    shard: tuple[Array, Array, Array],
    drawn: tuple[Array, Array, Array],
    splits: Array,
    places: Array,
    tried: Array,
    out: Array,
) -> None:
    """Moves each drawn row down to its leaf, and adds it to the leaf's histogram if that has a place."""
    bins, channels, amounts = shard
    rows, draws, nodes = drawn
    # Unsigned indices spare Numba's checks for negative ones.
    unsigned = numpy.uint32
    last_bin = out.shape[2] - 1
    for index in range(len(rows)):
        row, node = rows[index], unsigned(nodes[index])
        while splits[node, FEATURE] >= 0:
            own = bins[row, unsigned(splits[node, FEATURE])]
            goes_right = 1 - splits[node, GAPS_GO_LEFT] if own == GAP else own > splits[node, LAST_LEFT_BIN]
            node = unsigned(splits[node, LEFT_CHILD] + goes_right)
        nodes[index] = node
    for part in range(channels.shape[1]):
        for index in range(len(rows)):
            if places[unsigned(nodes[index])] >= 0:
                row, place = rows[index], unsigned(places[unsigned(nodes[index])])
                channel, amount = unsigned(channels[row, part]), amounts[row, part] * draws[index]
                for k in range(tried.shape[1]):
                    out[place, k, unsigned(min(bins[row, tried[place, k]], last_bin)), channel] += amount


@_compiled
def _merit(left: Array, whole: Array, layout: tuple[int, int, float], least_draws: int) -> float:
    """The higher, the lower the children's impurity. It is negative if a child would be too small."""
    classes, sum_digits, base = layout
    if least_draws > 1 and min(left[-1], whole[-1] - left[-1]) < least_draws:
        return -1.0
    left_weight = right_weight = left_squares = right_squares = 0.0
    for channel in range(max(classes, 1)):
        left_weight += left[channel]
        right_weight += whole[channel] - left[channel]
        left_squares += float(left[channel]) ** 2
        right_squares += float(whole[channel] - left[channel]) ** 2
    if not left_weight or not right_weight:
        return -1.0
    if classes:
        return left_squares / left_weight + right_squares / right_weight
    left_sum = right_sum = 0.0
    for channel in range(sum_digits, 0, -1):
        left_sum = left_sum / base + left[channel]
        right_sum = right_sum / base + (whole[channel] - left[channel])
    difference = left_sum / left_weight - right_sum / right_weight
    return left_weight * right_weight / (left_weight + right_weight) * difference**2


@_compiled
def _is_filled(histograms: Array, node: int, k: int, own: int, classes: int) -> bool:
    weight = 0
    for channel in range(max(classes, 1)):
        weight += histograms[node, k, own, channel]
    return weight > 0


@_compiled
def best_splits(
    histograms: Array, tried: Array, earlier: Array, layout: tuple[int, int, float], has_gaps: bool, least_draws: int
) -> Array:
    """For each node, its split's first three columns, its left child's sums and its own.

    `earlier` has the same for the features that the nodes tried in earlier passes, or no rows.
    `layout` has the binning's classes, digits of a sum, and base.
    """
    nodes, tries, bins, channels = histograms.shape
    classes = layout[0]
    found = numpy.zeros((nodes, LEFT_CHILD + 2 * channels), numpy.int64)
    left = numpy.zeros(channels, numpy.int64)
    for node in range(nodes):
        best, whole = -1.0, found[node, LEFT_CHILD + channels :]
        found[node, FEATURE] = -1
        for own in range(bins):
            for channel in range(channels):
                whole[channel] += histograms[node, 0, own, channel]
        if len(earlier):
            for column in range(LEFT_CHILD + channels):
                found[node, column] = earlier[node, column]
            best = _merit(found[node, LEFT_CHILD : LEFT_CHILD + channels], whole, layout, least_draws)
        for k in range(tries):
            sides = 2 if has_gaps and histograms[node, k, bins - 1].any() else 1
            for gaps_go_left in range(sides):
                for channel in range(channels):
                    left[channel] = histograms[node, k, bins - 1, channel] * gaps_go_left
                is_after_best = False
                for own in range(bins - has_gaps):
                    if not _is_filled(histograms, node, k, own, classes):
                        continue
                    if is_after_best:  # Midway across the empty bins, as an exact tree cuts midway between values.
                        found[node, LAST_LEFT_BIN] = (found[node, LAST_LEFT_BIN] + own - 1) // 2
                    for channel in range(channels):
                        left[channel] += histograms[node, k, own, channel]
                    merit = _merit(left, whole, layout, least_draws)
                    is_after_best = merit > best
                    if is_after_best:
                        best, balance = merit, 0
                        for channel in range(channels):
                            found[node, LEFT_CHILD + channel] = left[channel]
                        for channel in range(max(classes, 1)):
                            balance += left[channel] - (whole[channel] - left[channel])
                        found[node, FEATURE], found[node, LAST_LEFT_BIN] = tried[node, k], own
                        # Where training saw no gap, one goes with most of the weight.
                        found[node, GAPS_GO_LEFT] = gaps_go_left if sides == 2 else balance > 0
                if is_after_best:  # Only gaps go right.
                    found[node, LAST_LEFT_BIN] = bins - has_gaps - 1
    return found
