package io.muster.bench.store;

/** The namespace that one run lives in. Thread-safe. */
public interface Site {
    /** A new client with a generated id and its own connection. */
    Caller connect();

    Caller connectAs(String name);
}
