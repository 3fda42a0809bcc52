"""Where a table's features are cut into bins."""

from __future__ import annotations

from typing import NamedTuple

import numpy

from .._run.threads import map_on_threads
from .detail import balance, closeness, is_rough, likeness
from .rows import THREADS, Array, Lots, Rows, even_slices
from .survey import Survey

MOST_BINS = 255
#: Of a column of two bytes. With many classes it has fewer, so that its histogram has no more sums than the second.
MOST_WIDE_BINS, _MOST_WIDE_SUMS = (1 << 16) - 1, 1 << 24
#: Of a measurement that trees may need in detail.
_DETAILED_BINS = (1 << 12) - 1
#: Correlations with other features. Above the first a feature gets detailed bins, and above the second the most.
_NEARLY_EQUAL, _ALL_BUT_EQUAL = 0.99, 0.9999
#: Of the rows. A feature that is close to another in more gets detailed bins too.
_OFTEN_CLOSE = 0.25
#: In a table of so few cells, a bin for each value costs little, and ties would make its trees too alike.
_CELLS_OF_A_SMALL_TABLE = 1 << 20
#: Of all the features together, that count towards how often nodes try them.
MOST_FINER_BINS = 64 * (MOST_BINS - 1)
#: Of a feature's 255 bins: those that the target chooses, and those in each tail. Fewer bins are shared alike.
_BY_TARGET, _BY_TAIL = 64, 48
#: With fewer, zero's two edges would be too many of them.
_FEWEST_BINS_TO_SET_ZERO_APART = 8
_MOST_CHANNELS = 64
#: The share of the target's variance that bins may hide, and by how many deviations chance must be ruled out.
_NEGLIGIBLE, _DEVIATIONS = 0.01, 5
#: The share that is worth a warning, once the finer bins have run out.
_HARMFUL = 0.05
#: Rows that agree in this many features with more values than bins are copies, and not a code's separate trials.
_FEATURES_THAT_TELL_COPIES = 3
#: Of the different rows. If more share all their features with another, equal rows are seen to be separate trials.
_SHARE_WITH_ANOTHER_TARGET = 0.05
#: If more of a feature's values are in several of the sample's rows, they may be codes even if they are not whole.
_REPEATED_SHARE_OF_CODES = 0.2
#: So may they if this many are common, however many others are rare.
_FEWEST_COMMON_CODES = 16


class Edges(NamedTuple):
    #: For each feature, in ascending order. A bin holds the values up to its edge.
    usual: list[Array]
    #: How many more it takes for the features whose target is seen to change within their bins, as with many codes.
    finer: dict[int, int]
    #: Edges between all the values of those features, and of any that are codes or need detail. They replace the usual.
    wide: dict[int, Array]
    #: The features that need more edges than they could get.
    too_coarse: list[int]

    @staticmethod
    def of(survey: Survey, classes: int, max_bins: int) -> Edges:
        may_be_trials, are_trials = _trials(survey.sample)
        targets = _Targets(survey, classes, may_be_trials)
        most_wide = min(MOST_WIDE_BINS, _MOST_WIDE_SUMS // (classes or 1))
        needs: dict[int, int] = {}
        wide: dict[int, Array] = {}
        usual: list[Array] = [numpy.empty(0)] * len(survey.lowest)
        alike, balanced = likeness(survey.sample.features), balance(survey.sample.features)
        is_compared = (numpy.maximum(alike, balanced) > _NEARLY_EQUAL) | (
            closeness(survey.sample.features) > _OFTEN_CLOSE
        )
        is_small = (1 / survey.chances).sum() * len(usual) <= _CELLS_OF_A_SMALL_TABLE

        def choose(features: slice) -> None:
            own = _Chooser(survey, targets, max_bins)
            for feature in range(len(usual))[features]:
                own.look_at(feature)
                usual[feature] = own.edges_at(own.cuts)
                if max_bins == MOST_BINS < own.distinct:
                    if needed := own.finer_cuts_needed(_NEGLIGIBLE):
                        needs[feature] = needed
                    if most_wide <= MOST_BINS:
                        continue
                    if needed or own.may_be_codes or is_small or alike[feature] > _ALL_BUT_EQUAL:
                        wide[feature] = own.wide_edges(most_wide)
                    elif is_compared[feature] or own.is_rough():
                        wide[feature] = own.wide_edges(min(most_wide, _DETAILED_BINS))

        map_on_threads("muster-forest", THREADS, choose, even_slices(len(usual), min(THREADS, len(usual))))
        own = _Chooser(survey, targets, max_bins)
        if needs and (are_trials != may_be_trials).any():
            # Needless bins cost only time. Needless tries would make the trees alike, so they take surer evidence.
            own = _Chooser(survey, _Targets(survey, classes, are_trials), max_bins)
            for feature in list(needs):
                own.look_at(feature)
                needs[feature] = own.finer_cuts_needed(_NEGLIGIBLE)
            needs = {feature: needed for feature, needed in needs.items() if needed}
        finer, too_coarse, left = {}, [], MOST_FINER_BINS
        for place, (needed, feature) in enumerate(sorted(zip(needs.values(), needs))):
            finer[feature] = min(needed, left // (len(needs) - place))
            left -= finer[feature]
            own.look_at(feature)
            if len(wide.get(feature, ())) < own.finer_cuts_needed(_HARMFUL):
                too_coarse.append(feature)
        return Edges(usual, finer, dict(sorted(wide.items())), sorted(too_coarse))


class _Targets:
    """The sample's targets as amounts in channels. Each channel has the same say, so that a rare class is heard."""

    def __init__(self, survey: Survey, classes: int, are_trials: Array) -> None:
        targets, stand_for = survey.sample.targets, 1 / survey.chances
        weights = survey.sample.weights_or_ones()
        weights = weights / weights.max() * stand_for
        weights /= weights.sum()
        if classes:
            # Too many classes share channels with those that are about as common.
            self.count = min(classes, _MOST_CHANNELS)
            ranks = numpy.bincount(targets, weights, classes).argsort(kind="stable").argsort()
            channels, amounts = (ranks * self.count // classes)[None, targets], numpy.ones((1, len(targets)))
        else:
            # Ranks tell of the bulk of the targets, whatever outliers do to their sizes.
            ordered = numpy.sort(targets)
            ranks = ordered.searchsorted(targets) + ordered.searchsorted(targets, "right")
            sizes = targets - ordered[len(ordered) // 2]
            self.count, channels = 2, numpy.arange(2).repeat(len(targets)).reshape(2, -1)
            amounts = numpy.stack([ranks / len(targets) - 1, sizes / (abs(sizes).max() or 1)])

        def by_channel(each: Array) -> Array:
            return numpy.bincount(channels.ravel(), each.ravel(), self.count)

        amounts /= numpy.sqrt(by_channel(weights * amounts**2).clip(min=1e-60))[channels]
        influences = (weights * amounts**2).sum(axis=0)
        #: In the columns that the loops expect. They read the rows at random, so small ones are quicker.
        columns = [stand_for, weights, influences, are_trials, channels[0], *amounts]
        self.rows = numpy.column_stack(columns).astype(numpy.float32)
        total, squares = by_channel(amounts * are_trials), by_channel(amounts**2 * are_trials)
        #: By channel, of the trials.
        self.variations = (squares - total**2 / are_trials.sum()).clip(min=1e-9 * squares + 1e-100)


def _trials(sample: Rows) -> tuple[Array, Array]:
    """Which rows may be evidence of their own, and which surely are. Copies would make every value seem to tell."""
    hashes = Lots.hashes_of(sample)
    are_new: Array = numpy.append(True, hashes[1:] != hashes[:-1])
    some = numpy.sort(sample.features[numpy.flatnonzero(are_new)[: 16 * MOST_BINS]], axis=0)
    if are_new.all() or ((some[1:] > some[:-1]).sum(axis=0) >= MOST_BINS).sum() >= _FEATURES_THAT_TELL_COPIES:
        return are_new, are_new
    of_features = Lots.hashes_of(Rows(sample.features, numpy.zeros(len(hashes)), None))
    differ = len(numpy.unique(of_features)) < (1 - _SHARE_WITH_ANOTHER_TARGET) * are_new.sum()
    return numpy.ones_like(are_new), are_new | differ


class _Chooser:
    """Looks at one feature after another, in the same memory. A cut is the number of the value that begins a bin."""

    def __init__(self, survey: Survey, targets: _Targets, bins: int) -> None:
        from .loops import cuts

        self._survey, self._targets, self._bins, self._loops = survey, targets, bins, cuts
        size, places = len(targets.rows) + 2 * survey.lowest.shape[1], 3 * cuts.CANDIDATES + 2
        self._cells, self._keys = numpy.empty(size, numpy.float32), numpy.empty(size, numpy.int64)
        values, spacings, below, weights, influences = numpy.empty((5, size + 1))
        rows, starts, are_cuts = numpy.empty_like(targets.rows), numpy.empty(size + 1, int), numpy.zeros(size + 1, bool)
        self._own = cuts.Values(values, spacings, rows, starts, below, weights, influences, are_cuts)
        sums, spans = numpy.empty((places, targets.count + 1)), numpy.empty((bins, 3), int)
        self._room = numpy.empty(places, int), sums, spans, numpy.empty(bins)

    def look_at(self, feature: int) -> None:
        survey, cells, keys, bins = self._survey, self._cells, self._keys, self._bins
        columns = survey.sample.features[:, feature], survey.lowest[feature], -survey.negated_highest[feature]
        numpy.concatenate(columns, out=cells)
        keys = keys[: self._loops.make_keys(cells, cells.view(numpy.int32), keys)]
        keys.sort()
        self.distinct, repeated, common, self._are_whole = self._loops.tally(keys, cells, self._targets.rows, self._own)
        #: No test of one feature shows codes that matter only beside another, so all such features count as codes.
        repeats = repeated > _REPEATED_SHARE_OF_CODES * self.distinct or common >= _FEWEST_COMMON_CODES
        self.may_be_codes = self._are_whole or repeats
        if self.distinct <= bins:
            self.cuts = numpy.arange(1, self.distinct)
        else:
            by_target, by_tail = _BY_TARGET * bins // MOST_BINS, _BY_TAIL * bins // MOST_BINS
            shares = bins, by_target, by_tail, bins >= _FEWEST_BINS_TO_SET_ZERO_APART
            self._loops.choose_cuts(self._own, self.distinct, shares, self._room)
            self.cuts = self._room[0][1:bins].copy()

    def edges_at(self, cuts: Array) -> Array:
        edges = numpy.empty(len(cuts))
        self._loops.find_edges(self._own, cuts, edges)
        return edges

    def even_cuts(self, count: int) -> Array:
        """With about as many distinct values between each two."""
        count = min(count, self.distinct - 1)
        return numpy.arange(1, count + 1) * self.distinct // (count + 1)

    def wide_edges(self, bins: int) -> Array:
        lowest, highest = self._own.values[[0, self.distinct - 1]]
        if self._are_whole and highest - lowest < bins:  # The survey may have missed some.
            return numpy.arange(lowest + 0.5, highest)
        further = self.even_cuts(bins - 1 - len(self.cuts) * (self.distinct > bins))
        return self.edges_at(numpy.union1d(self.cuts, further))

    def is_rough(self) -> bool:
        loops, rows = self._loops, self._own.rows[: self._own.starts[self.distinct]]
        trials = rows if rows[:, loops.IS_TRIAL].all() else rows[rows[:, loops.IS_TRIAL] > 0]
        return is_rough(trials[:, loops.CHANNEL], trials[:, loops.AMOUNTS :], self._targets.count)

    def finer_cuts_needed(self, may_hide: float) -> int:
        """How many more it takes to show what the usual ones hide of the target, as far as the sample can tell."""
        count, most = 0, min(self.distinct - 1, int(self._own.starts[self.distinct]) // 2)
        hidden, doubt = self._hidden_by(self.cuts)
        if (hidden > may_hide + _DEVIATIONS * doubt).any():
            while count < most and (not count or (hidden > may_hide + doubt).any()):
                count = min(most, 2 * count or MOST_BINS - 1)
                hidden, doubt = self._hidden_by(numpy.union1d(self.cuts, self.even_cuts(count)))
        return count

    def _hidden_by(self, cuts: Array) -> tuple[Array, Array]:
        """By channel, the part of the variance that neighbours in a bin share, and its deviation by chance."""
        variations, found = self._targets.variations, numpy.zeros((5, self._targets.count))
        self._loops.find_agreement(self._own, self.distinct, cuts, found)
        return found[0] / variations, numpy.sqrt(found[1]) / variations
