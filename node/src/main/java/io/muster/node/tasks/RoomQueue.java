package io.muster.node.tasks;

import io.muster.node.pile.Pulls;
import io.muster.node.pile.Pulls.Service;
import io.muster.node.tasks.BatchLease.Request;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Lets the cluster's batches that are short of room stage one at a time, or each could hold part of what the others need. The
 * queue is in the memory of the first slot's primary. No write's fate depends on it, so a batch that cannot reach it goes ahead.
 */
final class RoomQueue {
    private static final long SILENCE_NANOS = 2_000_000_000;

    /** A batch whose group is down must not hold up all others. */
    private static final long LONGEST_LEAD_NANOS = 30_000_000_000L;

    private final Pulls pulls;
    private final LongSupplier nanoClock;

    // The node thread owns these.
    private final SequencedMap<Long, Long> heardAtByBatch = new LinkedHashMap<>();
    private long leader;
    private long ledSince;

    RoomQueue(Pulls pulls, LongSupplier nanoClock) {
        this.pulls = pulls;
        this.nanoClock = nanoClock;
        pulls.serve(Service.ROOM_QUEUE, (_, request, answer) -> {
            ByteReader in = new ByteReader(request);
            answer.accept(new ByteWriter()
                    .bool(isFirst(in.i64(), Request.valueOf(in.text())))
                    .takePayload());
        });
    }

    /** A batch has this lease while it is the first in the queue. */
    BatchLease.Grantor placeOf(long batch, BatcherPort port) {
        return (request, granted) -> pulls.askPrimary(
                0,
                Service.ROOM_QUEUE,
                new ByteWriter().i64(batch).text(request.name()).toArray(),
                answer -> port.execute(() -> granted.accept(answer.reader().bool())),
                () -> port.execute(() -> granted.accept(true)));
    }

    private boolean isFirst(long batch, Request request) {
        long now = nanoClock.getAsLong();
        switch (request) {
            case TAKE -> heardAtByBatch.put(batch, now);
            case RENEW -> heardAtByBatch.replace(batch, now);
            case END -> heardAtByBatch.remove(batch);
        }
        while (!heardAtByBatch.isEmpty()) {
            var first = heardAtByBatch.firstEntry();
            ledSince = first.getKey() == leader ? ledSince : now;
            leader = first.getKey();
            if (now - first.getValue() < SILENCE_NANOS && now - ledSince < LONGEST_LEAD_NANOS) {
                return leader == batch;
            }
            heardAtByBatch.remove(leader);
        }
        return false;
    }
}
