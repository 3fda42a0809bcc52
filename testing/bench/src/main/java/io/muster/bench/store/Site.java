package io.muster.bench.store;

import java.util.Map;

/** The namespace that one run lives in. Thread-safe. */
public interface Site {
    /** A new client with a generated id and its own connection. */
    StoreCaller connect();

    StoreCaller connectAs(String name);

    /** How much each node that answers has logged since it started. */
    default Map<Integer, Long> logBytesWritten() {
        return Map.of();
    }
}
