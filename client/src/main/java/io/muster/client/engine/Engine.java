package io.muster.client.engine;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Not written yet: only the signatures that the API compiles against. */
@SuppressWarnings("DoNotCallSuggester")
public final class Engine {
    public Engine(Settings settings, Environment environment) {}

    public @Nullable CompletableFuture<?> submit(Request<?> request) {
        throw new UnsupportedOperationException();
    }

    public void giveUp(Request<?> request, String why) {
        throw new UnsupportedOperationException();
    }

    boolean withdraw(Request<?> request) {
        throw new UnsupportedOperationException();
    }

    public boolean mayBlock() {
        throw new UnsupportedOperationException();
    }

    public Optional<String> clusterId() {
        throw new UnsupportedOperationException();
    }

    public Optional<String> node() {
        throw new UnsupportedOperationException();
    }

    public void close() {
        throw new UnsupportedOperationException();
    }
}
