package io.muster.objects.values;

import java.util.List;

/** What messages call each kind of value. */
public final class ValueKinds {
    private static final List<String> KIND_BY_TAG = List.of(
            "null",
            "a boolean",
            "a boolean",
            "an integer",
            "a double",
            "text",
            "bytes",
            "a vector of longs",
            "a vector of doubles",
            "a sparse vector of longs",
            "a sparse vector of doubles",
            "a list",
            "a map",
            "an array",
            "an array");

    private ValueKinds() {}

    public static String nameOf(int tag) {
        return tag < KIND_BY_TAG.size() ? KIND_BY_TAG.get(tag) : "a value with the unknown tag " + tag;
    }
}
