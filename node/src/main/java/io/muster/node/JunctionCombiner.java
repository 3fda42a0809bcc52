package io.muster.node;

import io.muster.node.combine.Recombiner;
import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;

/** Adds up the combined calls of the nodes in a junction's row, on their way to a primary. */
final class JunctionCombiner {
    /** So that small calls get onto the links between large ones. */
    private static final long BYTES_PER_TURN = 512 << 10;

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final Junctions junctions;
    private final PathCounters counters;
    private final Recombiner recombiner;
    private final ByteWriter due = new ByteWriter();

    JunctionCombiner(NodeClock clock, Junctions junctions, PathCounters counters, long maxBytes) {
        this.junctions = junctions;
        this.counters = counters;
        recombiner = new Recombiner(clock::nanos, maxBytes);
    }

    void hold(int primary, CallSection calls) {
        long route = (long) primary << Integer.SIZE | calls.group();
        counters.add(
                PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION,
                recombiner.add(route, calls.bytes(), calls.offset(), calls.length()));
        while (recombiner.isOverfull()) {
            passOnNext();
        }
    }

    void turn() {
        for (long bytes = 0; bytes < BYTES_PER_TURN && millisUntilDue() == 0; ) {
            bytes += passOnNext();
        }
    }

    /** Rounded to the nearest. */
    long millisUntilDue() {
        return recombiner.isEmpty()
                ? Long.MAX_VALUE
                : (recombiner.nanosUntilDue() + NANOS_PER_MILLI / 2) / NANOS_PER_MILLI;
    }

    private int passOnNext() {
        long route = recombiner.takeNext(due);
        int bytes = due.size();
        if (bytes > 0) {
            junctions.sendDirectly(
                    (int) (route >>> Integer.SIZE),
                    new CallSection((int) route, Envelopes.Kind.COMBINED, due.array(), 0, bytes));
        }
        due.refill();
        return bytes;
    }
}
