package io.muster.ext.deployed;

import io.muster.state.api.Divergence;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The deployed code that one node has loaded, and what it has found wrong with it. None of this is replicated. */
public final class Programs {
    private static final int MAX_LOADED = 2 * Deployments.MAX_TYPES;

    public final CodeThread thread;

    private final Function<byte[], Program> loader;
    private final LinkedHashMap<Long, Program> byHash = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<String, Divergence> divergences = new TreeMap<>();

    public Programs(Function<byte[], Program> loader, CodeThread thread) {
        this.loader = loader;
        this.thread = thread;
    }

    /** Only on the code thread. */
    public Program of(UserType type) {
        if (type.isFenced()) {
            return Program.failing(type.whyFenced());
        }
        if (byHash.size() > MAX_LOADED) {
            byHash.pollFirstEntry();
        }
        return byHash.computeIfAbsent(type.hash(), _ -> loader.apply(type.jar()));
    }

    public synchronized void report(Divergence divergence) {
        divergences.put(divergence.type(), divergence);
    }

    public synchronized List<Divergence> takeDivergences() {
        List<Divergence> taken = List.copyOf(divergences.values());
        divergences.clear();
        return taken;
    }
}
