"""The loops that choose one feature's edges. A cut is the number of the distinct value that begins a bin.

They are few and long, since threads that take turns with the interpreter's lock at every small step gain nothing.
"""

from __future__ import annotations

import math
from typing import NamedTuple

import numpy
from numba import uint64

from .compiling import compiled, inlined, prefetch
from .layout import Array

#: The columns of a row of the sample: how many rows it stands for, its weight, its influence on the target, whether
#: it is a trial, and its first channel. Its amounts for that channel and perhaps the next come last.
STANDS_FOR, WEIGHT, INFLUENCE, IS_TRIAL, CHANNEL, AMOUNTS = range(6)
#: The target chooses among three places for each of these: by value, and on both sides of an influential value.
CANDIDATES = 1024
_TAIL_SHARE = 1 / 64
_ROWS_AHEAD = 16
#: Chance seldom puts so many trials on one value of a measurement.
_TRIALS_OF_A_COMMON_VALUE = 5


class Values(NamedTuple):
    """Room for a feature's distinct values, in ascending order."""

    values: Array
    #: How many rows each of a value's rows in the survey stands for, or 0 if the value repeats.
    spacings: Array
    #: The sample's rows that have a value, in its order, and where each value's begin.
    rows: Array
    starts: Array
    #: Of the table's rows before each value: their number, weight and influence.
    below: Array
    weights: Array
    influences: Array
    #: All false between uses.
    are_cuts: Array


@compiled
def make_keys(cells: Array, bits: Array, keys: Array) -> int:
    """Numbers that sort as the finite cells do, and then by place. Says how many. `bits` is a view of the cells."""
    count = 0
    for place in range(len(cells)):
        own = int(bits[uint64(place)]) if cells[uint64(place)] else 0  # Minus zero is zero.
        keys[uint64(count)] = (own ^ (own >> 31 & 0x7FFFFFFF)) << 32 | place
        count += math.isfinite(cells[uint64(place)])
    return count


@compiled
def tally(keys: Array, cells: Array, sample: Array, own: Values) -> tuple[int, int, int, bool]:
    """The cells are the sample's, the lowest and as many highest.

    Says how many distinct values they have, how many of those repeat and are common, and whether all are whole.
    """
    lows_end, inner_low, inner_high = (len(sample) + len(cells)) // 2, -math.inf, math.inf
    for place in range(len(sample), len(cells)):
        if math.isfinite(cells[place]):
            inner_low = max(inner_low, cells[place]) if place < lows_end else inner_low
            inner_high = inner_high if place < lows_end else min(inner_high, cells[place])
    count = row_count = first_row = repeated = common = lows = highs = 0
    below = weight = influence = stood_for = trials = 0.0
    are_whole = True
    own.starts[0] = own.below[0] = own.weights[0] = own.influences[0] = 0
    for index in range(len(keys)):
        ahead = keys[uint64(min(index + _ROWS_AHEAD, len(keys) - 1))] & 0xFFFFFFFF
        prefetch(cells, ahead)
        prefetch(sample, ahead * sample.shape[1])
        prefetch(sample, ahead * sample.shape[1] + sample.shape[1] - 1)
        place = keys[uint64(index)] & 0xFFFFFFFF
        if place < len(sample):
            row, kept = sample[uint64(place)], own.rows[uint64(row_count)]
            kept[WEIGHT], kept[IS_TRIAL], kept[CHANNEL] = row[WEIGHT], row[IS_TRIAL], row[CHANNEL]
            kept[AMOUNTS], kept[-1], row_count = row[AMOUNTS], row[-1], row_count + 1
            stood_for, trials = stood_for + row[STANDS_FOR], trials + row[IS_TRIAL]
            weight, influence = weight + row[WEIGHT], influence + row[INFLUENCE]
        else:
            lows, highs = lows + (place < lows_end), highs + (place >= lows_end)
        if index + 1 == len(keys) or keys[uint64(index)] >> 32 != keys[uint64(index + 1)] >> 32:
            value = float(cells[uint64(place)]) + 0.0
            # The extremes count one row each. Their innermost values may have further rows, so the sample speaks there.
            stood_for *= inner_low <= value <= inner_high
            rows, spacing = max(stood_for, max(lows, highs)), max(1.0, stood_for / max(1, row_count - first_row))
            own.values[uint64(count)], own.spacings[uint64(count)] = value, 0.0 if rows > spacing else spacing
            count, below, repeated = count + 1, below + rows, repeated + (trials > 1)
            common += trials >= _TRIALS_OF_A_COMMON_VALUE
            own.starts[uint64(count)], own.below[uint64(count)] = row_count, below
            own.weights[uint64(count)], own.influences[uint64(count)] = weight, influence
            are_whole &= (value == numpy.floor(value)) & (abs(value) < 2**31)  # All larger floats are whole.
            first_row, lows, highs, stood_for, trials = row_count, 0, 0, 0.0, 0.0
    return count, repeated, common, are_whole


@compiled
def find_edges(own: Values, cuts: Array, edges: Array) -> None:
    """Midway, but nearer to a row that stands for fewer, as a rare class's does: the other's fill the gap."""
    for place in range(len(cuts)):
        below, above = own.values[cuts[place] - 1], own.values[cuts[place]]
        lower, upper = own.spacings[cuts[place] - 1], own.spacings[cuts[place]]
        share = lower / (lower + upper) if lower and upper else 0.5  # A value that repeats is no sample of others.
        edge = max(below, below * (1 - share) + above * share)
        edges[place] = edge if edge < above else below


@inlined
def _count_below(ascending: Array, first: int, end: int, bound: float) -> int:
    while first < end:
        half = (first + end) // 2
        first, end = (half + 1, end) if ascending[uint64(half)] < bound else (first, half)
    return first


@inlined
def _take_cuts(own: Values, distinct: int, cuts: Array) -> int:
    """Lists the marked cuts with both ends, clears the marks, and says how many there were."""
    count, own.are_cuts[0], own.are_cuts[distinct] = 0, True, True
    for cut in range(distinct + 1):
        cuts[uint64(count)], count = cut, count + own.are_cuts[uint64(cut)]
        own.are_cuts[uint64(cut)] = False
    return count


@inlined
def _first_largest(amounts: Array, count: int) -> int:
    found, largest = 0, amounts[0]
    for place in range(count):
        if amounts[uint64(place)] > largest:
            found, largest = place, amounts[uint64(place)]
    return found


@inlined
def _best_gain(sums: Array, first: int, end: int) -> tuple[float, int]:
    best, found, before, after, channels = 0.0, 0, sums[first], sums[end], sums.shape[1] - 1
    for cut in range(first + 1, end):
        own, contrast = sums[uint64(cut)], 0.0
        left, right = own[channels] - before[channels], after[channels] - own[channels]
        for channel in range(uint64(channels)):
            contrast += ((own[channel] - before[channel]) * right - (after[channel] - own[channel]) * left) ** 2
        size = left * right * (left + right)
        if size > 0 and contrast > best * size:
            best, found = contrast / size, cut
    return best, found


@inlined
def _mark_by_target(own: Values, distinct: int, wanted: int, room: tuple[Array, Array, Array, Array]) -> None:
    """The cuts of a tree on this feature alone, grown best first."""
    places, sums, spans, gains = room
    telling = 1
    for step in range(CANDIDATES):
        share = step / (CANDIDATES - 1)
        while telling < distinct and own.influences[uint64(telling)] < share * own.influences[distinct]:
            telling += 1
        own.are_cuts[int(share * distinct)] = own.are_cuts[telling - 1] = own.are_cuts[telling] = True
    last = _take_cuts(own, distinct, places) - 1
    for place in range(last + 1):  # Before each: the channels' weighted sums, and last that of the weights.
        total = sums[place]
        for channel in range(uint64(len(total))):
            total[channel] = sums[place - 1, channel] if place else 0
        total[-1] = own.weights[places[place]]
        for index in range(own.starts[places[max(place - 1, 0)]], own.starts[places[place]]):
            row = own.rows[uint64(index)]
            for part in range(len(row) - AMOUNTS):
                total[uint64(int(row[CHANNEL]) + part)] += row[uint64(AMOUNTS + part)] * row[WEIGHT]
    spans[0, 0], spans[0, 1] = 0, last
    gains[0], spans[0, 2] = _best_gain(sums, 0, last)
    for new in range(1, wanted + 1):
        best = _first_largest(gains, new)
        if gains[best] == 0:
            break
        own.are_cuts[places[spans[best, 2]]] = True
        spans[new, 0], spans[new, 1], spans[best, 1] = spans[best, 2], spans[best, 1], spans[best, 2]
        for span in (best, new):
            gains[span], spans[span, 2] = _best_gain(sums, spans[span, 0], spans[span, 1])


@inlined
def _share_below(own: Values, distinct: int, cut: int) -> float:
    """Rows and weights count alike."""
    return float(own.below[uint64(cut)] / own.below[distinct] + own.weights[uint64(cut)])


@inlined
def _fullness(own: Values, distinct: int, first: int, end: int) -> float:
    return _share_below(own, distinct, end) - _share_below(own, distinct, first) if end - first > 1 else -1.0


@inlined
def _mark_halves(own: Values, distinct: int, given: Array, bins: int, spans: Array, sizes: Array) -> None:
    """Splits the fullest bins. Unlike quantiles, this uses every bin, and leaves a common value alone in its own.

    No bin stays fuller than if these cuts alone had been spread evenly, since one for three such is cut at a third.
    """
    most = 0.0
    for span in range(len(given) - 1):
        spans[span, 0], spans[span, 1], own.are_cuts[given[span]] = given[span], given[span + 1], True
        sizes[span] = _fullness(own, distinct, given[span], given[span + 1])
        most += max(0.0, sizes[span]) / (bins - len(given) + 2)
    for new in range(len(given) - 1, bins):
        best = _first_largest(sizes, new)
        first, end = spans[best, 0], spans[best, 1]
        pieces = max(2, math.ceil(sizes[best] / most))
        cut, last = first + 1, end - 1
        middle = _share_below(own, distinct, first) + sizes[best] / pieces * (pieces // 2)
        while cut < last:
            half = (cut + last) // 2
            cut, last = (half + 1, last) if _share_below(own, distinct, half) < middle else (cut, half)
        spans[new, 0], spans[new, 1], spans[best, 1], own.are_cuts[cut] = cut, end, cut, True
        sizes[best], sizes[new] = _fullness(own, distinct, first, cut), _fullness(own, distinct, cut, end)


@compiled
def choose_cuts(
    own: Values, distinct: int, shares: tuple[int, int, int, bool], room: tuple[Array, Array, Array, Array]
) -> None:
    """By the target, around zero, in the tails, and the rest by count. They end up in the room's first array.

    `shares` has the number of bins, that of cuts by the target and in each tail, and whether zero is set apart.
    """
    (bins, by_target, by_tail, sets_zero_apart), (cuts, _, spans, sizes) = shares, room
    _mark_by_target(own, distinct, by_target, room)
    if sets_zero_apart:
        zero = _count_below(own.values, 0, distinct, 0.0)
        own.are_cuts[zero] = own.are_cuts[zero + (zero < distinct and own.values[zero] == 0)] = True
    rows = own.below[distinct]
    for step in range(by_tail):
        rank = numpy.rint(max(1.0, rows * _TAIL_SHARE) ** (step / max(1, by_tail - 1)))
        high = _count_below(own.below, 0, distinct, rows - rank)
        own.are_cuts[_count_below(own.below, 0, distinct, rank)] = True
        own.are_cuts[high - (own.below[high] > rows - rank)] = True
    _mark_halves(own, distinct, cuts[: _take_cuts(own, distinct, cuts)], bins, spans, sizes)
    _take_cuts(own, distinct, cuts)


@compiled
def find_agreement(own: Values, distinct: int, cuts: Array, found: Array) -> None:
    """By channel: how far trials that are neighbours in a bin deviate alike from its mean, and that sum's variance.

    A row is never its own neighbour, so chance gives a sum of about zero. `found` begins as five rows of zeros.
    """
    sums, variances, means, before, deviations = found[0], found[1], found[2], found[3], found[4]
    channels, parts = uint64(len(sums)), own.rows.shape[1] - AMOUNTS
    for place in range(len(cuts) + 1):
        first, end = (
            own.starts[cuts[place - 1] if place else 0],
            own.starts[cuts[place] if place < len(cuts) else distinct],
        )
        size = 0.0
        for channel in range(channels):
            means[channel] = before[channel] = 0
        for index in range(first, end):
            row = own.rows[uint64(index)]
            size += row[IS_TRIAL]
            for part in range(parts):
                means[uint64(int(row[CHANNEL]) + part)] += row[uint64(AMOUNTS + part)] * row[IS_TRIAL]
        for channel in range(channels):
            means[channel] /= max(size, 1.0)
            deviations[channel] = 0
        for index in range(first, end):
            row = own.rows[uint64(index)]
            if row[IS_TRIAL]:
                for part in range(parts):
                    deviations[uint64(int(row[CHANNEL]) + part)] = row[uint64(AMOUNTS + part)]
                for channel in range(channels):
                    deviation = deviations[channel] - means[channel]
                    product, before[channel], deviations[channel] = deviation * before[channel], deviation, 0
                    sums[channel] += product
                    variances[channel] += product * product
