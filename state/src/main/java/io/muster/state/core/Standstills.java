package io.muster.state.core;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The time that has passed while a group's clock stood still. Monitoring adds it back. Replicas may differ in it, so nothing
 * may be decided by it.
 */
public final class Standstills {
    private static final int KEPT = 32;
    private static final long LEAST_MILLIS = 50;

    /** A primary that has been frozen may log a few entries before its cluster time catches up. */
    private static final long CATCH_UP_MILLIS = 1000;

    private final List<Standstill> longest = new ArrayList<>(0);
    private long unlistedMillis;
    private long skippedMillis;

    /** Until this group time, even a long gap is an outage, and no step of a wall clock. */
    private long outageEndsAt = -1;

    private record Standstill(long groupTime, long millis) {}

    /** What wall clocks' steps have added to the cluster's time. */
    public long skippedMillis() {
        return skippedMillis;
    }

    void expectOutage(long groupTime) {
        outageEndsAt = groupTime + CATCH_UP_MILLIS;
    }

    /** Since this group time, the cluster's time has moved so much further than the group's. */
    void addGap(long groupTime, long millis) {
        if (millis > GroupClocks.LONGEST_GAP_MILLIS && groupTime > outageEndsAt) {
            skippedMillis += millis;
            return;
        }
        unlistedMillis += millis;
        if (unlistedMillis >= LEAST_MILLIS) {
            if (!longest.isEmpty() && longest.getLast().groupTime == groupTime) {
                unlistedMillis += longest.removeLast().millis;
            }
            longest.add(new Standstill(groupTime, unlistedMillis));
            unlistedMillis = 0;
            if (longest.size() > KEPT) {
                longest.remove(Collections.min(longest, Comparator.comparingLong(Standstill::millis)));
            }
        }
    }

    /** Pairs of how long ago each was by the group's clock, and its length. */
    public long[] before(long groupTime) {
        return longest.stream()
                .flatMapToLong(each -> LongStream.of(groupTime - each.groupTime, each.millis))
                .toArray();
    }

    /** The true age of something that has this age by the group's clock, given what {@link #before} returned. */
    public static long addTo(long ageMillis, long[] standstills) {
        long millis = ageMillis;
        for (int i = 0; i < standstills.length; i += 2) {
            millis += standstills[i] <= ageMillis ? standstills[i + 1] : 0;
        }
        return millis;
    }

    void copyTo(Standstills copy) {
        copy.longest.addAll(longest);
        copy.skippedMillis = skippedMillis;
        copy.outageEndsAt = outageEndsAt;
    }

    public void write(ByteWriter out) {
        out.signed(skippedMillis).signed(outageEndsAt).varint(longest.size());
        longest.forEach(each -> out.signed(each.groupTime).signed(each.millis));
    }

    public void restore(ByteReader in) {
        skippedMillis = in.signed();
        outageEndsAt = in.signed();
        longest.addAll(in.list(_ -> new Standstill(in.signed(), in.signed())));
    }
}
