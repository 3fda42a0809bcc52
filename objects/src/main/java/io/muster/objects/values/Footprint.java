package io.muster.objects.values;

/**
 * What arrays take on this process's heap. G1 divides the heap into regions. No array lies across the end of one, unless
 * it is larger than half a region, and then it has whole regions to itself. So 1 MiB and a header can take 2 MiB.
 *
 * <p>The size of a region depends on the size of the heap, so nothing that is replicated may depend on these numbers.
 */
public final class Footprint {
    private static final int HEADER_BYTES = 16;
    private static final int ALIGNMENT = 8;

    /** The end of a region that is left over by arrays up to this size is a few percent of it at most. */
    private static final int SMALL_BYTES = 33 << 10;

    /** The largest that G1 chooses. */
    private static final int LARGEST_REGION_BYTES = 32 << 20;

    private static volatile long regionBytes = 1 << 20;

    private Footprint() {}

    /** Call it before anything has been counted. Without it, regions are taken to be G1's smallest. */
    public static void setRegionBytes(long bytes) {
        regionBytes = bytes;
    }

    public static long ofArray(long payloadBytes) {
        long bytes = (payloadBytes + HEADER_BYTES + ALIGNMENT - 1) & -ALIGNMENT;
        if (bytes <= SMALL_BYTES) {
            return bytes;
        }
        long region = regionBytes;
        return bytes > region / 2 ? (bytes + region - 1) / region * region : region / (region / bytes);
    }

    /** About the most that this much data takes, in arrays of any size on any heap. It is the same on every node. */
    public static long atMost(long payloadBytes) {
        return payloadBytes <= SMALL_BYTES ? payloadBytes : 2 * payloadBytes;
    }

    /** As {@link #atMost}, but closer for very large arrays, which waste less than one region. */
    public static long onAnyHeap(long payloadBytes) {
        return Math.min(atMost(payloadBytes), payloadBytes + LARGEST_REGION_BYTES);
    }
}
