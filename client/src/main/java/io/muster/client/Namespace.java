package io.muster.client;

import io.muster.protocol.Secrets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One life of a namespace in one cluster. A name that is dropped and created again gets another generation. */
public record Namespace(String clusterId, String name, long generation) {
    /** Reads what {@link #token()} wrote. */
    public static Namespace parse(String token) {
        Matcher parts = Pattern.compile("(?s)([^/]+)/(.+)/([1-9][0-9]{0,17})").matcher(token);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a namespace token is CLUSTER_ID/NAME/GENERATION, not " + Secrets.hiddenIn(token));
        }
        return new Namespace(parts.group(1), parts.group(2), Long.parseLong(parts.group(3)));
    }

    /** What a driver hands to its workers, for {@link Muster.Builder#namespace(String)}. */
    public String token() {
        return clusterId + "/" + name + "/" + generation;
    }
}
