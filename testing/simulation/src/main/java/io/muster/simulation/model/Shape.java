package io.muster.simulation.model;

import java.util.stream.Stream;

/**
 * How an object is used, which its name tells. A search for a linearization cannot cope with thousands of calls at
 * once, so busy objects are used in ways whose right answers can be checked directly.
 */
public enum Shape {
    /** A counter that is only read and raised by one. */
    TALLY("tally/"),
    /** A barrier at which the same parties meet round after round. */
    GATE("gate/"),
    /** A map that is only read, and merged into with vectors that have no negative element. */
    SUMS("sums/"),
    /** Any object, with a few calls at a time. */
    FREE("");

    private final String prefix;

    Shape(String prefix) {
        this.prefix = prefix;
    }

    public static Shape of(String name) {
        return Stream.of(values())
                .filter(shape -> name.startsWith(shape.prefix))
                .findFirst()
                .orElseThrow();
    }

    public static ModelRequest increment(String tally) {
        return ModelRequest.of("counter", TALLY.prefix + tally, "add", 1);
    }

    public static ModelRequest count(String tally) {
        return ModelRequest.of("counter", TALLY.prefix + tally, "get");
    }

    public static ModelRequest arrive(String gate, int parties) {
        return ModelRequest.of("barrier", GATE.prefix + gate, "await", parties);
    }

    public static ModelRequest arrive(String gate, int parties, int party, long round) {
        return ModelRequest.of("barrier", GATE.prefix + gate, "await", parties, party, round);
    }

    public static ModelRequest merge(String sums, String key, Vector vector) {
        return ModelRequest.of("map", SUMS.prefix + sums, "merge", key, vector);
    }

    public static ModelRequest total(String sums, String key) {
        return ModelRequest.of("map", SUMS.prefix + sums, "get", key);
    }

    /** The read that would show whether the request's effect is still there. */
    public static ModelRequest lookAfter(ModelRequest request) {
        if (of(request.name()) == SUMS) {
            return ModelRequest.of(
                    "map", request.name(), "get", request.arguments().getFirst());
        }
        return ModelRequest.lookAt(request.type(), request.name());
    }
}
