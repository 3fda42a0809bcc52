package io.muster.node.relay;

import io.muster.node.wire.ReplyBatch;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches of replies that have reached a relay. Each reply stays in its batch until it can go straight to its socket.
 * Those with a shared result take turns, so that a barrier's release holds up neither other calls nor the next calls of
 * those released. The others go in order, or a backlog's oldest calls, whose batches are the largest, would be answered last.
 * Those whose result is bulk have a line of their own, which the others pass.
 */
final class ReplyQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ReplyQueue.class);

    private static final int REPLIES_PER_GO = 16;

    private final Deque<Batch> batches = new ArrayDeque<>();
    private final Deque<Batch> bulk = new ArrayDeque<>();
    private final ReplyBatch.Reader reader;
    private int sharedReplies;

    /** With a shared result, the batch is only tags. */
    private record Batch(ByteReader in, @Nullable ByteReader shared, Runnable taken) {}

    ReplyQueue(ReplyBatch.Reader reader) {
        this.reader = reader;
    }

    boolean hasOrdinary() {
        return !batches.isEmpty();
    }

    boolean hasBulk() {
        return !bulk.isEmpty();
    }

    /** How many ordinary replies with a shared result have come since this was last asked. */
    int takeSharedCount() {
        int count = sharedReplies;
        sharedReplies = 0;
        return count;
    }

    void add(ByteReader in, @Nullable ByteReader shared, Runnable taken) {
        boolean isBulk = shared != null && shared.remaining() >= Frames.BULK_BYTES;
        (isBulk ? bulk : batches).add(new Batch(in, shared, taken));
        sharedReplies += shared == null || isBulk ? 0 : in.remaining() / Long.BYTES;
    }

    void takeSomeOrdinary() {
        take(batches, REPLIES_PER_GO);
    }

    void takeOneBulk() {
        take(bulk, 1);
    }

    private void take(Deque<Batch> line, int count) {
        Batch batch = line.remove();
        ByteReader in = batch.in();
        ByteReader shared = batch.shared();
        try {
            for (int i = 0; i < count && in.hasMore(); i++) {
                if (shared == null) {
                    ReplyBatch.readNext(in, reader);
                } else {
                    reader.onReply(in.i64(), shared.array(), shared.position(), shared.remaining());
                }
            }
        } catch (MalformedException e) {
            LOG.error("A peer sent malformed replies, so their calls will be sent again: {}", e.getMessage());
            in.skip(in.remaining());
        }
        if (!in.hasMore()) {
            batch.taken().run();
        } else if (shared == null) {
            line.addFirst(batch);
        } else {
            line.addLast(batch);
        }
    }
}
