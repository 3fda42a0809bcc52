package io.muster.state.table;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Counts changes to objects, by a hash of their names, so that a reader can prove that an object stayed as it was between
 * two reads. Equal values would not prove that. The counts are one replica's own, so nothing logged may depend on them.
 */
public final class ChangeCounts {
    private static final int BUCKETS = 1024;

    /** So that no other replica, and no later run of this one, gives the same versions. */
    private final long first = ThreadLocalRandom.current().nextLong();

    private final int[] counts = new int[BUCKETS];

    void count(byte[] name) {
        counts[bucketOf(name)]++;
    }

    public long versionOf(Iterable<byte[]> names) {
        long version = first;
        for (byte[] name : names) {
            version += counts[bucketOf(name)];
        }
        return version;
    }

    private static int bucketOf(byte[] name) {
        return Math.floorMod(Arrays.hashCode(name), BUCKETS);
    }
}
