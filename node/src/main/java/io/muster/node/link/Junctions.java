package io.muster.node.link;

import io.muster.node.Lane;
import io.muster.placement.ClusterMap;
import io.muster.placement.Member;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.state.Slots;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Gathers a large cluster's calls and replies onto few links. The nodes stand in a square, and a call goes along its
 * sender's row to the junction with its primary's column. So a node talks to twice the square root of the nodes, and a
 * hot primary gets batches rather than a packet for every call. Replies go back the way that calls last came.
 *
 * <p>A junction may lose what it is given. Whatever a relay sends again goes directly.
 */
public final class Junctions {
    /** Up to this many nodes, the extra hop costs more than it saves. */
    private static final int DIRECT_NODES = 100;

    private static final long ASK_EVERY_MILLIS = 500;
    private static final long AVOID_AFTER_MILLIS = 1000;
    /** A parked call's reply comes long after it, when its junction may be gone. */
    private static final long WAY_BACK_MILLIS = 1000;

    private final int self;
    private final Peers peers;
    private final NodeClock clock;
    private final Int2ObjectMap<WayBack> waysBack = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Question> questions = new Int2ObjectOpenHashMap<>();
    private int[] square = {};
    private int width;
    private int ownPlace = -1;

    private record WayBack(int junction, long usedAt) {}

    private record Question(long firstAskedAt, long lastAskedAt) {}

    public Junctions(int self, Peers peers, NodeClock clock) {
        this.self = self;
        this.peers = peers;
        this.clock = clock;
    }

    public void useMap(ClusterMap map) {
        square = map.members().stream()
                .filter(member -> member.state() == Member.State.ACTIVE)
                .mapToInt(Member::id)
                .toArray();
        width = (int) Math.ceil(Math.sqrt(square.length));
        ownPlace = square.length > DIRECT_NODES ? Arrays.binarySearch(square, self) : -1;
    }

    /** Starts a message of calls that are being sent for the first time. */
    public ByteWriter beginCalls(int primary, int length) {
        return begin(primary, junctionTo(primary), Topic.CALLS, length);
    }

    public ByteWriter beginReplies(int home, int length) {
        return begin(home, wayBackTo(home), Topic.REPLIES, length);
    }

    /** What is waiting on the links that replies to this node take. */
    public long backlogBytes(int home) {
        int junction = wayBackTo(home);
        return peers.backlogBytes(home) + (junction == home ? 0 : peers.backlogBytes(junction));
    }

    /** Notes the peer that brought a sender's calls, which may be the sender itself. */
    public void noteCalls(int sender, int peer) {
        if (sender != peer) {
            waysBack.put(sender, new WayBack(peer, clock.now()));
        } else if (!waysBack.isEmpty()) {
            waysBack.remove(sender);
        }
    }

    /** Reads the topic of what a junction carries, which is only ever calls or replies. */
    public static Topic readCarried(ByteReader in) {
        Topic topic = Topic.read(in);
        if (topic != Topic.CALLS && topic != Topic.REPLIES) {
            throw new MalformedException("a junction does not carry " + topic);
        }
        return topic;
    }

    /** Passes on the calls or replies that follow in the reader. */
    public void passOn(int sender, int destination, ByteReader in) {
        int start = in.position();
        if (readCarried(in) == Topic.CALLS) {
            in.natural(); // Calls have two numbers before their length, and replies one.
        }
        in.natural();
        in.skip(in.count());
        via(destination, sender, destination).raw(in.array(), start, in.position() - start);
    }

    private int wayBackTo(int home) {
        WayBack way = waysBack.get(home);
        return way != null && clock.now() - way.usedAt() < WAY_BACK_MILLIS ? way.junction() : home;
    }

    private ByteWriter begin(int destination, int junction, Topic topic, int length) {
        Lane lane = Peers.laneFor(length);
        return junction == destination || lane == Lane.BULK
                ? peers.begin(destination, lane, topic)
                : via(junction, self, destination).u8(topic.code());
    }

    private ByteWriter via(int next, int sender, int destination) {
        return peers.begin(next, Lane.DATA, Topic.VIA).varint(sender).varint(destination);
    }

    /** The node itself if there is no junction, or none that answers. */
    private int junctionTo(int node) {
        int place = ownPlace < 0 ? -1 : Arrays.binarySearch(square, node);
        if (place < 0) {
            return node;
        }
        int crossing = ownPlace - ownPlace % width + place % width;
        int junction = square[crossing < square.length ? crossing : crossing - width]; // The last row may be short.
        return junction != self && junction != node && answers(junction) ? junction : node;
    }

    /** Asks a quiet junction something that any node answers, and gives it the benefit of the doubt meanwhile. */
    private boolean answers(int junction) {
        long now = clock.now();
        long heardAt = peers.lastHeard(junction);
        if (now - heardAt < ASK_EVERY_MILLIS) {
            return true;
        }
        Question open = questions.get(junction);
        long silentSince = open == null || heardAt >= open.firstAskedAt() ? now : open.firstAskedAt();
        if (open == null || now - open.lastAskedAt() >= ASK_EVERY_MILLIS) {
            questions.put(junction, new Question(silentSince, now));
            peers.ask(junction, Lane.DATA, Topic.WHO_LEADS).varint(Slots.DIRECTORY);
        }
        return now - silentSince < AVOID_AFTER_MILLIS;
    }
}
