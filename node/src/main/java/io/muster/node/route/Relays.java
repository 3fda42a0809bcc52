package io.muster.node.route;

import static io.muster.protocol.Invariants.invariant;

import io.muster.node.combine.PileSender;
import io.muster.node.relay.Relay;
import io.muster.node.relay.Sessions;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PileVerdict;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A node's relays, each reached through the thread that owns it. */
public final class Relays {
    private final List<Hosted> all = new ArrayList<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final long maxBacklogBytes;
    private @Nullable PileSender piles;

    private record Hosted(Relay relay, Executor thread) {}

    public Relays(long maxBacklogBytes) {
        this.maxBacklogBytes = maxBacklogBytes;
    }

    /** Replies that wait for their relays' threads. */
    long backlogBytes() {
        return backlogBytes.get();
    }

    public int count() {
        return all.size();
    }

    public void add(Relay relay, Executor thread) {
        invariant(all.size() < PileVerdict.RELAY, "a relay's number fits in an origin");
        all.add(new Hosted(relay, thread));
    }

    /** It hears from the groups as a relay does, but on the node thread. */
    public void add(PileSender sender) {
        piles = sender;
    }

    /** What was sent to the group may be lost. */
    void resendTo(int group) {
        tellAll(relay -> relay.resend(group));
        if (piles != null) {
            piles.remind(group);
        }
    }

    void tellAll(Consumer<Relay> news) {
        all.forEach(hosted -> hosted.thread().execute(() -> news.accept(hosted.relay())));
    }

    /** Answers a primary that pulls a call by its return address. */
    public void serveCall(ByteReader address, Consumer<@Nullable Payload> answer) {
        int index = Envelopes.relayOf(address.i32());
        long tag = address.i64();
        if (index < all.size()) {
            Hosted hosted = all.get(index);
            hosted.thread().execute(() -> answer.accept(hosted.relay().envelopeOf(tag)));
        } else {
            answer.accept(null);
        }
    }

    public void tellSessions(Consumer<Sessions> news) {
        tellAll(relay -> news.accept(relay.sessions()));
    }

    public int sumOverSessions(ToIntFunction<Sessions> count) {
        return all.stream()
                .map(hosted -> hosted.relay().sessions())
                .mapToInt(count)
                .sum();
    }

    public boolean haveClientsToMove() {
        return all.stream().anyMatch(hosted -> hosted.relay().sessions().hasClientsToMove());
    }

    public void deliver(int index, byte[] bytes, int offset, int length) {
        if (index == PileVerdict.RELAY && piles != null) {
            piles.onVerdicts(new ByteReader(bytes, offset, length));
        } else {
            deliver(index, length, (relay, taken) -> relay.onReplies(bytes, offset, length, taken));
        }
    }

    /** A result's bytes count only with the replies that first carried it. */
    void deliverShared(SharedReplies replies, ByteReader result) {
        deliver(
                replies.relay(),
                replies.tags().remaining() + replies.carried().remaining(),
                (relay, taken) ->
                        relay.onSharedReplies(replies.tags(), result, replies.range(), replies.index(), taken));
    }

    /**
     * Replies to a relay that only an earlier run of this node had are dropped. So are those that come faster than the
     * relays take them, which ask again.
     */
    private void deliver(int index, int bytes, BiConsumer<Relay, Runnable> replies) {
        if (index < all.size() && backlogBytes() <= maxBacklogBytes) {
            Hosted hosted = all.get(index);
            backlogBytes.addAndGet(bytes);
            hosted.thread().execute(() -> replies.accept(hosted.relay(), () -> backlogBytes.addAndGet(-bytes)));
        }
    }
}
