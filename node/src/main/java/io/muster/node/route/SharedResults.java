package io.muster.node.route;

import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.pile.Pulls;
import io.muster.node.route.SharedReplies.Delivery;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.TagRanges;
import io.muster.protocol.ByteReader;
import io.muster.protocol.eras.EraRange;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends the large results that many calls share, as after a barrier. A result crosses each link once, under an
 * id, and waits at its far end in a {@link ResultCache} for the replies that name it. Results are told apart by their arrays.
 * A node that lacks one pulls it, and a long one moves in no other way. Only the first few nodes get a heavy result from here, and the others pull it from those.
 */
public final class SharedResults {
    /** A result can be pulled for this long after it was last named. */
    static final long KEPT_MILLIS = 250;

    /** And a long one for longer: a relay that asks again while it is on its way must not start a second copy. */
    private static final int KEPT_BYTES_PER_MILLI = 2 << 10;

    /** A peer that has not pulled a result by then may never have heard of it. */
    private static final long AWAITED_MILLIS = 2000;

    private static final int REMEMBERED = 8;

    private final int self;
    private final NodeClock clock;
    private final Junctions junctions;
    private final Relays relays;
    private final Pulls pulls;
    private final long heavyBytes;
    private final Deque<Shared> newestFirst = new ArrayDeque<>();
    private final List<Shared> unsent = new ArrayList<>();
    private long lastId;

    /** A result, the peers that have it, and the tags of each relay that is yet to be sent it. */
    final class Shared {
        private final byte[] result;
        private final long id;
        private long namedAt;

        /** The peers whose links had room for it. */
        private final IntSet promised = new IntOpenHashSet(1);

        /** For each peer that has been told of it, the node that it gets it from. */
        private final Int2IntMap holders = new Int2IntOpenHashMap(1);

        /** Those that get it from this node. */
        private final IntList nearest = new IntArrayList(0);

        /** Those that have yet to pull it from this node. */
        private final IntSet awaiting = new IntOpenHashSet(0);

        private final Int2ObjectMap<TagRanges> tags = new Int2ObjectLinkedOpenHashMap<>(1);
        private @Nullable EraRange range;
        private long index;

        private Shared(byte[] result, long id) {
            this.result = result;
            this.id = id;
        }

        /** Whether another reply to the relay costs only a few bytes. */
        boolean isKnownTo(int origin) {
            return promised.contains(hopTo(origin));
        }

        private boolean isAwaited(long withinMillis) {
            return (!awaiting.isEmpty() || (isLong(result) && !tags.isEmpty())) && clock.now() - namedAt < withinMillis;
        }
    }

    /** The first id must be random, or a peer could take an earlier run's result for this one's. */
    public SharedResults(
            Pulls pulls, NodeClock clock, Junctions junctions, Relays relays, long heavyBytes, long firstId) {
        this.heavyBytes = heavyBytes;
        this.pulls = pulls;
        self = pulls.self();
        this.clock = clock;
        this.junctions = junctions;
        this.relays = relays;
        lastId = firstId;
    }

    @Nullable
    Shared find(byte[] result) {
        for (Shared shared : newestFirst) {
            if (shared.result == result) {
                return shared;
            }
        }
        return null;
    }

    byte @Nullable [] onPulled(long id, int asker) {
        for (Shared shared : newestFirst) {
            if (shared.id == id) {
                if (!shared.awaiting.remove(asker)) {
                    shared.awaiting.clear(); // The node that was to get it for the asker has declined.
                }
                return shared.result;
            }
        }
        return null;
    }

    /** What a long result for that relay would wait behind. A peer that is slow to pull soon holds up only itself. */
    long awaitedBytesBefore(byte[] result, int origin) {
        if (!isLong(result)) {
            return 0;
        }
        int peer = hopTo(origin);
        return newestFirst.stream()
                .filter(shared -> shared.isAwaited(shared.awaiting.contains(peer) ? AWAITED_MILLIS : KEPT_MILLIS))
                .mapToLong(shared -> shared.result.length)
                .sum();
    }

    /** Forgets the earlier results that do not fit in so many bytes beside this one, unless they are about to be pulled. */
    Shared remember(byte[] result, long maxBytes) {
        long bytes = result.length;
        int count = 1;
        for (Iterator<Shared> all = newestFirst.iterator(); all.hasNext(); ) {
            Shared earlier = all.next();
            bytes += earlier.result.length;
            count++;
            if (bytes > maxBytes
                    ? !earlier.isAwaited(KEPT_MILLIS)
                    : count > REMEMBERED && !earlier.isAwaited(AWAITED_MILLIS)) {
                all.remove();
            }
        }
        newestFirst.addFirst(new Shared(result, ++lastId));
        return newestFirst.getFirst();
    }

    /** Unless there is room, the result is only named. */
    void reply(
            Shared shared,
            boolean hasRoom,
            int origin,
            long firstTag,
            int count,
            @Nullable EraRange range,
            long index) {
        if (!shared.tags.isEmpty() && !Objects.equals(range, shared.range)) {
            flush();
        }
        shared.range = range;
        shared.index = index;
        if (shared.tags.isEmpty()) {
            unsent.add(shared);
        }
        shared.namedAt = clock.now();
        if (hasRoom) {
            shared.promised.add(hopTo(origin));
        }
        shared.tags.computeIfAbsent(origin, _ -> new TagRanges()).add(firstTag, count);
    }

    /** How many relays the latest result has yet to go to. */
    int relaysDue() {
        return unsent.isEmpty() ? 0 : unsent.getLast().tags.size();
    }

    void flush() {
        for (Shared shared : unsent) {
            List<SharedReplies> own = new ArrayList<>();
            shared.tags.forEach((origin, tags) -> send(shared, origin, tags, own));
            own.forEach(replies -> deliver(replies, new ByteReader(shared.result), shared.nearest));
            shared.tags.clear();
        }
        unsent.clear();
    }

    /** The nodes beyond have a whole download still ahead of their clients, so a very long result goes to them first. */
    void deliver(SharedReplies replies, ByteReader result, IntCollection beyond) {
        if (beyond.isEmpty() || result.remaining() < heavyBytes / 2) {
            relays.deliverShared(replies, result);
        } else {
            pulls.afterAnswersTo(beyond, () -> relays.deliverShared(replies, result));
        }
    }

    public void tick() {
        newestFirst.removeIf(
                shared -> clock.now() - shared.namedAt >= KEPT_MILLIS + shared.result.length / KEPT_BYTES_PER_MILLI);
    }

    /** Longer than a node should get unasked from each of its peers at once. */
    private boolean isLong(byte[] result) {
        return result.length > heavyBytes / 4;
    }

    private void send(Shared shared, int origin, TagRanges tags, List<SharedReplies> own) {
        int node = Envelopes.nodeOf(origin);
        int relay = Envelopes.relayOf(origin);
        ByteReader result = new ByteReader(shared.result);

        SharedReplies replies = new SharedReplies(
                relay, shared.id, shared.range, shared.index, deliveryTo(hopTo(origin), shared), tags.bytes());
        if (node == self) {
            own.add(replies);
        } else {
            // The lane is that of the whole result, carried or not, so that no reply overtakes the
            // result that it names.
            replies.write(junctions.beginSharedReplies(node, result.remaining()), junctions);
        }
    }

    private Delivery deliveryTo(int peer, Shared shared) {
        int length = shared.result.length;
        if (shared.holders.containsKey(peer)) {
            return new Delivery(SharedReplies.NOTHING, shared.holders.get(peer), length);
        }
        int width = junctions.gridWidth();
        boolean mayBranch =
                peer != self && !junctions.areAlwaysTaken() && width > 2 && (long) width * width * length > heavyBytes;
        // A branch pulls its copy, or a request from beyond it could overtake that copy and fetch a second.
        boolean isBranched = mayBranch && !(shared.holders.isEmpty() && shared.tags.size() == 1);
        int branches = shared.nearest.size();
        boolean isFar = isBranched && branches >= width - 1 && (branches + 1L) * length > heavyBytes;
        int holder = isFar ? shared.nearest.getInt(shared.holders.size() % branches) : self;
        shared.holders.put(peer, holder);
        if (isBranched && !isFar) {
            shared.nearest.add(peer);
        }
        boolean carries = !isBranched && (peer == self || !isLong(shared.result)) && shared.promised.contains(peer);
        if (!carries && !isFar && peer != self) {
            shared.awaiting.add(peer);
        }
        return new Delivery(carries ? new ByteReader(shared.result) : SharedReplies.NOTHING, holder, length);
    }

    private int hopTo(int origin) {
        return junctions.hopBackTo(Envelopes.nodeOf(origin));
    }
}
