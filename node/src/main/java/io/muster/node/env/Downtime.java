package io.muster.node.env;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.function.LongSupplier;

/**
 * Adds to the cluster's time what passed while this node was down or frozen, by the wall clock. Nodes that hear only each
 * other would otherwise agree on an old time, and give out stamps that other groups refuse. A wrong wall clock costs no
 * safety: the cluster's time never goes back, and no group forgets a client by that time alone.
 */
public final class Downtime {
    private static final int KEY = -107;
    private static final long TOLERANCE_MILLIS = 1000;

    private final Store store;
    private final NodeClock clock;
    private final LongSupplier wallClockMillis;

    /** How far the cluster's time is ahead of the wall clock. */
    private long lead;

    public Downtime(Store store, Store.Contents contents, NodeClock clock, LongSupplier wallClockMillis) {
        this.store = store;
        this.clock = clock;
        this.wallClockMillis = wallClockMillis;
        byte[] saved = contents.records().get(KEY);
        if (saved == null) {
            saveLead();
        } else {
            lead = new ByteReader(saved).signed();
            tick();
        }
    }

    public void tick() {
        long expected = wallClockMillis.getAsLong() + lead;
        if (expected > clock.clusterTime() + TOLERANCE_MILLIS) {
            clock.observe(expected);
        } else if (expected < clock.clusterTime() - TOLERANCE_MILLIS) {
            saveLead();
        }
    }

    private void saveLead() {
        lead = clock.clusterTime() - wallClockMillis.getAsLong();
        store.saveRecord(KEY, new ByteWriter().signed(lead).toArray());
    }
}
