package io.muster.client.engine;

import io.muster.client.engine.calls.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries requests that must not wait behind a client's other calls. It is open only while it has some. Thread-safe. */
public final class SpareConnection {
    /** One more client like the first. */
    public interface Carrier {
        void submitPaced(Request<?> request);

        void close();
    }

    private final Supplier<Carrier> opening;
    private @Nullable Carrier carrier;
    private int requests;

    SpareConnection(Supplier<Carrier> opening) {
        this.opening = opening;
    }

    /** What it returns never fails, and completes after the request. */
    public CompletableFuture<?> submit(Request<?> request) {
        Carrier used = enter();
        used.submitPaced(request);
        return request.handle((result, failure) -> {
            if (leave()) {
                used.close();
            }
            return used;
        });
    }

    private synchronized Carrier enter() {
        requests++;
        carrier = carrier == null ? opening.get() : carrier;
        return carrier;
    }

    private synchronized boolean leave() {
        carrier = --requests == 0 ? null : carrier;
        return carrier == null;
    }
}
