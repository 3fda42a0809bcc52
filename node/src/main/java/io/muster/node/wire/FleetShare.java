package io.muster.node.wire;

/**
 * Says that a total is among the last of a node's round, and for how much of the fleet that node speaks.
 *
 * @param cohort tells this round of the node from its others
 */
public record FleetShare(long cohort, int workers, int parties) {
    public static final FleetShare NONE = new FleetShare(0, 0, 0);

    public static FleetShare unpack(long cohort, long counts) {
        return counts == 0 ? NONE : new FleetShare(cohort, (int) (counts >>> Integer.SIZE), (int) counts);
    }

    public long packCounts() {
        return (long) workers << Integer.SIZE | parties;
    }
}
