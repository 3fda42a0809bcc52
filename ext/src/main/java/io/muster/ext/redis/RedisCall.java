package io.muster.ext.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import io.muster.state.core.NameBytes;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.table.ChangeCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call that holds a {@link RedisScript}. Its commands reach objects through the dispatcher, as any call does. */
public final class RedisCall implements Keyspace {
    private static final byte[] TYPE = RedisScript.TYPE.getBytes(UTF_8);
    private static final byte[] PEEK = Peek.METHOD.getBytes(UTF_8);

    private final Dispatcher dispatcher;
    private final ObjectHost host;
    private final @Nullable NamespaceState space;
    private final int slot;
    private final boolean full;
    private final Replies replies;
    private final ByteWriter bytes = new ByteWriter();
    private final CallView inner = new CallView();
    private final List<byte[]> namesUsed = new ArrayList<>();

    public RedisCall(Dispatcher dispatcher, @Nullable NamespaceState space, long key, boolean full, Replies replies) {
        this.dispatcher = dispatcher;
        host = dispatcher.host;
        this.space = space;
        this.full = full;
        this.replies = replies;
        slot = Slots.ofKey(key);
    }

    public static boolean handles(CallView call) {
        return NameBytes.equal(
                TYPE, call.bytes(), call.type().offset(), call.type().length());
    }

    /** Leaves the result in the host. */
    public void run(CallView call) {
        run(call, script -> script.run(this));
    }

    /** The same for a call that has skipped the log, which may be a {@link Peek}. */
    public void read(CallView call) {
        if (NameBytes.equal(
                PEEK, call.bytes(), call.method().offset(), call.method().length())) {
            run(call, script -> peek(script, dispatcher.namespaces.snapshots.changes()));
        } else {
            run(call);
        }
    }

    private void run(CallView call, Function<RedisScript, byte[]> runner) {
        RedisScript script;
        try {
            script = RedisScript.read(new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength()));
        } catch (MalformedException e) {
            host.complete(Status.BAD_ARGUMENT.result("not a run of Redis commands: " + e.getMessage()));
            return;
        }
        host.complete(
                call.isRead() && !script.onlyReads()
                        ? Status.BAD_ARGUMENT.result(Dispatcher.needsIdentity(call))
                        : runner.apply(script));
    }

    private byte[] peek(RedisScript script, ChangeCounts changes) {
        byte[] result = script.run(this);
        return Peek.result(changes.versionOf(namesUsed), result);
    }

    @Override
    public @Nullable String typeOf(byte[] name) {
        StoredObject object = space == null ? null : space.objects.find(keyOf(name), name, 0, name.length);
        return object == null ? null : object.live.type().name();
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
        } else if (!dispatcher.applyMethod(space, inner, keyOf(name), full, replies)) {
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
