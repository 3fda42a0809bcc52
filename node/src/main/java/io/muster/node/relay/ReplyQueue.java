package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.MalformedException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches of replies that have reached a relay. Each reply stays in its batch until it can go straight to its socket.
 * Batches take turns, so that a barrier's release holds up neither other calls nor the next calls of those released.
 */
final class ReplyQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ReplyQueue.class);

    private static final int REPLIES_PER_GO = 16;

    private final Queue<Batch> batches = new ArrayDeque<>();
    private final ReplyBatch.Reader reader;

    private record Batch(ByteReader in, int start, Runnable taken) {}

    ReplyQueue(ReplyBatch.Reader reader) {
        this.reader = reader;
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    void add(byte[] bytes, int offset, int length, Runnable taken) {
        batches.add(new Batch(new ByteReader(bytes, offset, length), offset, taken));
    }

    void takeSome() {
        Batch batch = batches.remove();
        ByteReader in = batch.in();
        try {
            for (int i = 0; i < REPLIES_PER_GO && in.hasMore(); i++) {
                ReplyBatch.readNext(in, batch.start(), reader);
            }
        } catch (MalformedException e) {
            LOG.error("A peer sent malformed replies, so their calls will be sent again: {}", e.getMessage());
            in.skip(in.remaining());
        }
        if (in.hasMore()) {
            batches.add(batch);
        } else {
            batch.taken().run();
        }
    }
}
