"""The loop that predicts. Numba takes most of a second to load, so it is imported only where it is called."""

from __future__ import annotations

from numpy import uint32, uint64

from .._forest.loops.compiling import compiled
from .._forest.rows import Array


@compiled
def walk(
    grove: tuple[Array, Array, Array, Array, Array],
    cells: Array,
    steps: tuple[int, int],
    rows: tuple[int, int],
    room: Array,
    totals: Array,
    leaves: Array,
) -> None:
    """Adds each tree's values to those rows' totals, or notes their leaves, whichever array is not empty.

    A block of rows goes down a tree level by level, and no branch depends on a row. So the processor never guesses
    wrong, and fetches many rows' nodes at once. `steps` lead to the next row and the next feature among the cells.
    """
    splits, thresholds, roots, values, numbers = grove
    row_step, feature_step, width = uint64(steps[0]), uint64(steps[1]), uint64(totals.shape[1])
    reached, moving = room[0], room[1]
    for first in range(rows[0], rows[1], len(reached)):
        count, start = uint64(min(len(reached), rows[1] - first)), uint64(first)
        for tree in range(len(roots)):
            for row in range(count):
                reached[row], moving[row] = roots[tree], row
            left = count if roots[tree] >= 0 else uint64(0)
            while left:
                still = uint64(0)
                for place in range(left):
                    own = uint64(uint32(moving[place]))
                    at = uint64(uint32(reached[own])) * uint64(4)
                    word = uint64(uint32(splits[at + uint64(1)]))
                    cell = cells[(start + own) * row_step + (word >> uint64(1)) * feature_step]
                    goes_right = uint64(cell > thresholds[at]) | (uint64(cell != cell) & word)
                    child = splits[at + uint64(2) + goes_right]
                    reached[own], moving[still] = child, own
                    still += uint64(child >= 0)
                left = still
            if leaves.size:
                for row in range(count):
                    leaves[tree, start + row] = numbers[uint32(~reached[row])]
            elif width == 1:
                for row in range(count):
                    totals[start + row, 0] += values[uint32(~reached[row]), 0]
            elif width == 2:
                for row in range(count):
                    totals[start + row, 0] += values[uint32(~reached[row]), 0]
                    totals[start + row, 1] += values[uint32(~reached[row]), 1]
            else:
                for row in range(count):
                    leaf = uint32(~reached[row])
                    for column in range(width):
                        totals[start + row, column] += values[leaf, column]
