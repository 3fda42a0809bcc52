package io.muster.client.engine;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries requests that must not wait behind a client's other calls. It is open only while it has some. Thread-safe. */
public final class SpareConnection {
    private final Settings settings;
    private final Environment environment;
    private @Nullable Engine engine;
    private int requests;

    SpareConnection(Settings settings, Environment environment) {
        this.settings = settings;
        this.environment = environment;
    }

    /** What it returns never fails, and completes after the request. */
    public CompletableFuture<?> submit(Request<?> request) {
        Engine used = enter();
        used.submit(request);
        return request.handle((result, failure) -> {
            if (leave()) {
                used.close();
            }
            return used;
        });
    }

    private synchronized Engine enter() {
        requests++;
        engine = engine == null ? new Engine(settings, environment.another()) : engine;
        return engine;
    }

    private synchronized boolean leave() {
        engine = --requests == 0 ? null : engine;
        return engine == null;
    }
}
