package io.muster.node.replica;

import io.muster.node.env.Lane;
import io.muster.node.link.Topic;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a snapshot to a peer, no faster than the peer takes it. An announcement goes first, and once that is taken, the
 * chunks in slices, so that the peer hears something however slow the link. Any loss ends it, and the peer asks again.
 */
final class SnapshotUpload extends SnapshotJob {

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotUpload.class);

    /** A peer that has not taken the announcement by then has most likely no room. */
    private static final long ANSWER_MILLIS = 250;

    private static final int SLICE_BYTES = 128 << 10;
    private static final int WINDOW_SLICES = 64;
    private static final long WINDOW_BYTES = 4 << 20;

    /** Leaves most of a link and of the peer's disk to callers. */
    private static final long BYTES_PER_MILLI = 100_000;

    final int node;
    final long transfer;

    private final NodeView view;
    private final ReplicaOutbox outbox;
    private final FollowerLag lag;
    private final long startedAt;
    private final long stateBytes;
    private final Queue<Slice> unsent = new ArrayDeque<>();

    /** For each slice that has been sent and not taken, how much had been sent before it. */
    private final LongArrayFIFOQueue untakenStarts = new LongArrayFIFOQueue();

    private long unsentBytes;

    private long readAheadBytes;
    private long heardAt;
    private long advancedAt;
    private long sentBytes;
    private long sent;
    private long taken;
    private boolean ended;
    private boolean hurried;

    private record Slice(Payload bytes, int chunkBytes) {}

    SnapshotUpload(GroupReplica group, int node, FollowerLag lag, NodeView view, ReplicaOutbox outbox) {
        super(group);
        this.node = node;
        this.view = view;
        this.outbox = outbox;
        transfer = view.random().nextLong();
        startedAt = heardAt = advancedAt = view.now();
        stateBytes = group.stateBytes();
        this.lag = lag;
        lag.onSnapshotBegun(header.position().index(), stateBytes);
        enqueue(new SnapshotHeader(header.position(), header.membership()).encode());
    }

    /** A peer that wants no more says that it has taken everything. */
    void onAck(long slices) {
        heardAt = view.now();
        if (slices > taken) {
            taken = slices;
            advancedAt = heardAt;
            lag.onSnapshotAdvanced(ended && taken >= sent, heardAt);
        }
        while (untakenStarts.size() > Math.max(0, sent - taken)) {
            untakenStarts.dequeueLong();
        }
    }

    /** Whether the peer still answers but takes nothing, as when its disk hangs or its heap is too small. */
    boolean isStuck() {
        return view.now() - advancedAt > FollowerLag.STALL_MILLIS;
    }

    @Override
    boolean isWorthHoldingFor(long now) {
        return taken > 0 ? !isStuck() : now - startedAt < ANSWER_MILLIS;
    }

    @Override
    long keptBytes() {
        return super.keptBytes() + unsentBytes;
    }

    /** Lets up to this much of the snapshot wait in memory for the peer, so that the snapshot is closed sooner. */
    void readAhead(long bytes) {
        readAheadBytes = bytes;
    }

    /** Callers are waiting for it, so there is no point in leaving the link to them. */
    void hurry() {
        hurried = true;
    }

    /** Whether the snapshot stays open until the peer takes more. */
    boolean waitsForPeer() {
        return !isDrained() && !hasRoom();
    }

    @Override
    boolean hasRoom() {
        return unsentBytes < readAheadBytes || (unsent.isEmpty() && maySend());
    }

    @Override
    void write(byte[] chunk) {
        enqueue(chunk);
        sendWhatFits();
    }

    private void enqueue(byte[] chunk) {
        Payload.of(chunk).cut(SLICE_BYTES).forEach(bytes -> unsent.add(new Slice(bytes, chunk.length)));
        unsentBytes += chunk.length;
    }

    @Override
    void end(long digest) {
        write(new byte[0]);
    }

    @Override
    boolean isOver() {
        boolean over = taken == SnapshotDownload.ALL_TAKEN || view.now() - heardAt > FollowerLag.STALL_MILLIS;
        if (over) {
            cancel();
        } else {
            sendWhatFits();
        }
        return over;
    }

    private boolean maySend() {
        return sent - taken < (taken == 0 ? 1 : WINDOW_SLICES)
                && (untakenStarts.isEmpty() || sentBytes - untakenStarts.firstLong() < WINDOW_BYTES)
                && (hurried || sentBytes <= (view.now() - startedAt + 20) * BYTES_PER_MILLI);
    }

    private void sendWhatFits() {
        while (!unsent.isEmpty() && maySend()) {
            send(unsent.remove());
        }
    }

    private void send(Slice slice) {
        ByteWriter out = sent == 0
                ? outbox.peers()
                        .beginWithWatermarks(
                                node,
                                Lane.BULK,
                                Topic.SNAPSHOT_CHUNK,
                                header.membership().everyone())
                : outbox.peers().begin(node, Lane.BULK, Topic.SNAPSHOT_CHUNK);
        out.varint(group.id)
                .varint(group.replica.term())
                .i64(transfer)
                .varint(stateBytes)
                .varint(sent++)
                .varint(slice.chunkBytes);
        outbox.peers().writeBlob(slice.bytes);
        untakenStarts.enqueue(sentBytes);
        sentBytes += slice.bytes.length();
        unsentBytes -= slice.bytes.length();
        if (slice.chunkBytes == 0) {
            ended = true;
            long millis = view.now() - startedAt;
            LOG.info("Group {}: sent node {} a snapshot of {} KiB in {} ms", group.id, node, sentBytes >> 10, millis);
        }
    }
}
