package io.muster.objects.values;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.PackedArray;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;

/** Holds one object as a group would, and checks that each call ends exactly once. */
public final class FakeHost implements Context {
    /** How a call ended, or that it is still waiting. */
    public static final class Reply {
        public byte[] result;
        public long waiter = -1;

        public boolean isWaiting() {
            return result == null;
        }

        public Status status() {
            return Status.of(result[0]);
        }

        public String message() {
            return new String(result, 1, result.length - 1, StandardCharsets.UTF_8);
        }

        public Object value() {
            assertThat(status()).as(this::message).isEqualTo(Status.OK);
            return Values.read(CommonResults.valueOf(result));
        }
    }

    public final TreeMap<Long, Reply> waiting = new TreeMap<>();
    public final List<String> wakes = new ArrayList<>();
    public LiveObject object;
    public LogRules rules = LogRules.CURRENT;
    public long reserved;
    public boolean isStaged;

    /** How far the cluster's time has gone on while the group's clock stood still. */
    public long outageMillis;

    private long now;
    private long alarm = -1;
    private long nextWaiter;

    public FakeHost(ObjectType type) {
        object = type.create();
    }

    public static byte[] encode(Object... arguments) {
        ByteWriter out = new ByteWriter();
        for (Object argument : arguments) {
            Values.write(out, argument);
        }
        return out.toArray();
    }

    /** The result that holds a number or an array which has been merged into. */
    public static byte[] packedResult(Object value) {
        ByteWriter out = CommonResults.begin(16);
        PackedArray.read(new ByteReader(encode(value))).writeCanonical(out);
        return out.toArray();
    }

    public static List<byte[]> partsOf(LiveObject.Saved saved, Runnable betweenParts) {
        List<byte[]> parts = new ArrayList<>();
        for (boolean more = true; more; ) {
            betweenParts.run();
            ByteWriter out = new ByteWriter();
            more = saved.writePart(out);
            parts.add(out.toArray());
        }
        return parts;
    }

    public Object call(String method, Object... arguments) {
        return send(method, arguments).value();
    }

    public Reply send(String method, Object... arguments) {
        return sendEncoded(method, encode(arguments));
    }

    public Reply sendEncoded(String method, byte[] arguments) {
        Call call = new Call(method, arguments);
        try {
            object.apply(call);
        } catch (Refusal refusal) {
            call.complete(refusal.result());
        } catch (MalformedException e) {
            call.complete(Status.MALFORMED.result(e.getMessage()));
        }
        assertThat(call.endings).isEqualTo(1);
        return call.reply;
    }

    public void assertRefused(Status status, String words, String method, Object... arguments) {
        List<byte[]> before = parts();
        Reply reply = send(method, arguments);
        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.message()).contains(words);
        assertThat(parts()).containsExactlyElementsOf(before);
    }

    public void withdraw(long waiter) {
        if (object.withdraw(waiter, this)) {
            waiting.remove(waiter).result = Status.WAIT_LIMIT.result("");
        }
        assertThat(waiting).doesNotContainKey(waiter);
    }

    public void advance(long millis) {
        now += millis;
        if (alarm >= 0 && alarm <= now) {
            alarm = -1;
            object.onTime(this);
        }
    }

    public List<byte[]> parts() {
        return partsOf(object.save(), () -> {});
    }

    /** Replaces the object with one restored from its own parts, which must weigh no more. */
    public void reload() {
        LiveObject restored = object.type().create();
        parts().forEach(part -> restored.restore(new ByteReader(part)));
        assertThat(restored.bytes()).as("its weight once loaded").isLessThanOrEqualTo(object.bytes());
        object = restored;
    }

    @Override
    public long now() {
        return now;
    }

    @Override
    public long clusterTime() {
        return now + outageMillis;
    }

    @Override
    public void wake(long waiter, byte[] result) {
        waiting.remove(waiter).result = result;
        wakes.add(waiter + ":" + HexFormat.of().formatHex(result));
    }

    @Override
    public void wakeAll(byte[] result) {
        waiting.keySet().stream().sorted().toList().forEach(waiter -> wake(waiter, result));
    }

    @Override
    public void wakeAt(long time) {
        alarm = time;
    }

    @Override
    public LogRules rules() {
        return rules;
    }

    private final class Call implements Invocation {
        final Reply reply = new Reply();
        final String method;
        final ByteReader arguments;
        int endings;

        Call(String method, byte[] arguments) {
            this.method = method;
            this.arguments = new ByteReader(arguments);
        }

        @Override
        public String method() {
            return method;
        }

        @Override
        public void reserveFootprint(long bytes) {
            reserved += Math.max(0, bytes);
        }

        @Override
        public void chargeUnforeseen(long bytes) {
            reserveFootprint(bytes);
        }

        @Override
        public boolean isStaged() {
            return isStaged;
        }

        @Override
        public LogRules rules() {
            return rules;
        }

        @Override
        public ByteReader arguments() {
            return arguments;
        }

        @Override
        public void complete(byte[] result) {
            endings++;
            reply.result = result;
        }

        @Override
        public void complete(long value) {
            complete(Values.result(value));
        }

        @Override
        public long park() {
            endings++;
            reply.waiter = nextWaiter++;
            waiting.put(reply.waiter, reply);
            return reply.waiter;
        }

        @Override
        public long now() {
            return now;
        }

        @Override
        public long clusterTime() {
            return FakeHost.this.clusterTime();
        }

        @Override
        public void wake(long waiter, byte[] result) {
            FakeHost.this.wake(waiter, result);
        }

        @Override
        public void wakeAll(byte[] result) {
            FakeHost.this.wakeAll(result);
        }

        @Override
        public void wakeAt(long time) {
            alarm = time;
        }
    }
}
