package io.muster.node;

import io.muster.node.combine.CombinedView;
import io.muster.node.combine.Recombiner;
import io.muster.node.group.Groups;
import io.muster.node.link.Junctions;
import io.muster.node.link.NodeClock;
import io.muster.node.relay.CallSection;
import io.muster.node.relay.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;

/** Where calls enter a node from relays. Combined calls of several nodes meet here, at a primary or at a junction. */
final class CombiningStage implements Router.LocalCalls {
    /** So that small calls get into the log between large ones. */
    private static final long BYTES_PER_TURN = 512 << 10;

    private static final long MAX_UNSYNCED_BYTES = 8 << 20;
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final int self;
    private final Groups groups;
    private final Junctions junctions;
    private final Store store;
    private final PathCounters counters;
    private final Recombiner recombiner;
    private ByteWriter due = new ByteWriter();

    CombiningStage(
            int self,
            NodeClock clock,
            Groups groups,
            Junctions junctions,
            Store store,
            PathCounters counters,
            long maxBytes) {
        this.self = self;
        this.groups = groups;
        this.junctions = junctions;
        this.store = store;
        this.counters = counters;
        recombiner = new Recombiner(clock::nanos, maxBytes);
    }

    @Override
    public void accept(int from, CallSection calls) {
        if (calls.kind() != Envelopes.Kind.COMBINED) {
            groups.onCalls(from, calls);
            return;
        }
        // The group learns now who is calling, and says so if it is not the primary.
        groups.onCalls(from, new CallSection(calls.group(), Envelopes.Kind.WRITES, calls.bytes(), 0, 0));
        hold(self, calls);
    }

    /** Takes combined calls that are on their way to a node. */
    void hold(int primary, CallSection calls) {
        long route = (long) primary << Integer.SIZE | calls.group();
        counters.add(
                primary == self
                        ? PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY
                        : PathEvent.COMBINED_CALLS_ADDED_AT_JUNCTION,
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

    /** Rounded to the nearest. While the log is behind, calls go on combining, and its sync brings the next turn. */
    long millisUntilDue() {
        return recombiner.isEmpty() || store.unsyncedBytes() > MAX_UNSYNCED_BYTES
                ? Long.MAX_VALUE
                : (recombiner.nanosUntilDue() + NANOS_PER_MILLI / 2) / NANOS_PER_MILLI;
    }

    private int passOnNext() {
        long route = recombiner.takeNext(due);
        int primary = (int) (route >>> Integer.SIZE);
        if (due.size() > CombinedView.MAX_BYTES) {
            due.clear(); // Its senders send their parts again, which are not added up a second time.
        } else if (primary == self) {
            groups.onCalls(self, new CallSection((int) route, Envelopes.Kind.WRITES, due.array(), 0, due.size()));
        } else {
            junctions.sendDirectly(
                    primary, new CallSection((int) route, Envelopes.Kind.COMBINED, due.array(), 0, due.size()));
        }
        int bytes = due.size();
        if (bytes >= Groups.KEPT_RUN_BYTES) {
            due = new ByteWriter();
        }
        due.refill();
        return bytes;
    }
}
