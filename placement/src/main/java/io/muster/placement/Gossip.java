package io.muster.placement;

import io.muster.state.Slots;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Keeps this node's map fresh. A node tells its neighbours its version on every pulse and whenever it changes; one that
 * is behind answers with its own, and gets the changes.
 */
final class Gossip {
    private static final long ASK_AGAIN_MILLIS = 200;

    private final LocalNode node;
    private final HousekeepingSettings settings;
    private final RandomGenerator random;
    private ClusterMap map;
    private Neighbours everyonesNeighbours;
    private List<Integer> neighbours;
    private long nextPulseMillis;
    private long nextAskMillis;
    private long lastPulseHeardMillis;

    Gossip(LocalNode node, ClusterMap map, HousekeepingSettings settings, RandomGenerator random) {
        this.node = node;
        this.map = map;
        this.settings = settings;
        this.random = random;
        everyonesNeighbours = new Neighbours(map);
        neighbours = everyonesNeighbours.of(node.id());
        lastPulseHeardMillis = node.nowMillis();
    }

    ClusterMap map() {
        return map;
    }

    List<Integer> neighbours() {
        return neighbours;
    }

    List<Integer> neighboursOf(int member) {
        return everyonesNeighbours.of(member);
    }

    void tick(long now) {
        if (now < nextPulseMillis) {
            return;
        }
        nextPulseMillis = now + settings.pulseMillis();
        tellNeighbours(new Message.Pulse(map.version()), now);
    }

    void tellNeighbours(Message message, long now) {
        byte[] bytes = message.encode();
        neighbours.forEach(neighbour -> node.send(neighbour, bytes));
        if (isUnheeded(now)) {
            // After a long absence, every neighbour that the old map names may be gone.
            List<Member> members = map.members();
            int stranger = members.get(random.nextInt(members.size())).id();
            if (stranger != node.id()) {
                node.send(stranger, bytes);
            }
        }
    }

    /** Whether no neighbour has spoken for a while, as when they have the wrong address for this node. */
    boolean isUnheeded(long now) {
        return !neighbours.isEmpty() && now - lastPulseHeardMillis > settings.suspectMillis();
    }

    void onPulse(int peer, long version) {
        long now = node.nowMillis();
        lastPulseHeardMillis = now;
        if (version < map.version()) {
            node.send(peer, new Message.Changes(map.changesSince(version)).encode());
        } else if (version > map.version() && now >= nextAskMillis) {
            nextAskMillis = now + ASK_AGAIN_MILLIS;
            node.send(peer, new Message.Pulse(map.version()).encode());
        }
    }

    void adopt(byte[] changes) {
        ClusterMap older = map;
        map = older.withChanges(changes);
        if (map.version() == older.version()) {
            return;
        }
        if (map.header().rosterVersion() != older.header().rosterVersion()) {
            everyonesNeighbours = new Neighbours(map);
            neighbours = everyonesNeighbours.of(node.id());
        }
        node.useMap(map);
        nextPulseMillis = 0;
        nextAskMillis = 0;
    }

    /** Sends to each of the directory's replicas, so that whichever is or becomes its primary knows. */
    void tellDirectory(Message message, Consumer<Message> self) {
        byte[] bytes = message.encode();
        for (int replica : map.nodesOf(Slots.DIRECTORY)) {
            if (replica == node.id()) {
                self.accept(message);
            } else {
                node.send(replica, bytes);
            }
        }
    }
}
