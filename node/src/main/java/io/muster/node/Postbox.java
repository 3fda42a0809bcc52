package io.muster.node;

import io.muster.node.link.Peers;
import io.muster.node.link.Topic;
import io.muster.node.relay.Envelopes;
import io.muster.node.relay.ReplyBatch;
import io.muster.protocol.ByteWriter;
import io.muster.state.Replies;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;

/** Gathers the replies of a turn into one batch for each relay, near or far. */
final class Postbox implements Replies {
    private static final int BATCH_BYTES = 1 << 20;

    private final int self;
    private final Peers peers;
    private final Relays relays;
    private final Int2ObjectMap<ReplyBatch> open = new Int2ObjectOpenHashMap<>();
    private final IntArrayList openOrigins = new IntArrayList();
    private final Deque<ReplyBatch> spare = new ArrayDeque<>();

    Postbox(int self, Peers peers, Relays relays) {
        this.self = self;
        this.peers = peers;
        this.relays = relays;
    }

    @Override
    public void send(int origin, long tag, byte[] result) {
        ReplyBatch batch = open.get(origin);
        (batch != null && batch.carries(result) ? batch : batchFor(origin)).add(tag, result);
    }

    @Override
    public void send(int origin, long tag, long value) {
        batchFor(origin).add(tag, value);
    }

    void flush() {
        for (int i = 0; i < openOrigins.size(); i++) {
            ReplyBatch batch = open.remove(openOrigins.getInt(i));
            dispatch(openOrigins.getInt(i), batch);
            spare.push(batch);
        }
        openOrigins.clear();
    }

    private ReplyBatch batchFor(int origin) {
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
            ByteWriter out = peers.begin(node, Peers.laneFor(bytes.size()), Topic.REPLIES);
            out.varint(Envelopes.relayOf(origin)).varint(bytes.size()).raw(bytes.array(), 0, bytes.size());
        }
        batch.clear();
    }
}
