"""One tree, grown depth first on a table of bins, with one histogram of which only the filled bins are visited."""

from __future__ import annotations

from typing import NamedTuple

from numba import int64, uint64
from numba.cpython.unsafe.numbers import trailing_zeros

from .compiling import compiled, inlined, prefetch, take_marks
from .layout import FEATURE, GAP, GAPS_GO_LEFT, LAST_LEFT_BIN, LEFT_CHILD, Array, Rule
from .nodes import NO_MERIT, best_cut, best_cut_of_pairs, child_key, drawn_cut, may_split, shuffle, unshuffle

_LINE_BYTES = 64
#: More than these are cleared by a call of `memset` for each bin.
_FEW_CHANNELS = 8
#: A node with more than this share of the rows reads the copy by columns, where its rows share cache lines.
_DENSE_SHARE = 1 / 32
#: A node whose rows take more is taken to be outside the cache, and fetches a tile of rows ahead.
_CACHED_BYTES, _TILE_ROWS = 256 << 10, 16
#: More fill most bins, so looking at all is quicker.
_MOST_ROWS_THAT_MARK = 200


class Cells(NamedTuple):
    """A table's bins. A column has a byte for each row, or two if its bin of gaps needs them."""

    by_row: Array
    #: The same bytes transposed, or none.
    by_column: Array
    row_count: int
    row_bytes: int
    #: By column: where it begins in a row, and its bin of gaps.
    offsets: Array
    gaps: Array
    #: The columns that nodes choose from, and how many of these entries each tries. A column may have several.
    entries: Array
    tries: int
    #: By row, what each draw adds to the sums. Rows with no amounts add 1 to their class.
    amounts: Array
    middles: tuple[Array, Array]


class Room(NamedTuple):
    """What the loop works in."""

    #: The drawn rows, node after node. Each is its number, class and draws in 32, 24 and 8 bits.
    items: Array
    spare_items: Array
    #: The nodes that wait: each one's number, first item, end, depth and key.
    stack: Array
    #: For the node's items: their bins in some columns, their classes' channels above a byte of draws, and what they
    #: add to a histogram.
    bins: Array
    channels: Array
    addends: Array
    #: All zeros between uses. A mark stands for a filled bin, and a coarse one for 64 bins of a wide column.
    histogram: Array
    marks: Array
    coarse_marks: Array
    filled: Array
    #: The node's sums, those of them that its histograms have, and the channel there of each class.
    sums: Array
    whole: Array
    channel_of_class: Array
    left: Array
    order: Array
    #: The columns that the node tries next, and by column the last node that has tried it.
    tried: Array
    last_tried_by: Array
    #: What `best_cut_of_pairs` needs.
    pairs: Array
    merits: Array


@inlined
def _has_pairs(cells: Cells, rule: Rule) -> bool:
    """Whether a bin's sums fit one number, as those of two classes do whose rows have no weights."""
    return rule.classes == 2 and cells.amounts.shape[1] == 0 and not rule.by_entropy


@inlined
def _add_up_pairs(room: Room, items: Array) -> None:
    total, pairs = 0, room.addends[0]
    for index in range(uint64(len(items))):
        draws = items[index] & 255
        pairs[index] = pair = draws | (draws & -(items[index] >> 8 & 1)) << 32
        total += pair
    room.sums[0], room.sums[1] = (total & 0xFFFFFFFF) - (total >> 32), total >> 32


@inlined
def _count_pairs(room: Room, bins: Array) -> int:
    """Lists the filled bins and their running sums, and says how many there are."""
    histogram, addends, count, total = room.histogram, room.addends[0], 0, 0
    if len(bins) > _MOST_ROWS_THAT_MARK:
        for index in range(uint64(len(bins))):
            histogram[bins[index]] += addends[index]
        for own in range(uint64(GAP + 1)):
            pair, histogram[own] = histogram[own], 0
            total += pair
            room.filled[uint64(count)], room.pairs[uint64(count)] = own, total
            count += pair != 0
        return count
    for index in range(uint64(len(bins))):
        histogram[bins[index]] += addends[index]
        room.marks[bins[index]] = 1
    for first in range(0, GAP, 64):
        bits = take_marks(room.marks, first)
        while bits:
            own = uint64(first) + trailing_zeros(bits)
            total, histogram[own] = total + histogram[own], 0
            room.filled[uint64(count)], room.pairs[uint64(count)] = own, total
            bits, count = bits & (bits - uint64(1)), count + 1
    return count


@inlined
def _add_up(cells: Cells, room: Room, items: Array, rule: Rule) -> None:
    """Finds the node's sums and its items' addends."""
    sums, addends, amounts = room.sums, room.addends, cells.amounts
    for channel in range(len(sums)):
        sums[uint64(channel)] = 0
    if _has_pairs(cells, rule):
        _add_up_pairs(room, items)
    elif rule.classes:
        for index in range(len(items)):
            item = items[uint64(index)]
            weight = item & 255
            if amounts.shape[1]:
                addends[0, uint64(index)] = weight = weight * amounts[uint64(item >> 32), 0]
            sums[uint64(item >> 8 & 0xFFFFFF)] += weight
    else:
        for channel in range(amounts.shape[1]):
            total, kept = 0, addends[min(channel, len(addends) - 1)]  # Squares are not needed again.
            for index in range(len(items)):
                item = items[uint64(index)]
                kept[uint64(index)] = amount = (item & 255) * amounts[uint64(item >> 32), uint64(channel)]
                total += amount
            sums[channel] = total
    if rule.counts_rows:
        kept = addends[1 if rule.classes else 1 + rule.sum_digits]
        for index in range(len(items)):
            kept[uint64(index)] = 1
        sums[-1] = len(items)


@inlined
def _choose_channels(room: Room, items: Array, rule: Rule) -> int:
    """Gives the classes that the node has the first channels, and says how many channels tell a merit."""
    width = 0
    for channel in range(rule.classes or 1 + rule.sum_digits):
        room.channel_of_class[channel], room.whole[width] = width, room.sums[channel]
        width += not rule.classes or room.sums[channel] > 0
    room.whole[-1] = room.sums[-1]
    for index in range(len(items) if rule.classes else 0):
        item = items[uint64(index)]
        room.channels[uint64(index)] = room.channel_of_class[uint64(item >> 8 & 0xFFFFFF)] << 8 | item & 255
    return width


@inlined
def _gather(cells: Cells, items: Array, columns: Array, out: Array) -> None:
    """Copies the items' bins, column after column."""
    size = len(items)
    has_few_lines = cells.row_bytes <= _LINE_BYTES * cells.tries
    by_column = len(cells.by_column) > 0 and (size > cells.row_count * _DENSE_SHARE or not has_few_lines)
    source = cells.by_column if by_column else cells.by_row
    row_step, byte_step = (1, cells.row_count) if by_column else (cells.row_bytes, 1)
    fetches_ahead = not by_column and has_few_lines and size * cells.row_bytes > _CACHED_BYTES
    tile = _TILE_ROWS if fetches_ahead else size
    for first in range(0, size, tile):
        end = min(first + tile, size)
        for index in range(end, min(end + tile, size)):
            start = (items[uint64(index)] >> 32) * row_step
            for byte in range(0, row_step, _LINE_BYTES):
                prefetch(source, start + byte)
            prefetch(source, start + row_step - 1)
        for rank in range(len(columns)):
            column, at = uint64(columns[uint64(rank)]), rank * size
            start = cells.offsets[column] * byte_step
            for index in range(first, end):
                out[uint64(at + index)] = source[uint64(start + (items[uint64(index)] >> 32) * row_step)]
            for index in range(first, end if cells.gaps[column] > GAP else first):
                high = source[uint64(start + byte_step + (items[uint64(index)] >> 32) * row_step)]
                out[uint64(at + index)] |= high << 8


@inlined
def _count(room: Room, bins: Array, stride: int, only_draws: bool, rule: Rule) -> None:
    histogram, marks, addends = room.histogram, room.marks, room.addends
    if only_draws:
        for index in range(len(bins)):
            own, channel = bins[uint64(index)], room.channels[uint64(index)]
            marks[own] = 1
            histogram[uint64(own * stride + (channel >> 8))] += channel & 255
    elif rule.classes:
        for index in range(len(bins)):
            own = bins[uint64(index)]
            marks[own] = 1
            histogram[uint64(own * stride + (room.channels[uint64(index)] >> 8))] += addends[0, uint64(index)]
    else:
        for index in range(len(bins)):
            own = bins[uint64(index)]
            marks[own] = 1
            histogram[uint64(own * stride)] += addends[0, uint64(index)]
            histogram[uint64(own * stride + 1)] += addends[1, uint64(index)]
    done, parts = (1, 1 + rule.counts_rows) if rule.classes else (2, stride)
    for part in range(done, parts):
        for index in range(len(bins)):
            histogram[uint64(bins[uint64(index)] * stride + stride - parts + part)] += addends[part, uint64(index)]


@inlined
def _list_filled(room: Room, bins: Array, gap: int) -> int:
    """Lists the marked bins, clears the marks, and says how many there were."""
    for index in range(len(bins) if gap > GAP else 0):
        room.coarse_marks[bins[uint64(index)] >> 6] = 1
    count = 0
    for first_word in range(0, gap // 64 + 1, 64):
        words = take_marks(room.coarse_marks, first_word) if gap > GAP else uint64(15)
        while words:
            first = 64 * (first_word + int64(trailing_zeros(words)))
            bits, words = take_marks(room.marks, first), words & (words - uint64(1))
            while bits:
                room.filled[uint64(count)] = first + int64(trailing_zeros(bits))
                bits, count = bits & (bits - uint64(1)), count + 1
    return count


@inlined
def _clear(histogram: Array, filled: Array, stride: int) -> None:
    if stride == 2:
        for place in range(len(filled)):
            at = 2 * filled[uint64(place)]
            histogram[uint64(at)] = histogram[uint64(at + 1)] = 0
    elif stride <= _FEW_CHANNELS:
        for channel in range(stride):
            for place in range(len(filled)):
                histogram[uint64(filled[uint64(place)] * stride + channel)] = 0
    else:
        for place in range(len(filled)):
            for channel in range(stride):
                histogram[uint64(filled[uint64(place)] * stride + channel)] = 0


@inlined
def _part(room: Room, items: Array, bins: Array, last_left: int, gap_on_left: int) -> int:
    """Moves the left child's items first, and counts them. Both sides keep the table's order, and nothing branches."""
    lefts = rights = 0
    for index in range(len(items)):
        own, item = bins[uint64(index)], items[uint64(index)]
        goes_right = int64((own > last_left) & (own != gap_on_left))
        items[uint64(lefts)] = room.spare_items[uint64(rights)] = item
        lefts, rights = lefts + 1 - goes_right, rights + goes_right
    for index in range(rights):
        items[uint64(lefts + index)] = room.spare_items[uint64(index)]
    return lefts


@inlined
def _leaves_enough_rows(bins: Array, last_left: int, gap_on_left: int, rule: Rule) -> bool:
    if rule.rows_in_leaf == 1:
        return True
    rights = 0
    for index in range(uint64(len(bins))):
        rights += (bins[index] > last_left) & (bins[index] != gap_on_left)
    return min(rights, len(bins) - rights) >= rule.rows_in_leaf


@inlined
def _split(cells: Cells, room: Room, items: Array, node: int, key: int, rule: Rule, split: Array) -> int:
    """Finds the best split, if there is one, and parts the items by it. Says how many go left."""
    size, width = len(items), 0
    at_once = cells.tries if size * cells.tries <= len(room.bins) else len(room.bins) // size
    best, done, kept_at = NO_MERIT, 0, -1
    # As in scikit-learn, a node whose columns were all constant tries further ones.
    while done < len(room.order) and (best == NO_MERIT or (done % cells.tries and size > 2)):
        # Two rows part alike on every column that parts them, so the first such column wins.
        end = min(done + (at_once if size > 2 else 1), done - done % cells.tries + cells.tries, len(room.order))
        shuffle(room.order, key, done, end)
        count, kept_at = 0, -1
        for rank in range(done, end):
            room.tried[uint64(count)] = column = cells.entries[uint64(room.order[uint64(rank)])]
            count += room.last_tried_by[uint64(column)] != node
            room.last_tried_by[uint64(column)] = node
        _gather(cells, items, room.tried[:count], room.bins)
        for rank in range(count):
            bins, gap = room.bins[rank * size : rank * size + size], cells.gaps[room.tried[rank]]
            is_judged, merit, last_left, gaps_left = False, NO_MERIT, 0, False
            if gap == GAP and _has_pairs(cells, rule) and not rule.draws_cuts:
                filled = room.filled[: _count_pairs(room, bins)]
                merit, last_left, gaps_left = best_cut_of_pairs(room.pairs, filled, room.merits, rule, best)
                # Pairs count draws, which are more than the rows. So their best cut may leave a side too few rows.
                is_judged = merit <= best or _leaves_enough_rows(bins, last_left, GAP if gaps_left else -1, rule)
            if not is_judged:
                width = width or _choose_channels(room, items, rule)
                stride = width + rule.counts_rows
                _count(room, bins, stride, cells.amounts.shape[1] == 0, rule)
                filled = room.filled[: _list_filled(room, bins, gap)]
                histogram, left = (room.histogram, stride, gap), room.left[:width]
                if rule.draws_cuts:
                    lot = key, room.tried[rank], cells.middles
                    merit, last_left, gaps_left = drawn_cut(histogram, filled, room.whole, left, rule, best, lot)
                else:
                    merit, last_left, gaps_left = best_cut(histogram, filled, room.whole, left, rule, best)
                _clear(room.histogram, filled, stride)
            if merit > best:
                best, kept_at = merit, rank * size
                split[FEATURE], split[LAST_LEFT_BIN], split[GAPS_GO_LEFT] = room.tried[rank], last_left, gaps_left
        done = end
    unshuffle(room.order, done)
    if best == NO_MERIT:
        return 0
    if kept_at < 0:
        room.tried[0], kept_at = split[FEATURE], 0
        _gather(cells, items, room.tried[:1], room.bins)
    gap_on_left = cells.gaps[split[FEATURE]] if split[GAPS_GO_LEFT] else -1
    return _part(room, items, room.bins[kept_at:], split[LAST_LEFT_BIN], gap_on_left)


@inlined
def _push(stack: Array, height: int, waiting: tuple[int, int, int, int, int]) -> None:
    stack[height, 0], stack[height, 1], stack[height, 2], stack[height, 3], stack[height, 4] = waiting


@compiled
def grow(cells: Cells, room: Room, rule: Rule, seed: int, splits: Array, leaves: Array) -> tuple[int, int, int]:
    """Fills in the nodes' splits, and for each sum of a leaf that is not zero, its place among all sums and its amount.

    Returns how many there are of each, and the tree's depth.
    """
    stack, height, node_count, sum_count, deepest = room.stack, 1, 1, 0, 0
    _push(stack, 0, (0, 0, len(room.items), 0, seed))
    while height:
        height -= 1
        node, first, end = stack[height, 0], stack[height, 1], stack[height, 2]
        depth, key, items, split = stack[height, 3], stack[height, 4], room.items[first:end], splits[node]
        split[FEATURE] = split[LAST_LEFT_BIN] = split[GAPS_GO_LEFT] = split[LEFT_CHILD] = -1
        deepest = max(deepest, depth)
        _add_up(cells, room, items, rule)
        is_open = len(items) > 1 and may_split(room.sums, depth, rule)
        if lefts := _split(cells, room, items, node, key, rule, split) if is_open else 0:
            split[LEFT_CHILD] = node_count
            _push(stack, height, (node_count + 1, first + lefts, end, depth + 1, child_key(key, 1)))
            _push(stack, height + 1, (node_count, first, first + lefts, depth + 1, child_key(key, 0)))
            height, node_count = height + 2, node_count + 2
        else:
            for channel in range(len(room.sums)):
                if room.sums[channel]:
                    leaves[sum_count, 0], leaves[sum_count, 1] = node * len(room.sums) + channel, room.sums[channel]
                    sum_count += 1
    return node_count, sum_count, deepest


@compiled
def list_drawn(draws: Array, classes: Array, items: Array) -> None:
    """`items` has one place to spare. A regression has no `classes`."""
    count = 0
    for row in range(len(draws)):
        items[uint64(count)] = row << 32 | (classes[uint64(row)] << 8 if len(classes) else 0) | draws[uint64(row)]
        count += draws[uint64(row)] > 0
