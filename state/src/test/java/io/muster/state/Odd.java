package io.muster.state;

import static io.muster.objects.ObjectType.Effect.GROWS;
import static io.muster.objects.ObjectType.Effect.READS;

import io.muster.objects.Context;
import io.muster.objects.DeclaredType;
import io.muster.objects.Invocation;
import io.muster.objects.LiveObject;
import io.muster.objects.ObjectType;
import io.muster.objects.Results;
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
            case "self-wake" -> call.wake(call.park(), Results.of(true));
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
