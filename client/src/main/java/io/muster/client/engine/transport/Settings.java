package io.muster.client.engine.transport;

import io.muster.client.Namespace;
import io.muster.client.engine.calls.CallOptions;
import io.muster.client.engine.calls.Operations;
import io.muster.protocol.Frames;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a client was built with. A namespace is given by name, in full, or not at all. */
public record Settings(
        List<String> addresses,
        @Nullable String clusterId,
        Homes homes,
        Supplier<String> authToken,
        @Nullable String clientName,
        @Nullable String namespaceName,
        @Nullable Namespace namespace,
        @Nullable Duration deadline,
        long maxQueuedBytes) {
    private static final int MAX_TOKEN_BYTES = Frames.MAX_HELLO_BYTES - 16;

    /** Which nodes a client may connect to. */
    public enum Homes {
        ANY,
        PREFER_GIVEN,
        ONLY_GIVEN
    }

    public Settings {
        if (deadline != null) {
            CallOptions.checkDeadline(deadline);
        }
        if (clientName != null) {
            Operations.name("a client's name", clientName);
        }
        if (namespaceName != null) {
            Operations.name("a namespace's name", namespaceName);
        }
        if (authToken.get().getBytes(StandardCharsets.UTF_8).length > MAX_TOKEN_BYTES) {
            throw new IllegalArgumentException("an auth token can have " + MAX_TOKEN_BYTES + " bytes at most");
        }
    }

    public Settings withoutName() {
        return new Settings(
                addresses, clusterId, homes, authToken, null, namespaceName, namespace, deadline, maxQueuedBytes);
    }

    /** Leaves the token out. */
    @Override
    public String toString() {
        return "a client of " + addresses;
    }
}
