package io.muster.node.identity;

import io.muster.node.env.NodeClock;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Makes witnesses of clients. Nodes that all boot from snapshots of their disks cannot tell that from a power cut, but a
 * client that has been told their watermarks can. The node's thread updates it, and any thread may read it.
 */
public final class DiskProgress {
    /** With this node, as many as a group has replicas. A reply comes from a peer that was heard a moment before. */
    private static final int PEERS_TOLD = 2;

    /** Longer than the gap at which nodes that share a group ask after each other. */
    private static final long SILENT_MILLIS = 3000;

    private final int self;
    private final NodeClock clock;
    private final IntSupplier clusterSize;
    private final Map<Integer, Folder> folders = new ConcurrentHashMap<>();

    /** These can show that a silent node went back, but not that it will return on the same folder. */
    private final Map<Integer, Folder> recalled = new ConcurrentHashMap<>();

    /** This node first, and then the peers that were last heard to make progress, the latest at the end. */
    private final List<Reached> told = new ArrayList<>();

    /** Nodes that clients have told of, and that this one has not heard lately. */
    private final Set<Integer> unheard = ConcurrentHashMap.newKeySet();

    private volatile byte[] latest = {};

    /** The process that this node has accepted for some node. Another may have followed it unnoticed. */
    private static final class Folder {
        final DiskHistory history;
        volatile boolean counts;
        volatile boolean hasServed;
        volatile long heardAt;
        volatile long aliveAt;

        /** When a client first told of a later epoch of its node. */
        volatile long overtakenAt = Long.MAX_VALUE;

        Folder(DiskHistory history) {
            this.history = history;
        }
    }

    private record Reached(int node, Watermark watermark) {}

    DiskProgress(int self, NodeClock clock, IntSupplier clusterSize) {
        this.clock = clock;
        this.self = self;
        this.clusterSize = clusterSize;
    }

    /** What to tell clients, in the same array until it changes. */
    public byte[] latest() {
        return latest;
    }

    /**
     * Takes what some node last told a client. The result, which is for one thread, says whether the folders that are now
     * accepted fall short of that. One such folder is only a node to refill, so it takes two, unless the cluster has no more.
     * It is CONFLICT once they count in their groups, and NOT_SENT until then, since other nodes may be refusing them.
     * LATER is OK, except that the client must keep what it was told, as this node's own folder may be the first of two.
     */
    public Supplier<Status> compareWith(ByteReader seen) {
        List<Reached> open = new ArrayList<>();
        while (seen.hasMore() && open.size() <= PEERS_TOLD) {
            open.add(new Reached(seen.natural(), Watermark.read(seen)));
        }
        judge(open); // So that strangers are asked while the first call is under way.
        return () -> open.isEmpty() ? Status.OK : judge(open);
    }

    /** Drops those that have been made good, so that a connection soon has nothing left to check. */
    private Status judge(List<Reached> open) {
        int old = 0;
        int counting = 0;
        int silent = 0;
        for (int i = open.size() - 1; i >= 0; i--) {
            Reached seen = open.get(i);
            Folder folder = folders.get(seen.node);
            if (folder != null && folder.history.covers(seen.watermark)) {
                open.remove(i);
            } else if (folder != null && (seen.node == self || clock.now() - folder.heardAt < SILENT_MILLIS)) {
                old++;
                counting += runsAfter(seen, folder) && folder.counts ? 1 : 0;
                if (!folder.counts) {
                    unheard.add(seen.node);
                }
            } else {
                unheard.add(seen.node);
                Folder served = folder != null && folder.hasServed ? folder : recalled.get(seen.node);
                if (served != null && !served.history.covers(seen.watermark)) {
                    silent++;
                    counting += runsAfter(seen, served) ? 1 : 0;
                }
            }
        }
        // Silent folders alone may be this node's old news. Beside one that runs, they may have helped it to a
        // majority.
        if (old > 0 && old + silent >= tooMany()) {
            return counting >= tooMany() ? Status.CONFLICT : Status.NOT_SENT;
        }
        Folder own = folders.get(self);
        return open.isEmpty() || (own != null && own.counts) ? Status.OK : Status.LATER;
    }

    /** In a large cluster most nodes never speak to each other, so these must be asked. */
    Set<Integer> takeUnheard() {
        if (unheard.isEmpty()) {
            return Set.of();
        }
        Set<Integer> nodes = new TreeSet<>(unheard);
        unheard.removeAll(nodes);
        return nodes;
    }

    private int tooMany() {
        return Math.min(2, clusterSize.getAsInt());
    }

    /** An earlier epoch than the client has seen is only this node's old news, unless it has answered since. */
    private boolean runsAfter(Reached seen, Folder folder) {
        if (seen.node == self
                || folder.history.current().number() >= seen.watermark.epoch().number()) {
            return true;
        }
        folder.overtakenAt = Math.min(folder.overtakenAt, clock.now());
        return folder.aliveAt > folder.overtakenAt;
    }

    /**
     * @param counts whether the accepted folder is trusted in its groups
     * @param aliveAt a time after which its process still ran
     */
    void onStanding(int node, boolean counts, long aliveAt) {
        Folder folder = folders.get(node);
        if (folder != null) {
            folder.counts = counts;
            folder.aliveAt = aliveAt;
        }
    }

    void onHeard(int node, boolean hasServed) {
        Folder folder = folders.get(node);
        if (folder != null) {
            folder.heardAt = clock.now();
            if (hasServed && !folder.hasServed) {
                folder.hasServed = true;
            }
        }
    }

    /** An earlier run of this node saw that folder serve. */
    void recall(int node, DiskHistory history) {
        recalled.put(node, new Folder(history));
    }

    void onAccepted(int node, DiskHistory history) {
        folders.put(node, new Folder(history));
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
