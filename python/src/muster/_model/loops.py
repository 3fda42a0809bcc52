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

    A block of rows is parted at each node that many of them reach. The rows of the other nodes then go on together,
    level by level. No branch depends on a row, so the processor seldom guesses wrong, and fetches many nodes at once.
    `steps` lead to the next row and the next feature among the cells.
    """
    splits, thresholds, roots, values, numbers = grove
    row_step, feature_step, width = uint64(steps[0]), uint64(steps[1]), uint64(totals.shape[1])
    reached, moving, nodes, ends, sides = room[2], room[3], room[4], room[5], room[6]
    fewest_parted = uint64(32)
    for first in range(rows[0], rows[1], len(reached)):
        count, start = uint64(min(len(reached), rows[1] - first)), uint64(first)
        for tree in range(len(roots)):
            for row in range(count):
                room[0, row] = row
            nodes[0], ends[0], sides[0] = roots[tree], count, 0
            waiting, done, left = 1, uint64(0), uint64(0)
            while waiting:
                waiting -= 1
                node, end, side = nodes[waiting], uint64(ends[waiting]), sides[waiting]
                these, parted = room[side], room[1 - side]
                if node < 0 or end - done < fewest_parted:
                    for place in range(done, end):
                        own = uint32(these[place])
                        reached[own], moving[left] = node, own
                        left += uint64(node >= 0)
                    done = end
                    continue
                at = uint64(node) * uint64(4)
                word, threshold = uint64(splits[at + uint64(1)]), thresholds[at]
                column = cells[start * row_step + (word >> uint64(1)) * feature_step :]
                low, high, gaps_go_right = done, end - uint64(1), word & uint64(1)
                for place in range(done, end):
                    own = uint32(these[place])
                    cell = column[own * row_step]
                    goes_right = uint64(not cell <= threshold if gaps_go_right else cell > threshold)
                    parted[low] = parted[high] = own
                    low, high = low + uint64(1) - goes_right, high - goes_right
                if low < end:
                    nodes[waiting], ends[waiting], sides[waiting] = splits[at + uint64(3)], end, 1 - side
                    waiting += 1
                if low > done:
                    nodes[waiting], ends[waiting], sides[waiting] = splits[at + uint64(2)], low, 1 - side
                    waiting += 1
            while left:
                still = uint64(0)
                for place in range(left):
                    own = uint32(moving[place])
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
                    for each in range(width):
                        totals[start + row, each] += values[leaf, each]
