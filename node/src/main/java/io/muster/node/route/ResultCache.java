package io.muster.node.route;

import io.muster.node.env.Inflow;
import io.muster.node.env.NodeClock;
import io.muster.node.link.ForwardingHeader;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The {@link SharedResults} that peers have lately sent to this node. It hands their replies to the relays, or passes them on. */
public final class ResultCache {
    private static final long KEPT_MILLIS = 4 * SharedResults.TRUSTED_MILLIS;
    private static final byte[] MISSED = Status.LATER.result("the result was lost on its way");

    private final int self;
    private final NodeClock clock;
    private final Peers peers;
    private final Junctions junctions;
    private final Relays relays;
    private final PathCounters counters;
    private final long maxBytes;
    private final SequencedMap<Key, Cached> leastUsedFirst = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;
    private long passedOnSinceTick;

    private record Key(int sender, long id) {}

    private record Cached(ByteReader result, long since, IntSet passedTo) {
        /** It keeps the whole packet that it came in. */
        int weight() {
            return result.array().length;
        }
    }

    public ResultCache(
            int self,
            NodeClock clock,
            Peers peers,
            Junctions junctions,
            Relays relays,
            PathCounters counters,
            long maxBytes) {
        this.self = self;
        this.peers = peers;
        this.junctions = junctions;
        this.counters = counters;
        this.clock = clock;
        this.relays = relays;
        this.maxBytes = maxBytes;
    }

    public void receive(int sender, ByteReader in) {
        SharedReplies replies = SharedReplies.read(in);
        Cached cached = find(sender, replies);
        if (!replies.carried().hasMore()) {
            counters.count(cached == null ? PathEvent.SHARED_RESULTS_MISSED : PathEvent.SHARED_RESULTS_REUSED);
        }
        relays.deliverShared(replies, cached == null ? new ByteReader(MISSED) : cached.result());
    }

    /** While too much is on its way, the replies go on without the result, and their relay asks again. */
    public void passOn(ForwardingHeader forwarding, ByteReader in) {
        SharedReplies replies = SharedReplies.read(in);
        Cached cached = find(forwarding.sender(), replies);
        ByteReader result = cached == null ? SharedReplies.NOTHING : cached.result();
        int next = forwarding.hopAfter(self);
        boolean carries = cached != null
                && passedOnSinceTick + peers.backlogBytes(next) <= maxBytes
                && !cached.passedTo().contains(next)
                && peers.hasRoomFor(result.remaining())
                && cached.passedTo().add(next);
        passedOnSinceTick += carries ? result.remaining() : 0;
        replies.carrying(carries ? result : SharedReplies.NOTHING)
                .write(junctions.beginOnward(forwarding, result.remaining()), junctions);
    }

    public void tick() {
        passedOnSinceTick = 0;
        while (!leastUsedFirst.isEmpty()
                && clock.now() - leastUsedFirst.firstEntry().getValue().since() >= KEPT_MILLIS) {
            dropLeastUsed();
        }
    }

    private @Nullable Cached find(int sender, SharedReplies replies) {
        Key key = new Key(sender, replies.id());
        if (replies.carried().hasMore()
                && peers.tryAdmit(Inflow.PEERS_RESULT, replies.carried().remaining())) {
            add(key, new Cached(replies.carried(), clock.now(), new IntOpenHashSet(0)));
        }
        return leastUsedFirst.get(key);
    }

    private void add(Key key, Cached cached) {
        while (!leastUsedFirst.isEmpty() && bytes + cached.weight() > maxBytes) {
            dropLeastUsed();
        }
        if (leastUsedFirst.putIfAbsent(key, cached) == null) {
            bytes += cached.weight();
        }
    }

    private void dropLeastUsed() {
        bytes -= Objects.requireNonNull(leastUsedFirst.pollFirstEntry())
                .getValue()
                .weight();
    }
}
