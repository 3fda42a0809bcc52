package io.muster.node.identity;

import io.muster.node.env.NodeClock;
import io.muster.node.identity.Handshake.Claim;
import io.muster.node.identity.Handshake.InUse;
import io.muster.node.identity.Handshake.MapChanges;
import io.muster.node.identity.Handshake.Query;
import io.muster.node.identity.Handshake.Refusal;
import io.muster.node.identity.Handshake.RejoinRequest;
import io.muster.node.identity.Handshake.RejoinVote;
import io.muster.node.identity.Handshake.Search;
import io.muster.node.identity.Handshake.Sighting;
import io.muster.node.identity.Handshake.Ticket;
import io.muster.node.identity.Handshake.TicketHeld;
import io.muster.node.identity.Handshake.TicketHonoured;
import io.muster.node.link.Peers;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.storage.Store;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one process at a time speak for each node, and only from a folder that holds all that the node is known to have
 * written. Every packet names its sender's epoch and the one that the sender has accepted for its receiver. Replication
 * and gossip count only if both are right, so accepting one epoch fences off all others. Owned by the node's thread.
 */
public final class Epochs implements Peers.Header {
    private static final Logger LOG = LoggerFactory.getLogger(Epochs.class);

    private static final long PARTNER_QUERY_MILLIS = 500;
    private static final long ANSWER_LIFE_MILLIS = 2000;
    private static final long UNREACHED_MILLIS = 5000;

    // What a packet's header says of its sender's run, in the bits below the count of its writes.
    private static final int HAS_SERVED = 1;
    private static final int HAS_BEEN_TRUSTED = 2;
    private static final int FLAG_BITS = 2;

    private final int self;
    private final NodeClock clock;
    private final Peers peers;
    private final LocalReplicas replicas;
    private final Supplier<ClusterMap> map;
    private final UpgradeGuard upgrades;
    private final LocalEpoch own;
    private final Contacts contacts;
    private final HeldTickets heldTickets;
    private final LocalTicket ownTicket;
    private final PeerVerifier verifier;
    private final PeerSearch search;
    private final Rejoin rejoin;
    private final FolderOrigin files;
    private final Verdicts verdicts;
    private boolean hasServed;
    private boolean ticketHonoured;
    private long nextPartnerQueryAt;

    /** Who sent a packet, from where, and whom it took the receiver for. */
    public record Origin(int peer, String address, long senderNonce, long receiverNonce) {}

    /** Begins this run's epoch. */
    public Epochs(
            Member self,
            Store store,
            Store.Contents contents,
            NodeClock clock,
            RandomGenerator random,
            Peers peers,
            LocalReplicas replicas,
            Supplier<ClusterMap> map) {
        this.self = self.id();
        this.clock = clock;
        this.peers = peers;
        this.replicas = replicas;
        this.map = map;
        upgrades = new UpgradeGuard(store, contents, replicas);
        own = new LocalEpoch(store, contents, random);
        contacts = new Contacts(own, clock, peers);
        heldTickets = new HeldTickets(store, contents, contacts, replicas);
        ownTicket = new LocalTicket(self.id(), store, own, contacts, replicas);
        verifier = new PeerVerifier(
                self.id(), store, contents, clock, peers, contacts, replicas, heldTickets, upgrades, map);
        rejoin = new Rejoin(self.id(), clock, random, contacts, verifier, replicas, map);
        boolean hasRunBefore =
                !own.history().past().isEmpty() || !upgrades.upgrade().own().isEmpty();
        files = new FolderOrigin(store, contents);
        verdicts = new Verdicts(self.id(), clock, hasRunBefore, files, contacts, replicas, map);
        search = new PeerSearch(self, contacts, replicas, clock.now());
    }

    @Override
    public void write(int node, ByteWriter packet) {
        if (node != self) {
            KnownPeer peer = contacts.of(node);
            packet.i64(own.epoch().nonce()).i64(peer.accepted ? peer.nonce() : Epoch.NO_NONCE);
            int flags = (hasServed ? HAS_SERVED : 0) | (own.isTrustedInThisEpoch() ? HAS_BEEN_TRUSTED : 0);
            packet.varint(own.durableWrites() << FLAG_BITS | flags);
        }
    }

    public Origin readHeader(int node, String address, ByteReader packet) {
        if (node == self) {
            return new Origin(self, address, own.epoch().nonce(), own.epoch().nonce());
        }
        Origin origin = new Origin(node, address, packet.i64(), packet.i64());
        long writesAndFlags = packet.varint();
        long writes = writesAndFlags >>> FLAG_BITS;
        boolean senderHasServed = (writesAndFlags & HAS_SERVED) != 0;
        KnownPeer peer = contacts.of(node);
        if (origin.receiverNonce == own.epoch().nonce()) {
            verdicts.onAccepted(peer, origin);
        }
        if (peer.history != null && peer.nonce() == origin.senderNonce) {
            peer.writes = Math.max(peer.writes, writes);
            if ((writesAndFlags & HAS_BEEN_TRUSTED) != 0) {
                verifier.onTrusted(peer, peer.history.current().number());
            }
            if (senderHasServed) {
                verifier.onServed(peer);
            }
            peers.heardFrom(node, address);
        } else if (peers.addressOf(node) == null || (peer.history == null && address.equals(peers.addressOf(node)))) {
            peers.heardFrom(node, address);
        } else {
            contacts.queryUnlessJustDone(peer, address);
        }
        return origin;
    }

    /** Whether this node's replicas may hear the sender. If not, it sets about that. */
    public boolean admits(Origin origin) {
        if (origin.peer == self) {
            return true;
        } else if (!admitsGossip(origin)) {
            return false;
        }
        KnownPeer peer = contacts.of(origin.peer);
        verifier.record(peer);
        return peer.isRecordDurable;
    }

    /** Whether the two processes have accepted each other. If not, they set about it. */
    public boolean admitsGossip(Origin origin) {
        if (origin.peer == self) {
            return true;
        }
        KnownPeer peer = contacts.of(origin.peer);
        if (peer.accepted
                && peer.nonce() == origin.senderNonce
                && origin.receiverNonce == own.epoch().nonce()) {
            return true;
        }
        contacts.queryUnlessJustDone(peer, origin.address);
        return false;
    }

    /** A process at this address has said that it is the node. */
    public void onSighting(int node, String address) {
        search.onSighting(node, address);
    }

    /** Changes to the map go to the consumer. */
    public void onHandshake(Origin origin, ByteReader in, Consumer<byte[]> onMapChanges) {
        KnownPeer peer = contacts.of(origin.peer);
        long nonce = own.epoch().nonce();
        switch (Handshake.CODEC.read(in)) {
            case Query query -> answer(peer, origin, query);
            case Claim claim
            when claim.query().asker() == nonce -> {
                boolean isOld = !hasServed && verdicts.isRefusedByPartnerOtherThan(peer);
                verifier.judge(peer, origin.address, claim, own.history(), isOld);
            }
            case Refusal refusal when refusal.claimant() == nonce -> onRefusal(peer, origin, refusal);
            case InUse inUse when inUse.claimant() == nonce -> verdicts.onInUse(peer, origin, inUse, rank());
            case RejoinRequest request -> rejoin.onRequest(peer, origin, request);
            case RejoinVote vote
            when vote.claimant() == nonce -> {
                if (verdicts.mustStartOver() && rejoin.onVote(peer, vote)) {
                    startOver();
                }
            }
            case MapChanges newer -> onMapChanges.accept(newer.changes());
            case Search sought -> search.onSearch(peer, origin.address, sought);
            case Sighting sighting -> search.onSighting(sighting.node(), sighting.address());
            case Ticket ticket -> heldTickets.onTicket(peer, ticket.last());
            case TicketHeld held when held.owner() == nonce -> ownTicket.onHeld();
            case TicketHonoured honoured when honoured.owner() == nonce -> trustDiskByTicket(peer);
            default -> {} // It was meant for another process.
        }
    }

    /**
     * Whoever takes a replica's word on a group's members, or on its own recovery, must know as much about those members'
     * disks. Otherwise a newcomer to the group could make a majority with a folder that the others would refuse.
     */
    @Override
    public ByteWriter writeWatermarks(ByteWriter out, Collection<Integer> nodes) {
        out.varint(nodes.size());
        for (int node : nodes) {
            Watermark.writeAll(out.varint(node), verifier.watermarksOf(contacts.of(node)));
            out.varint(verifier.trustedIn(node));
        }
        return out;
    }

    public void onWatermarks(Origin origin, ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            int node = in.natural();
            List<Watermark> told = in.list(Watermark::read);
            long trustedIn = in.varint();
            if (node != self && admits(origin)) {
                verifier.learn(contacts.of(node), told, trustedIn);
            }
        }
    }

    /** Comes first in each turn. */
    public void noticeSync() {
        hasServed = hasServed || replicas.isAnyServing();
        if (own.isDurable()) {
            verifier.noticeSync();
            if (clock.now() >= nextPartnerQueryAt) {
                queryPartners();
            }
        }
    }

    /** Comes before each flush of the store. */
    public void countWrites() {
        if (!own.isTrustedInThisEpoch() && replicas.isDiskProven()) {
            own.onTrusted();
        }
        own.countWrites();
    }

    /**
     * Does what is due.
     *
     * @param hasHandedOver whether the node is stopping, and is done with its primaries and its clients
     */
    public void tick(long now, boolean hasHandedOver) {
        verifier.tick(now);
        verdicts.tick();
        List<KnownPeer> refusers = verdicts.refusers();
        if (!refusers.isEmpty()) {
            rejoin.askIfDue(refusers);
        }
        search.tick(now, map.get(), verdicts.isRecognised(), refusers.isEmpty() ? Set::of : rejoin::voters);
        heldTickets.tick(now);
        ownTicket.tick(now, hasHandedOver);
    }

    public void beginShutdown() {
        files.onStopping();
        ownTicket.beginShutdown();
    }

    public boolean isReadyToStop() {
        return ownTicket.isDone();
    }

    /** Whether a peer has accepted this process, if the cluster has any. Until then it may be a stray copy. */
    public boolean isRecognised() {
        return verdicts.isRecognised() || map.get().members().size() == 1;
    }

    /** Where this node's folder last started over, or 0. */
    public long firstEpoch() {
        return own.firstEpoch();
    }

    /** Where this node has accepted a process of that one, or null. */
    public @Nullable String acceptedAddressOf(int node) {
        return node != self && contacts.of(node).accepted ? peers.addressOf(node) : null;
    }

    /** The nodes that share a group with this one, and could not now be asked for a vote. */
    public List<Integer> unreachedPartners() {
        return contacts.allBut(self, replicas.partners()).stream()
                .filter(peer -> !peer.accepted || clock.now() - peer.aliveAt >= UNREACHED_MILLIS)
                .map(peer -> peer.id)
                .toList();
    }

    /** The partners that refuse this folder although it has been trusted. Other nodes come to accept it. */
    public List<Integer> doubters() {
        return replicas.isDiskProven()
                ? verdicts.refusers().stream()
                        .filter(verdicts::isPartnerByMap)
                        .map(peer -> peer.id)
                        .sorted()
                        .toList()
                : List.of();
    }

    /** Why this process must stop, or null. */
    public @Nullable String fencedBecause() {
        return verdicts.mustStopBecause() != null ? verdicts.mustStopBecause() : upgrades.mustStopBecause();
    }

    private void answer(KnownPeer asker, Origin origin, Query query) {
        if (own.isDurable()) {
            contacts.send(
                    asker,
                    origin.address,
                    new Claim(
                            query,
                            own.history(),
                            replicas.areAllLost(),
                            rank(),
                            replicas.isAnyServing(),
                            own.trustedIn(),
                            upgrades.upgrade(),
                            verifier.watermarksOf(asker)));
        }
        if (asker.nonce() != origin.senderNonce) {
            contacts.queryUnlessJustDone(asker, origin.address);
        }
    }

    private Rank rank() {
        return new Rank(
                own.firstEpoch(),
                verdicts.supporters(),
                !ownTicket.isStopping() && replicas.isDiskProven(),
                verdicts.isRecognised(),
                own.epoch());
    }

    /** Only a process that this folder has itself accepted can make it prove itself again. */
    private void onRefusal(KnownPeer peer, Origin origin, Refusal refusal) {
        verdicts.onRefused(peer, origin, refusal);
        if (refusal.epochToPass() > own.epoch().number()
                && peer.nonce() == origin.senderNonce
                && rank().isEstablished()) {
            restartAbove(refusal.epochToPass(), peer);
        }
    }

    /**
     * The refuser needs this node's word, and cannot vote on a start-over without it. So this does what enough restarts of the
     * process would do, and is as safe. The higher number counts only once each group has trusted the folder anew, and a
     * sleeper whose copy has served never gets that far.
     */
    private void restartAbove(long number, KnownPeer refuser) {
        LOG.warn(
                "Node {} has met a copy of this node's data folder, so the replicas here prove themselves again",
                refuser.id);
        peers.flush(); // What is gathered so far names the epoch before.
        replicas.restart();
        hasServed = false;
        own.continueAbove(number);
        meetPeersAnew();
    }

    private void startOver() {
        LOG.warn(
                "A majority has agreed to refill this node, so it starts over. Its replicas will count once they have caught up");
        replicas.loseTrust();
        heldTickets.discardAll();
        verifier.forgetRunsThatNeverServed();
        // Cluster time is far above any count of starts, so peers that know of still later epochs are satisfied too.
        own.startOverAbove(Math.max(rejoin.highestEpoch(), clock.clusterTime()));
        meetPeersAnew();
    }

    private void meetPeersAnew() {
        verdicts.clear();
        nextPartnerQueryAt = 0;
    }

    private void trustDiskByTicket(KnownPeer holder) {
        if (!ticketHonoured) {
            ticketHonoured = true;
            LOG.info("Node {} held this node's ticket, which shows that the disk is current", holder.id);
            Set<Integer> everyone = new TreeSet<>(replicas.partners());
            map.get().members().forEach(member -> everyone.add(member.id()));
            replicas.trustDiskByTicket(everyone, holder.id);
        }
    }

    /** Followers seldom speak to each other, and must not have to meet, or find their link broken, when their primary dies. */
    private void queryPartners() {
        nextPartnerQueryAt = clock.now() + PARTNER_QUERY_MILLIS;
        for (KnownPeer peer : contacts.allBut(self, replicas.partners())) {
            if (peer.history == null || clock.now() - peer.aliveAt >= ANSWER_LIFE_MILLIS) {
                contacts.queryUnlessJustDone(peer, contacts.addressOf(peer));
            }
        }
        if (isRecognised() && replicas.areAllTrusted()) {
            own.trim();
        }
    }
}
