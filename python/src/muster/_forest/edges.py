"""Where a feature's values are cut into bins."""

from __future__ import annotations

import heapq

import numpy

from .rows import Array

#: With fewer, zero's two edges would be too many of them.
_FEWEST_BINS_TO_SET_ZERO_APART = 8


def edges_of(sample: Array, lowest: float, highest: float, max_bins: int) -> Array:
    """The table's extremes join the sample, which may have missed every row in which a feature is set."""
    values = numpy.sort(sample[~numpy.isnan(sample)]).astype(float)
    if lowest < values.min(initial=numpy.inf):
        values = numpy.insert(values, 0, lowest)
    if highest > values.max(initial=-numpy.inf):
        values = numpy.append(values, highest)
    cuts = numpy.flatnonzero(numpy.diff(values)) + 1
    if len(cuts) >= max_bins:
        starts = numpy.concatenate([[0], cuts, [len(values)]])
        around_zero = numpy.flatnonzero(numpy.diff(numpy.sign(values[starts[:-1]]))) + 1
        given = around_zero.tolist() if max_bins >= _FEWEST_BINS_TO_SET_ZERO_APART else []
        cuts = starts[_cut_the_fullest(starts, given, max_bins)]
    edges: Array = (values[cuts - 1] + values[cuts]) / 2
    return edges


def _cut_the_fullest(starts: Array, given: list[int], bins: int) -> list[int]:
    """The distinct values that begin a bin, but the first. `starts` has the rows below each, and then all the rows.

    Unlike quantiles, this uses every bin, and leaves a common value alone in its own.
    """
    chosen = list(given)
    fullest: list[tuple[int, int, int, int]] = []

    def offer(first: int, end: int, shares: int) -> None:
        """A bin with three bins' share of the rows is cut at a third, since halves would end up uneven."""
        if end - first > 1:
            heapq.heappush(fullest, (starts.item(first) - starts.item(end), first, end, max(2, shares)))

    counts = numpy.diff(starts)
    common = counts[counts * bins > starts[-1]]
    other_rows, other_bins = int(starts[-1] - common.sum()), bins - len(common)
    for first, end in zip([0, *given], [*given, len(counts)]):
        offer(first, end, (starts.item(end) - starts.item(first)) * other_bins // other_rows)
    while len(chosen) < bins - 1:
        _, first, end, shares = heapq.heappop(fullest)
        aim = starts.item(first) + (starts.item(end) - starts.item(first)) * (shares // 2) // shares
        cut = int(starts.searchsorted(aim, "right"))
        if aim - starts.item(cut - 1) < starts.item(cut) - aim:
            cut -= 1
        cut = min(max(cut, first + 1), end - 1)
        chosen.append(cut)
        offer(first, cut, shares // 2)
        offer(cut, end, shares - shares // 2)
    return sorted(chosen)
