package io.muster.node.link;

import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeClock;
import io.muster.protocol.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which peers answer this node but cannot exchange data with it, and judges whether the fault is this node's. While
 * any link is faulty, those to all its partners are tried. A node with more faulty links than proven ones is unfit, and it
 * gives way if a peer beyond one of them is fit. So when all are unfit, all carry on.
 */
public final class LinkHealth {
    private static final Logger LOG = LoggerFactory.getLogger(LinkHealth.class);
    private static final long REVIEW_MILLIS = 50;

    /** Time for the trials of the other links to pass. */
    private static final long GIVE_WAY_AFTER_MILLIS = 1000;

    private final int self;
    private final Peers peers;
    private final Network network;
    private final NodeClock clock;
    private final Int2ObjectMap<LinkCheck> checks = new Int2ObjectOpenHashMap<>();
    private List<Integer> faulty = List.of();
    private long nextReviewAt;
    private long noWorseAt;
    private boolean givesWay;
    private boolean isAside;

    LinkHealth(int self, Peers peers, Network network, NodeClock clock) {
        this.self = self;
        this.peers = peers;
        this.network = network;
        this.clock = clock;
    }

    /** In order. */
    public List<Integer> faultyPeers() {
        return faulty;
    }

    public boolean isFaulty(int peer) {
        return !faulty.isEmpty() && faulty.contains(peer);
    }

    /** Known only of partners, and only while some link is faulty. */
    public boolean isProven(int peer) {
        return of(peer).isProven();
    }

    /** Whether this node should leave its primaries and clients to others. */
    public boolean givesWay() {
        return givesWay || isAside;
    }

    /** Whether the map has set this node aside. */
    public void setAside(boolean value) {
        isAside = value;
    }

    public void onLinkClosed(int peer, Lane lane) {
        if (lane != Lane.CONTROL) {
            of(peer).onClosed(lane);
        }
    }

    public void receive(int peer, Topic topic, ByteReader in) {
        LinkCheck check = of(peer);
        switch (topic) {
            case MARK -> check.onMark(in);
            case MARK_RECEIPT -> check.onReceipt(in);
            case PADDING -> check.onPadding(in);
            case ARRIVALS_WANTED -> check.onArrivalsWanted(in, isFit());
            case ARRIVALS -> check.onArrivals(in);
            default -> throw new IllegalArgumentException(topic + " does not check a link");
        }
    }

    /** The partners are the nodes that share a group with this one. */
    public void tick(long now, Supplier<Set<Integer>> partners) {
        if (now < nextReviewAt) {
            return;
        }
        nextReviewAt = now + REVIEW_MILLIS;
        noteFaulty();
        if (!faulty.isEmpty()) {
            partners.get().stream().filter(peer -> peer != self).forEach(peer -> of(peer).tryIfDue(true));
        }
        boolean fit = isFit();
        checks.values().forEach(check -> check.tick(fit));
        if (fit || faulty.stream().noneMatch(peer -> of(peer).isPeerFit())) {
            noWorseAt = now;
        }
        if (givesWay != (now - noWorseAt >= GIVE_WAY_AFTER_MILLIS)) {
            givesWay = !givesWay;
            LOG.warn(givesWay ? "Most links are faulty: giving up primaries and clients" : "Taking clients again");
        }
    }

    LinkCheck of(int peer) {
        LinkCheck check = checks.get(peer);
        if (check == null) {
            check = new LinkCheck(peer, peers, network, clock);
            checks.put(peer, check);
        }
        return check;
    }

    private boolean isFit() {
        return faulty.isEmpty()
                || checks.values().stream().filter(LinkCheck::isProven).count() >= faulty.size();
    }

    private void noteFaulty() {
        List<Integer> found = new ArrayList<>();
        checks.forEach((peer, check) -> {
            if (check.isFaulty()) {
                found.add(peer);
            }
        });
        found.sort(null);
        if (found.equals(faulty)) {
            return;
        }
        faulty = List.copyOf(found);
        if (found.isEmpty()) {
            LOG.info("No link is known to be faulty any more");
        } else {
            LOG.warn("The links with nodes {} are faulty: heartbeats pass, but data does not", found);
        }
    }
}
