"""The loops that choose one feature's edges. A cut is the number of the distinct value that begins a bin."""

from __future__ import annotations

import math

from numba import uint64

from ..rows import Array
from .compiling import compiled, inlined

#: The rows of `tally`'s amounts: by value, its rows in the sample, those that they stand for, their weight and their
#: influence, and its rows among the lowest and the highest.
SAMPLED, STOOD_FOR, WEIGHT, INFLUENCE, LOW, HIGH = range(6)


@compiled
def make_keys(values: Array, bits: Array, keys: Array) -> int:
    """Numbers that sort as the finite values do, and then by place. Says how many. No value may be minus zero."""
    count = 0
    for place in range(len(values)):
        own = int(bits[uint64(place)])
        keys[uint64(count)] = (own ^ (own >> 31 & 0x7FFFFFFF)) << 32 | place
        count += math.isfinite(values[uint64(place)])
    return count


@compiled
def tally(keys: Array, values: Array, lows_end: int, by_row: Array, found: tuple[Array, Array, Array, Array]) -> int:
    """Sums up the distinct values among the sample's, the lowest and the highest, and says how many there are.

    `by_row` has what the sample's rows stand for, their weights and their influences. `found` gets the distinct values,
    their amounts, the sample's rows in the values' order, and where each value's begin among those.
    """
    distinct, amounts, rows, starts = found
    count = row_count = 0
    for index in range(len(keys)):
        place = keys[uint64(index)] & 0xFFFFFFFF
        if index == 0 or keys[uint64(index)] >> 32 != keys[uint64(index - 1)] >> 32:
            distinct[uint64(count)], starts[uint64(count)] = values[uint64(place)], row_count
            for kind in range(HIGH + 1):
                amounts[kind, uint64(count)] = 0
            count += 1
        if place < len(by_row):
            rows[uint64(row_count)], row_count = place, row_count + 1
            amounts[SAMPLED, uint64(count - 1)] += 1
            for kind in range(3):
                amounts[STOOD_FOR + kind, uint64(count - 1)] += by_row[uint64(place), kind]
        else:
            amounts[LOW if place < lows_end else HIGH, uint64(count - 1)] += 1
    starts[count] = row_count
    return count


@compiled
def running_sums(rows: Array, starts: Array, targets: tuple[Array, Array, Array], sums: Array) -> None:
    """Before each of the starts, the weighted sum of each channel, and last that of the weights."""
    channels, amounts, weights = targets
    for place in range(1, len(starts)):
        own = sums[place]
        for channel in range(len(own)):
            own[uint64(channel)] = sums[place - 1, uint64(channel)]
        for index in range(starts[place - 1], starts[place]):
            row = uint64(rows[uint64(index)])
            own[-1] += weights[row]
            for part in range(channels.shape[1]):
                own[uint64(channels[row, part])] += amounts[row, part] * weights[row]


@inlined
def _best_gain(sums: Array, first: int, end: int) -> tuple[float, int]:
    best, found = 0.0, 0
    for cut in range(first + 1, end):
        left, right, contrast = sums[cut, -1] - sums[first, -1], sums[end, -1] - sums[cut, -1], 0.0
        for channel in range(sums.shape[1] - 1):
            own = sums[uint64(cut), uint64(channel)]
            contrast += ((own - sums[first, channel]) * right - (sums[end, channel] - own) * left) ** 2
        size = left * right * (left + right)
        if size > 0 and contrast > best * size:
            best, found = contrast / size, cut
    return best, found


@inlined
def _first_largest(amounts: Array, count: int) -> int:
    found = 0
    for place in range(count):
        if amounts[uint64(place)] > amounts[uint64(found)]:
            found = place
    return found


@compiled
def cut_by_target(sums: Array, spans: Array, gains: Array) -> int:
    """Grows a tree best first, until `spans` is full of its leaves' first places, ends and best cuts. Says how many."""
    spans[0, 0], spans[0, 1], count = 0, len(sums) - 1, 1
    gains[0], spans[0, 2] = _best_gain(sums, 0, len(sums) - 1)
    while count < len(spans):
        best = _first_largest(gains, count)
        if gains[best] == 0:
            break
        spans[count, 0], spans[count, 1], spans[best, 1] = spans[best, 2], spans[best, 1], spans[best, 2]
        for own in (best, count):
            gains[own], spans[own, 2] = _best_gain(sums, spans[own, 0], spans[own, 1])
        count += 1
    return count


@inlined
def _fullness(below: Array, span: Array) -> float:
    return float(below[span[1]] - below[span[0]]) if span[1] - span[0] > 1 else -1.0


@compiled
def halve_the_fullest(below: Array, count: int, spans: Array, sizes: Array) -> None:
    """Until `spans` is full. Unlike quantiles, this uses every bin, and leaves a common value alone in its own."""
    for own in range(count):
        sizes[own] = _fullness(below, spans[own])
    for new in range(count, len(spans)):
        best = _first_largest(sizes, new)
        middle = (below[spans[best, 0]] + below[spans[best, 1]]) / 2
        cut, last = spans[best, 0] + 1, spans[best, 1] - 1
        while cut < last:
            half = (cut + last) // 2
            cut, last = (half + 1, last) if below[half] < middle else (cut, half)
        spans[new, 0], spans[new, 1], spans[best, 1] = cut, spans[best, 1], cut
        sizes[best], sizes[new] = _fullness(below, spans[best]), _fullness(below, spans[new])


@compiled
def add_agreement(rows: Array, starts: Array, targets: tuple[Array, Array, Array], room: Array, found: Array) -> None:
    """By channel: how far rows that are neighbours in a bin deviate alike from its mean, and that sum's variance.

    Only the rows that are trials count. A row is never its own neighbour, so chance gives a sum of about zero.
    """
    channels, amounts, are_trials = targets
    means, before, own = room[0], room[1], room[2]
    for place in range(1, len(starts)):
        size = 0
        for channel in range(len(means)):
            means[channel] = before[channel] = 0
        for index in range(starts[place - 1], starts[place]):
            row = uint64(rows[uint64(index)])
            size += are_trials[row]
            for part in range(channels.shape[1] if are_trials[row] else 0):
                means[uint64(channels[row, part])] += amounts[row, part]
        for channel in range(len(means)):
            means[channel] /= max(size, 1)
        for index in range(starts[place - 1], starts[place]):
            row = uint64(rows[uint64(index)])
            if are_trials[row]:
                for channel in range(len(means)):
                    own[uint64(channel)] = -means[uint64(channel)]
                for part in range(channels.shape[1]):
                    own[uint64(channels[row, part])] += amounts[row, part]
                for channel in range(len(means)):
                    product, before[uint64(channel)] = own[uint64(channel)] * before[uint64(channel)], own[channel]
                    found[0, uint64(channel)] += product
                    found[1, uint64(channel)] += product * product
