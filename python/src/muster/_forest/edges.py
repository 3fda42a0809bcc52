"""Where a table's features are cut into bins."""

from __future__ import annotations

from typing import NamedTuple

import numpy

from .._run.threads import map_on_threads
from .rows import THREADS, Array, Lots
from .survey import Survey

MOST_BINS = 255
#: Of a column of two bytes. With many classes it has fewer, so that its histogram has no more sums than the second.
MOST_WIDE_BINS, _MOST_WIDE_SUMS = (1 << 16) - 1, 1 << 24
#: Of all the features together, for those whose target changes within their bins.
MOST_FINER_BINS = 64 * (MOST_BINS - 1)
#: Of a feature's 255 bins: those that the target chooses, and those in each tail. Fewer bins are shared alike.
_BY_TARGET, _BY_TAIL = 64, 48
_TAIL_SHARE = 1 / 64
#: With fewer, zero's two edges would be too many of them.
_FEWEST_BINS_TO_SET_ZERO_APART = 8
#: The target chooses among about three times as many places.
_CANDIDATES = numpy.linspace(0, 1, 1024)
_MOST_CHANNELS = 64
#: The share of the target's variance that bins may hide, and by how many deviations chance must be ruled out.
_NEGLIGIBLE, _DEVIATIONS = 0.01, 5
#: The share that is worth a warning, once the finer bins have run out.
_HARMFUL = 0.05
#: Rows that agree in this many features with more values than bins are copies, and not a code's separate trials.
_FEATURES_THAT_TELL_COPIES = 3
#: Values with this many of the sample's rows each, on average, may be codes even if they are not whole.
_ROWS_OF_A_CODE = 1.25


class Edges(NamedTuple):
    #: For each feature, in ascending order. A bin holds the values up to its edge.
    usual: list[Array]
    #: Further edges of the features whose target is seen to change within their bins, as with thousands of codes.
    finer: dict[int, Array]
    #: Edges between all the values of those features, and of any that may be codes. They replace both other kinds.
    wide: dict[int, Array]
    #: The features that need more edges than they could get.
    too_coarse: list[int]

    @staticmethod
    def of(survey: Survey, classes: int, max_bins: int, may_be_wide: bool = False) -> Edges:
        targets = _Targets(survey, classes)
        most_wide = min(MOST_WIDE_BINS, _MOST_WIDE_SUMS // (classes or 1))
        needs: dict[int, int] = {}
        wide: dict[int, Array] = {}

        def usual_edges(number: int) -> Array:
            feature = _Feature(survey, number, targets)
            cuts = feature.cuts(max_bins)
            if max_bins == MOST_BINS and len(cuts) + 1 < feature.distinct:
                if needed := feature.finer_cuts_needed(cuts, _NEGLIGIBLE):
                    needs[number] = needed
                if may_be_wide and most_wide > MOST_BINS and (needed or feature.may_be_codes()):
                    wide[number] = feature.wide_edges(cuts, most_wide)
            return feature.edges_at(cuts)

        usual = map_on_threads("muster-forest", THREADS, usual_edges, range(len(survey.lowest)))
        finer, too_coarse, left = {}, [], MOST_FINER_BINS
        for place, (needed, number) in enumerate(sorted(zip(needs.values(), needs))):
            count = min(needed, left // (len(needs) - place))
            feature = _Feature(survey, number, targets)
            finer[number], left = feature.edges_at(feature.even_cuts(count)), left - count
            if len(wide.get(number, finer[number])) < feature.finer_cuts_needed(feature.cuts(max_bins), _HARMFUL):
                too_coarse.append(number)
        return Edges(usual, finer, dict(sorted(wide.items())), sorted(too_coarse))


class _Targets:
    """The sample's targets as amounts in channels. Each channel has the same say, so that a rare class is heard."""

    def __init__(self, survey: Survey, classes: int) -> None:
        targets, stand_for = survey.sample.targets, 1 / survey.chances
        weights = survey.sample.weights_or_ones()
        self.weights = weights / weights.max() * stand_for
        self.weights /= self.weights.sum()
        self.are_trials = _are_trials(survey)
        if classes:
            # Too many classes share channels with those that are about as common.
            self.count = min(classes, _MOST_CHANNELS)
            ranks = numpy.bincount(targets, self.weights, classes).argsort(kind="stable").argsort()
            self.channels = (ranks * self.count // classes)[targets[:, None]].astype(numpy.uint8)
            self.amounts = numpy.ones(self.channels.shape)
        else:
            # Ranks tell of the bulk of the targets, whatever outliers do to their sizes.
            ordered = numpy.sort(targets)
            ranks = ordered.searchsorted(targets) + ordered.searchsorted(targets, "right")
            sizes = targets - ordered[len(ordered) // 2]
            self.count, self.channels = 2, numpy.tile(numpy.arange(2, dtype=numpy.uint8), (len(targets), 1))
            self.amounts = numpy.column_stack([ranks / len(targets) - 1, sizes / (abs(sizes).max() or 1)])
        squares = self._by_channel(self.weights[:, None] * self.amounts**2)
        self.amounts /= numpy.sqrt(squares.clip(min=1e-100))[self.channels]
        influences = (self.weights[:, None] * self.amounts**2).sum(axis=1)
        self.by_row = numpy.column_stack([stand_for, self.weights, influences])
        total, squares = (self._by_channel(self.amounts**power * self.are_trials[:, None]) for power in (1, 2))
        #: By channel, of the trials.
        self.variations = (squares - total**2 / self.are_trials.sum()).clip(min=1e-9 * squares + 1e-100)

    def _by_channel(self, amounts: Array) -> Array:
        return numpy.bincount(self.channels.ravel(), amounts.ravel(), self.count)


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
        from .loops import cuts

        self._targets, self._loops = targets, cuts
        low, high = survey.lowest[number], -survey.negated_highest[number]
        cells = numpy.concatenate([survey.sample.features[:, number], low, high]) + numpy.float32(0)
        size = len(cells)
        keys, values, amounts = numpy.empty(size, numpy.int64), numpy.empty(size), numpy.empty((cuts.HIGH + 1, size))
        rows, starts = numpy.empty(size, numpy.int64), numpy.empty(size + 1, numpy.int64)
        keys = keys[: cuts.make_keys(cells, cells.view(numpy.int32), keys)]
        keys.sort()
        self.distinct = cuts.tally(keys, cells, size - len(high), targets.by_row, (values, amounts, rows, starts))
        self._values, self._starts = values[: self.distinct], starts[: self.distinct + 1]
        #: The sample's rows that have a value, in its order.
        self._rows = rows[: self._starts[-1]]
        self._sampled, self._stood_for, self._weights, self._influences, *ends = amounts[:, : self.distinct]
        # The extremes count one row each. Their innermost values may have further rows, so the sample speaks for those.
        self._inner = slice(
            self._values.searchsorted(low.max(initial=-numpy.inf, where=numpy.isfinite(low))),
            self._values.searchsorted(high.min(initial=numpy.inf, where=numpy.isfinite(high)), "right"),
        )
        self._counts = numpy.maximum(*ends)
        self._counts[self._inner] = numpy.maximum(self._counts[self._inner], self._stood_for[self._inner])

    def edges_at(self, cuts: Array) -> Array:
        """Midway, but nearer to a row that stands for fewer, as a rare class's does: the other's fill the gap."""
        sides = numpy.stack([cuts - 1, cuts])
        below, above = self._values[sides]
        # How many rows each of a value's rows in the survey stands for.
        is_inner = (sides >= self._inner.start) & (sides < self._inner.stop)
        spacings = numpy.maximum(1, is_inner * self._stood_for[sides] / numpy.maximum(1, self._sampled[sides]))
        # A value that repeats is no sample of others around it.
        share = numpy.where((self._counts[sides] > spacings).any(axis=0), 0.5, spacings[0] / spacings.sum(axis=0))
        edges: Array = (below * (1 - share) + above * share).clip(below, numpy.nextafter(above, below))
        return edges

    def cuts(self, bins: int) -> Array:
        """Around zero, by the target, in the tails, and the rest by count."""
        if self.distinct <= bins:
            return numpy.arange(1, self.distinct)
        chosen = [self._by_target(_BY_TARGET * bins // MOST_BINS), numpy.array([0, self.distinct])]
        if bins >= _FEWEST_BINS_TO_SET_ZERO_APART:
            chosen.append(self._values.searchsorted([0, numpy.nextafter(0, 1)]))
        below = _running(self._counts)
        count = _BY_TAIL * bins // MOST_BINS
        ranks = (max(1, below[-1] * _TAIL_SHARE) ** (numpy.arange(count) / max(1, count - 1))).round()
        chosen += [below.searchsorted(ranks), below.searchsorted(below[-1] - ranks, "right") - 1]
        ends, spans = _distinct(chosen), numpy.empty((bins, 2), numpy.int64)
        spans[: len(ends) - 1, 0], spans[: len(ends) - 1, 1] = ends[:-1], ends[1:]
        shares = _running(self._counts / below[-1] + self._weights)
        self._loops.halve_the_fullest(shares, len(ends) - 1, spans, numpy.empty(bins))
        return numpy.sort(spans[:, 0])[1:]

    def even_cuts(self, count: int) -> Array:
        """With about as many distinct values between each two."""
        count = min(count, self.distinct - 1)
        return numpy.arange(1, count + 1) * self.distinct // (count + 1)

    def may_be_codes(self) -> bool:
        """Whether its values are whole, or repeat. No test of one feature shows codes that matter beside another."""
        trials = numpy.count_nonzero(self._targets.are_trials[self._rows])
        # A few common values, such as zero, do not make the others codes.
        common = numpy.partition(self._sampled, -MOST_BINS // 2)[-MOST_BINS // 2 :].sum()
        uncommon = (len(self._rows) - common) * trials / max(1, len(self._rows))
        return self._is_whole() or bool(uncommon > _ROWS_OF_A_CODE * numpy.count_nonzero(self._sampled))

    def wide_edges(self, cuts: Array, bins: int) -> Array:
        if self._is_whole() and self._values[-1] - self._values[0] < bins:  # The survey may have missed some.
            return numpy.arange(self._values[0], self._values[-1]) + 0.5
        return self.edges_at(_distinct([cuts, self.even_cuts(bins - 1 - len(cuts) * (self.distinct > bins))]))

    def finer_cuts_needed(self, cuts: Array, may_hide: float) -> int:
        """How many more it takes to show what these hide of the target, as far as the sample can tell."""
        count, most = 0, min(self.distinct - 1, len(self._rows) // 2)
        hidden, doubt = self._hidden_by(cuts)
        if (hidden > may_hide + _DEVIATIONS * doubt).any():
            while count < most and (not count or (hidden > may_hide + doubt).any()):
                count = min(most, 2 * count or MOST_BINS - 1)
                hidden, doubt = self._hidden_by(_distinct([cuts, self.even_cuts(count)]))
        return count

    def _is_whole(self) -> bool:
        """Larger floats are whole whatever they stand for."""
        values = self._values
        return bool(max(-values[0], values[-1]) < 2**31 and (values == values.round()).all())

    def _hidden_by(self, cuts: Array) -> tuple[Array, Array]:
        """By channel, the part of the variance that neighbours in a bin share, and its deviation by chance."""
        targets, found = self._targets, numpy.zeros((2, self._targets.count))
        starts = self._starts[numpy.concatenate([[0], cuts, [self.distinct]])]
        trials = targets.channels, targets.amounts, targets.are_trials
        self._loops.add_agreement(self._rows, starts, trials, numpy.empty((3, targets.count)), found)
        return found[0] / targets.variations, numpy.sqrt(found[1]) / targets.variations

    def _by_target(self, count: int) -> Array:
        """The cuts of a tree on this feature alone, grown best first."""
        targets, influence = self._targets, _running(self._influences)
        telling = influence.searchsorted(_CANDIDATES * influence[-1]).clip(1, self.distinct)
        places = _distinct([(_CANDIDATES * self.distinct).astype(int), telling - 1, telling])
        sums, spans = numpy.zeros((len(places), targets.count + 1)), numpy.empty((count + 1, 3), numpy.int64)
        weighted = targets.channels, targets.amounts, targets.weights
        self._loops.running_sums(self._rows, self._starts[places], weighted, sums)
        chosen: Array = places[spans[: self._loops.cut_by_target(sums, spans, numpy.empty(count + 1)), 0]]
        return chosen


def _distinct(arrays: list[Array]) -> Array:
    """`numpy.unique` hashes whole numbers first, which takes ten times as long."""
    ordered = numpy.sort(numpy.concatenate(arrays))
    found: Array = ordered[numpy.append(True, ordered[1:] != ordered[:-1])]
    return found


def _running(amounts: Array) -> Array:
    """The sum before each, and then that of all."""
    sums = numpy.zeros(len(amounts) + 1)
    amounts.cumsum(out=sums[1:])
    return sums
