package io.muster.node.identity;

import io.muster.node.env.NodeClock;
import io.muster.node.identity.Epochs.Origin;
import io.muster.node.identity.Handshake.InUse;
import io.muster.node.identity.Handshake.Refusal;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What peers say of this process, and what follows from it. A refusal destroys nothing: only a {@link Rejoin} does. */
final class Verdicts {
    private static final Logger LOG = LoggerFactory.getLogger(Verdicts.class);

    /** Several of the gaps at which running nodes dial an address that one of them has had. */
    private static final long LISTENING_MILLIS = 1500;

    private static final long OUTRANKED_MILLIS = 1200;

    private final int self;
    private final NodeClock clock;
    private final FolderOrigin files;
    private final Contacts contacts;
    private final LocalReplicas replicas;
    private final Supplier<ClusterMap> map;
    private final List<KnownPeer> refusers = new ArrayList<>();
    private final long startedAt;
    private final boolean hasRunBefore;
    private boolean recognised;
    private long outrankedSince;
    private long lastOutrankedAt;
    private @Nullable String mustStopBecause;

    Verdicts(
            int self,
            NodeClock clock,
            boolean hasRunBefore,
            FolderOrigin files,
            Contacts contacts,
            LocalReplicas replicas,
            Supplier<ClusterMap> map) {
        this.self = self;
        this.clock = clock;
        this.files = files;
        this.contacts = contacts;
        this.replicas = replicas;
        this.map = map;
        startedAt = clock.now();
        this.hasRunBefore = hasRunBefore;
        publish();
    }

    /** Old copies accept each other, so one of those does not take back what a sound process has said. */
    void onAccepted(KnownPeer peer, Origin origin) {
        recognised = true;
        peer.hasAcceptedUs = true;
        if (peer.refusesUs()
                && (peer.refusalBy == origin.senderNonce()
                        || (peer.nonce() == origin.senderNonce() && peer.isEstablished()))) {
            peer.refusalBy = Epoch.NO_NONCE;
            refusers.remove(peer);
            publish();
        }
    }

    void onRefused(KnownPeer peer, Origin origin, Refusal refusal) {
        if (isFromStray(peer, origin)) {
            return;
        }
        if (refusers.isEmpty() && !map.get().hasRemoved(self)) {
            LOG.warn(
                    "Node {} knows of writes by this node that its data folder lacks, so the folder is new or an old copy."
                            + " It will be refilled once a majority of each of its groups agrees",
                    peer.id);
        }
        if (!peer.refusesUs()) {
            refusers.add(peer);
        }
        peer.refusalBy = origin.senderNonce();
        peer.refusalFrom = origin.address();
        peer.knowsOfSuccessor = refusal.hasSuccessor();
        peer.wasTrustedAtRefusal = refusal.isByTrusted();
        publish();
    }

    void onInUse(KnownPeer peer, Origin origin, InUse rival, Rank own) {
        if (isFromStray(peer, origin)) {
            return;
        }
        long now = clock.now();
        if (!rival.incumbent().isAbove(own) || now - lastOutrankedAt > OUTRANKED_MILLIS / 2) {
            outrankedSince = now;
        }
        lastOutrankedAt = now;
        if (now - outrankedSince >= OUTRANKED_MILLIS) {
            mustStopBecause = "another process is running as node " + self + ", at " + rival.address()
                    + ", and the cluster has accepted that one. Its data folder and this one are copies of each other,"
                    + " or it has replaced this one. To add this machine as a new node, empty its folder and start it"
                    + " with --join";
        }
    }

    void tick() {
        if (files.isCopy() && replicas.isDiskProven()) {
            files.adopt();
        }
        publish();
    }

    /** All that was said was about the epoch before. */
    void clear() {
        refusers.clear();
        for (KnownPeer peer : contacts.all()) {
            peer.refusalBy = Epoch.NO_NONCE;
            peer.hasAcceptedUs = false;
        }
        recognised = false;
        publish();
    }

    List<KnownPeer> refusers() {
        return refusers;
    }

    /** A node that shares none of its groups comes to accept a folder that has proved itself in them. */
    boolean mustStartOver() {
        return !refusers.isEmpty()
                && (!replicas.isDiskProven() || refusers.stream().anyMatch(this::isPartnerByMap));
    }

    /** Only a process that this folder has itself accepted counts, since strays refuse true folders too. */
    boolean isRefusedByPartnerOtherThan(KnownPeer other) {
        return refusers.stream()
                .anyMatch(peer -> peer.id != other.id && peer.refusalBy == peer.nonce() && isPartnerByMap(peer));
    }

    /** The folder may have lost, or never had, its replica of the only group that they share. */
    boolean isPartnerByMap(KnownPeer peer) {
        return map.get().groups().stream().anyMatch(group -> group.nodes().containsAll(List.of(self, peer.id)));
    }

    int supporters() {
        return (int) contacts.allBut(self, replicas.partners()).stream()
                .filter(KnownPeer::acceptsUs)
                .count();
    }

    boolean isRecognised() {
        return recognised;
    }

    @Nullable
    String mustStopBecause() {
        return mustStopBecause;
    }

    /** A stray copy refuses the true folders just as they refuse it, and that must not trouble them. */
    private boolean isFromStray(KnownPeer peer, Origin origin) {
        if (peer.nonce() == origin.senderNonce()) {
            return false;
        }
        Member member = map.get().member(peer.id);
        return map.get().hasRemoved(peer.id)
                || (member != null && member.formerAddress().equals(origin.address()))
                || (peer.history != null && replicas.isDiskProven());
    }

    private void publish() {
        Set<Integer> partners = refusers.isEmpty() ? Set.of() : replicas.partners();
        replicas.useEvidence(new FolderEvidence(
                !refusers.isEmpty(),
                refusers.stream()
                        .anyMatch(peer ->
                                peer.knowsOfSuccessor || (peer.wasTrustedAtRefusal && partners.contains(peer.id))),
                hasRunBefore && clock.now() - startedAt < LISTENING_MILLIS,
                files.isCopy(),
                hasRunBefore && files.wasRecorded()));
    }
}
