package io.muster.state;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;

import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Limits;
import java.util.Map;

/** An object that does what no built-in type does. */
record Odd(boolean system) implements LiveObject {
    private static final Map<String, ObjectType.Effect> METHODS = Map.of(
            "throw",
            GROWS,
            "die",
            GROWS,
            "ignore",
            GROWS,
            "stay",
            GROWS,
            "self-wake",
            GROWS,
            "huge",
            READS,
            "sneak",
            READS);

    static final ObjectType TYPE = new DeclaredType("odd", () -> new Odd(false), METHODS);
    static final ObjectType SYSTEM_TYPE = new DeclaredType("$odd", () -> new Odd(true), METHODS);

    @Override
    public ObjectType type() {
        return system ? SYSTEM_TYPE : TYPE;
    }

    @Override
    public void apply(Invocation call) {
        switch (call.method()) {
            case "throw" -> {
                call.wakeAt(call.now() + 5);
                throw new IllegalStateException("differs between replicas: " + System.nanoTime());
            }
            case "die" -> throw new OutOfMemoryError();
            case "stay", "sneak" -> call.park();
            case "self-wake" -> call.wake(call.park(), CommonResults.of(true));
            case "huge" -> call.complete(new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
            default -> {}
        }
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        return false;
    }

    @Override
    public Saved save() {
        return out -> false;
    }

    @Override
    public void restore(ByteReader part) {}

    @Override
    public long bytes() {
        return 16;
    }
}
