package io.muster.node.outlier;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.muster.node.outlier.Testimony.Score;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds that this node loses packets. A loss strikes one link for a moment, and may hold up the very testimony that tells
 * of it, so no single period need show two. The signs of the last few periods are therefore taken together.
 */
final class PacketLoss {
    private static final int WINDOW_PERIODS = 8;

    /** One outage can show in three, as the neighbours' periods do not begin with this node's. */
    private static final int TELLING_PERIODS = 4;

    /** Apart from those of the worst link, which may be the neighbour's fault. */
    private static final int TELLING_SIGNS = 6;

    /** A neighbour leaves out its worst link, so it seldom tells of others' stalls even where all lose as many packets. */
    private static final int SIGNS_PER_STALL_ELSEWHERE = 4;

    /** For the same reason, such stalls are remembered for longer. */
    private static final int PERIODS_ELSEWHERE = 50;

    private final Set<Sign> signs = new HashSet<>();
    private final Set<Sign> signsElsewhere = new HashSet<>();

    /** By neighbour, the percentage of this period's trips that stalled. */
    private final Map<Integer, Integer> stalls = new HashMap<>();

    private long period;
    private int formerStalledPercent;

    private record Sign(long period, int neighbour) {}

    /** Trips that wait for TCP's timer are some 100 ms late on average, and the link is prompt before and after them. */
    void hear(int neighbour, Score bare) {
        Lateness own = bare.ofYou();
        if (bare.ofOthers().veryLate() > 0) {
            signsElsewhere.add(new Sign(period, neighbour));
        } else if (own.veryLate() < 90 && own.excessMillis() >= own.veryLate()) {
            stalls.merge(neighbour, own.veryLate(), Math::max);
        }
    }

    /** Ends a period, and returns whether it added to signs that are now telling. An excused one adds none. */
    boolean goesOn(int stalledPercent, boolean isExcused) {
        signs.removeIf(sign -> sign.period <= period - WINDOW_PERIODS);
        signsElsewhere.removeIf(sign -> sign.period <= period - PERIODS_ELSEWHERE);
        int before = signs.size();
        int explained =
                2 * Math.max(stalledPercent, formerStalledPercent); // A testimony may be about the period before.
        formerStalledPercent = stalledPercent;
        stalls.forEach((neighbour, percent) -> {
            if (!isExcused && percent > explained) {
                signs.add(new Sign(period, neighbour));
            }
        });
        stalls.clear();
        period++;
        return signs.size() > before && areTelling();
    }

    private boolean areTelling() {
        long ofWorstLink = Collections.max(
                signs.stream().collect(groupingBy(Sign::neighbour, counting())).values());
        return signs.size() - ofWorstLink >= TELLING_SIGNS + SIGNS_PER_STALL_ELSEWHERE * signsElsewhere.size()
                && signs.stream().map(Sign::period).distinct().count() >= TELLING_PERIODS;
    }
}
