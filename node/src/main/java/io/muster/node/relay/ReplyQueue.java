package io.muster.node.relay;

import io.muster.node.wire.ReplyBatch;
import io.muster.node.wire.TagRanges;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.MalformedException;
import io.muster.protocol.eras.EraRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;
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
    private final Receiver receiver;
    private final RelayEras eras;
    private final PendingCalls pending;
    private final NextTags nextTags = new NextTags();
    private int sharedReplies;

    /** With a shared result, the batch is only tags. */
    private final class Batch implements ReplyBatch.Reader {
        final ByteReader in;
        final @Nullable ByteReader shared;
        final Runnable taken;

        @Nullable
        EraRange range;

        long index;

        Batch(ByteReader in, @Nullable ByteReader shared, Runnable taken) {
            this.in = in;
            this.shared = shared;
            this.taken = taken;
        }

        @Override
        public void onReply(long tag, byte[] bytes, int offset, int length) {
            receiver.onReply(tag, bytes, offset, length);
        }

        @Override
        public void onSource(ByteReader newRange, long newIndex) {
            range = eras.read(newRange);
            index = newIndex;
            eras.setSource(range, index);
        }
    }

    /** Looks ahead in a batch. */
    private static final class NextTags implements ReplyBatch.Reader {
        final long[] tags = new long[REPLIES_PER_GO];
        int count;

        @Override
        public void onReply(long tag, byte[] bytes, int offset, int length) {
            tags[count++] = tag;
        }

        @Override
        public void onReplies(long firstTag, int inRange, byte[] bytes, int offset, int length) {}

        @Override
        public void onNumbers(long firstTag, int inRange, long first, long step) {}

        @Override
        public void onSource(ByteReader range, long index) {
            EraRange.read(range);
        }
    }

    interface Receiver {
        void onReply(long tag, byte[] bytes, int offset, int length);
    }

    ReplyQueue(Receiver receiver, RelayEras eras, PendingCalls pending) {
        this.pending = pending;
        this.receiver = receiver;
        this.eras = eras;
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

    void add(ByteReader in, Runnable taken) {
        batches.add(new Batch(in, null, taken));
    }

    void addShared(ByteReader ranges, ByteReader result, @Nullable EraRange range, long index, Runnable taken) {
        ByteWriter each = new ByteWriter();
        TagRanges.forEach(
                ranges, (first, count) -> LongStream.range(first, first + count).forEach(each::i64));
        ByteReader tags = new ByteReader(each.array(), 0, each.size());
        Batch batch = new Batch(tags, result, taken);
        batch.range = range == null ? null : eras.intern(range);
        batch.index = index;
        boolean isBulk = result.remaining() >= Frames.BULK_BYTES;
        (isBulk ? bulk : batches).add(batch);
        sharedReplies += isBulk ? 0 : tags.remaining() / Long.BYTES;
    }

    void takeSomeOrdinary() {
        take(batches, REPLIES_PER_GO);
    }

    void takeOneBulk() {
        take(bulk, 1);
    }

    private static void read(ByteReader in, @Nullable ByteReader shared, int count, ReplyBatch.Reader reader) {
        for (int i = 0; i < count && in.hasMore(); i++) {
            if (shared == null) {
                ReplyBatch.readNext(in, reader);
            } else {
                reader.onReply(in.i64(), shared.array(), shared.position(), shared.remaining());
            }
        }
    }

    private void take(Deque<Batch> line, int count) {
        Batch batch = line.remove();
        ByteReader in = batch.in;
        ByteReader shared = batch.shared;
        eras.setSource(batch.range, batch.index);
        try {
            nextTags.count = 0;
            read(new ByteReader(in.array(), in.position(), in.remaining()), shared, count, nextTags);
            if (nextTags.count > 1) {
                pending.prefetch(nextTags.tags, nextTags.count);
            }
            read(in, shared, count, batch);
        } catch (MalformedException e) {
            LOG.error("A peer sent malformed replies, so their calls will be sent again: {}", e.getMessage());
            in.skip(in.remaining());
        }
        eras.setSource(null, 0);
        if (!in.hasMore()) {
            batch.taken.run();
        } else if (shared == null) {
            line.addFirst(batch);
        } else {
            line.addLast(batch);
        }
    }
}
