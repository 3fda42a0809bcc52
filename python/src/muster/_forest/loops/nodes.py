"""All that decides a node: whether it splits, which columns it tries, and which cut is best.

It depends only on the node's path and on sums of whole amounts, so every order of growing gives the same tree.
"""

from __future__ import annotations

import math
from typing import Any

import numpy
from numba import int32, int64, uint64

from .compiling import compiled, inlined
from .layout import GAP, Array, Rule

#: The share of a mean square that the floats' own rounding can leave in a variance.
_FLOAT_NOISE = 2e-15
#: Every cut has a higher merit.
NO_MERIT = -1.0
#: No node can have so many classes that its entropy is higher.
_MOST_ENTROPY = 20.0


@inlined
def _mixed(key: Any) -> Any:
    key = (uint64(key) + uint64(0x9E3779B97F4A7C15)) * uint64(0xD6E8FEB86659FD93)
    key = (key ^ (key >> uint64(32))) * uint64(0x9E3779B97F4A7C15)
    return key ^ (key >> uint64(32))


@inlined
def child_key(key: int, is_right: int) -> Any:
    """A root's key is its tree's seed."""
    return int64(_mixed(_mixed(key) - uint64(1 + is_right)))


@inlined
def shuffle(order: Array, key: int, first: int, end: int) -> None:
    """Settles those ranks of a node's order, which begins as 0, 1, 2 and has the earlier ranks settled."""
    start = _mixed(key)
    for rank in range(first, end):
        chance = _mixed(start + uint64(rank)) >> uint64(32)
        other = uint64(rank) + (chance * uint64(len(order) - rank) >> uint64(32))
        order[uint64(rank)], order[other] = order[other], order[uint64(rank)]


@inlined
def unshuffle(order: Array, end: int) -> None:
    for rank in range(end):
        own = order[uint64(rank)]
        moved = own if own >= end else rank
        order[uint64(moved)], order[uint64(rank)] = moved, rank


@inlined
def _from_digits(sums: Array, first: int, count: int, base: float) -> float:
    amount = 0.0
    for channel in range(first + count - 1, first, -1):
        amount = (amount + sums[uint64(channel)]) / base
    return amount + float(sums[uint64(first)])


@inlined
def _moments(sums: Array, rule: Rule) -> tuple[float, float]:
    """A regression's mean and variance. The variance is zero if rounding could explain it."""
    weight = max(sums[0], 1)
    mean = _from_digits(sums, 1, rule.sum_digits, rule.base) / weight
    square = _from_digits(sums, 1 + rule.sum_digits, rule.square_digits, rule.base) / weight
    variance = square - mean * mean
    return mean, variance if variance > rule.finest_variance + _FLOAT_NOISE * square else 0.0


@inlined
def may_split(sums: Array, depth: int, rule: Rule) -> bool:
    if depth >= rule.max_depth or (rule.counts_rows and sums[-1] < rule.rows_to_split):
        return False
    if not rule.classes:
        return sums[0] >= 2 * rule.weight_in_leaf and _moments(sums, rule)[1] > 0
    present = weight = 0
    for channel in range(rule.classes):
        present, weight = present + (sums[uint64(channel)] > 0), weight + sums[uint64(channel)]
    return present > 1 and weight >= 2 * rule.weight_in_leaf


@inlined
def _merit(left_sum: float, right_sum: float, left_weight: float, right_weight: float) -> float:
    contrast = left_sum * right_weight - right_sum * left_weight
    return contrast * contrast / (left_weight * right_weight)


@compiled
def _merit_by_entropy(left: Array, whole: Array, left_weight: int, right_weight: int) -> float:
    """The node's weight times that by which its children's entropy falls short of a bound."""
    merit = _MOST_ENTROPY * (left_weight + right_weight)
    for channel in range(len(left)):
        own, rest = left[uint64(channel)], whole[uint64(channel)] - left[uint64(channel)]
        merit += (own * math.log(own / left_weight) if own else 0.0) + (
            rest * math.log(rest / right_weight) if rest else 0.0
        )
    return merit


@inlined
def _placed(filled: Array, found: int, gap: int, gaps_go_left: int, is_left_heavier: bool) -> tuple[int, bool]:
    """The last left bin and the side for gaps, of the cut that follows the filled bin in that place."""
    has_gaps = filled[-1] == gap
    # Midway across the empty bins, as an exact tree cuts midway between values. Or else only gaps go right.
    last_left = (filled[found] + filled[found + 1] - 1) // 2 if found + 1 < len(filled) - has_gaps else gap - 1
    # Where training saw no gap, one goes with most of the weight.
    return last_left, gaps_go_left == 1 if has_gaps else is_left_heavier


@inlined
def _scan(
    sums: Array,
    filled: Array,
    whole: Array,
    left: Array,
    rows: int,
    form: tuple[int, int, int, int, bool],
    rule: Rule,
    best: float,
) -> tuple[float, int, bool]:
    """Adds the filled bins to the left one by one. Gives the first highest merit, its place and if the left is heavier.

    `form` has the number of a bin's sums, that of those that tell a merit, the fewest rows and the least weight of
    a leaf, and whether entropy decides.
    """
    (stride, width, fewest_rows, least_weight, by_entropy), found, is_left_heavier = form, -1, False
    weighs = -1 if rule.classes else 0  # A mask, as a second class adds to the weight and a regression's sum does not.
    first, second, weight, total, digit = left[0], left[1], whole[0] + (whole[1] & weighs), whole[1], 1 / rule.base
    for place in range(len(filled)):
        at = filled[uint64(place)] * stride
        if rule.classes > 2 or by_entropy:
            left_weight = right_weight = 0
            left_squares = right_squares = 0.0
            for channel in range(width):
                own = left[uint64(channel)] + sums[uint64(at + channel)]
                left[uint64(channel)], rest = own, whole[uint64(channel)] - own
                left_weight, left_squares = left_weight + own, left_squares + float(own) * float(own)
                right_weight, right_squares = right_weight + rest, right_squares + float(rest) * float(rest)
            merit = left_squares / left_weight + right_squares / right_weight
            if by_entropy:
                merit = _merit_by_entropy(left, whole, left_weight, right_weight)
        else:
            # Gini's gain for two classes is the squared error's gain for the second one's share.
            first, second = first + sums[uint64(at)], second + sums[uint64(at + 1)]
            left_weight, left_sum, right_sum = first + (second & weighs), float(second), float(total - second)
            right_weight = weight - left_weight
            if width > 2:
                left_rest = right_rest = 0.0
                for channel in range(width - 1, 1, -1):
                    left[uint64(channel)] += sums[uint64(at + channel)]
                    left_rest = (left_rest + left[uint64(channel)]) * digit
                    right_rest = (right_rest + (whole[uint64(channel)] - left[uint64(channel)])) * digit
                left_sum, right_sum = left_sum + left_rest, right_sum + right_rest
            merit = _merit(left_sum, right_sum, float(left_weight), float(right_weight))
        if fewest_rows > 1:
            rows += sums[uint64(at + stride - 1)]
            if min(rows, whole[-1] - rows) < fewest_rows:
                continue
        if merit > best and not (least_weight and min(left_weight, right_weight) < least_weight):
            best, found, is_left_heavier = merit, place, left_weight > right_weight
    return best, found, is_left_heavier


@inlined
def best_cut(
    histogram: tuple[Array, int, int], filled: Array, whole: Array, left: Array, rule: Rule, best: float
) -> tuple[float, int, bool]:
    """One column's cut with the highest merit, if that is above `best`: its merit, last left bin, and side for gaps.

    Of equal cuts the first wins: by the node's order of columns, then with gaps on the right, then by bin.

    `histogram` has the sums bin after bin, how many each bin has, and the bin of gaps. `filled` lists the bins that
    have rows, in ascending order. `left` is room for the channels that tell a merit, which may leave out the classes
    that the node lacks. Those channels come first in `whole` and in a bin, and any count of rows comes last.
    """
    sums, stride, gap = histogram
    last_left, gaps_left, has_gaps = 0, False, filled[-1] == gap
    count = len(filled) - has_gaps
    for gaps_go_left in range(1 + has_gaps):
        for channel in range(len(left)):
            left[uint64(channel)] = sums[uint64(gap * stride + channel)] if gaps_go_left else 0
        rows = sums[uint64(gap * stride + stride - 1)] if gaps_go_left else 0
        cuts = filled[: max(0, count - 1 + has_gaps - gaps_go_left)]
        # The usual form gets a loop of its own, with these numbers built in.
        if stride == 2 and rule.classes <= 2 and not rule.by_entropy and not rule.weight_in_leaf:
            best, found, is_left_heavier = _scan(sums, cuts, whole, left, rows, (2, 2, 1, 0, False), rule, best)
        else:
            form = stride, len(left), rule.rows_in_leaf, rule.weight_in_leaf, rule.by_entropy
            best, found, is_left_heavier = _scan(sums, cuts, whole, left, rows, form, rule, best)
        if found >= 0:
            last_left, gaps_left = _placed(filled, found, gap, gaps_go_left, is_left_heavier)
    return best, last_left, gaps_left


@compiled
def drawn_cut(
    histogram: tuple[Array, int, int],
    filled: Array,
    whole: Array,
    left: Array,
    rule: Rule,
    best: float,
    lot: tuple[int, int, tuple[Array, Array]],
) -> tuple[float, int, bool]:
    """As `best_cut`, of one cut that is drawn evenly between the values of the first and the last filled bin.

    `lot` has the node's key, the column, and the table's `Binning.middles`.
    """
    (sums, stride, gap), (key, column, (all_middles, firsts)) = histogram, lot
    has_gaps, chance = filled[-1] == gap, _mixed(_mixed(~key) + uint64(column))
    count, middles = len(filled) - has_gaps, all_middles[firsts[column] :]
    if len(filled) < 2:
        return best, 0, False
    last_left, gaps_go_left = gap - 1, False  # Unless the values differ, only gaps go right.
    if count > 1:
        last_left, end, gaps_go_left = filled[0], filled[count - 1], has_gaps and chance & uint64(1) > 0
        value = middles[last_left] + (middles[end] - middles[last_left]) * (chance >> uint64(11)) * 2.0**-53
        while end - last_left > 1:
            half = (last_left + end) >> 1
            last_left, end = (half, end) if middles[uint64(half)] <= value else (last_left, half)
    place = 0
    while place + 1 < count and filled[uint64(place + 1)] <= last_left:
        place += 1
    rows = sums[uint64(gap * stride + stride - 1)] if gaps_go_left else 0
    for channel in range(len(left)):
        left[uint64(channel)] = sums[uint64(gap * stride + channel)] if gaps_go_left else 0
    for earlier in range(place):
        at = filled[uint64(earlier)] * stride
        rows += sums[uint64(at + stride - 1)]
        for channel in range(len(left)):
            left[uint64(channel)] += sums[uint64(at + channel)]
    form = stride, len(left), rule.rows_in_leaf, rule.weight_in_leaf, rule.by_entropy
    best, _, is_left_heavier = _scan(sums, filled[place : place + 1], whole, left, rows, form, rule, best)
    return best, last_left, gaps_go_left if has_gaps else is_left_heavier


@inlined
def _as_ordered(merit: float) -> Any:
    """Floats that are not negative sort as their bits do, and only the highest of integers is found in vectors."""
    return numpy.float64(merit).view(numpy.int64)


@inlined
def best_cut_of_pairs(pairs: Array, filled: Array, merits: Array, rule: Rule, best: float) -> tuple[float, int, bool]:
    """As `best_cut` on a narrow column, for two classes whose rows have no weights. It judges several cuts at once.

    A pair counts all draws in its low 32 bits, and the second class's above. There is one for the bins up to each
    filled one. `merits` is room.
    """
    last_left, gaps_left, has_gaps, whole = 0, False, filled[-1] == GAP, pairs[len(filled) - 1]
    weight, total, fewest = float(int32(whole)), float(whole >> 32), float(max(rule.rows_in_leaf, rule.weight_in_leaf))
    for gaps_go_left in range(1 + (has_gaps and len(filled) > 1)):
        gaps = whole - pairs[len(filled) - 2] if gaps_go_left else 0
        count, highest = len(filled) - 1 - gaps_go_left, -1
        for place in range(uint64(count + 7 & -8)):  # Whole vectors spare a loop whose end is hard to foresee.
            left_weight, left_sum = float(int32(pairs[place] + gaps)), float(int32(pairs[place] + gaps >> 32))
            merit = _merit(left_sum, total - left_sum, left_weight, weight - left_weight)
            is_allowed = (left_weight >= fewest) & (weight - left_weight >= fewest) & (int64(place) < count)
            merits[place] = merit = merit if is_allowed else NO_MERIT
            highest = max(highest, _as_ordered(merit))
        if highest > max(-1, _as_ordered(best)):
            found = 0
            while _as_ordered(merits[uint64(found)]) != highest:
                found += 1
            is_left_heavier = 2 * int32(pairs[found] + gaps) > weight
            best, (last_left, gaps_left) = merits[found], _placed(filled, found, GAP, gaps_go_left, is_left_heavier)
    return best, last_left, gaps_left


@compiled
def describe(sums: Array, rule: Rule, weights: Array, predictions: Array, impurities: Array) -> None:
    """Fills in the last three for the nodes with these sums, in the units of the amounts."""
    for node in range(len(sums)):
        weight = 0
        for channel in range(max(rule.classes, 1)):
            weight += sums[node, channel]
        weights[node], impurities[node] = weight, not rule.by_entropy
        for channel in range(rule.classes):
            predictions[node, channel] = share = sums[node, channel] / max(weight, 1)
            impurities[node] -= share * (math.log2(share) if rule.by_entropy and share else share)
        if not rule.classes:
            predictions[node, 0], impurities[node] = _moments(sums[node], rule)
