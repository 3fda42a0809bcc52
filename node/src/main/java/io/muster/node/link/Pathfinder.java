package io.muster.node.link;

import io.muster.node.env.NodeClock;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the way for this node's calls to each other node. Silence cannot tell a broken way from a slow primary, and to
 * change ways is to send everything again, which a slow primary can least afford. So silence only sends probes along other
 * ways, and calls leave theirs when another has answered and theirs still has not. A way over a faulty link answers, but
 * loses large calls, so it is left for any sound one.
 */
final class Pathfinder {
    private static final long FIRST_PROBE_GAP_MILLIS = 100;
    private static final long LONGEST_PROBE_GAP_MILLIS = 500;
    /** A node that wakes from a pause answers all its probes at once, in any order. */
    private static final long LEAST_GRACE_MILLIS = 30;
    /** How often a detour is reconsidered, and for how long a doubt that nobody repeats is kept. */
    private static final long REVIEW_MILLIS = 1000;

    private final JunctionGrid grid;
    private final Peers peers;
    private final NodeClock clock;
    private final Prober prober;
    private final Int2ObjectMap<Destination> destinations = new Int2ObjectOpenHashMap<>();
    private final List<Destination> doubted = new ArrayList<>();
    private final IntArrayList lossy = new IntArrayList();
    /** Peers that seem to be gone, and since when. They are passed over as junctions until they are heard again. */
    private final Int2LongMap lostAt = new Int2LongOpenHashMap();

    /** Sends a probe, whose echo comes back the same way. */
    interface Prober {
        void probe(int node, Way way, boolean isInUse);
    }

    private static final class Destination {
        final int node;

        @Nullable
        Way detour;

        Way lastTaken = Way.DIRECT;
        /** The way before the usual one last changed, which may still hold calls. */
        @Nullable
        Way former;

        long formerSince;
        boolean wasUsed;
        long reviewedAt;
        /** Since when the way in use has owed an answer, or 0. */
        long silentSince;

        long doubtedAt;
        long nextProbeAt;
        /** When the last probe that the way in use has answered was sent. */
        long echoedProbeAt;

        int turn;
        /** A way that has answered during the silence. */
        @Nullable
        Way better;

        long leaveAt;
        boolean betterIsFaulty;
        /** The way in use, if its last echo crossed a faulty link. */
        @Nullable
        Way faulty;

        Destination(int node) {
            this.node = node;
        }
    }

    Pathfinder(JunctionGrid grid, Peers peers, NodeClock clock, Prober prober) {
        this.grid = grid;
        this.peers = peers;
        this.clock = clock;
        this.prober = prober;
    }

    /** For a message that is about to be sent. */
    Way take(int node) {
        Destination to = destination(node);
        Way usual = grid.usualWayTo(node);
        if (to.detour == null && !usual.isDirect() && isLost(usual.first())) {
            if (to.lastTaken.equals(usual)) {
                lossy.add(node);
            }
            leave(to, grid.secondWayTo(node));
        }
        if (to.detour != null && clock.now() - to.reviewedAt >= REVIEW_MILLIS) {
            to.reviewedAt = clock.now();
            prober.probe(node, usual, false);
        }
        if (to.detour == null && !usual.equals(to.lastTaken) && to.wasUsed) {
            to.former = to.lastTaken;
            to.formerSince = clock.now();
        }
        to.wasUsed = true;
        to.lastTaken = to.detour == null ? usual : to.detour;
        return to.lastTaken;
    }

    /** Whether what was lately sent to the node took this peer's link. */
    boolean leadsThrough(int node, int peer) {
        Destination to = destinations.get(node);
        if (to == null) {
            return node == peer;
        }
        return to.lastTaken.firstHopTo(node) == peer
                || (to.former != null
                        && to.former.firstHopTo(node) == peer
                        && clock.now() - to.formerSince < Junctions.UNCONFIRMED_MILLIS);
    }

    /** Calls to the node are slow. */
    void doubt(int node) {
        Destination to = destination(node);
        to.doubtedAt = clock.now();
        if (to.silentSince == 0) {
            to.silentSince = clock.now();
            to.nextProbeAt = clock.now() + peers.patience(FIRST_PROBE_GAP_MILLIS);
            to.turn = 0;
            if (!doubted.contains(to)) {
                doubted.add(to);
            }
            prober.probe(node, take(node), true);
        }
    }

    /** Replies or an echo have come back along the way. */
    void onAnswer(int node, Way way) {
        Destination from = destinations.get(node);
        if (from == null || !way.equals(from.lastTaken)) {
            return;
        }
        if (!way.equals(from.faulty)) {
            trust(from);
        } else if (from.betterIsFaulty) {
            from.better = null;
        }
    }

    void onEcho(int node, Way way, long sentAt, boolean isFaulty) {
        Destination from = destination(node);
        if (way.equals(from.lastTaken)) {
            from.faulty = isFaulty ? way : null;
            from.echoedProbeAt = sentAt;
        }
        onAnswer(node, way);
        if (from.silentSince == 0) {
            if (!isFaulty && way.equals(grid.usualWayTo(node))) {
                from.detour = null; // Both ways work, so nothing has been lost.
            }
        } else if (sentAt > from.silentSince && isBestSoFar(from, sentAt, isFaulty)) {
            from.betterIsFaulty = isFaulty;
            from.better = way;
            from.leaveAt = clock.now() + Math.max(peers.patience(LEAST_GRACE_MILLIS), 2 * (clock.now() - sentAt));
        }
    }

    /** A faulty way is better only than one that does not answer at all. */
    private static boolean isBestSoFar(Destination from, long sentAt, boolean isFaulty) {
        return isFaulty
                ? from.better == null && sentAt > from.echoedProbeAt
                : from.better == null || from.betterIsFaulty;
    }

    void onLinkClosed(int peer) {
        lostAt.put(peer, clock.now());
    }

    /** Reports each node whose calls have left a way that may have lost them. */
    void tick(IntConsumer onLoss) {
        long now = clock.now();
        for (int i = 0; i < doubted.size(); i++) {
            Destination to = doubted.get(i);
            if (to.better != null && now >= to.leaveAt) {
                int first = to.lastTaken.firstHopTo(to.node);
                if (peers.lastHeard(first) < to.silentSince) {
                    lostAt.put(first, now);
                }
                leave(to, to.better);
                lossy.add(to.node);
            } else if (now - to.doubtedAt >= peers.patience(REVIEW_MILLIS)) {
                trust(to);
            } else if (to.silentSince != 0 && now >= to.nextProbeAt) {
                probeOtherWays(to, now);
            }
        }
        doubted.removeIf(to -> to.silentSince == 0);
        while (!lossy.isEmpty()) {
            onLoss.accept(lossy.popInt());
        }
    }

    private void probeOtherWays(Destination to, long now) {
        to.nextProbeAt = now
                + Math.clamp(
                        (now - to.silentSince) / 2,
                        peers.patience(FIRST_PROBE_GAP_MILLIS),
                        peers.patience(LONGEST_PROBE_GAP_MILLIS));
        Way inUse = take(to.node);
        Way spare = grid.spareWayTo(to.node, to.turn);
        Stream.of(inUse, grid.usualWayTo(to.node), grid.secondWayTo(to.node), spare)
                .distinct()
                .limit(to.turn++ == 0 ? 2 : Long.MAX_VALUE) // Or a longer way might win the race against the next best.
                .forEach(way -> prober.probe(to.node, way, way.equals(inUse)));
    }

    private void leave(Destination to, Way better) {
        to.detour = better;
        to.lastTaken = better;
        to.reviewedAt = clock.now();
        trust(to);
    }

    private static void trust(Destination to) {
        to.silentSince = 0;
        to.better = null;
    }

    boolean isLost(int peer) {
        if (lostAt.containsKey(peer) && peers.lastHeard(peer) > lostAt.get(peer)) {
            lostAt.remove(peer);
        }
        return lostAt.containsKey(peer);
    }

    private Destination destination(int node) {
        return destinations.computeIfAbsent(node, Destination::new);
    }
}
