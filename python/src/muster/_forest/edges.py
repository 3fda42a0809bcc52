"""Where a table's features are cut into bins."""

from __future__ import annotations

import heapq
import math
from typing import NamedTuple

import numpy

from .rows import Array, Lots
from .survey import Survey

MOST_BINS = 255
#: Of all the features together, for those whose target changes within their bins.
MOST_FINER_BINS = 64 * (MOST_BINS - 1)
#: Of a feature's 255 bins: those that the target chooses, and those in each tail. Fewer bins are shared alike.
_BY_TARGET, _BY_TAIL = 64, 48
_TAIL_SHARE = 1 / 64
#: With fewer, zero's two edges would be too many of them.
_FEWEST_BINS_TO_SET_ZERO_APART = 8
#: The target chooses among about three times as many places.
_CANDIDATES = 1024
_MOST_CHANNELS = 64
#: The share of the target's variance that bins may hide, and by how many deviations chance must be ruled out.
_NEGLIGIBLE, _DEVIATIONS = 0.01, 5
#: The share that is worth a warning, once the finer bins have run out.
_HARMFUL = 0.05
#: Rows that agree in this many features with more values than bins are copies, and not a code's separate trials.
_FEATURES_THAT_TELL_COPIES = 3


class Edges(NamedTuple):
    #: For each feature, in ascending order. A bin holds the values up to its edge.
    usual: list[Array]
    #: Further edges of the features that need them, such as a column of thousands of codes.
    finer: dict[int, Array]
    #: The features that need more of those than they could get.
    too_coarse: list[int]

    @staticmethod
    def of(survey: Survey, classes: int, max_bins: int) -> Edges:
        targets = _Targets(survey, classes)
        usual, needs = [], {}
        for number in range(len(survey.lowest)):
            feature = _Feature(survey, number, targets)
            cuts = feature.cuts(max_bins)
            usual.append(feature.edges_at(cuts))
            if max_bins == MOST_BINS and (needed := feature.finer_cuts_needed(cuts, _NEGLIGIBLE)):
                needs[number] = needed
        finer, too_coarse, left = {}, [], MOST_FINER_BINS
        for place, number in enumerate(sorted(needs, key=needs.__getitem__)):
            count = min(needs[number], left // (len(needs) - place))
            feature = _Feature(survey, number, targets)
            finer[number], left = feature.edges_at(feature.even_cuts(count)), left - count
            if count < feature.finer_cuts_needed(feature.cuts(max_bins), _HARMFUL):
                too_coarse.append(number)
        return Edges(usual, finer, sorted(too_coarse))


class _Targets:
    """The sample's targets as amounts in channels. Each channel has the same say, so that a rare class is heard."""

    def __init__(self, survey: Survey, classes: int) -> None:
        targets, self.stand_for = survey.sample.targets, 1 / survey.chances
        weights = survey.sample.weights_or_ones()
        self.weights = weights / weights.max() * self.stand_for
        self.weights /= self.weights.sum()
        self.are_trials = _are_trials(survey)
        if classes:
            # Too many classes share channels with those that are about as common.
            self.count = min(classes, _MOST_CHANNELS)
            ranks = numpy.bincount(targets, self.weights, classes).argsort(kind="stable").argsort()
            self.channels = (ranks * self.count // classes)[None, targets]
            self.amounts = numpy.ones(self.channels.shape)
        else:
            # Ranks tell of the bulk of the targets, whatever outliers do to their sizes.
            ordered = numpy.sort(targets)
            ranks = ordered.searchsorted(targets) + ordered.searchsorted(targets, "right")
            sizes = targets - ordered[len(ordered) // 2]
            self.count, self.channels = 2, numpy.arange(2).repeat(len(targets)).reshape(2, -1)
            self.amounts = numpy.stack([ranks / len(targets) - 1, sizes / (abs(sizes).max() or 1)])
        squares = numpy.bincount(self.channels.ravel(), (self.weights * self.amounts**2).ravel(), self.count)
        self.amounts /= numpy.sqrt(squares.clip(min=1e-100))[self.channels]
        self.influences = (self.weights * self.amounts**2).sum(axis=0)

    def sums(self, rows: Array, bins: Array, bin_count: int, weights: Array | float) -> Array:
        """By bin and channel."""
        places, amounts = bins * self.count + self.channels.take(rows, 1), self.amounts.take(rows, 1) * weights
        return numpy.bincount(places.ravel(), amounts.ravel(), bin_count * self.count).reshape(bin_count, -1)


def _are_trials(survey: Survey) -> Array:
    """Which of the sample's rows are evidence of their own. Copies would make every value seem to mean something."""
    hashes = Lots.hashes_of(survey.sample)
    are_new: Array = numpy.append(True, hashes[1:] != hashes[:-1])
    some = numpy.sort(survey.sample.features[numpy.flatnonzero(are_new)[: 16 * MOST_BINS]], axis=0)
    varied = ((some[1:] > some[:-1]).sum(axis=0) >= MOST_BINS).sum()
    return are_new | (varied < _FEATURES_THAT_TELL_COPIES)


class _Feature:
    """A feature's distinct values. A cut is the number of the value that begins a bin."""

    def __init__(self, survey: Survey, number: int, targets: _Targets) -> None:
        self._targets = targets
        column = survey.sample.features[:, number].copy()
        self._rows = numpy.flatnonzero(~numpy.isnan(column))
        sample = column[self._rows]
        low, high = (end[numpy.isfinite(end)] for end in (survey.lowest[number], -survey.negated_highest[number]))
        values, places = numpy.unique(numpy.concatenate([sample, low, high]), return_inverse=True)
        self._values = values.astype(float)
        self._places, *ends = numpy.split(places, [len(sample), len(sample) + len(low)])
        sampled = self._by_value(targets.stand_for)
        known = numpy.maximum(*(numpy.bincount(end, minlength=len(values)) for end in ends))
        # The extremes count one row each. Their innermost values may have further rows, so the sample speaks for those.
        is_inner = (values >= low.max(initial=-numpy.inf)) & (values <= high.min(initial=numpy.inf))
        self._counts = numpy.where(is_inner, numpy.maximum(sampled, known), known)
        #: How many rows each of a value's rows in the survey stands for.
        self._spacings = numpy.where(is_inner, sampled / self._by_value(None).clip(min=1), 1).clip(min=1)

    def edges_at(self, cuts: Array) -> Array:
        """Midway, but nearer to a row that stands for fewer, as a rare class's does: the other's fill the gap."""
        below, above = self._values[cuts - 1], self._values[cuts]
        share = self._spacings[cuts - 1] / (self._spacings[cuts - 1] + self._spacings[cuts])
        # A value that repeats is no sample of others around it.
        repeats = self._counts > self._spacings
        share[repeats[cuts - 1] | repeats[cuts]] = 0.5
        edges: Array = (below * (1 - share) + above * share).clip(below, numpy.nextafter(above, below))
        return edges

    def cuts(self, bins: int) -> Array:
        """Around zero, by the target, in the tails, and the rest by count."""
        distinct = len(self._values)
        if distinct <= bins:
            return numpy.arange(1, distinct)
        chosen = {0, distinct, *self._by_target(_BY_TARGET * bins // MOST_BINS)}
        if bins >= _FEWEST_BINS_TO_SET_ZERO_APART:
            chosen |= {int(self._values.searchsorted(0)), int(self._values.searchsorted(0, "right"))}
        below = _running(self._counts)
        ranks = numpy.geomspace(1, max(1, below[-1] * _TAIL_SHARE), _BY_TAIL * bins // MOST_BINS).round()
        chosen |= {*below.searchsorted(ranks).tolist(), *(below.searchsorted(below[-1] - ranks, "right") - 1).tolist()}
        return _halve_the_fullest(
            _running(self._counts / below[-1] + self._by_value(self._targets.weights)), chosen, bins
        )

    def even_cuts(self, count: int) -> Array:
        """With about as many distinct values between each two."""
        distinct = len(self._values)
        count = min(count, distinct - 1)
        return numpy.arange(1, count + 1) * distinct // (count + 1)

    def finer_cuts_needed(self, cuts: Array, may_hide: float) -> int:
        """How many more it takes to show what these hide of the target, as far as the sample can tell."""
        if len(cuts) >= len(self._values) - 1:
            return 0
        targets = self._targets
        are_trials = targets.are_trials[self._rows]
        rows = self._rows[are_trials]
        channels, amounts = targets.channels.take(rows, 1).ravel(), targets.amounts.take(rows, 1).ravel()
        total, squares, fourths = (
            numpy.bincount(channels, each, targets.count) for each in (amounts, amounts**2, (amounts**2) ** 2)
        )
        size = max(1, len(rows))
        whole = (squares - total**2 / size).clip(min=1e-9 * squares + 1e-100)

        def unexplained(count: int) -> Array:
            """By channel, the share of the variance that lies within the bins, with that many more cuts."""
            bins = self._bins(numpy.append(cuts, self.even_cuts(count)))[are_trials]
            counts = numpy.bincount(bins, minlength=1)
            between = (targets.sums(rows, bins, len(counts), 1.0) ** 2 / counts.clip(min=1)[:, None]).sum(axis=0)
            shares: Array = (squares - between) / whole * (size - 1) / max(1, size - int(numpy.count_nonzero(counts)))
            return shares

        count, most = 0, min(len(self._values) - 1, size // 2)
        finest = unexplained(most)
        # A channel that rests on a few rows is explained by any bins that happen to set those apart.
        doubt = math.sqrt(2 * most / (size - most) / size) + numpy.sqrt(fourths) / whole
        is_hidden = unexplained(0) - finest > may_hide + _DEVIATIONS * doubt
        # Yet many bins whose rows agree are evidence, however few of the table's rows they hold.
        agreement = self._agreement(cuts, self.even_cuts(most)) / whole
        is_hidden |= agreement.sum(axis=0) > may_hide + _DEVIATIONS * numpy.sqrt((agreement**2).sum(axis=0))
        while is_hidden.any() and count < most and (not count or (unexplained(count) - finest > may_hide).any()):
            count = min(most, 2 * count or MOST_BINS - 1)
        return count

    def _agreement(self, cuts: Array, further: Array) -> Array:
        """By finer bin and channel, the variation that its rows share. Only pairs count, so no row explains itself."""
        targets, all_cuts = self._targets, numpy.union1d(cuts, further)
        are_trials = targets.are_trials[self._rows]
        rows, bins, bin_count = self._rows[are_trials], self._bins(all_cuts)[are_trials], len(all_cuts) + 1
        counts = numpy.bincount(bins, minlength=bin_count)[:, None]
        sums, squares = (targets.sums(rows, bins, bin_count, each) for each in (1.0, targets.amounts.take(rows, 1)))
        firsts = numpy.append(0, all_cuts.searchsorted(cuts) + 1)
        usual_means = numpy.add.reduceat(sums, firsts) / numpy.add.reduceat(counts, firsts).clip(min=1)
        means = usual_means.repeat(numpy.diff(firsts, append=bin_count), axis=0)
        products = (sums - counts * means) ** 2 - (squares - 2 * means * sums + counts * means**2)
        shared: Array = products / (counts - 1).clip(min=1)
        return shared

    def _by_target(self, count: int) -> list[int]:
        """The cuts of a tree on this feature alone, grown best first."""
        targets = self._targets
        spread = numpy.linspace(0, 1, _CANDIDATES)
        influence = _running(self._by_value(targets.influences))
        telling = influence.searchsorted(spread * influence[-1]).clip(1, len(self._values))
        places = numpy.unique(numpy.concatenate([(spread * len(self._values)).astype(int), telling - 1, telling]))
        bins, weights = self._bins(places[1:-1]), targets.weights[self._rows]
        below = _running(numpy.bincount(bins, weights, len(places) - 1))
        sums = _running(targets.sums(self._rows, bins, len(places) - 1, weights))
        best: list[tuple[float, int, int, int]] = []

        def offer(first: int, end: int) -> None:
            left, right = below[first + 1 : end] - below[first], below[end] - below[first + 1 : end]
            left_sums, right_sums = sums[first + 1 : end] - sums[first], sums[end] - sums[first + 1 : end]
            contrasts = ((left_sums * right[:, None] - right_sums * left[:, None]) ** 2).sum(axis=1)
            sizes = left * right * (left + right)
            gains = contrasts / numpy.where(sizes > 0, sizes, math.inf)
            if gains.max(initial=0) > 0:
                heapq.heappush(best, (-gains.max(), first + 1 + int(gains.argmax()), first, end))

        offer(0, len(places) - 1)
        chosen: list[int] = []
        while best and len(chosen) < count:
            _, cut, first, end = heapq.heappop(best)
            chosen.append(int(places[cut]))
            offer(first, cut)
            offer(cut, end)
        return chosen

    def _bins(self, cuts: Array) -> Array:
        """Of the sample's rows that have a value."""
        bins: Array = numpy.bincount(cuts, minlength=len(self._values)).cumsum()[self._places]
        return bins

    def _by_value(self, amounts: Array | None) -> Array:
        return numpy.bincount(self._places, None if amounts is None else amounts[self._rows], len(self._values))


def _halve_the_fullest(below: Array, given: set[int], bins: int) -> Array:
    """`given` has both ends too. Unlike quantiles, this uses every bin, and leaves a common value alone in its own."""
    chosen = sorted(given)
    fullest: list[tuple[float, int, int]] = []

    def offer(first: int, end: int) -> None:
        if end - first > 1:
            heapq.heappush(fullest, (below.item(first) - below.item(end), first, end))

    for first, end in zip(chosen, chosen[1:]):
        offer(first, end)
    while len(chosen) <= bins:
        _, first, end = heapq.heappop(fullest)
        cut = min(max(int(below.searchsorted((below.item(first) + below.item(end)) / 2)), first + 1), end - 1)
        chosen.append(cut)
        offer(first, cut)
        offer(cut, end)
    return numpy.array(sorted(chosen)[1:-1], int)


def _running(amounts: Array) -> Array:
    """The sum before each, and then that of all."""
    return numpy.concatenate([numpy.zeros((1, *amounts.shape[1:])), amounts.cumsum(axis=0)])
