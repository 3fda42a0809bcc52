package io.muster.node.replica;

import static java.util.Comparator.comparingLong;

import io.muster.node.pile.Pulls;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * The bulk calls that wait at their homes for this node's primaries. Each is pulled once its group has room for it, so none
 * is read and then turned back. Homes and groups take turns.
 */
final class OfferedCalls {
    private static final byte[] NOT_PULLED = Status.LATER.result("the call's primary could not fetch it");

    /** Another passes a home whose call has taken this long, and twice as long as its own last. */
    private static final long SLOW_PULL_MILLIS = 250;

    /** A caller that has offered nothing for a while makes up for no more turns than this. */
    private static final int MOST_TURNS_OWED = 3;

    private final NodeView view;
    private final ReplicaOutbox outbox;
    private final LongCalls longCalls;
    private final SequencedMap<Caller, Queue<Offer>> lines = new LinkedHashMap<>();

    /** The calls that have yet to be applied, and how far the group had applied its log when each was last offered. */
    private final Map<OfferId, Long> known = new HashMap<>();

    /** It outlasts a line, which often runs empty while its home awaits answers. */
    private final Map<Caller, Long> turnsTaken = new HashMap<>();

    private long mostTurnsTaken;
    private final List<Arriving> arriving = new ArrayList<>();
    private final Map<Integer, Long> lastPullMillis = new HashMap<>();

    private record Caller(int home, GroupReplica group, Primary primary) {
        boolean isStillServed() {
            return group.ledTerm() != 0 && group.primary() == primary;
        }
    }

    private record OfferId(Caller caller, int origin, long tag) {}

    private record Offer(OfferId id, CallSection start) {}

    private record Arriving(OfferId id, int bytes, long askedAt) {}

    OfferedCalls(NodeView view, ReplicaOutbox outbox, LongCalls longCalls) {
        this.view = view;
        this.outbox = outbox;
        this.longCalls = longCalls;
    }

    void add(int home, CallSection start, GroupReplica group, Primary primary) {
        Envelopes call = start.first();
        OfferId id = new OfferId(new Caller(home, group, primary), call.origin(), call.tag());
        Long before = known.put(id, group.appliedIndex());
        if (before == null) {
            lines.computeIfAbsent(id.caller, _ -> new ArrayDeque<>()).add(new Offer(id, start.compact()));
        } else if (group.appliedIndex() > before || primary.queuedBytes() == 0) {
            outbox.replies().send(id.origin, id.tag, CallSection.offerNoted());
        }
    }

    /** Forgets the offers of past terms, whose homes turn to the next primary. */
    void tick() {
        known.keySet().removeIf(id -> !id.caller.isStillServed());
        turnsTaken.keySet().removeIf(caller -> !caller.isStillServed());
    }

    /** Asks for calls until so many bytes are on their way. */
    void pull(long mostBytes) {
        for (boolean hasTaken = true; hasTaken && !lines.isEmpty(); ) {
            hasTaken = false;
            for (Caller caller :
                    lines.keySet().stream().sorted(comparingLong(this::turnsOf)).toList()) {
                Queue<Offer> line = Objects.requireNonNull(lines.get(caller));
                if (!caller.isStillServed()) {
                    lines.remove(caller);
                } else if (caller.primary.isReadyFor(line.element().start) && mayAsk(caller.home, mostBytes)) {
                    hasTaken = true;
                    turnsTaken.put(caller, turnsOf(caller) + 1);
                    mostTurnsTaken = Math.max(mostTurnsTaken, turnsOf(caller));
                    take(line.remove());
                    lines.remove(caller);
                    if (!line.isEmpty()) {
                        lines.put(caller, line);
                    }
                }
            }
        }
    }

    private long turnsOf(Caller caller) {
        return Math.max(turnsTaken.getOrDefault(caller, 0L), mostTurnsTaken - MOST_TURNS_OWED);
    }

    /** Only one slow home's calls go uncounted, so what may arrive at once stays bounded. */
    private boolean mayAsk(int home, long mostBytes) {
        long slowMillis = Math.max(SLOW_PULL_MILLIS, 2 * lastPullMillis.getOrDefault(home, 0L));
        boolean isAnySlow = !arriving.isEmpty() && view.now() - arriving.getFirst().askedAt >= slowMillis;
        int slowHome = isAnySlow ? arriving.getFirst().id.caller.home : home;
        long bytes = 0;
        for (Arriving call : arriving) {
            bytes += home == slowHome || call.id.caller.home != slowHome ? call.bytes : 0;
        }
        return bytes < mostBytes;
    }

    private void take(Offer offer) {
        OfferId id = offer.id;
        Caller caller = id.caller;
        if (caller.primary.answersFromRecord(offer.start)
                || !longCalls.admit(offer.start, caller.group, caller.primary)) {
            known.remove(id);
            return;
        }
        Arriving call = new Arriving(id, offer.start.wholeLength(), view.now());
        arriving.add(call);
        outbox.pulls()
                .ask(
                        caller.home,
                        Pulls.Service.CALL,
                        new ByteWriter().i32(id.origin).i64(id.tag).toArray(),
                        envelope -> {
                            arriving.remove(call);
                            lastPullMillis.put(caller.home, view.now() - call.askedAt);
                            onPulled(offer, envelope);
                        },
                        () -> {
                            arriving.remove(call);
                            known.remove(id);
                            outbox.replies().send(id.origin, id.tag, NOT_PULLED);
                        });
    }

    private void onPulled(Offer offer, Payload envelope) {
        outbox.counters().count(PathEvent.CALLS_PULLED);
        Caller caller = offer.id.caller;
        if (caller.isStillServed() && offer.start.kind().isRead()) {
            known.remove(offer.id);
            caller.group.asPrimary(primary -> primary.read(envelope.reader()));
        } else if (caller.isStillServed()) {
            caller.group.asPrimary(primary -> primary.log(envelope, () -> known.remove(offer.id)));
        }
    }
}
