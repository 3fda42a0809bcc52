package io.muster.ext.redis;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.LiveObject;
import org.jspecify.annotations.Nullable;

/** The objects of one slot, which nothing else touches while a {@link RedisScript} runs. */
public interface Keyspace {
    /** The name of the object's type, or null if there is no such object. */
    @Nullable
    String typeOf(byte[] key);

    /**
     * Calls a method that never waits, and returns its value as {@link Encoded#readRest} gives it, or throws {@link
     * io.muster.objects.values.Refusal}.
     */
    @Nullable
    Object call(String type, byte[] key, String method, @Nullable Object... arguments);

    boolean holds(byte[] key);

    /** Whether a node is short of room, so that nothing may be added. */
    boolean isFull();

    /** The object itself, which must only be looked at. */
    @Nullable
    LiveObject peekAt(byte[] key);

    LogRules rules();

    /** Ends a command that stands alone, or a transaction. Those who wait for the values that it set get them now. */
    void publish();
}
