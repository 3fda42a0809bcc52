package io.muster.node.outlier;

import static java.util.Comparator.comparingLong;

import io.muster.node.env.SegmentCounts;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds that this node loses packets, from TCP's own counts. Timings may not show it: the next pulse gets a lost one sent
 * again at once, whereas the last packet of a round waits for TCP's timer. The counts also tell loss from a busy host.
 */
final class LostSegments {
    private static final int WINDOW_PERIODS = 8;

    /** One outage can show in three, as the neighbours' periods do not begin with this node's. */
    private static final int TELLING_PERIODS = 4;

    /** These leave out the worst link, which may be the neighbour's fault. */
    private static final int TELLING_LOSSES = 8;

    private static final double TELLING_SHARE = 0.004;
    private static final int TIMES_THE_USUAL_SHARE = 4;

    private final Deque<Period> window = new ArrayDeque<>();
    private Period current = new Period();

    private static final class Period {
        /** In both directions. */
        final Map<Integer, SegmentCounts> byNeighbour = new HashMap<>();

        SegmentCounts elsewhere = SegmentCounts.NONE;

        boolean hasLosses() {
            return sum(byNeighbour.values()).lost() > 0;
        }
    }

    void add(int neighbour, SegmentCounts onLink) {
        current.byNeighbour.merge(neighbour, onLink, SegmentCounts::plus);
    }

    /** What a neighbour sent to other nodes. */
    void addElsewhere(SegmentCounts segments) {
        current.elsewhere = current.elsewhere.plus(segments);
    }

    /** Ends a period, and returns whether it added to losses that are now telling. An excused one adds none. */
    boolean goesOn(boolean isExcused) {
        window.add(isExcused ? new Period() : current);
        current = new Period();
        if (window.size() > WINDOW_PERIODS) {
            window.remove();
        }
        return window.getLast().hasLosses()
                && window.stream().filter(Period::hasLosses).count() >= TELLING_PERIODS
                && standOut();
    }

    private boolean standOut() {
        Map<Integer, SegmentCounts> links = new HashMap<>();
        window.forEach(
                period -> period.byNeighbour.forEach((node, each) -> links.merge(node, each, SegmentCounts::plus)));
        SegmentCounts own = sum(links.values().stream()
                .sorted(comparingLong(SegmentCounts::lost).reversed())
                .skip(1)
                .toList());
        SegmentCounts usual =
                sum(window.stream().map(period -> period.elsewhere).toList());
        return usual.sent() > 0
                && own.lost() >= TELLING_LOSSES
                && own.lostShare() >= Math.max(TELLING_SHARE, TIMES_THE_USUAL_SHARE * usual.lostShare());
    }

    static SegmentCounts sum(Collection<SegmentCounts> all) {
        return all.stream().reduce(SegmentCounts.NONE, SegmentCounts::plus);
    }
}
