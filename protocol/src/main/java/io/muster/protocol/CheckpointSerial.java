package io.muster.protocol;

/** Counts a run's checkpoints at one number: those with as many keys as the last in its low bits, and the earlier above. */
public final class CheckpointSerial {
    private static final int LOW_BITS = 40;

    private CheckpointSerial() {}

    public static long withSameKeys(long serial) {
        return serial & ((1L << LOW_BITS) - 1);
    }

    public static long atNumber(long serial) {
        return (serial >> LOW_BITS) + withSameKeys(serial);
    }

    public static long afterNewKeys(long serial) {
        return Math.min(atNumber(serial), Long.MAX_VALUE >> LOW_BITS) << LOW_BITS;
    }
}
