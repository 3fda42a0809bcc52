package io.muster.node.outlier;

import io.muster.placement.map.PlacesAside;
import java.util.Arrays;

/**
 * By how much this node's round trips are longer than others', which is its claim to a {@linkplain PlacesAside place aside}.
 * In service, that is what its last few periods showed. Aside, it follows them slowly, so that places seldom change hands.
 */
final class Lag {
    private static final int FIRST_MEMORY_PERIODS = 16;
    private static final int LONGEST_MEMORY_PERIODS = 1_000;

    /** Time for a node's primaries and clients to come back, and to slow it. */
    private static final int RELAPSE_PERIODS = 32;

    /** Time for them to leave, and for the median to show it. */
    private static final int SHEDDING_PERIODS = 10;

    /** TCP's least timeout, for which a round waits if its last packet is lost. Pulses seldom do. */
    private static final int LOST_PACKET_MILLIS = 50;

    /** Their median is known by the time of a verdict, and leaves out a single pause. */
    private final int[] recentMillis = new int[2 * OwnScore.BAD_PERIODS - 1];

    private long periods;
    private long firstPeriodAside;
    private long lastPeriodAside = -RELAPSE_PERIODS;
    private int memoryPeriods = FIRST_MEMORY_PERIODS;
    private double millis;
    private int millisWhenLastAside;
    private boolean laggedWithoutWork;

    int millis() {
        return Math.max(PlacesAside.MILD_LAG_MILLIS, (int) millis);
    }

    /** More than mildly, since it last stood aside. If so, it had a fault that did not depend on its work. */
    boolean laggedWithoutWork() {
        return laggedWithoutWork;
    }

    /** Each correction is a new map for every node, so small ones are left out. */
    boolean hasMovedFrom(int listedMillis) {
        return 4 * Math.abs(millis() - listedMillis) > Math.max(listedMillis, 2 * PlacesAside.MILD_LAG_MILLIS);
    }

    void endPeriod(int lagMillis, boolean losesSegments, boolean isAside) {
        recentMillis[(int) (++periods % recentMillis.length)] = lagMillis;
        int median = Math.max(
                Arrays.stream(recentMillis).sorted().toArray()[recentMillis.length / 2],
                losesSegments ? LOST_PACKET_MILLIS : 0);
        if (!isAside) {
            millis = median;
            return;
        }
        if (periods - lastPeriodAside > 1) {
            // A thin link lags only while it has work, and would otherwise lose its place and win it back for ever.
            boolean relapsed = periods - lastPeriodAside < RELAPSE_PERIODS
                    && PlacesAside.isFarSlower(millis(), millisWhenLastAside);
            memoryPeriods = relapsed ? Math.min(3 * memoryPeriods, LONGEST_MEMORY_PERIODS) : FIRST_MEMORY_PERIODS;
            firstPeriodAside = periods;
        }
        if (periods - firstPeriodAside < OwnScore.BAD_PERIODS) {
            // The figure with which it asked may be that of the period in which the fault began.
            millis = Math.max(millis, median);
        }
        laggedWithoutWork = periods - firstPeriodAside >= SHEDDING_PERIODS
                && (laggedWithoutWork || median > PlacesAside.MILD_LAG_MILLIS);
        millis += (median - millis) / (median > millis ? FIRST_MEMORY_PERIODS : memoryPeriods);
        lastPeriodAside = periods;
        millisWhenLastAside = millis();
    }
}
