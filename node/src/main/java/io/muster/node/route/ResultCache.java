package io.muster.node.route;

import io.muster.node.env.Inflow;
import io.muster.node.env.NodeClock;
import io.muster.node.link.ForwardingHeader;
import io.muster.node.link.Junctions;
import io.muster.node.link.Peers;
import io.muster.node.link.Way;
import io.muster.node.pile.Pulls;
import io.muster.node.route.SharedReplies.Delivery;
import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link SharedResults} that have lately come from peers, or are being pulled. It hands their replies to the relays, or passes them on. */
public final class ResultCache {
    private static final long KEPT_MILLIS = 4 * SharedResults.KEPT_MILLIS;
    private static final byte[] MISSED = Status.LATER.result("the result was lost on its way");

    private final int self;
    private final NodeClock clock;
    private final Peers peers;
    private final Junctions junctions;
    private final Pulls pulls;
    private final SharedResults own;
    private final PathCounters counters;
    private final long maxBytes;
    private final SequencedMap<Key, Cached> leastUsedFirst = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Key, AwaitedResult> awaited = new HashMap<>();
    private final SequencedMap<Key, Delivery> unasked = new LinkedHashMap<>();
    private long bytes;
    private long awaitedBytes;
    private long passedOnSinceTick;

    private record Key(int sender, long id) {}

    private record AwaitedResult(List<Consumer<@Nullable ByteReader>> takers, IntSet askers, boolean isFromJunction) {}

    private record Cached(ByteReader result, long since, IntSet passedTo) {
        /** It keeps the whole packet that it came in. */
        int weight() {
            return result.array().length;
        }
    }

    public ResultCache(
            Pulls pulls,
            SharedResults own,
            NodeClock clock,
            Peers peers,
            Junctions junctions,
            PathCounters counters,
            long maxBytes) {
        self = pulls.self();
        this.pulls = pulls;
        this.own = own;
        this.peers = peers;
        this.junctions = junctions;
        this.counters = counters;
        this.clock = clock;
        this.maxBytes = maxBytes;
        pulls.serve(
                Pulls.Service.SHARED_RESULT, (asker, request, answer) -> serve(asker, new ByteReader(request), answer));
    }

    public void receive(int sender, Way way, ByteReader in) {
        SharedReplies replies = SharedReplies.read(in);
        Cached cached = find(sender, replies);
        if (cached != null) {
            counters.add(PathEvent.SHARED_RESULTS_REUSED, replies.carried().hasMore() ? 0 : 1);
            own.deliver(replies, cached.result(), cached.passedTo());
            return;
        }
        Delivery delivery = replies.delivery();
        SharedReplies bare = replies.apartFromPacket();
        Key key = new Key(sender, replies.id());
        obtain(key, delivery.holder(), !way.equals(Way.DIRECT), delivery.length(), result -> {
            counters.add(PathEvent.SHARED_RESULTS_MISSED, result == null ? 1 : 0);
            own.deliver(bare, result == null ? new ByteReader(MISSED) : result, askersOf(key));
        });
    }

    /** While too much is on its way, the replies go on without the result, and their node pulls it. */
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
        replies.by(new Delivery(
                        carries ? result : SharedReplies.NOTHING,
                        self,
                        replies.delivery().length()))
                .write(junctions.beginOnward(forwarding, result.remaining()), junctions);
    }

    public void tick() {
        passedOnSinceTick = 0;
        while (!leastUsedFirst.isEmpty()
                && clock.now() - leastUsedFirst.firstEntry().getValue().since() >= KEPT_MILLIS) {
            dropLeastUsed();
        }
    }

    private void serve(int asker, ByteReader request, Consumer<@Nullable Payload> answer) {
        Key key = new Key(request.natural(), request.i64());
        if (key.sender == self) {
            byte[] result = own.onPulled(key.id, asker);
            answer.accept(result == null ? null : Payload.of(result));
        } else if (!leastUsedFirst.containsKey(key) && !mayKeepAskerWaiting(key)) {
            answer.accept(null);
        } else {
            obtain(
                    key,
                    key.sender,
                    false,
                    request.natural(),
                    result -> answer.accept(result == null ? null : Payload.of(result)));
            askersOf(key).add(asker);
        }
    }

    /**
     * Nodes must not wait for one another in a ring: in each other's lines, or as each other's junctions, which they can be
     * while ways change. An asker that is declined goes to the result's sender.
     */
    private boolean mayKeepAskerWaiting(Key key) {
        AwaitedResult result = awaited.get(key);
        return result == null ? awaitedBytes < maxBytes : !unasked.containsKey(key) && !result.isFromJunction;
    }

    private IntSet askersOf(Key key) {
        AwaitedResult result = awaited.get(key);
        return result == null ? new IntOpenHashSet(0) : result.askers;
    }

    /** Waits for room. Gives null if the result's sender no longer has it. */
    private void obtain(Key key, int holder, boolean isJunction, int length, Consumer<@Nullable ByteReader> then) {
        Cached cached = leastUsedFirst.get(key);
        AwaitedResult waiting = awaited.get(key);
        if (cached != null) {
            then.accept(cached.result());
        } else if (waiting != null) {
            waiting.takers.add(then);
        } else if (!peers.tryAdmit(Inflow.PEERS_RESULT, length)) {
            then.accept(null);
        } else {
            awaited.put(key, new AwaitedResult(new ArrayList<>(List.of(then)), new IntOpenHashSet(), isJunction));
            unasked.put(key, new Delivery(SharedReplies.NOTHING, holder, length));
            pullWhileThereIsRoom();
        }
    }

    private void pullWhileThereIsRoom() {
        while (!unasked.isEmpty() && awaitedBytes < maxBytes) {
            Map.Entry<Key, Delivery> next = unasked.pollFirstEntry();
            awaitedBytes += next.getValue().length();
            counters.count(PathEvent.SHARED_RESULTS_PULLED);
            pull(next.getKey(), next.getValue().holder(), next.getValue().length());
        }
    }

    private void pull(Key key, int holder, int length) {
        pulls.ask(
                holder,
                Pulls.Service.SHARED_RESULT,
                new ByteWriter().varint(key.sender).i64(key.id).varint(length).toArray(),
                result -> onPulled(key, length, result.reader()),
                holder == key.sender ? () -> onPulled(key, length, null) : () -> pull(key, key.sender, length));
    }

    private void onPulled(Key key, int length, @Nullable ByteReader result) {
        awaitedBytes -= length;
        if (result != null) {
            add(key, new Cached(result, clock.now(), askersOf(key)));
        }
        Objects.requireNonNull(awaited.get(key)).takers.forEach(then -> then.accept(result));
        awaited.remove(key);
        pullWhileThereIsRoom();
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
