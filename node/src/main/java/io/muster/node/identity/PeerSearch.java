package io.muster.node.identity;

import io.muster.node.identity.Handshake.Search;
import io.muster.node.identity.Handshake.Sighting;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.state.core.Slots;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node that moves tells its peers. When both have moved, only a seed or a third node can bring them together. */
final class PeerSearch {
    private static final long FIRST_GAP_MILLIS = 500;
    private static final long LONGEST_GAP_MILLIS = 10_000;
    private static final long PROBE_EVERY_MILLIS = 400;
    private static final int FORMER_MEMBERS_WATCHED = 5;

    private final Member self;
    private final Contacts contacts;
    private final LocalReplicas replicas;
    private long gapMillis = FIRST_GAP_MILLIS;
    private long nextAt;
    private long nextProbeAt;
    private long lastRoundAt;
    private Set<Integer> probed = Set.of();

    PeerSearch(Member self, Contacts contacts, LocalReplicas replicas, long now) {
        this.self = self;
        this.contacts = contacts;
        this.replicas = replicas;
        nextAt = now + gapMillis;
    }

    /**
     * @param recognised whether a peer has accepted this process. One that knows of no peer may be a copy from before its
     *     cluster grew, so it too asks its seeds.
     * @param wanted the nodes that are needed besides the partners
     */
    void tick(long now, ClusterMap map, boolean recognised, Supplier<Set<Integer>> wanted) {
        if (now >= nextProbeAt) {
            nextProbeAt = now + PROBE_EVERY_MILLIS;
            formerAddresses(map).forEach(contacts::probeAtFormer);
        }
        if (now < nextAt) {
            return;
        }
        gapMillis = Math.min(gapMillis * 5 / 4, LONGEST_GAP_MILLIS);
        nextAt = now + gapMillis;
        Set<Integer> missing = new TreeSet<>(replicas.partners());
        missing.addAll(wanted.get());
        if ((missing.isEmpty() && isAlone(now)) || !self.address().equals(map.addressOf(self.id()))) {
            missing.addAll(map.nodesOf(Slots.DIRECTORY)); // It has yet to give this node work, or learn its address.
        }
        missing.remove(self.id());
        Set<Integer> unanswered = probeQuietPeers(missing, now);
        missing.removeIf(node -> contacts.of(node).history != null && !unanswered.contains(node));
        if (!missing.isEmpty() || !recognised) {
            contacts.probeAtSeeds();
            String listed = map.addressOf(self.id());
            if (listed != null && !listed.equals(self.address())) {
                contacts.probeAtFormer(listed); // Two nodes may have swapped addresses.
            }
        }
        for (KnownPeer helper : contacts.all()) {
            // A blank node that is waiting to be let in may be the only one that has met both.
            String address = helper.challenge != null
                    ? helper.challenge.address
                    : helper.accepted ? contacts.addressOf(helper) : null;
            missing.forEach(node -> contacts.send(helper, address, new Search(node)));
        }
    }

    /**
     * Where old folders may start again. They know nobody who could refuse them, so the cluster has to call. Each node
     * watches its partners' former addresses, and the directory watches the last members to have left.
     */
    private Set<String> formerAddresses(ClusterMap map) {
        Set<String> addresses = new TreeSet<>();
        replicas.partners().stream()
                .filter(node -> node != self.id())
                .map(map::member)
                .filter(Objects::nonNull)
                .forEach(partner -> addresses.add(partner.formerAddress()));
        if (map.nodesOf(Slots.DIRECTORY).contains(self.id())) {
            map.formerMembers().stream()
                    .limit(FORMER_MEMBERS_WATCHED)
                    .forEach(member -> addresses.add(member.address()));
        }
        addresses.remove("");
        addresses.removeIf(address -> Stream.ofNullable(map.memberAt(address)).anyMatch(Member::isLive));
        return addresses;
    }

    /** A node that has no replicas and hears gossip must not open links to the directory: there may be hundreds. */
    private boolean isAlone(long now) {
        return contacts.all().stream().noneMatch(peer -> contacts.hasHeardSince(peer, now - LONGEST_GAP_MILLIS));
    }

    /** A peer that was met may have moved since, without knowing this address. Returns those that ignored a probe. */
    private Set<Integer> probeQuietPeers(Set<Integer> nodes, long now) {
        Set<Integer> quiet = new TreeSet<>();
        for (int node : nodes) {
            KnownPeer peer = contacts.of(node);
            if (peer.history != null && !contacts.hasHeardSince(peer, lastRoundAt)) {
                quiet.add(node);
                contacts.query(peer, contacts.addressOf(peer));
            }
        }
        Set<Integer> unanswered = new TreeSet<>(probed);
        unanswered.retainAll(quiet);
        probed = quiet;
        lastRoundAt = now;
        return unanswered;
    }

    void onSearch(KnownPeer asker, String askerAddress, Search search) {
        KnownPeer sought = contacts.of(search.node());
        String address = contacts.addressOf(sought);
        if (sought.accepted && address != null) {
            contacts.send(asker, askerAddress, new Sighting(sought.id, address));
        }
    }

    void onSighting(int node, String address) {
        if (node != self.id()) {
            contacts.query(contacts.of(node), address);
        } else if (!address.equals(self.address())) { // A copy of this node, which only its peers can judge.
            contacts.all().stream()
                    .filter(peer -> peer.accepted)
                    .forEach(peer -> contacts.send(peer, new Sighting(node, address)));
        }
    }
}
