package io.muster.ext.deployed;

import io.muster.protocol.ByteReader;
import io.muster.state.api.Divergence;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The deployed code that one node has loaded, and what it has found wrong with it. None of this is replicated. */
public final class Programs {
    private static final int MAX_LOADED = 2 * Deployments.MAX_TYPES;

    public final CodeThread thread;

    private final Function<byte[], Program> loader;
    private final LinkedHashMap<Long, Program> byHash = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<String, Divergence> divergences = new TreeMap<>();
    private final AtomicBoolean trying = new AtomicBoolean();
    private volatile @Nullable Outage outage;

    private record Outage(String why, Runnable probe) {}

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
        return byHash.computeIfAbsent(type.hash(), _ -> new Watched(loader.apply(type.jar())));
    }

    /** Why this node cannot run deployed code, or null if it can. */
    public @Nullable String outage() {
        Outage current = outage;
        return current == null ? null : current.why;
    }

    /** Has the code thread find out whether an outage is over. */
    public void tryAgain() {
        Outage current = outage;
        if (current != null && !trying.getAndSet(true)) {
            thread.submit("outage", () -> {
                try {
                    current.probe.run();
                    outage = null;
                } catch (Program.Unavailable e) {
                    outage = new Outage(String.valueOf(e.getMessage()), current.probe);
                }
                trying.set(false);
                return 0;
            });
        }
    }

    private final class Watched implements Program {
        private final Program program;

        Watched(Program program) {
            this.program = program;
        }

        @Override
        public Program beforeVersion7() {
            return new Watched(program.beforeVersion7());
        }

        @Override
        public Program beforeVersion8() {
            return new Watched(program.beforeVersion8());
        }

        @Override
        public Run run(String type, byte[] state, String method, ByteReader arguments) {
            try {
                return program.run(type, state, method, arguments);
            } catch (Program.Unavailable e) {
                // No method has an empty name, so the probe runs none.
                outage = new Outage(
                        String.valueOf(e.getMessage()),
                        () -> program.run(type, Program.BLANK, "", new ByteReader(new byte[0])));
                throw e;
            }
        }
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
