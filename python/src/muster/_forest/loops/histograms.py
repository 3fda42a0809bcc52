"""The loops of trees' tops, which grow from histograms that the shares of a table add up.

A pass has some nodes. Its `layout` says where each one's blocks begin, and has the blocks. A block is a node's
histogram of one column: its column, offset in a row, bin of gaps, and first sum. The nodes' numbers of rows come last.
"""

from __future__ import annotations

from .compiling import compiled
from .layout import FEATURE, GAPS_GO_LEFT, LAST_LEFT_BIN, Array, Rule
from .nodes import NO_MERIT, best_cut, child_key, drawn_cut, may_split, shuffle, unshuffle

#: A decision begins as a split does. These follow, and then the left child's sums and the node's own.
ROWS, MERIT, SUMS = range(3, 6)


@compiled
def find_splits(
    totals: Array,
    layout: tuple[Array, Array],
    lots: tuple[Array, tuple[Array, Array]],
    rule: Rule,
    room: tuple[Array, Array],
    found: Array,
    merits: Array,
) -> None:
    """`lots` has the nodes' keys and the bins' middles. `merits` is `found` as floats."""
    (firsts, blocks), (filled, left), channels = layout, room, (found.shape[1] - SUMS) // 2
    for node in range(len(found)):
        left_sums, whole = found[node, SUMS : SUMS + channels], found[node, SUMS + channels :]
        found[node, ROWS], merits[node, MERIT] = totals[node - len(found)], NO_MERIT
        for block in range(firsts[node], firsts[node + 1]):
            gap, sums, count = blocks[block, 2], totals[blocks[block, 3] :], 0
            for channel in range(channels):
                whole[channel] = 0
            for own in range(gap + 1):
                weight = 0
                for channel in range(channels):
                    whole[channel] += sums[own * channels + channel]
                    weight += sums[own * channels + channel] * (channel < max(rule.classes, 1))
                filled[count], count = own, count + (weight > 0)
            if count < 2 or not may_split(whole, 0, rule):
                continue
            best, histogram = merits[node, MERIT], (sums, channels, gap)
            if rule.draws_cuts:
                lot = lots[0][node], blocks[block, 0], lots[1]
                merit, last_left, gaps_left = drawn_cut(histogram, filled[:count], whole, left, rule, best, lot)
            else:
                merit, last_left, gaps_left = best_cut(histogram, filled[:count], whole, left, rule, best)
            if merit > best:
                merits[node, MERIT], found[node, FEATURE] = merit, blocks[block, 0]
                found[node, LAST_LEFT_BIN], found[node, GAPS_GO_LEFT] = last_left, gaps_left
                for channel in range(channels):
                    left_sums[channel] = sums[gap * channels + channel] if gaps_left else 0
                    for own in range(last_left + 1):
                        left_sums[channel] += sums[own * channels + channel]


@compiled
def choose_entries(order: Array, key: int, first: int, out: Array) -> None:
    """From that rank on, in the node's order."""
    shuffle(order, key, 0, first + len(out))
    for rank in range(len(out)):
        out[rank] = order[first + rank]
    unshuffle(order, first + len(out))


@compiled
def is_open(sums: Array, depth: int, rule: Rule) -> bool:
    return may_split(sums, depth, rule)


@compiled
def key_of_child(key: int, is_right: int) -> int:
    own: int = child_key(key, is_right)
    return own
