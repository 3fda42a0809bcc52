package io.muster.objects.core;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A kind of live object. It knows nothing of replication, and must behave the same on every replica. */
public interface ObjectType {
    /** What a method can do to an object. */
    enum Effect {
        /** Changes nothing and never waits, so it may skip the log. */
        READS,
        /** May change the object or wait, but adds no data: still allowed when a node is short of room. */
        UPDATES,
        /** Takes data out of the object, or leads to that: allowed even when a node has no room left for other calls' records. */
        SHRINKS,
        /** May add data. */
        GROWS
    }

    String name();

    /** The method's effect, or null if the type has no such method. */
    @Nullable
    Effect effectOf(String method);

    /** The methods that not every served version has, each with its first. A group below that does as if there were no such method. */
    default Map<String, Integer> versions() {
        return Map.of();
    }

    /** A new object, as its first call finds it. */
    LiveObject create();

    /** What combines this type's calls before they reach their object, if any can be. */
    default @Nullable Combiner combiner() {
        return null;
    }
}
