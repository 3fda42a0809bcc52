package io.muster.node.route;

import io.muster.node.combine.PileReceiver;
import io.muster.node.env.Inflow;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileVerdict;
import io.muster.node.wire.ReplyBatch;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.eras.EraRange;
import io.muster.state.core.Replies;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the replies of a turn into one batch for each relay, near or far. A few bytes of call can ask for megabytes
 * of result, so while too much is on its way, the relay is told to ask again: the call is a read, or has a record.
 */
public final class ReplyBatcher implements Replies {
    private static final int BATCH_BYTES = 1 << 20;
    /** A barrier's first replies can be on their sockets while the rest are still being recorded. */
    private static final int REPLIES_PER_FLUSH = 1024;

    /** With more, each would get too few replies to be worth a packet. */
    private static final int FEW_RELAYS = 32;

    private static final int SMALL_RESULT_BYTES = 256;

    /** A smaller result is shared only once it has been sent twice running, since a batch is cheaper for the rest. */
    private static final int LARGE_RESULT_BYTES = 16 << 10;

    private static final long READING_NANOS_PER_TURN = 50_000_000;

    private static final byte[] REPEATED = Status.REPEATED.result("");
    private static final byte[] PARKED = Status.PARKED.result("");
    private static final byte[] CONGESTED = Status.LATER.result("too many results are on their way");

    private final int self;
    private final Junctions junctions;
    private final Relays relays;
    private final Peers peers;
    private final long maxBytesUnderWay;
    private final LongSupplier nanoClock;
    private final Int2ObjectMap<ReplyBatch> open = new Int2ObjectOpenHashMap<>();
    private final IntArrayList openOrigins = new IntArrayList();
    private final Deque<ReplyBatch> spare = new ArrayDeque<>();
    private final SharedResults sharedResults;
    private @Nullable PileReceiver piles;
    private byte[] lastBatched = CONGESTED;
    private int gathered;
    private long sentThisTurn;
    private long refusedThisTurn;
    private boolean hasRead;
    private long firstReadAt;
    private byte[] lastRefused = CONGESTED;

    public ReplyBatcher(
            int self,
            Peers peers,
            Junctions junctions,
            Relays relays,
            SharedResults sharedResults,
            long maxBytesUnderWay,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.sharedResults = sharedResults;
        this.self = self;
        this.junctions = junctions;
        this.relays = relays;
        this.peers = peers;
        this.maxBytesUnderWay = maxBytesUnderWay;
    }

    /** It gets the replies to the senders of combined calls. */
    public void answerPilesThrough(PileReceiver receiver) {
        piles = receiver;
    }

    @Override
    public void send(int origin, long tag, byte[] result) {
        send(origin, tag, 1, result, null, 0);
    }

    /** For a result from a group's state, which had been applied up to that index of that era. */
    public void send(int origin, long tag, int count, byte[] result, @Nullable EraRange range, long index) {
        if (PileVerdict.isAddress(origin) && piles != null) {
            piles.onReply(origin, tag, result);
            return;
        }
        if (result.length < SMALL_RESULT_BYTES) {
            batchFor(origin).from(range, index).add(tag, count, result);
            return;
        }
        SharedResults.Shared shared = sharedResults.find(result);
        boolean hasRoom = true;
        if (shared == null || !shared.isKnownTo(origin)) {
            boolean isFree = shared != null && Envelopes.nodeOf(origin) == self;
            long awaited = shared == null ? sharedResults.awaitedBytesBefore(result, origin) : 0;
            hasRoom = Math.max(awaited, isFree ? 0 : sentThisTurn) + backlogTo(origin) <= maxBytesUnderWay
                    && linksHaveRoomFor(origin, result)
                    && (shared != null || peers.tryAdmit(Inflow.OWN_RESULT, result.length));
            // A result that is kept anyway can be pulled.
            if (!hasRoom && (shared == null || Envelopes.nodeOf(origin) == self)) {
                batchFor(origin).add(tag, count, CONGESTED);
                refusedThisTurn += result == lastRefused ? 0 : result.length; // A shared one cost nothing to make.
                lastRefused = result;
                return;
            }
            sentThisTurn += hasRoom ? result.length : 0;
        }
        if (shared == null && result.length < LARGE_RESULT_BYTES && result != lastBatched && count == 1) {
            lastBatched = result;
            batchFor(origin).from(range, index).add(tag, count, result);
        } else {
            flushIfManyGathered();
            sharedResults.reply(
                    shared == null ? sharedResults.remember(result, 2 * maxBytesUnderWay) : shared,
                    hasRoom,
                    origin,
                    tag,
                    count,
                    range,
                    index);
        }
    }

    @Override
    public void hurry() {
        dispatchAll();
        peers.flush();
    }

    @Override
    public void parked(int origin, long tag, int count) {
        if (Envelopes.asksIfParked(tag)) {
            batchFor(origin).add(tag, count, PARKED);
        }
    }

    @Override
    public void repeated(int origin, long tag) {
        batchFor(origin).add(tag, REPEATED);
    }

    /** For the node's own answers, which a relay does not ask for again. */
    public void sendRegardless(int origin, long tag, byte[] result) {
        batchFor(origin).add(tag, result);
    }

    @Override
    public boolean putsOffRead(int origin, long tag) {
        // Results that are slow to make, or only made to be turned back, would hold up the node thread for seconds.
        long now = nanoClock.getAsLong();
        if (!hasRead) {
            hasRead = true;
            firstReadAt = now;
        }
        boolean swamped = refusedThisTurn > maxBytesUnderWay || now - firstReadAt > READING_NANOS_PER_TURN;
        if (swamped) {
            batchFor(origin).add(tag, CONGESTED);
        }
        return swamped;
    }

    @Override
    public void send(int origin, long tag, long value) {
        send(origin, tag, 1, value, 0, null, 0);
    }

    public void send(int origin, long tag, int count, long first, long step, @Nullable EraRange range, long index) {
        batchFor(origin).from(range, index).addNumbers(tag, count, first, step);
    }

    public void flush() {
        dispatchAll();
        sentThisTurn = 0;
        refusedThisTurn = 0;
        hasRead = false;
        lastRefused = CONGESTED;
    }

    private void dispatchAll() {
        for (int i = 0; i < openOrigins.size(); i++) {
            ReplyBatch batch = open.remove(openOrigins.getInt(i));
            dispatch(openOrigins.getInt(i), batch);
            spare.push(batch);
        }
        openOrigins.clear();
        sharedResults.flush();
        gathered = 0;
    }

    private boolean linksHaveRoomFor(int origin, byte[] result) {
        return result.length < LARGE_RESULT_BYTES
                || Envelopes.nodeOf(origin) == self
                || peers.hasRoomFor(sentThisTurn + result.length);
    }

    private long backlogTo(int origin) {
        int node = Envelopes.nodeOf(origin);
        return node == self ? relays.backlogBytes() : junctions.backlogBytes(node);
    }

    private void flushIfManyGathered() {
        if (++gathered > REPLIES_PER_FLUSH && openOrigins.size() + sharedResults.relaysDue() <= FEW_RELAYS) {
            hurry();
        }
    }

    private ReplyBatch batchFor(int origin) {
        flushIfManyGathered();
        ReplyBatch batch = open.get(origin);
        if (batch == null) {
            batch = spare.isEmpty() ? new ReplyBatch() : spare.pop();
            open.put(origin, batch);
            openOrigins.add(origin);
        } else if (batch.bytes().size() >= BATCH_BYTES) {
            dispatch(origin, batch);
        }
        return batch;
    }

    private void dispatch(int origin, ReplyBatch batch) {
        ByteWriter bytes = batch.bytes();
        int node = Envelopes.nodeOf(origin);
        if (node == self) {
            relays.deliver(Envelopes.relayOf(origin), bytes.toArray(), 0, bytes.size());
        } else {
            ByteWriter out = junctions.beginReplies(node, bytes.size());
            out.varint(Envelopes.relayOf(origin)).varint(bytes.size()).raw(bytes.array(), 0, bytes.size());
        }
        batch.clear();
    }
}
