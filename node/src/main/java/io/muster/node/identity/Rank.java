package io.muster.node.identity;

import java.util.Comparator;

/**
 * How good a process's claim to be its node is. Of two that run at once, the lower stops. Safety does not depend on which.
 *
 * @param firstEpoch where its folder last started over, or 0
 * @param supporters how many of its partners accept it
 * @param isEstablished whether its disk is proven and it is not stopping
 * @param isRecognised whether any peer has accepted it
 */
record Rank(long firstEpoch, int supporters, boolean isEstablished, boolean isRecognised, Epoch epoch) {
    private static final Comparator<Rank> ORDER = Comparator.comparingInt(Rank::supporters)
            .thenComparing(Rank::isEstablished)
            .thenComparing(Rank::isRecognised)
            .thenComparing(Rank::epoch, Epoch.ORDER);

    boolean isAbove(Rank other) {
        return supersedes(other) || (!other.supersedes(this) && ORDER.compare(this, other) > 0);
    }

    /** A later start-over is not enough: the peers of a process that has run past it refuse that one for good. */
    private boolean supersedes(Rank other) {
        return firstEpoch > other.epoch.number();
    }
}
