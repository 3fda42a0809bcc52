package io.muster.node.flow;

import io.muster.objects.values.Footprint;

/**
 * What earlier rounds of allreduces have left on a node: the totals that are kept, and the record of the latest. That much
 * is not held against a contribution's passing copies, or a node that took a first round would refuse the later ones.
 * See journal/bugs/later-rounds-refused.md.
 */
public final class RoundLeftovers {
    /** The two that are always kept, and the record. */
    private static final int MOST_TOTALS = 3;

    private RoundLeftovers() {}

    /** A first round leaves one total and its record. */
    static long beside(long keptTotalsBytes) {
        return 2 * keptTotalsBytes;
    }

    /** The most that is overlooked for a contribution of this length, however many totals are kept. */
    public static long mostFor(long length) {
        return MOST_TOTALS * Footprint.ofArray(length);
    }
}
