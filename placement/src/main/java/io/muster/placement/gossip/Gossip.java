package io.muster.placement.gossip;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GossipMessage;
import io.muster.placement.map.HousekeepingSettings;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.Member;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Keeps this node's map fresh. A node tells its neighbours its version on every pulse and whenever it changes; one that
 * is behind answers with its own, and gets the changes.
 */
public final class Gossip {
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

    public Gossip(LocalNode node, ClusterMap map, HousekeepingSettings settings, RandomGenerator random) {
        this.node = node;
        this.map = map;
        this.settings = settings;
        this.random = random;
        everyonesNeighbours = new Neighbours(map);
        neighbours = everyonesNeighbours.of(node.id());
        lastPulseHeardMillis = node.nowMillis();
    }

    public ClusterMap map() {
        return map;
    }

    public List<Integer> neighbours() {
        return neighbours;
    }

    public List<Integer> neighboursOf(int member) {
        return everyonesNeighbours.of(member);
    }

    public void tick(long now) {
        if (now < nextPulseMillis) {
            return;
        }
        nextPulseMillis = now + settings.pulseMillis();
        tellNeighbours(new GossipMessage.Pulse(map.version()), now);
    }

    public void tellNeighbours(GossipMessage message, long now) {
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
    public boolean isUnheeded(long now) {
        return !neighbours.isEmpty() && now - lastPulseHeardMillis > settings.suspectMillis();
    }

    /** Whether the peer has just been heard. If not, it is asked to speak. */
    public boolean isInReach(int peer) {
        long heardAt = node.lastHeardMillis(peer);
        if (peer == node.id() || (heardAt >= 0 && node.nowMillis() - heardAt < settings.suspectMillis())) {
            return true;
        }
        node.send(peer, new GossipMessage.RollCall().encode());
        return false;
    }

    public void onRollCall(int peer) {
        node.send(peer, new GossipMessage.Pulse(map.version()).encode());
    }

    public void onPulse(int peer, long version) {
        long now = node.nowMillis();
        lastPulseHeardMillis = now;
        if (version < map.version()) {
            node.send(peer, new GossipMessage.Changes(map.changesSince(version)).encode());
        } else if (version > map.version() && now >= nextAskMillis) {
            nextAskMillis = now + ASK_AGAIN_MILLIS;
            node.send(peer, new GossipMessage.Pulse(map.version()).encode());
        }
    }

    public void adopt(byte[] changes) {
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
    public void tellDirectory(GossipMessage message, Consumer<GossipMessage> self) {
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
