"""The loops over a table's cells and a finished tree's nodes."""

from __future__ import annotations

import math
from typing import Any

from numba import int64, uint64
from numba.cpython.unsafe.numbers import trailing_zeros

from .compiling import compiled, inlined, prefetch, transpose_square
from .layout import FEATURE, GAP, GAPS_GO_LEFT, LAST_LEFT_BIN, LEFT_CHILD, Array

_TILE, _ROWS_IN_STEP = 64, 16


@inlined
def _search(edges: Array, value: float, steps: int) -> Any:
    """How many edges lie below the value. Nothing branches, so the searches of several rows overlap."""
    at = uint64(0)
    for step in range(steps - 1, -1, -1):
        at += uint64(value > edges[at + uint64((1 << step) - 1)]) << uint64(step)
    return at


@compiled
def find_bins(values: Array, columns: Array, edges: Array, out: Array) -> None:
    """Writes the bins of some rows, whose `values` are by feature.

    `columns` has each one's first edge, bin of gaps, and offset in a row. That bin is one below a power of
    two, and the column has as many edges.
    """
    for column in range(len(columns)):
        own, own_edges = values[column], edges[columns[column, 0] :]
        gap, offset = uint64(columns[column, 1]), uint64(columns[column, 2])
        if gap == GAP:
            for row in range(uint64(len(own))):
                out[row, offset] = _search(own_edges, own[row], 8) | gap * uint64(math.isnan(own[row]))
        else:
            steps = int64(trailing_zeros(~gap))
            for row in range(uint64(len(own))):
                found = _search(own_edges, own[row], steps) | gap * uint64(math.isnan(own[row]))
                out[row, offset], out[row, offset + uint64(1)] = found & uint64(255), found >> uint64(8)


@compiled
def transpose(by_row: Array, first: int, end: int, by_column: Array) -> None:
    rows, width = by_row.shape
    for start in range(first, end, _TILE):
        squared = width - width % 8 if start + _TILE <= end else 0
        for column in range(0, squared, 8):
            for row in range(start, start + _TILE, 8):
                transpose_square(by_row, row * width + column, width, by_column, column * rows + row, rows)
        for column in range(squared, width):
            for row in range(start, min(start + _TILE, end)):
                by_column[uint64(column), uint64(row)] = by_row[uint64(row), uint64(column)]


@compiled
def add_up_parents(left_children: Array, sums: Array) -> None:
    """Children come after their parents."""
    for node in range(len(sums) - 1, -1, -1):
        for channel in range(sums.shape[1] if left_children[node] >= 0 else 0):
            sums[node, channel] = sums[left_children[node], channel] + sums[left_children[node] + 1, channel]


@inlined
def bin_in(row: Array, offset: int, gap: int) -> Any:
    """A column's bin of gaps is also the mask of its bits."""
    return (int64(row[uint64(offset)]) | int64(row[uint64(offset + (gap > GAP))]) << 8) & gap


@compiled
def find_leaves(bins: Array, rows: Array, columns: Array, splits: Array, leaves: Array) -> None:
    """Of the rows with those numbers, from the nodes that `leaves` holds at first.

    `columns` has each one's offset in a row, and its bin of gaps.
    A tile's rows take each step together and nothing branches, so their reads overlap.
    """
    for first in range(0, len(rows), _ROWS_IN_STEP):
        end, is_moving = min(first + _ROWS_IN_STEP, len(rows)), True
        for index in range(first, end):
            ahead = rows[uint64(min(index + _ROWS_IN_STEP, len(rows) - 1))] * bins.shape[1]
            for byte in (0, bins.shape[1] // 2, bins.shape[1] - 1):
                prefetch(bins, ahead + byte)
        while is_moving:
            is_moving = False
            for index in range(uint64(first), uint64(end)):
                split = splits[uint64(leaves[index])]
                column = columns[uint64(max(split[FEATURE], 0))]
                own = bin_in(bins[uint64(rows[index])], column[0], column[1])
                goes_right = (own > split[LAST_LEFT_BIN]) & ((own != column[1]) | (split[GAPS_GO_LEFT] == 0))
                leaves[index] = max(leaves[index], split[LEFT_CHILD] + goes_right)  # Children follow their parents.
                is_moving |= split[FEATURE] >= 0
