package io.muster.node;

import io.muster.node.combine.Recombiner;
import io.muster.node.env.Lane;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.state.core.Replies;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Adds up the combined calls of the nodes in a junction's row, on their way to a primary. In a large cluster a primary gets no
 * more from here until it has taken the last, so the slower it is, the more is added up for it, however far apart the nodes finish.
 */
final class JunctionCombiner {
    /** So that small calls get onto the links between large ones. */
    private static final long BYTES_PER_TURN = 512 << 10;

    /** Less than this costs the primary less than a receipt's wait would cost the round. */
    private static final long BYTES_PER_RECEIPT = 24 << 10;

    /** A receipt can be lost without a word, as when its sender restarts. */
    private static final long RECEIPT_MILLIS = 1000;

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final NodeClock clock;
    private final Peers peers;
    private final Junctions junctions;
    private final Replies replies;
    private final PathCounters counters;
    private final long maxBytes;
    private final Int2ObjectMap<Outlet> outlets = new Int2ObjectOpenHashMap<>();
    private final Set<Outlet> holding = new LinkedHashSet<>();
    private final ByteWriter due = new ByteWriter();
    private long heldBytes;

    JunctionCombiner(
            NodeClock clock, Peers peers, Junctions junctions, Replies replies, PathCounters counters, long maxBytes) {
        this.replies = replies;
        this.clock = clock;
        this.peers = peers;
        this.junctions = junctions;
        this.counters = counters;
        this.maxBytes = maxBytes;
    }

    void hold(int primary, CallSection calls) {
        Outlet outlet = outlets.computeIfAbsent(primary, Outlet::new);
        outlet.add(calls);
        holding.add(outlet);
        while (heldBytes > maxBytes && !outlet.totals.isEmpty()) {
            outlet.passOnNext();
        }
    }

    void turn() {
        if (!holding.isEmpty()) {
            holding.forEach(Outlet::passOnDue);
            holding.removeIf(outlet -> outlet.totals.isEmpty());
        }
    }

    long millisUntilDue() {
        long soonest = Long.MAX_VALUE;
        if (!holding.isEmpty()) {
            for (Outlet outlet : holding) {
                soonest = Math.min(soonest, outlet.millisUntilDue());
            }
        }
        return soonest;
    }

    /** At the primary, which has taken what came before. */
    void onEndOfTotals(int junction) {
        peers.begin(junction, Lane.DATA, Topic.RECEIPT);
    }

    /** The primary has taken what it was sent, or never will. */
    void reopen(int primary) {
        Outlet outlet = outlets.get(primary);
        if (outlet != null) {
            outlet.shutUntil = 0;
        }
    }

    /** What is held for one primary. */
    private final class Outlet {
        final int primary;
        final Recombiner totals = new Recombiner(clock::nanos, replies);
        long bytesSinceReceipt;
        long shutUntil;

        Outlet(int primary) {
            this.primary = primary;
        }

        void add(CallSection calls) {
            heldBytes -= totals.bytes();
            counters.add(
                    PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION,
                    totals.add(calls.group(), calls.bytes(), calls.offset(), calls.length()));
            heldBytes += totals.bytes();
        }

        /** Rounded to the nearest. */
        long millisUntilDue() {
            return totals.isEmpty()
                    ? Long.MAX_VALUE
                    : Math.max(
                            shutUntil - clock.now(), (totals.nanosUntilDue() + NANOS_PER_MILLI / 2) / NANOS_PER_MILLI);
        }

        void passOnDue() {
            int largest = 0;
            for (long sent = 0; sent < BYTES_PER_TURN && millisUntilDue() == 0; ) {
                int bytes = passOnNext();
                sent += bytes;
                largest = Math.max(largest, bytes);
            }
            if (largest > 0 && junctions.areAlwaysTaken() && bytesSinceReceipt >= BYTES_PER_RECEIPT) {
                bytesSinceReceipt = 0;
                peers.begin(primary, Peers.laneFor(largest), Topic.END_OF_TOTALS);
                shutUntil = clock.now() + RECEIPT_MILLIS;
            }
        }

        int passOnNext() {
            heldBytes -= totals.bytes();
            int group = (int) totals.takeNext(due);
            heldBytes += totals.bytes();
            int bytes = due.size();
            bytesSinceReceipt += bytes;
            if (bytes > 0) {
                new CallSection(group, Envelopes.Kind.COMBINED, due.array(), 0, bytes)
                        .write(peers.begin(primary, Peers.laneFor(bytes), Topic.CALLS));
            }
            due.refill();
            return bytes;
        }
    }
}
