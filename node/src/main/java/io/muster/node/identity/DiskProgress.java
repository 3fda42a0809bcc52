package io.muster.node.identity;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Makes witnesses of clients. Nodes that all boot from snapshots of their disks cannot tell that from a power cut, but a
 * client that has been told their watermarks can. The node's thread updates it, and any thread may read it.
 */
public final class DiskProgress {
    /** With this node, as many as a group has replicas. A reply comes from a peer that was heard a moment before. */
    private static final int PEERS_TOLD = 2;

    private final int self;
    private final IntSupplier clusterSize;
    private final Map<Integer, DiskHistory> histories = new ConcurrentHashMap<>();

    /** This node first, and then the peers that were last heard to make progress, the latest at the end. */
    private final List<Reached> told = new ArrayList<>();

    private volatile byte[] latest = {};

    private record Reached(int node, Watermark watermark) {}

    DiskProgress(int self, IntSupplier clusterSize) {
        this.self = self;
        this.clusterSize = clusterSize;
    }

    /** What to tell clients, in the same array until it changes. */
    public byte[] latest() {
        return latest;
    }

    /**
     * Takes what some node last told a client. The result says whether the folders that are now accepted fall short of it,
     * and is for one thread. One such folder is only a node to refill, so it takes two, unless the cluster has no more.
     */
    public BooleanSupplier wentBackFrom(ByteReader seen) {
        List<Reached> open = new ArrayList<>();
        while (seen.hasMore() && open.size() <= PEERS_TOLD) {
            open.add(new Reached(seen.natural(), Watermark.read(seen)));
        }
        return () -> !open.isEmpty() && countShortOf(open) >= Math.min(2, clusterSize.getAsInt());
    }

    /** Drops those that have been made good, so that a connection soon has nothing left to check. */
    private int countShortOf(List<Reached> open) {
        int count = 0;
        for (int i = open.size() - 1; i >= 0; i--) {
            DiskHistory history = histories.get(open.get(i).node);
            if (history != null && history.covers(open.get(i).watermark)) {
                open.remove(i);
            } else if (history != null) {
                count++;
            }
        }
        return count;
    }

    void onAccepted(int node, DiskHistory history) {
        histories.put(node, history);
    }

    void onDurable(int node, Epoch epoch, long writes) {
        told.removeIf(reached -> reached.node == node);
        told.add(node == self ? 0 : told.size(), new Reached(node, new Watermark(epoch, writes)));
        if (told.size() > 1 + PEERS_TOLD) {
            told.remove(1);
        }
        ByteWriter out = new ByteWriter();
        told.forEach(reached -> reached.watermark.write(out.varint(reached.node)));
        latest = out.toArray();
    }
}
