package io.muster.node.outlier;

/**
 * The latest word of a slow node that has no place aside. Neighbours pass it on, so that it reaches those who hold the places.
 *
 * @param slowAt by the cluster's time
 * @param lagMillis which only nodes of 0.6.0 read
 */
record Contender(long slowAt, int lagMillis) {
    static final Contender NONE = new Contender(0, 0);

    /** It travels one hop in a period, and this is enough for the largest clusters. */
    private static final long FRESH_MILLIS = 5_000;

    Contender orLater(Contender other) {
        return other.slowAt > slowAt ? other : this;
    }

    boolean isWaiting(long clusterTime) {
        return !equals(NONE) && clusterTime - slowAt < FRESH_MILLIS;
    }
}
