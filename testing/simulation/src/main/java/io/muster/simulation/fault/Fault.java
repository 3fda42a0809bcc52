package io.muster.simulation.fault;

import java.util.Locale;

/** What the {@link Nemesis} can do. The weight says how often, among those that a run has drawn. */
public enum Fault {
    CRASH(6),
    CRASH_SEVERAL(2),
    GRACEFUL_STOP(2),
    PAUSE(4),
    POWER_LOSS(4),
    POWER_LOSS_SEVERAL(2),
    ISOLATION(4),
    DEPOSED_PRIMARY(3),
    PARTITION(2),
    ONE_WAY_PARTITION(2),
    PARTIAL_PARTITION(3),
    LANE_STALL(2),
    FOUL_WEATHER(3),
    CLIENT_CONNECTION_BREAK(3),
    CLIENT_CONNECTION_STALL(3),
    CLOCK_JUMP(2),
    STALLED_DISK(3),
    FAILED_WRITE(1),
    FAILED_SYNC(2),
    FULL_DISK(1),
    FLIPPED_BITS(3),
    OLD_DISK(4),
    EMPTY_DISK(3),
    INIT_RUN_AGAIN(1),
    MOVED_FOLDER(2),
    COPIED_FOLDER(2),
    FOLDER_LEFT_BEHIND_STARTS(3),
    TWO_HARMED_DISKS(1),
    DISKS_VOUCHED_FOR(2),
    NEW_ADDRESSES(1),
    CLEAN_RESTART_BESIDE_A_DEAD_NODE(2),
    JOIN(2),
    DRAIN(2),
    CORDON(2),
    LIMPING_LINK(2),
    LONG_DEATH(1),
    RETURN_OF_A_DRAINED_NODE(4);

    final int weight;

    Fault(int weight) {
        this.weight = weight;
    }

    public String description() {
        return "fault: " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
