package io.muster.node.replica;

import io.muster.node.entry.Commands;
import io.muster.node.entry.EntryBatch;
import io.muster.node.wire.CallSection;
import io.muster.objects.rendezvous.RefusedParty;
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

    /** The replicas' offers of room may not yet show a call that was taken so lately. */
    private static final long OFFERS_LAG_MILLIS = 100;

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

    /** Returns whether the primary may pull the call. Otherwise it has been dealt with. */
    boolean admit(CallSection offer, GroupReplica group, Primary primary) {
        int length = offer.wholeLength();
        if (length < CallSection.REFUSABLE_BYTES) {
            return true;
        }
        Lately lately = byGroup.computeIfAbsent(group.id, _ -> new Lately());
        long now = view.now();
        Room room = primary.room();
        long copies = (long) Room.PER_BYTE_OF_LONG_CALL * length;
        long unreported = now - lately.largeAt < OFFERS_LAG_MILLIS ? lately.largeBytes : 0;
        boolean isModest = length <= Limits.MODEST_PAYLOAD_BYTES + EntryBatch.ENTRY_BYTES;
        // Even a call that will be refused is logged. It may be a checkpoint, which may use the reserve twice.
        boolean strainsADisk =
                !offer.kind().isRead() && room.diskLow() && 2 * room.forRecords() - room.forData() < copies;
        if ((isModest && !strainsADisk) || roomFor(offer, primary) - unreported >= copies) {
            lately.largeAt = now;
            lately.largeBytes = length;
            return true;
        }

        Envelope start = offer.first().parseInto(new Envelope());
        boolean frees = isModest && offer.onlyFrees();
        if (frees && deletes.tryTake(group, primary, length)) {
            return true;
        }
        lately.shortSince = now - lately.shortAt > PATIENCE_MILLIS ? now : lately.shortSince;
        lately.shortAt = now;
        // The room that other deletes have taken comes back once the log has been trimmed.
        boolean isOverdue = now - lately.shortSince >= PATIENCE_MILLIS
                && !(frees && now - deletes.lastTakenAt() < 2 * PATIENCE_MILLIS);
        if (isOverdue && !start.call().isSystem() && primary.leader.acceptsProposals()) {
            primary.leader.propose(refusalOf(offer, room.couldEverGrant(copies, 0)));
        } else {
            // Staged writes have no record to keep.
            start.answer(isOverdue && Staging.stages(start.call()) ? NO_ROOM_TO_STAGE : PUT_OFF, outbox.replies());
        }
        return false;
    }

    private static long roomFor(CallSection offer, Primary primary) {
        Envelope start = offer.first().parseInto(new Envelope());
        return RefusedParty.isContribution(start.call())
                ? primary.roomForContribution(offer.wholeLength())
                : primary.room().forRecords();
    }

    /** The call keeps its identity and fingerprint, so a refusal is recorded as usual, and a copy gets its old result. */
    private Payload refusalOf(CallSection offer, boolean mayFitLater) {
        Room none = mayFitLater ? Room.NONE : Room.NONE.withCapacity(0);
        return Commands.calls(
                0,
                view.clock().clusterTime(),
                none.under(view.version().rules()),
                Payload.of(offer.bytes(), offer.offset(), offer.length()));
    }
}
