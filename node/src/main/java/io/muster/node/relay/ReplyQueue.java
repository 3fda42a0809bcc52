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
import java.util.List;
import java.util.function.ObjLongConsumer;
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
    private final ObjLongConsumer<CallResult> receiver;
    private final RelayEras eras;
    private final PendingCalls pending;
    private final long[] tags = new long[REPLIES_PER_GO];
    private int sharedReplies;

    /** Keeps the compiler from dropping the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** With a shared result, the batch is only {@link TagRanges}. */
    private final class Batch implements ReplyBatch.Reader {
        final ByteReader in;
        final boolean isShared;
        final Runnable taken;
        List<CallResult.Source> sources = List.of();

        // What is left of the latest range. It has one result, or else a number for each tag.
        long nextTag;
        int left;

        @Nullable
        CallResult result;

        long nextNumber;
        long step;

        Batch(ByteReader in, @Nullable CallResult shared, Runnable taken) {
            this.in = in;
            this.taken = taken;
            isShared = shared != null;
            result = shared;
        }

        boolean hasNext() {
            while (left == 0 && in.hasMore()) {
                if (isShared) {
                    nextTag = in.i64();
                    left = in.natural();
                } else {
                    readNext();
                }
            }
            return left > 0;
        }

        private void readNext() {
            try {
                ReplyBatch.readNext(in, this);
            } catch (MalformedException e) {
                giveUp(e);
            }
        }

        void giveUp(MalformedException e) {
            LOG.error("A peer sent malformed replies, so their calls will be sent again: {}", e.getMessage());
            in.skip(in.remaining());
            left = 0;
        }

        CallResult next() {
            left--;
            nextTag++;
            if (result != null) {
                return result;
            }
            ByteWriter number = ReplyBatch.writeResult(new ByteWriter(2 * Long.BYTES), nextNumber);
            nextNumber += step;
            return new CallResult(number.array(), 0, number.size(), sources);
        }

        @Override
        public void onReply(long tag, byte[] bytes, int offset, int length) {
            onReplies(tag, 1, bytes, offset, length);
        }

        /** A total's members are answered one by one, and all alike. */
        @Override
        public void onReplies(long firstTag, int count, byte[] bytes, int offset, int length) {
            nextTag = firstTag;
            left = count;
            if (result == null || !result.hasBytes(bytes, offset, length)) {
                result = new CallResult(bytes, offset, length, sources);
            }
        }

        @Override
        public void onNumbers(long firstTag, int count, long first, long stepToNext) {
            nextTag = firstTag;
            left = count;
            result = null;
            nextNumber = first;
            step = stepToNext;
        }

        @Override
        public void onSource(ByteReader range, long index) {
            sources = eras.sourcesOf(EraRange.read(range), index);
            result = null;
        }
    }

    ReplyQueue(ObjLongConsumer<CallResult> receiver, RelayEras eras, PendingCalls pending) {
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

    void addShared(ByteReader ranges, ByteReader bytes, @Nullable EraRange range, long index, Runnable taken) {
        var result = new CallResult(bytes.array(), bytes.position(), bytes.remaining(), eras.sourcesOf(range, index));
        boolean isBulk = result.length >= Frames.BULK_BYTES;
        TagRanges.forEach(ranges, (_, count) -> sharedReplies += isBulk ? 0 : count);
        ByteReader own = ranges.duplicate();
        (isBulk ? bulk : batches).add(new Batch(own, result, taken));
    }

    void takeSomeOrdinary() {
        take(batches, REPLIES_PER_GO);
    }

    void takeOneBulk() {
        take(bulk, 1);
    }

    private void take(Deque<Batch> line, int most) {
        Batch batch = line.element();
        CallResult[] results = new CallResult[most];
        int count = 0;
        for (; count < most && batch.hasNext(); count++) {
            tags[count] = batch.nextTag;
            results[count] = batch.next();
        }
        if (count > 1) {
            prefetch(count);
        }
        try {
            for (int i = 0; i < count; i++) {
                receiver.accept(results[i], tags[i]);
            }
        } catch (MalformedException e) {
            batch.giveUp(e);
        }

        if (!batch.hasNext()) {
            line.remove().taken.run();
        } else if (batch.isShared && line.size() > 1) {
            line.add(line.remove());
        }
    }

    /** Fetches what these answers will use. Following the same pointer of every request before the next lets the misses overlap. */
    private void prefetch(int count) {
        @Nullable ClientRequest[] requests = new ClientRequest[count];
        for (int i = 0; i < count; i++) {
            requests[i] = pending.requestOf(tags[i]);
        }
        ClientRequest[] written = new ClientRequest[count];
        int writes = 0;
        long sum = 0;
        for (ClientRequest request : requests) {
            if (request != null && request.goesOn()) {
                sum += request.session.seat;
            } else if (request != null) {
                written[writes++] = request;
            }
        }
        for (int depth = 0; depth < Session.TOUCH_DEPTH; depth++) {
            for (int i = 0; i < writes; i++) {
                sum += written[i].touch(depth);
            }
        }
        sink = sum;
    }
}
