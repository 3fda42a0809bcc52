"""The loops over a table's cells and a finished tree's nodes."""

from __future__ import annotations

import math

from numba import uint32, uint64

from ..recipe import FEATURE, GAP, GAPS_GO_LEFT, LEFT_CHILD
from ..rows import Array
from .compiling import compiled

_TILE = 64


@compiled
def find_bins(values: Array, columns: Array, edges: Array, found: Array, out: Array) -> None:
    """Writes the bins of some rows, whose `values` are by feature. `found` is room for one column's.

    `columns` has each one's feature, first edge, bin of gaps, and offset in a row. That bin is one below a power of
    two, and the column has as many edges. So all rows take the same steps of a search, side by side and with no branch.
    """
    for column in range(len(columns)):
        own, edge = values[columns[column, 0]], edges[columns[column, 1] :]
        gap, offset = columns[column, 2], uint64(columns[column, 3])
        for row in range(len(own)):
            found[uint64(row)] = 0
        step = uint32((gap + 1) // 2)
        while step:
            for row in range(len(own)):
                at = found[uint64(row)]
                found[uint64(row)] = at + step * uint32(own[uint64(row)] > edge[uint32(at + step - uint32(1))])
            step = uint32(step >> uint32(1))
        for row in range(len(own)):
            at = gap if math.isnan(own[uint64(row)]) else int(found[uint64(row)])
            out[uint64(row), offset] = at & 255
            if gap > GAP:
                out[uint64(row), offset + uint64(1)] = at >> 8


@compiled
def transpose(by_row: Array, first: int, end: int, by_column: Array) -> None:
    for start in range(first, end, _TILE):
        for column in range(by_row.shape[1]):
            for row in range(start, min(start + _TILE, end)):
                by_column[uint64(column), uint64(row)] = by_row[uint64(row), uint64(column)]


@compiled
def add_up_parents(left_children: Array, sums: Array) -> None:
    """Children come after their parents."""
    for node in range(len(sums) - 1, -1, -1):
        for channel in range(sums.shape[1] if left_children[node] >= 0 else 0):
            sums[node, channel] = sums[left_children[node], channel] + sums[left_children[node] + 1, channel]


@compiled
def find_leaves(values: Array, splits: Array, thresholds: Array, leaves: Array) -> None:
    for row in range(len(values)):
        node = uint64(0)
        while splits[node, FEATURE] >= 0:
            value = values[row, uint64(splits[node, FEATURE])]
            goes_right = splits[node, GAPS_GO_LEFT] == 0 if math.isnan(value) else value > thresholds[node]
            node = uint64(splits[node, LEFT_CHILD] + goes_right)
        leaves[row] = node
