package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.LiveObject;
import io.muster.objects.simple.LiveValue;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.apply.Dispatcher;
import io.muster.state.apply.ObjectHost;
import io.muster.state.apply.Purpose;
import io.muster.state.apply.RoomVerdict;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.table.ChangeCounts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call that holds a {@link RedisScript}. Its commands reach objects through the dispatcher, as any call does. */
public final class RedisCall implements Keyspace {
    private static final byte[] TYPE = RedisScript.TYPE.getBytes(UTF_8);
    private static final byte[] PEEK = Peek.METHOD.getBytes(UTF_8);

    private final Dispatcher dispatcher;
    private final ObjectHost host;
    private final @Nullable NamespaceState space;
    private final int slot;
    private boolean full;
    private final Replies replies;
    private final ByteWriter bytes = new ByteWriter();
    private final CallView inner = new CallView();
    private final List<byte[]> namesUsed = new ArrayList<>();
    private final List<byte[]> awaitedNames = new ArrayList<>(0);

    public RedisCall(Dispatcher dispatcher, @Nullable NamespaceState space, long key, boolean full, Replies replies) {
        this.dispatcher = dispatcher;
        host = dispatcher.host;
        this.space = space;
        this.full = full;
        this.replies = replies;
        slot = Slots.ofKey(key);
    }

    public static boolean handles(CallView call) {
        return call.type().is(TYPE);
    }

    /** Leaves the result in the host. Returns false, having done nothing, if there is no room for the call. */
    public boolean apply(CallView call) {
        RedisScript script = scriptOf(call);
        if (script == null) {
            return true;
        }
        if (!rules().admitsEveryCall()) {
            host.complete(script.run(this));
            return true;
        }
        return host.admitWork(Purpose.FREEING, 0, 0) == RoomVerdict.ADMITTED
                && (script.whole() ? applyTransaction(script) : applyPipeline(script));
    }

    /** A transaction cannot stop halfway, so it is admitted as a whole. */
    private boolean applyTransaction(RedisScript script) {
        ScriptBounds bounds = new ScriptBounds(script.steps(), this);
        RoomVerdict verdict = full && bounds.growth() > 0 ? RoomVerdict.REFUSED : admit(bounds);
        if (verdict == RoomVerdict.ADMITTED) {
            full = false;
            host.complete(script.run(this));
        } else if (verdict == RoomVerdict.REFUSED) {
            host.complete(RedisScript.NO_ROOM_FOR_TRANSACTION);
        }
        return verdict != RoomVerdict.PUT_OFF;
    }

    private boolean applyPipeline(RedisScript script) {
        // Asked first, since only a call that has done nothing can be put off.
        RoomVerdict first = script.steps().isEmpty()
                ? RoomVerdict.ADMITTED
                : admitNext(script.steps().getFirst());
        if (first == RoomVerdict.PUT_OFF && !script.steps().getFirst().command().onlyReads()) {
            return false;
        }
        host.complete(script.runWhile(
                this, place -> place == 0 ? first : admitNext(script.steps().get(place))));
        return true;
    }

    /** Every replica would record a long reply, so such a read is left for a call that skips the log. */
    private RoomVerdict admitNext(RedisScript.Step step) {
        ScriptBounds bounds = new ScriptBounds(List.of(step), this);
        if (step.command().onlyReads()) {
            return bounds.replyBytes() > RedisScript.LONG_REPLIES_BYTES ? RoomVerdict.PUT_OFF : RoomVerdict.ADMITTED;
        }
        return admit(bounds);
    }

    private RoomVerdict admit(ScriptBounds bounds) {
        return host.admitWork(bounds.purpose(), bounds.growth(), bounds.replyBytes());
    }

    /** The same for a call that has skipped the log, which may be a {@link Peek}. */
    public void read(CallView call) {
        RedisScript script = scriptOf(call);
        if (script != null) {
            boolean peeks = call.method().is(PEEK);
            host.complete(peeks ? peek(script, dispatcher.namespaces.snapshots.changes()) : script.run(this));
        }
    }

    /** Returns null, having refused the call, unless it holds a script that it may run. */
    private @Nullable RedisScript scriptOf(CallView call) {
        RedisScript script;
        try {
            script = RedisScript.read(call.arguments());
        } catch (MalformedException e) {
            // A primary logs only the start of a long call for which there is no room.
            host.complete(
                    full && rules().admitsEveryCall()
                            ? Status.FULL.result("a node is short of memory or disk for so long a command")
                            : Status.BAD_ARGUMENT.result("not a run of Redis commands: " + e.getMessage()));
            return null;
        }
        if (call.isRead() && !script.onlyReads()) {
            host.complete(Status.BAD_ARGUMENT.result(Dispatcher.needsIdentity(call)));
            return null;
        }
        return script;
    }

    private byte[] peek(RedisScript script, ChangeCounts changes) {
        byte[] result = script.run(this);
        return Peek.result(changes.versionOf(namesUsed), result);
    }

    @Override
    public @Nullable String typeOf(byte[] name) {
        LiveObject object = peekAt(name);
        return object == null ? null : object.type().name();
    }

    @Override
    public @Nullable LiveObject peekAt(byte[] name) {
        StoredObject object = find(name);
        return object == null ? null : object.live;
    }

    @Override
    public LogRules rules() {
        return host.rules();
    }

    @Override
    public @Nullable Object call(String type, byte[] name, String method, @Nullable Object... arguments) {
        bytes.clear();
        CallHeader.unrecorded(bytes, 0, CallHeader.DEFAULT_NAMESPACE);
        bytes.text(type).blob(name).text(method);
        for (Object argument : arguments) {
            if (argument instanceof Encoded encoded) {
                encoded.writeTo(bytes);
            } else if (argument instanceof Scalars.Text text) {
                bytes.u8(Values.TEXT).blob(text.bytes());
            } else {
                Values.write(bytes, argument);
            }
        }
        inner.wrap(bytes.array(), 0, bytes.size());
        if (space == null) {
            dispatcher.readMethod(null, inner, keyOf(name));
        } else if (!applyInner(space, name, type.equals(RedisKeys.VALUE) && method.equals("set"))) {
            throw new Refusal(Status.FULL, "there is no room");
        }
        if (host.ending() == ObjectHost.Ending.LONG) {
            return host.value();
        }
        ByteReader result = new ByteReader(host.result());
        Status status = Status.of(result.u8());
        if (status != Status.OK) {
            throw new Refusal(status, new String(result.raw(result.remaining()), UTF_8));
        }
        return Encoded.readRest(result);
    }

    private boolean applyInner(NamespaceState in, byte[] name, boolean setsValue) {
        StoredObject value = setsValue && rules().wakesAfterTransactions() ? find(name) : null;
        boolean holdsWaiters = value != null && value.waits != null;
        if (holdsWaiters) {
            awaitedNames.add(name);
        }
        host.setPartial(holdsWaiters);
        boolean ran = dispatcher.applyMethod(in, inner, keyOf(name), full, replies);
        host.setPartial(false);
        return ran;
    }

    @Override
    public void publish() {
        for (byte[] name : awaitedNames) {
            StoredObject object = find(name);
            if (space != null && object != null && object.live instanceof LiveValue value) {
                host.change(space, keyOf(name), object, replies, value::wakeIfSet);
            }
        }
        awaitedNames.clear();
    }

    private @Nullable StoredObject find(byte[] name) {
        return space == null ? null : space.objects.find(keyOf(name), name, 0, name.length);
    }

    @Override
    public boolean holds(byte[] name) {
        namesUsed.add(name); // A script asks this of every key before it uses any.
        return Slots.ofKey(keyOf(name)) == slot;
    }

    @Override
    public boolean isFull() {
        return full;
    }

    private static long keyOf(byte[] name) {
        return Slots.keyOfName(name, 0, name.length);
    }
}
