package io.muster.placement.map;

/**
 * How patient and how eager the cluster's housekeeping is. Give every node the same.
 *
 * @param graceMillis how long a node may be silent before its replicas are rebuilt elsewhere
 * @param massGraceMillis the same when many nodes are silent at once and are not all in one zone, as in a partition
 * @param settleMillis how long the members must stay the same before groups are placed on them, so that nodes which
 *     join together are planned for together
 * @param movesPerNode how many groups a node may be receiving at a time, and how many it may be sending
 * @param balanceMillis how often load is measured and primaries are balanced by it
 */
public record HousekeepingSettings(
        long graceMillis, long massGraceMillis, long settleMillis, int movesPerNode, long balanceMillis) {
    private static final int MASS_GRACE_FACTOR = 10;

    public HousekeepingSettings {
        if (graceMillis < 1_000 || massGraceMillis < graceMillis) {
            throw new IllegalArgumentException(
                    "the grace period must be 1 s or more, and no longer than that for many nodes");
        }
        if (settleMillis < 0 || movesPerNode < 1 || balanceMillis < 1) {
            throw new IllegalArgumentException(
                    "the settling time, moves per node and balancing period must be positive");
        }
    }

    public static HousekeepingSettings defaults() {
        return new HousekeepingSettings(30_000, 30_000 * MASS_GRACE_FACTOR, 2_000, 3, 10_000);
    }

    /** Also sets the grace period for many nodes at once, to ten times as long. */
    public HousekeepingSettings withGraceMillis(long millis) {
        return new HousekeepingSettings(millis, millis * MASS_GRACE_FACTOR, settleMillis, movesPerNode, balanceMillis);
    }

    public HousekeepingSettings withSettleMillis(long millis) {
        return new HousekeepingSettings(graceMillis, massGraceMillis, millis, movesPerNode, balanceMillis);
    }

    public HousekeepingSettings withMovesPerNode(int moves) {
        return new HousekeepingSettings(graceMillis, massGraceMillis, settleMillis, moves, balanceMillis);
    }

    /** How often a node greets its neighbours and repeats its suspicions. */
    public long pulseMillis() {
        return Math.min(1_000, graceMillis / 10);
    }

    /** How long a neighbour may be silent before it is reported. */
    public long suspectMillis() {
        return 3 * pulseMillis();
    }
}
