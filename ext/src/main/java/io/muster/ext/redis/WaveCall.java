package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.ext.redis.compat.OldEstimates;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.apply.Dispatcher;
import io.muster.state.apply.Purpose;
import io.muster.state.apply.RoomVerdict;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.Intent;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One of a {@link Wave}'s operations, in the group of its slot. */
public final class WaveCall {
    private static final byte[] TYPE = Wave.TYPE.getBytes(UTF_8);

    /** A wave takes milliseconds. This bounds how long a dead node's locks keep other clients waiting. */
    private static final long PATIENCE_MILLIS = 300;

    /** As long as a group remembers an unnamed client's results. */
    private static final long REPLIES_KEPT_MILLIS = 120_000;

    private static final int MOST_SHOWN_BYTES = 8 << 10;
    private static final int UNDECIDED = -1;

    // A wave's intents in one slot.
    private static final String RECORD = "record";
    private static final String LOCK = "lock";
    private static final String REPLIES = "replies";

    private final Dispatcher group;
    private final NamespaceState space;
    private final int slot;
    private final boolean full;
    private final Replies replies;
    private final ByteReader in;
    private final Wave wave;

    private WaveCall(Dispatcher group, NamespaceState space, long key, boolean full, Replies replies, ByteReader in) {
        this.group = group;
        this.space = space;
        this.full = full;
        this.replies = replies;
        this.in = in;
        slot = Slots.ofKey(key);
        wave = Wave.read(in);
    }

    public static boolean handles(CallView call) {
        return call.type().is(TYPE);
    }

    /** Leaves the result in the host. */
    public static void apply(
            Dispatcher group, NamespaceState space, CallView call, long key, boolean full, Replies replies) {
        ByteReader in = call.arguments();
        try {
            WaveCall step = new WaveCall(group, space, key, full, replies, in);
            group.host.complete(step.apply(call.method().toString()));
        } catch (MalformedException e) {
            group.host.complete(Status.BAD_ARGUMENT.result("not a step of a wave: " + e.getMessage()));
        }
    }

    private byte[] apply(String method) {
        return switch (method) {
            case "open" -> Values.result(open());
            case "hold" -> Values.result(hold());
            case "decide" -> Values.result(decide(count()));
            case "run" -> Objects.requireNonNullElseGet(run(count()), this::collect);
            case "finish" -> finish(count());
            case "settle" -> Values.result(settle(in.upTo(Wave.ALL_SLOTS)));
            case "close" -> Values.result(remove(RECORD) != null);
            default -> throw new MalformedException("there is no such method");
        };
    }

    private int count() {
        return in.upTo(Wave.MOST_COMMANDS);
    }

    private boolean open() {
        long[] slots = PackedLongs.read(in);
        if (slot != wave.home()
                || slots.length == 0
                || slots.length > Wave.MOST_COMMANDS
                || Arrays.stream(slots).anyMatch(each -> each < 0 || each >= Slots.COUNT)) {
            throw new MalformedException("bad slots");
        }
        return !full && add(RECORD, record(UNDECIDED, slots), PATIENCE_MILLIS, wave.settle(Wave.ALL_SLOTS));
    }

    private boolean hold() {
        byte[] content = in.raw(in.remaining());
        ByteReader held = new ByteReader(content);
        int places = PackedLongs.read(held).length;
        List<RedisScript.Step> steps = RedisScript.read(held).steps();
        if (places != steps.size() || places > Wave.MOST_COMMANDS || content.length > Wave.MOST_BYTES) {
            throw new MalformedException("bad commands");
        }
        long id = GroupState.holdId(wave.id(), slot);
        if (!group.host.rules().holdsByDataBytes() && group.foreseenHolds.containsKey(id)) {
            group.namespaces.clocks.oldNumbers.noteHold(group.namespaces.clocks.nextNumber);
        }
        if (full || space.room.isLocked(slot)) {
            return false;
        }
        if (group.host.rules().holdsByDataBytes()) {
            return haveShortReplies(steps, object -> object.live.dataBytes()) && reservesRoom(steps) && lock(content);
        }
        OldEstimates estimates =
                new OldEstimates(group.foreseenHolds.getOrDefault(id, HoldEvidence.NONE), MOST_SHOWN_BYTES);
        long slotId = OldNumbers.idOf(space.generation, Slots.firstKey(slot));
        return estimates.grant(size -> haveShortReplies(steps, size), group.namespaces.clocks.oldNumbers, slotId)
                && lock(content);
    }

    private boolean lock(byte[] content) {
        return add(LOCK, content, PATIENCE_MILLIS, wave.settle(slot));
    }

    /** Held commands must run, so this is their only check. Those that fail it go alone, and can then be put off. */
    private boolean reservesRoom(List<RedisScript.Step> steps) {
        ScriptBounds bounds = new ScriptBounds(steps, new RedisCall(group, space, Slots.firstKey(slot), full, replies));
        if (bounds.replyBytes() > Wave.MOST_BYTES
                || group.host.admitWork(Purpose.ORDINARY, bounds.growth(), bounds.replyBytes())
                        != RoomVerdict.ADMITTED) {
            return false;
        }
        group.host.chargeAhead(bounds.growth() + bounds.replyBytes());
        return true;
    }

    /** All the slots' replies come at once, and no connection has made room for them. */
    private boolean haveShortReplies(List<RedisScript.Step> steps, ToLongFunction<StoredObject> size) {
        return steps.stream()
                .filter(step -> step.command().mayShowValues(step.words()))
                .allMatch(step -> Wave.takes(step)
                        && Arrays.stream(step.words())
                                .skip(1)
                                .map(this::object)
                                .allMatch(object -> object == null || size.applyAsLong(object) <= MOST_SHOWN_BYTES));
    }

    private long decide(int count) {
        StoredObject found = find(RECORD);
        if (found == null) {
            return 0;
        }
        Intent intent = (Intent) found.live;
        ByteReader record = new ByteReader(intent.content);
        long decided = record.signed();
        if (decided != UNDECIDED) {
            return decided;
        }
        group.host.change(
                space,
                keyOf(found.name),
                found,
                replies,
                _ -> intent.content = record(count, PackedLongs.read(record)));
        return count;
    }

    private List<List<byte[]>> settle(int wanted) {
        int count = (int) decide(0);
        StoredObject found = find(RECORD);
        if (wanted != Wave.ALL_SLOTS) {
            return List.of(List.of(wave.finish(wanted, count).toArray()));
        } else if (found == null) {
            return List.of();
        }
        ByteReader record = new ByteReader(((Intent) found.live).content);
        record.signed();
        List<byte[]> finishes = Arrays.stream(PackedLongs.read(record))
                .mapToObj(each -> wave.finish((int) each, count).toArray())
                .toList();
        return List.of(finishes, List.of(wave.close().toArray()));
    }

    /** Returns null if the slot is not held. */
    private byte @Nullable [] run(int count) {
        byte[] content = remove(LOCK);
        if (content == null) {
            return null;
        }
        ByteReader held = new ByteReader(content);
        long[] places = PackedLongs.read(held);
        RedisScript script = RedisScript.read(held);
        Keyspace keys = new RedisCall(group, space, Slots.firstKey(slot), full, replies);
        List<byte[]> answers = new ArrayList<>();
        for (int i = 0; i < places.length && places[i] < count; i++) {
            answers.add(script.runStep(i, keys));
        }
        return Values.result(answers);
    }

    private byte[] finish(int count) {
        byte[] result = run(count);
        if (result != null && count > 0) {
            add(REPLIES, result, REPLIES_KEPT_MILLIS, wave.run(slot, 0));
        }
        return Values.result(null);
    }

    private byte[] collect() {
        return Objects.requireNonNullElse(remove(REPLIES), Values.result(null));
    }

    private static byte[] record(int count, long[] slots) {
        ByteWriter out = new ByteWriter().signed(count);
        PackedLongs.write(out, slots);
        return out.toArray();
    }

    private boolean add(String part, byte[] content, long patienceMillis, ByteWriter reminder) {
        byte[] name = nameOf(part);
        if (object(name) != null) {
            return false;
        }
        Intent intent = new Intent(part.equals(LOCK));
        intent.content = content;
        intent.reminder = reminder.toArray();
        StoredObject object = new StoredObject(name, intent);
        group.namespaces.snapshots.markNew(object);
        space.objects.add(keyOf(name), object);
        group.host.change(space, keyOf(name), object, replies, timer -> timer.wakeAt(timer.now() + patienceMillis));
        return true;
    }

    private byte @Nullable [] remove(String part) {
        StoredObject found = find(part);
        if (found == null) {
            return null;
        }
        group.host.delete(space, keyOf(found.name), found, replies);
        return ((Intent) found.live).content;
    }

    private @Nullable StoredObject find(String part) {
        StoredObject found = object(nameOf(part));
        return found != null && found.live instanceof Intent ? found : null;
    }

    private @Nullable StoredObject object(byte[] name) {
        return space.objects.find(keyOf(name), name, 0, name.length);
    }

    private byte[] nameOf(String part) {
        return Slots.nameIn(slot, part + "-" + Long.toHexString(wave.id()));
    }

    private static long keyOf(byte[] name) {
        return Slots.keyOfName(name, 0, name.length);
    }
}
