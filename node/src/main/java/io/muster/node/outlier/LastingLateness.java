package io.muster.node.outlier;

import io.muster.node.outlier.Testimony.Score;

/**
 * A running sum of how many more of this node's trips are late than of others'. Light loss makes so few late, and by so little,
 * that no single period tells it from chance. It still slows every round, since a round needs many packets.
 */
final class LastingLateness {
    /** Like the sum, these are in percent of a period's trips. */
    private static final int BY_CHANCE = 3;

    /** So a burst counts for little, however bad it is. */
    private static final int MOST_OF_A_PERIOD = 10;

    private static final int TELLING = 90;

    private int sum;

    /** Adds a period, and returns whether it too was late after many that were. An excused one can only lower the sum. */
    boolean goesOn(Score pooled, int stalledPercent, boolean isExcused) {
        int explained = pooled.ofOthers().late() * 3 / 2 + 2 * stalledPercent + BY_CHANCE;
        int surplus =
                Math.clamp(pooled.ofYou().late() - explained, -MOST_OF_A_PERIOD, isExcused ? 0 : MOST_OF_A_PERIOD);
        sum = Math.clamp(sum + surplus, 0, TELLING + MOST_OF_A_PERIOD);
        return surplus > 0 && sum >= TELLING;
    }
}
