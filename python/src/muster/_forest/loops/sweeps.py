"""The loops that send a share's drawn rows down a tree's top, a tile at a time, so each row leaves memory only once.

A share's `cells` are by column, since a pass needs few of a row's bins. A wide column's high bytes follow its low ones.
An `outline` has the top's splits, each node's place among those that are wanted, and the table's columns with their
offsets in a row and bins of gaps. A place is ABOVE for a node that leads to a wanted one, and otherwise negative.
"""

from __future__ import annotations

from typing import Any, NamedTuple

import numpy
from numba import int64, uint64

from .compiling import compiled, inlined, transpose_square
from .layout import FEATURE, GAP, GAPS_GO_LEFT, LAST_LEFT_BIN, LEFT_CHILD, Array, Rule

ABOVE = -2
#: What a pass needs of a tile stays in the second cache.
_TILE_ROWS, _COUNTED_AT_ONCE = 4096, 512
_COPIED_AT_ONCE = 512


class Room(NamedTuple):
    #: A tile's drawn rows, node after node.
    rows: Array
    spare_rows: Array
    #: The nodes that a tile's rows have reached, each with its first row there and the end.
    spans: Array
    #: For the rows that are counted together: their channels, and what they add.
    channels: Array
    addends: Array

    @staticmethod
    def of(nodes: int) -> Room:
        rows, counted = numpy.empty((2, _TILE_ROWS + 1), numpy.int64), numpy.empty((2, _COUNTED_AT_ONCE), numpy.int64)
        return Room(rows[0], rows[1], numpy.empty((nodes, 3), numpy.int64), *counted)


@inlined
def _draws_of(ticket: Any, poisson: Array) -> Any:
    """The ticket is scrambled as in rows.py, but for a last step that leaves the highest bits alone."""
    lot = ticket * uint64(0x9E3779B97F4A7C15)
    return poisson[(lot ^ lot >> uint64(32)) * uint64(0xD6E8FEB86659FD93) >> uint64(52)]


@compiled
def add_draws(tickets: Array, copies: Array, copy: int, salt: Any, poisson: Array, out: Array) -> None:
    """How often a tree draws that copy of each row."""
    for row in range(uint64(len(out))):
        out[row] += _draws_of(tickets[row] + salt + uint64(copy), poisson) * (copies[row] > copy)


@inlined
def _bin_at(cells: Array, offset: int, row: int, is_wide: bool) -> Any:
    low = int64(cells[uint64(offset), uint64(row)])
    return low | int64(cells[uint64(offset + 1), uint64(row)]) << 8 if is_wide else low


@inlined
def _part(cells: Array, rows: Array, spare: Array, split: Array, column: Array, is_wide: bool) -> int:
    """Moves the left child's rows first, and counts them. Nothing branches."""
    offset, last_left, gap_on_left = column[0], split[LAST_LEFT_BIN], column[1] if split[GAPS_GO_LEFT] else -1
    lefts = rights = 0
    for index in range(uint64(len(rows))):
        row = rows[index]
        own = _bin_at(cells, offset, row, is_wide)
        goes_right = int64((own > last_left) & (own != gap_on_left))
        rows[uint64(lefts)] = spare[uint64(rights)] = row
        lefts, rights = lefts + 1 - goes_right, rights + goes_right
    for index in range(rights):
        rows[uint64(lefts + index)] = spare[uint64(index)]
    return lefts


@inlined
def _descend(cells: Array, draws: Array, tile: int, outline: tuple[Array, Array, Array], room: Room) -> int:
    """Says how many spans the tile that begins at that row has."""
    (splits, places, columns), spans, count = outline, room.spans, 0
    for row in range(tile, min(tile + len(room.rows) - 1, len(draws))):
        room.rows[uint64(count)] = row
        count += draws[uint64(row)] > 0
    spans[0, 0], spans[0, 1], spans[0, 2] = 0, 0, count
    done, born = 0, 1
    while done < born:
        node, first, end = spans[done, 0], spans[done, 1], spans[done, 2]
        done += 1
        if places[node] == ABOVE and first < end:
            split, rows = splits[node], room.rows[first:end]
            column = columns[split[FEATURE]]
            if column[1] > GAP:
                middle = first + _part(cells, rows, room.spare_rows, split, column, True)
            else:
                middle = first + _part(cells, rows, room.spare_rows, split, column, False)
            spans[born, 0], spans[born, 1], spans[born, 2] = split[LEFT_CHILD], first, middle
            spans[born + 1, 0], spans[born + 1, 1], spans[born + 1, 2] = split[LEFT_CHILD] + 1, middle, end
            born += 2
    return born


@inlined
def _add(cells: Array, blocks: Array, channels: int, room: Room, rows: Array, out: Array) -> None:
    own_channels, addends = room.channels, room.addends
    for block in range(len(blocks)):
        offset, sums = blocks[block, 1], out[blocks[block, 3] :]
        if blocks[block, 2] > GAP:
            for k in range(uint64(len(rows))):
                sums[uint64(_bin_at(cells, offset, rows[k], True) * channels + own_channels[k])] += addends[k]
        else:
            for k in range(uint64(len(rows))):
                sums[uint64(_bin_at(cells, offset, rows[k], False) * channels + own_channels[k])] += addends[k]


@compiled
def add_rows(
    share: tuple[Array, Array, Array, Array],
    outline: tuple[Array, Array, Array],
    layout: tuple[Array, Array],
    rule: Rule,
    room: Room,
    out: Array,
) -> None:
    """To a pass's histograms. `share` has its cells, and its rows' draws, classes and amounts."""
    (cells, draws, classes, amounts), (firsts, blocks) = share, layout
    parts = amounts.shape[1]
    channels = (rule.classes or parts) + rule.counts_rows
    for tile in range(0, len(draws), len(room.rows) - 1):
        for span in range(_descend(cells, draws, tile, outline, room)):
            place, end = outline[1][room.spans[span, 0]], room.spans[span, 2]
            for first in range(room.spans[span, 1], end if place >= 0 else 0, _COUNTED_AT_ONCE):
                rows = room.rows[first : min(first + _COUNTED_AT_ONCE, end)]
                out[place - len(firsts) + 1] += len(rows)
                for part in range(max(1, parts) + rule.counts_rows):
                    for k in range(uint64(len(rows))):
                        row = uint64(rows[k])
                        is_count = part == max(1, parts)
                        room.addends[k] = 1 if is_count else draws[row] * (amounts[row, part] if parts else 1)
                        if rule.classes:
                            room.channels[k] = channels - 1 if part else classes[row]
                        else:
                            room.channels[k] = part
                    _add(cells, blocks[firsts[place] : firsts[place + 1]], channels, room, rows, out)


@compiled
def find_places(
    cells: Array, draws: Array, outline: tuple[Array, Array, Array], room: Room, found: Array, counts: Array
) -> None:
    """Of the drawn rows that reach a wanted node. It also counts each place's."""
    for tile in range(0, len(draws), len(room.rows) - 1):
        for span in range(_descend(cells, draws, tile, outline, room)):
            place, first, end = outline[1][room.spans[span, 0]], room.spans[span, 1], room.spans[span, 2]
            if place >= 0:
                counts[place] += end - first
                for index in range(uint64(first), uint64(end)):
                    found[uint64(room.rows[index])] = place


@compiled
def copy_rows(cells: Array, first: int, out: Array) -> None:
    """As many as `out` has room for."""
    (rows, width), step = out.shape, cells.shape[1]
    for start in range(0, rows, _COPIED_AT_ONCE):
        end = min(start + _COPIED_AT_ONCE, rows)
        squared = width - width % 8 if end - start == _COPIED_AT_ONCE else 0
        for column in range(0, squared, 8):
            for row in range(start, end, 8):
                transpose_square(cells, column * step + first + row, step, out, row * width + column, width)
        for column in range(squared, width):
            for row in range(start, end):
                out[uint64(row), uint64(column)] = cells[uint64(column), uint64(first + row)]


@compiled
def deal_rows(fields: tuple[Array, ...], places: Array, ends: Array, out: Array) -> None:
    """Appends each row that has a place to that place's. Its fields are bytes by row, and come one after the other."""
    for row in range(uint64(len(places))):
        place = places[row]
        if place >= 0:
            record, at = out[uint64(ends[uint64(place)])], uint64(0)
            ends[uint64(place)] += 1
            for field in fields:
                own = field[row]
                for byte in range(uint64(len(own))):
                    record[at + byte] = own[byte]
                at += uint64(len(own))
