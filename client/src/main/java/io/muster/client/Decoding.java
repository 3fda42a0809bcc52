package io.muster.client;

import io.muster.protocol.NdArray;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Turns decoded results into what methods return. */
final class Decoding {
    private Decoding() {}

    @SuppressWarnings("NullAway") // Null is the only Void.
    static Void nothing(Object ignored) {
        return null;
    }

    static Object anything(Object result) {
        return result;
    }

    /** For a key's value, whose kind only the caller knows. Null passes. */
    static <T> Function<Object, T> as(Class<T> kind, String key) {
        return result -> {
            if (result != null && !kind.isInstance(result)) {
                throw new ClassCastException("the key '" + key + "' holds "
                        + result.getClass().getTypeName() + ", not " + kind.getTypeName());
            }
            return kind.cast(result);
        };
    }

    static Function<Object, NdArray> array(String key) {
        return as(NdArray.class, key).compose(result -> NdArray.isArray(result) ? NdArray.from(result) : result);
    }

    @SuppressWarnings("unchecked") // Decoded lists hold any values.
    static List<Object> list(Object result) {
        return (List<Object>) result;
    }

    @SuppressWarnings("unchecked") // Decoded maps always have text keys.
    static Map<String, Object> map(Object result) {
        return (Map<String, Object>) result;
    }
}
