package io.muster.cli.backup;

import io.muster.protocol.ByteWriter;
import io.muster.server.monitor.Ranges;
import io.muster.state.snapshot.Unpacker;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Sends pieces to the groups that own their slots, in numbered batches. Each group has one batch under way. */
final class Loading implements Unpacker.Sink {
    /** A group applies a batch at one go, so it is kept to a few milliseconds' work. */
    private static final int BATCH_BYTES = 128 << 10;

    private static final int BATCH_UNPACKED_BYTES = 4 << 20;
    private static final int CALL_BYTES = 4 << 20;

    private final Ranges ranges;
    private final long attempt;
    private final NavigableMap<Integer, Lane> lanes = new TreeMap<>();

    Loading(Ranges ranges, List<Ranges.Answer> groups, long attempt) {
        this.ranges = ranges;
        this.attempt = attempt;
        groups.forEach(group -> lanes.put(group.start(), new Lane(group.start(), group.end())));
    }

    @Override
    public void accept(int start, int end, ByteWriter piece) {
        for (int slot = start; slot < end; ) {
            Lane lane = lanes.floorEntry(slot).getValue();
            if (lane.batch.raw(piece.array(), 0, piece.size()).size() >= BATCH_BYTES) {
                lane.send();
            }
            slot = lane.end;
        }
    }

    @Override
    public void expect(int slot, long unpackedBytes) {
        Lane lane = lanes.floorEntry(slot).getValue();
        if (lane.unpackedBytes + unpackedBytes > BATCH_UNPACKED_BYTES) {
            lane.send();
        }
        lane.unpackedBytes += unpackedBytes;
    }

    /** Returns once every piece is committed. */
    void flush() {
        lanes.values().forEach(Lane::send);
        lanes.values().forEach(lane -> lane.underWay.join());
    }

    /** The slots that one group had at the start. Should it split, each batch goes to every part. */
    private final class Lane {
        final int start;
        final int end;
        final ByteWriter batch = new ByteWriter();
        CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);
        long sent;
        long unpackedBytes;

        Lane(int start, int end) {
            this.start = start;
            this.end = end;
        }

        void send() {
            for (int from = 0; from < batch.size(); from += CALL_BYTES) {
                int to = Math.min(batch.size(), from + CALL_BYTES);
                byte[] bytes = Arrays.copyOfRange(batch.array(), from, to);
                underWay.join();
                boolean complete = to == batch.size();
                long room = complete ? unpackedBytes : 0;
                underWay = ranges.changeAsync(start, end, "restore-load", attempt, ++sent, bytes, complete, room);
            }
            if (batch.size() > CALL_BYTES) {
                underWay.join(); // A node holds several copies of such a batch, and has room for those of one.
            }
            unpackedBytes = 0;
            batch.clear();
        }
    }
}
