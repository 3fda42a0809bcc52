package io.muster.client;

import java.util.Map;

/** Turns decoded results into what methods return. */
final class Results {
    private Results() {}

    @SuppressWarnings("NullAway") // Null is the only Void.
    static Void nothing(Object ignored) {
        return null;
    }

    static Object anything(Object result) {
        return result;
    }

    @SuppressWarnings("unchecked") // Decoded maps always have text keys.
    static Map<String, Object> map(Object result) {
        return (Map<String, Object>) result;
    }
}
