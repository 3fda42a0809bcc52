package io.muster.node.route;

import io.muster.node.env.NodeClock;
import io.muster.node.link.Junctions;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.eras.EraRange;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends the large results that many calls share, as after a barrier. A result crosses each link once, under an
 * id, and waits at its far end in a {@link ResultCache} for the replies that name it. Results are told apart by their arrays.
 */
public final class SharedResults {
    /** A node that lost a result is sent it again after this long. Its cache keeps one for longer. */
    static final long TRUSTED_MILLIS = 250;

    private static final int REMEMBERED = 8;

    private final int self;
    private final NodeClock clock;
    private final Junctions junctions;
    private final Relays relays;
    private final @Nullable Shared[] recent = new Shared[REMEMBERED];
    private final List<Shared> unsent = new ArrayList<>();
    private int oldest;
    private long lastId;

    /** A result, the peers that have it, and the tags of each relay that is yet to be sent it. */
    final class Shared {
        private final byte[] result;
        private final long id;
        private final long since;
        private final IntSet holders = new IntOpenHashSet(1);
        private final IntSet promised = new IntOpenHashSet(1);
        private final Int2ObjectMap<ByteWriter> tags = new Int2ObjectLinkedOpenHashMap<>(1);
        private @Nullable EraRange range;
        private long index;

        private Shared(byte[] result, long id, long since) {
            this.result = result;
            this.id = id;
            this.since = since;
        }

        /** Whether another reply to the relay costs only a few bytes. */
        boolean isKnownTo(int origin) {
            return promised.contains(hopTo(origin));
        }
    }

    /** The first id must be random, or a peer could take an earlier run's result for this one's. */
    public SharedResults(int self, NodeClock clock, Junctions junctions, Relays relays, long firstId) {
        this.self = self;
        this.clock = clock;
        this.junctions = junctions;
        this.relays = relays;
        lastId = firstId;
    }

    @Nullable
    Shared find(byte[] result) {
        for (Shared shared : recent) {
            if (shared != null && shared.result == result) {
                return shared;
            }
        }
        return null;
    }

    /** Forgets the earlier results that do not fit in so many bytes beside this one. */
    Shared remember(byte[] result, long maxBytes) {
        long bytes = result.length;
        for (int age = 1; age < REMEMBERED; age++) {
            int place = Math.floorMod(oldest - age, REMEMBERED);
            Shared earlier = recent[place];
            bytes += earlier == null ? 0 : earlier.result.length;
            recent[place] = bytes > maxBytes ? null : earlier;
        }
        Shared shared = new Shared(result, ++lastId, clock.now());
        recent[oldest] = shared;
        oldest = (oldest + 1) % REMEMBERED;
        return shared;
    }

    void reply(Shared shared, int origin, long tag, @Nullable EraRange range, long index) {
        if (!shared.tags.isEmpty() && !Objects.equals(range, shared.range)) {
            flush();
        }
        shared.range = range;
        shared.index = index;
        if (shared.tags.isEmpty()) {
            unsent.add(shared);
        }
        shared.promised.add(hopTo(origin));
        shared.tags.computeIfAbsent(origin, _ -> new ByteWriter()).i64(tag);
    }

    /** How many relays the latest result has yet to go to. */
    int relaysDue() {
        return unsent.isEmpty() ? 0 : unsent.getLast().tags.size();
    }

    void flush() {
        for (Shared shared : unsent) {
            shared.tags.forEach((origin, tags) -> send(shared, origin, tags));
            shared.tags.clear();
        }
        unsent.clear();
    }

    public void tick() {
        for (int i = 0; i < REMEMBERED; i++) {
            Shared shared = recent[i];
            if (shared != null && clock.now() - shared.since >= TRUSTED_MILLIS) {
                recent[i] = null;
            }
        }
    }

    private void send(Shared shared, int origin, ByteWriter tags) {
        int node = Envelopes.nodeOf(origin);
        int relay = Envelopes.relayOf(origin);
        ByteReader result = new ByteReader(shared.result);
        ByteReader carried = shared.holders.add(hopTo(origin)) ? result : SharedReplies.NOTHING;
        ByteReader answered = new ByteReader(tags.array(), 0, tags.size());
        SharedReplies replies = new SharedReplies(relay, shared.id, shared.range, shared.index, carried, answered);
        if (node == self) {
            relays.deliverShared(replies, result);
        } else {
            // The lane is that of the whole result, carried or not, so that no reply overtakes the
            // result that it names.
            replies.write(junctions.beginSharedReplies(node, result.remaining()), junctions);
        }
    }

    private int hopTo(int origin) {
        return junctions.hopBackTo(Envelopes.nodeOf(origin));
    }
}
