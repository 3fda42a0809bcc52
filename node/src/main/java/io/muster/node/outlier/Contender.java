package io.muster.node.outlier;

import io.muster.placement.map.PlacesAside;

/**
 * The latest word of a slow node that has no place aside. Neighbours pass it on, so that it reaches those who hold the places.
 *
 * @param slowAt by the cluster's time
 */
record Contender(long slowAt, int lagMillis) {
    static final Contender NONE = new Contender(0, 0);

    /** It travels one hop in a period, and this is enough for the largest clusters. */
    private static final long FRESH_MILLIS = 5_000;

    Contender orLater(Contender other) {
        return other.slowAt > slowAt ? other : this;
    }

    /** Whether a holder that lagged by so much while it had work would only change places with a node like itself. */
    boolean isAlike(int holdersLagMillis, long clusterTime) {
        return !equals(NONE)
                && clusterTime - slowAt < FRESH_MILLIS
                && !PlacesAside.isFarSlower(holdersLagMillis, lagMillis);
    }
}
