package io.muster.node.identity;

import io.muster.node.env.NodeClock;
import io.muster.node.identity.Handshake.Claim;
import io.muster.node.identity.Handshake.InUse;
import io.muster.node.identity.Handshake.Refusal;
import io.muster.node.identity.KnownPeer.Challenge;
import io.muster.node.link.Peers;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.state.core.Slots;
import io.muster.storage.Store;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Judges processes that claim to be a peer. One is accepted only if its folder answers for every watermark of that peer,
 * and only once its own epoch is durably among them. So a process that has been passed over is never accepted again.
 *
 * <p>A bystander cannot tell a stray copy from the true folder, and recording the one would condemn the other. So it records
 * a process only once that has served, or before its own replicas hear from it.
 */
final class PeerVerifier {
    private static final long PROBE_EVERY_MILLIS = 100;

    /** How long the process that spoke for a node may fail to answer before another can take its place. */
    private static final long VACANCY_MILLIS = 1000;

    private static final long ASK_UNRECORDED_EVERY_MILLIS = 500;
    private static final long ASK_UNRECORDED_FOR_MILLIS = 5000;

    private final int self;
    private final Store store;
    private final NodeClock clock;
    private final Peers peers;
    private final Contacts contacts;
    private final LocalReplicas replicas;
    private final HeldTickets tickets;
    private final UpgradeGuard upgrades;
    private final Supplier<ClusterMap> map;
    private final PeerWatermarks watermarks;
    private boolean awaitsDisk;

    PeerVerifier(
            int self,
            Store store,
            Store.Contents contents,
            NodeClock clock,
            Peers peers,
            Contacts contacts,
            LocalReplicas replicas,
            HeldTickets tickets,
            UpgradeGuard upgrades,
            Supplier<ClusterMap> map) {
        this.self = self;
        this.map = map;
        this.store = store;
        this.clock = clock;
        this.peers = peers;
        this.contacts = contacts;
        this.replicas = replicas;
        this.tickets = tickets;
        this.upgrades = upgrades;
        watermarks = new PeerWatermarks(store, contents);
    }

    /**
     * Two old copies record each other, and then the one would keep out the other's true folder. So a folder that is known
     * to be old holds a peer only to a run that has served, which is no less than an empty one would do.
     */
    void judge(KnownPeer peer, String address, Claim claim, DiskHistory own, boolean isOwnFolderOld) {
        DiskHistory history = claim.history();
        long askedAt = claim.query().askedAt();
        if (peer.nonce() == history.current().nonce()) {
            peer.rank = askedAt >= peer.aliveAt ? claim.rank() : peer.rank;
            peer.aliveAt = Math.max(peer.aliveAt, askedAt);
            onTrusted(peer, claim.trustedIn());
            recordIfItMatters(peer, claim);
            return;
        }
        List<Watermark> known = watermarksOf(peer);
        if (upgrades.refuses(claim, address, known, own)) {
            return;
        }
        boolean isCurrent = isCurrent(
                peer, claim, isOwnFolderOld ? watermarks.ofRunThatServed(peer.id) : binding(peer, claim, known));
        if (!isCurrent) {
            contacts.send(
                    peer,
                    address,
                    new Refusal(
                            history.current().nonce(),
                            watermarks.lacksRunThatServed(peer.id, history),
                            replicas.canOutvote(peer.id),
                            epochToPass(peer, claim)));
        }
        // A start-over has had its vote, in which a majority heard no other process.
        boolean isInPlace = address.equals(contacts.addressOf(peer))
                || claim.rank().firstEpoch() > highestEpochOf(peer)
                || known.stream().anyMatch(watermark -> watermark.epoch().equals(history.current()));
        if (askedAt < peer.aliveAt && peer.challenge == null) {
            return; // The claimant may have died since.
        }
        if (!isCurrent || !isInPlace) {
            challenge(peer, address, history.current());
        }
        if (isCurrent && (isInPlace || isUnopposed(peer, history.current().nonce()))) {
            upgrades.onAccepting(claim);
            accept(peer, address, history, askedAt);
            peer.rank = claim.rank();
            onTrusted(peer, claim.trustedIn());
            recordIfItMatters(peer, claim);
        }
    }

    /** For a folder that starts over, and would otherwise pass on to its groups the strays that it met while it was one. */
    void forgetRunsThatNeverServed() {
        for (KnownPeer peer : contacts.all()) {
            if (!peer.hasServed) {
                dismiss(peer);
            }
        }
        watermarks.keepOnlyRunsThatServed();
    }

    /** The accepted process says that it has served. */
    void onServed(KnownPeer peer) {
        if (!peer.hasServed && peer.history != null) {
            peer.hasServed = true;
            record(peer);
            watermarks.onServed(peer.id, peer.history.current());
        }
    }

    /** The accepted process says that its folder was trusted in the epoch of this number. */
    void onTrusted(KnownPeer peer, long epoch) {
        if (epoch > peer.trustedIn) {
            peer.trustedIn = epoch;
            watermarks.onTrusted(peer.id, epoch);
        }
    }

    /** From now on, only the accepted process and those that follow it on its folder can speak for the peer. */
    void record(KnownPeer peer) {
        if (!peer.isRecorded && peer.history != null) {
            peer.isRecorded = true;
            tickets.onAccepting(peer, peer.history, watermarks.of(peer.id));
            peer.acceptingWrite = watermarks.replace(peer.id, peer.history);
            awaitsDisk = true;
        }
    }

    private void recordIfItMatters(KnownPeer peer, Claim claim) {
        if (claim.isServing()) {
            onServed(peer);
        } else if (!peer.isRecorded
                && (hasNothingToServe(peer, claim)
                        || tickets.holdsOneOf(peer)
                        || replicas.partners().contains(peer.id))) {
            record(peer);
        }
    }

    /**
     * An empty folder of a node that should hold replicas may be a stray, like any other that has yet to serve. While groups
     * are short of replicas, every newcomer is about to get some, and newcomers leave each other to the directory's nodes.
     */
    private boolean hasNothingToServe(KnownPeer peer, Claim claim) {
        List<Integer> directory = map.get().nodesOf(Slots.DIRECTORY);
        return claim.holdsNothing()
                && (directory.size() >= ClusterMap.FEWEST_REPLICAS || directory.contains(self))
                && map.get().groups().stream().noneMatch(group -> group.nodes().contains(peer.id));
    }

    /** Whether this process is the accepted one, or has been challenging that for long enough without its answering. */
    boolean isUnopposed(KnownPeer peer, long nonce) {
        return peer.nonce() == nonce
                || (peer.challenge != null
                        && clock.now() - Math.max(peer.aliveAt, peer.challenge.since) >= VACANCY_MILLIS);
    }

    long highestEpochOf(KnownPeer peer) {
        return watermarksOf(peer).stream()
                .mapToLong(watermark -> watermark.epoch().number())
                .reduce(firstEpochOf(peer), Math::max);
    }

    /**
     * Of two copies that start from one folder, at most one comes to be trusted. A node that met the other makes that one
     * start over, but only if it is trusted in a group that they share. If not, it needs the claimant's word, and
     * overlooks a run that it never saw serve. A run with a higher number always binds: it may have taken the claimant's
     * place while that slept, and served out of this node's sight.
     */
    private List<Watermark> binding(KnownPeer peer, Claim claim, List<Watermark> known) {
        if (!claim.rank().isEstablished() || replicas.canOutvote(peer.id)) {
            return known;
        }
        Stream<Watermark> later =
                known.stream().filter(watermark -> watermark.epoch().number() > claim.trustedIn());
        return Stream.concat(watermarks.ofRunThatServed(peer.id).stream(), later)
                .toList();
    }

    /** The number of the run that keeps the claimant out, if it is {@link #binding} only by that number, or else 0. */
    private long epochToPass(KnownPeer peer, Claim claim) {
        return !replicas.canOutvote(peer.id) && isCurrent(peer, claim, watermarks.ofRunThatServed(peer.id))
                ? highestEpochOf(peer)
                : 0;
    }

    /** With no watermark, as just after an upgrade, an empty folder must not pass for a voter's own. */
    private boolean isCurrent(KnownPeer peer, Claim claim, List<Watermark> known) {
        boolean isEmptiedVoter =
                claim.holdsNothing() && claim.rank().firstEpoch() == 0 && known.isEmpty() && replicas.hasVoter(peer.id);
        return !isEmptiedVoter
                && !map.get().hasRemoved(peer.id)
                && claim.history().current().number() >= firstEpochOf(peer)
                && known.stream()
                        .allMatch(watermark -> claim.history().covers(watermark)
                                || (watermark.isBefore(claim.trustedIn()) && isBystanderOf(peer)));
    }

    /** Such a node may have seen writes that no group counted on. A fellow voter's word is what keeps data safe. */
    private boolean isBystanderOf(KnownPeer peer) {
        return !replicas.areVotersTogether(self, peer.id);
    }

    long trustedIn(int node) {
        return watermarks.trustedIn(node);
    }

    private long firstEpochOf(KnownPeer peer) {
        Member member = map.get().member(peer.id);
        return member == null ? 0 : member.firstEpoch();
    }

    /**
     * A third node has seen the peer get this far, and knows that it was trusted in that epoch. So a bystander that joins the
     * peer's group neither keeps nor spreads an earlier watermark, even if it has not met the peer since.
     */
    void learn(KnownPeer peer, List<Watermark> told, long trustedIn) {
        for (Watermark watermark : told) {
            if (watermark.isBefore(Math.max(peer.trustedIn, trustedIn(peer.id)))
                    || (peer.history != null && peer.history.covers(watermark))) {
                record(peer); // A later epoch stands in for that watermark.
            } else {
                dismiss(peer);
                watermarks.add(peer.id, watermark);
            }
        }
        if (isBystanderOf(peer)) {
            watermarks.onTrusted(peer.id, trustedIn);
            watermarks.dropThoseBeforeTrust(peer.id);
        }
    }

    List<Watermark> watermarksOf(KnownPeer peer) {
        noteProgress(peer);
        return watermarks.of(peer.id);
    }

    void noticeSync() {
        if (!awaitsDisk) {
            return;
        }
        awaitsDisk = false;
        for (KnownPeer peer : contacts.all()) {
            peer.isRecordDurable = peer.isRecorded && store.synced() >= peer.acceptingWrite;
            awaitsDisk |= peer.isRecorded && !peer.isRecordDurable;
            if (peer.history != null && !peer.accepted) {
                peer.accepted = peer.isRecordDurable || !peer.isRecorded;
                if (peer.accepted) {
                    peers.flush(); // What is gathered so far names the epoch before.
                    contacts.query(peer, contacts.addressOf(peer));
                    replicas.onPeerReplaced(peer.id);
                }
            }
        }
    }

    void tick(long now) {
        for (KnownPeer peer : contacts.all()) {
            noteProgress(peer);
            if (peer.history != null && peer.history.current().number() < firstEpochOf(peer)) {
                dismiss(peer);
            }
            if (peer.accepted
                    && !peer.isRecorded
                    && now - peer.queriedAt >= ASK_UNRECORDED_EVERY_MILLIS
                    && now - peer.aliveAt < ASK_UNRECORDED_FOR_MILLIS) {
                contacts.query(peer, contacts.addressOf(peer)); // It may have no other reason to say that it serves.
            }
            Challenge challenge = peer.challenge;
            if (challenge != null && now - challenge.lastClaimAt > VACANCY_MILLIS) {
                peer.challenge = null;
            } else if (challenge != null && now - challenge.probedAt >= PROBE_EVERY_MILLIS) {
                challenge.probedAt = now;
                contacts.query(peer, challenge.address);
                if (!challenge.address.equals(contacts.addressOf(peer))) {
                    contacts.query(peer, contacts.addressOf(peer));
                }
            }
        }
        watermarks.saveProgressIfDue(now, map.get()::hasForgotten);
    }

    /** A claim that is refused or comes from a new place never displaces a process that still answers. */
    private void challenge(KnownPeer peer, String challenger, Epoch claimed) {
        Challenge challenge = peer.challenge == null ? new Challenge(challenger, clock.now()) : peer.challenge;
        challenge.address = challenger;
        challenge.lastClaimAt = clock.now();
        peer.challenge = challenge;
        // An answer from before that may be the last of the very process that the claimant has succeeded.
        long firstClaimAt = challenge.firstClaimAt.computeIfAbsent(claimed.nonce(), _ -> clock.now());
        if (peer.rank != null && peer.aliveAt > firstClaimAt && clock.now() - peer.aliveAt < VACANCY_MILLIS / 2) {
            String address = String.valueOf(contacts.addressOf(peer));
            contacts.send(peer, challenger, new InUse(claimed.nonce(), peer.rank, address));
        }
    }

    private void accept(KnownPeer peer, String address, DiskHistory history, long askedAt) {
        dismiss(peer);
        peer.history = history;
        peer.aliveAt = askedAt;
        if (peer.challenge != null && peer.challenge.address.equals(address)) {
            peer.challenge = null;
        }
        peers.heardFrom(peer.id, address);
        awaitsDisk = true;
    }

    private void dismiss(KnownPeer peer) {
        if (peer.history != null) {
            noteProgress(peer);
            peer.history = null;
            peer.accepted = peer.isRecorded = peer.isRecordDurable = peer.hasServed = false;
            peer.writes = peer.trustedIn = 0;
            peer.rank = null;
            replicas.onPeerReplaced(peer.id);
        }
    }

    private void noteProgress(KnownPeer peer) {
        if (peer.history != null && peer.isRecorded && peer.writes > 0) {
            watermarks.add(peer.id, new Watermark(peer.history.current(), peer.writes));
            peer.writes = 0;
        }
    }
}
