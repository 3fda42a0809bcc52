"""The loops of trees that grow a level at a time, from histograms that shards add up."""

from __future__ import annotations

from numba import uint32

from .compiling import compiled
from .layout import FEATURE, GAP, GAPS_GO_LEFT, LAST_LEFT_BIN, LEFT_CHILD, Array, Rule
from .nodes import best_cut, child_key, may_split, shuffle, unshuffle

#: The columns of a leaf that may yet be split: its number, depth, key, and how many columns it has tried.
NODE, DEPTH, KEY, TRIED = range(4)


@compiled
def add_rows(
    shard: tuple[Array, Array, Array],
    drawn: tuple[Array, Array, Array],
    splits: Array,
    places: Array,
    tried: Array,
    rule: Rule,
    out: Array,
) -> None:
    """Moves each drawn row down to its leaf, and adds it to the leaf's histogram if that has a place."""
    bins, classes, amounts = shard
    rows, draws, nodes = drawn
    last_bin = out.shape[2] - 1
    for index in range(len(rows)):
        row, node = rows[index], uint32(nodes[index])
        while splits[node, FEATURE] >= 0:
            own = bins[row, uint32(splits[node, FEATURE])]
            goes_right = 1 - splits[node, GAPS_GO_LEFT] if own == GAP else own > splits[node, LAST_LEFT_BIN]
            node = uint32(splits[node, LEFT_CHILD] + goes_right)
        nodes[index] = node
    parts = max(1, amounts.shape[1])
    for part in range(parts + rule.counts_draws):
        for index in range(len(rows)):
            if places[uint32(nodes[index])] >= 0:
                row, place = rows[index], uint32(places[uint32(nodes[index])])
                channel = uint32(out.shape[3] - 1 if part == parts else classes[row] if rule.classes else part)
                amount = (amounts[row, part] if part < amounts.shape[1] else 1) * draws[index]
                for k in range(tried.shape[1]):
                    out[place, k, uint32(min(bins[row, tried[place, k]], last_bin)), channel] += amount


@compiled
def choose_columns(leaves: Array, skipped: int, order: Array, tried: Array) -> None:
    """The leaves' next columns, after those of this round that earlier passes have had. The last one may repeat."""
    for place in range(len(leaves)):
        first = leaves[place, TRIED] + skipped
        end = min(first + tried.shape[1], len(order))
        shuffle(order, leaves[place, KEY], 0, end)
        for k in range(tried.shape[1]):
            tried[place, k] = order[min(first + k, end - 1)]
        unshuffle(order, end)


@compiled
def best_splits(
    histograms: Array,
    tried: Array,
    rule: Rule,
    has_gaps: bool,
    room: tuple[Array, Array],
    merits: Array,
    found: Array,
) -> None:
    """Improves on `merits` and `found`, which has each node's split without its child, its left sums, and its own."""
    nodes, tries, size = histograms.shape
    channels, (filled, left) = (found.shape[1] - LEFT_CHILD) // 2, room
    bins = size // channels
    gap = bins - has_gaps
    for node in range(nodes):
        left_sums, whole = found[node, LEFT_CHILD : LEFT_CHILD + channels], found[node, LEFT_CHILD + channels :]
        for channel in range(channels):
            whole[channel] = 0
        for own in range(bins):
            for channel in range(channels):
                whole[channel] += histograms[node, 0, own * channels + channel]
        for k in range(tries if may_split(whole, 0, rule) else 0):
            sums, count = histograms[node, k], 0
            for own in range(bins):
                weight = 0
                for channel in range(max(rule.classes, 1)):
                    weight += sums[own * channels + channel]
                filled[count], count = own, count + (weight > 0)
            merit, last_left, gaps_left = best_cut(
                (sums, channels, gap), filled[:count], whole, left, rule, merits[node]
            )
            if merit > merits[node]:
                merits[node], found[node, FEATURE] = merit, tried[node, k]
                found[node, LAST_LEFT_BIN], found[node, GAPS_GO_LEFT] = last_left, gaps_left
                for channel in range(channels):
                    left_sums[channel] = sums[gap * channels + channel] if has_gaps and gaps_left else 0
                    for own in range(last_left + 1):
                        left_sums[channel] += sums[own * channels + channel]


@compiled
def open_children(children: Array, sums: Array, rule: Rule, are_open: Array) -> None:
    """Turns their parents' keys into their own, and notes which may be split. Siblings come in pairs."""
    for place in range(len(children)):
        children[place, KEY] = child_key(children[place, KEY], place % 2)
        are_open[place] = may_split(sums[place], children[place, DEPTH], rule)
