package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.entry.EntryBatch;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import io.muster.state.apply.Staging;
import io.muster.state.core.Room;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Keeps a call out of a group's log if a replica could not hold its copies. The replica may have a smaller heap than the
 * node that took the call, or more data, or be holding the pieces of other calls. Only the last passes, so a call is
 * put off at first, and then refused.
 */
final class LongCalls {
    private static final byte[] PUT_OFF = Status.LATER.result("a replica is short of room for so long a call");
    private static final byte[] NO_ROOM_TO_STAGE =
            Status.FULL.result("a node is short of memory or disk for such large writes");
    private static final long PATIENCE_MILLIS = 3000;

    /** So that a method which needs no room finds more arguments than it takes. */
    private static final int KEPT_ARGUMENT_BYTES = 4 * Limits.MAX_NAME_BYTES;

    /** The replicas' offers of room may not yet show a call that was taken so lately. */
    private static final long OFFERS_LAG_MILLIS = 100;

    private static final int LARGE_FOR_A_LOW_DISK = 1 << 20;

    private final NodeView view;
    private final ReplicaOutbox outbox;

    private final LongDeletes deletes;
    private final Int2ObjectMap<Lately> byGroup = new Int2ObjectOpenHashMap<>();

    private static final class Lately {
        long largeAt;
        int largeBytes;
        long shortSince;
        long shortAt = Long.MIN_VALUE / 2;
    }

    LongCalls(NodeView view, ReplicaOutbox outbox, LongDeletes deletes) {
        this.deletes = deletes;
        this.view = view;
        this.outbox = outbox;
    }

    /** Returns whether the primary may take the calls. Otherwise they have been dealt with. */
    boolean admit(CallSection calls, GroupReplica group, Primary primary) {
        if (calls.length() < LARGE_FOR_A_LOW_DISK) {
            return true;
        }
        Lately lately = byGroup.computeIfAbsent(group.id, _ -> new Lately());
        long now = view.now();
        long unreported = now - lately.largeAt < OFFERS_LAG_MILLIS ? lately.largeBytes : 0;
        boolean isModest = calls.length() <= Limits.MODEST_PAYLOAD_BYTES + EntryBatch.ENTRY_BYTES;
        if ((isModest && !strainsADisk(calls, primary))
                || primary.room().forRecords() - unreported >= (long) Room.PER_BYTE_OF_LONG_CALL * calls.length()) {
            lately.largeAt = now;
            lately.largeBytes = calls.length();
            return true;
        }
        Envelopes run = new Envelopes().wrap(calls.bytes(), calls.offset(), calls.length());
        if (!run.next() || run.isCombined()) {
            return true; // A total is made of modest calls, which every node takes.
        }
        boolean frees = isModest
                && view.states().onlyFrees(run.parseInto(new Envelope()).call());
        if (frees && deletes.tryTake(group, primary, calls.length())) {
            return true;
        }
        lately.shortSince = now - lately.shortAt > PATIENCE_MILLIS ? now : lately.shortSince;
        lately.shortAt = now;
        // The room that other deletes have taken comes back once the log has been trimmed.
        boolean isOverdue = now - lately.shortSince >= PATIENCE_MILLIS
                && !(frees && now - deletes.lastTakenAt() < 2 * PATIENCE_MILLIS);
        do {
            CallView call = run.parseInto(new Envelope()).call();
            boolean mayRefuse =
                    run.start() == calls.offset() && call.argumentsLength() > KEPT_ARGUMENT_BYTES && !call.isSystem();
            if (mayRefuse && isOverdue && primary.leader.acceptsProposals()) {
                primary.leader.propose(refusalOf(run, call, primary.room()));
            } else if (Staging.stages(call) && call.argumentsLength() >= LARGE_FOR_A_LOW_DISK / 2 && isOverdue) {
                outbox.replies().send(run.origin(), run.tag(), NO_ROOM_TO_STAGE); // It has no record to keep.
            } else {
                outbox.replies().send(run.origin(), run.tag(), PUT_OFF);
            }
        } while (run.next());
        return false;
    }

    /** Even a call that will be refused is logged. It may be a checkpoint, which may use the reserve twice. */
    private static boolean strainsADisk(CallSection calls, Primary primary) {
        if (calls.kind().isRead() || !primary.room().diskLow()) {
            return false;
        }
        Room room = primary.room();
        Envelopes run = new Envelopes().wrap(calls.bytes(), calls.offset(), calls.length());
        long length = run.next() ? run.end() - run.start() : 0;
        return length >= LARGE_FOR_A_LOW_DISK
                && 2 * room.forRecords() - room.forData() < Room.PER_BYTE_OF_LONG_CALL * length;
    }

    /** The call keeps its identity and fingerprint, so a refusal is recorded as usual, and a copy gets its old result. */
    private Payload refusalOf(Envelopes run, CallView call, Room offered) {
        int length = call.argumentsOffset() + KEPT_ARGUMENT_BYTES - run.start();
        ByteWriter start = new ByteWriter(length).raw(run.array(), run.start(), length);
        Envelopes.end(start, 0);
        boolean mayFitLater = offered.couldEverGrant((long) Room.PER_BYTE_OF_LONG_CALL * (run.end() - run.start()), 0);
        Room none = mayFitLater ? Room.NONE : Room.NONE.withCapacity(0);
        return Commands.calls(0, view.clock().clusterTime(), none, start.takePayload());
    }
}
