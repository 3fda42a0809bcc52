package io.muster.server.monitor;

import io.muster.client.Namespace;
import io.muster.protocol.CallHeader;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Namespaces' names, which groups know only by their generations. */
final class Names {
    private final Map<Long, String> byGeneration = new ConcurrentHashMap<>();

    void add(Namespace namespace) {
        byGeneration.put(namespace.generation(), namespace.name());
    }

    /** Null for the default namespace. */
    @Nullable
    String of(long generation) {
        return generation == CallHeader.DEFAULT_NAMESPACE
                ? null
                : byGeneration.getOrDefault(generation, "#" + generation);
    }
}
