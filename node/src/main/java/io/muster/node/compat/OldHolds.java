package io.muster.node.compat;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.replication.Entry;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Staging;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What some entries of release 0.3.0 show of its Redis pipelines' holds, each known by its {@link GroupState#holdId}.
 * It granted one by an estimate of the heap that a replay lacks.
 *
 * <p>A hold was granted if it is told to {@code run}, if it counts in a {@code finish}, or if the next call to its slot
 * is sent again after its {@code finish}. It was refused if, before anything has ended it, that call is answered or a
 * hold comes that is granted.
 */
public final class OldHolds {
    private static final byte[] TYPE = "@wave".getBytes(UTF_8);

    /** A lock's primary began to settle it after 300 ms. */
    private static final long LONG_OVERDUE_MILLIS = 1000;

    private final LongSet granted = new LongOpenHashSet();

    /** With their first places, since a call that was given up looks answered, and a finish may yet show the grant. */
    private final Long2LongMap refused = new Long2LongOpenHashMap();

    private final Long2ObjectMap<Hold> doubtful = new Long2ObjectOpenHashMap<>();
    private final Map<Slot, Hold> latest = new HashMap<>();

    /** By the sender of their next calls. */
    private final Long2ObjectMap<List<Hold>> followed = new Long2ObjectOpenHashMap<>();

    private long steps;

    /** In one group's log, since the snapshot of a split's child may hide what ended a hold in its parent's. */
    private record Slot(Format3Calls log, long namespace, int number) {
        static Slot of(Format3Calls log, Envelope call) {
            return new Slot(log, call.call().namespace(), Slots.ofKey(call.objectKey()));
        }
    }

    /** Equal only for a relay's copies of one call: a rerun also repeats calls that were answered. */
    private record Call(long sender, long sequence, int origin, long tag, long fingerprint) {
        static Call of(Envelope call) {
            boolean isSystem = call.call().isSystem();
            return new Call(
                    isSystem ? call.tag() : call.clientKey() + call.call().namespace(),
                    isSystem ? 0 : call.sequence(),
                    call.origin(),
                    call.tag(),
                    call.fingerprint());
        }
    }

    private static final class Hold {
        final long id;
        final long firstPlace;
        final Format3Calls.Clock clock;
        final long heldAt;

        /** The slot's last hold that had not ended when this one came. */
        @Nullable
        Hold before;

        @Nullable
        Call nextCall;

        boolean hasCallBehind;

        // In the order of all steps.
        final long step;
        long givenUpAt = Long.MAX_VALUE;

        Hold(long id, long firstPlace, long step, Format3Calls.Clock clock) {
            this.step = step;
            this.id = id;
            this.firstPlace = firstPlace;
            this.clock = clock;
            heldAt = clock.millis;
        }

        boolean isGivenUp() {
            return givenUpAt != Long.MAX_VALUE;
        }
    }

    /** The holds of an entry that follows these pieces. */
    public static List<Long> in(Entry entry, List<Entry> piecesBefore) {
        List<Long> ids = new ArrayList<>();
        new Format3Calls(piecesBefore).read(entry, envelope -> {
            CallView call = envelope.call();
            if (call.type().is(TYPE)
                    && call.method().toString().equals("hold")
                    && call.argumentsLength() >= Long.BYTES) {
                ids.add(GroupState.holdId(call.arguments().i64(), Slots.of(call)));
            }
        });
        return ids;
    }

    /** Takes the next entry of that log. */
    public void read(Entry entry, Format3Calls log) {
        log.read(entry, envelope -> {
            CallView call = envelope.call();
            try {
                if (call.type().is(TYPE)) {
                    onStep(envelope, log);
                } else if (!doubtful.isEmpty()
                        && (call.isSystem() ? Staging.handles(call) : call.kind() != CallHeader.UNRECORDED)) {
                    onCall(envelope, log);
                }
            } catch (MalformedException _) {
                // The call was refused.
            }
        });
    }

    public HoldEvidence of(long id) {
        Hold hold = doubtful.get(id);
        if (granted.contains(id)) {
            return HoldEvidence.GRANTED;
        } else if (hold == null) {
            return refused.containsKey(id) ? HoldEvidence.REFUSED : HoldEvidence.NONE;
        } else if (hold.isGivenUp()) {
            return HoldEvidence.GIVEN_UP;
        }
        return hold.hasCallBehind || hold.clock.millis - hold.heldAt >= LONG_OVERDUE_MILLIS
                ? HoldEvidence.UNENDED
                : HoldEvidence.NONE;
    }

    private void onStep(Envelope step, Format3Calls log) {
        ByteReader in = step.call().arguments();
        Slot slot = Slot.of(log, step);
        long id = GroupState.holdId(in.i64(), slot.number);
        in.varint(); // The wave's home.
        steps++;
        switch (step.call().method().toString()) {
            case "hold" ->
                onHold(
                        slot,
                        new Hold(id, Arrays.stream(PackedLongs.read(in)).min().orElse(0), steps, log.clock));
            case "run" -> grant(id);
            case "finish" -> onFinish(id, in.varint());
            default -> {}
        }
        latest.computeIfPresent(slot, (_, hold) -> lastUnended(hold, steps));
    }

    private void onHold(Slot slot, Hold hold) {
        if (!granted.contains(hold.id) && !refused.containsKey(hold.id) && !doubtful.containsKey(hold.id)) {
            doubtful.put(hold.id, hold);
            hold.before = lastUnended(latest.put(slot, hold), steps);
        }
    }

    private void onFinish(long id, long count) {
        Hold hold = doubtful.get(id);
        if (count > (hold == null ? refused.getOrDefault(id, Long.MAX_VALUE) : hold.firstPlace)) {
            grant(id);
        } else if (hold != null) {
            hold.givenUpAt = Math.min(hold.givenUpAt, steps);
        }
    }

    private void onCall(Envelope envelope, Format3Calls log) {
        Call call = Call.of(envelope);
        for (Hold hold : List.copyOf(followed.getOrDefault(call.sender, List.of()))) {
            onSendersLaterCall(hold, call, envelope.call());
        }
        Hold last = lastUnended(latest.get(Slot.of(log, envelope)), steps);
        if (last != null && !last.hasCallBehind) {
            last.nextCall = call;
            followed.computeIfAbsent(call.sender, _ -> new ArrayList<>()).add(last);
        }
        for (Hold hold = last; hold != null && !hold.hasCallBehind; hold = hold.before) {
            hold.hasCallBehind = true;
        }
    }

    private void onSendersLaterCall(Hold hold, Call call, CallView view) {
        Call next = hold.nextCall;
        if (hold.isGivenUp() && call.equals(next)) {
            grant(hold.id);
        } else if (next != null
                && !view.isSystem()
                && view.kind() != CallHeader.POSITIONAL
                && view.floor() > next.sequence) {
            stopFollowing(hold);
            refuseFrom(hold, steps);
        }
    }

    private void grant(long id) {
        granted.add(id);
        Hold hold = doubtful.remove(id);
        if (hold != null) {
            stopFollowing(hold);
            refuseFrom(hold.before, hold.step);
            hold.before = null;
        }
    }

    /** The slot was free at some time between that hold and that step. */
    private void refuseFrom(@Nullable Hold last, long step) {
        for (Hold hold = lastUnended(last, step); hold != null; hold = lastUnended(hold.before, step)) {
            doubtful.remove(hold.id);
            refused.put(hold.id, hold.firstPlace);
            stopFollowing(hold);
        }
    }

    private void stopFollowing(Hold hold) {
        if (hold.nextCall != null) {
            List<Hold> holds = Objects.requireNonNull(followed.get(hold.nextCall.sender));
            holds.remove(hold);
            if (holds.isEmpty()) {
                followed.remove(hold.nextCall.sender);
            }
            hold.nextCall = null;
        }
    }

    /** Whatever settles a hold settles those before it, so the search stops there. */
    private @Nullable Hold lastUnended(@Nullable Hold last, long step) {
        Hold hold = last;
        while (hold != null && hold.givenUpAt <= step) {
            hold = hold.before;
        }
        return hold != null && doubtful.containsKey(hold.id) ? hold : null;
    }
}
