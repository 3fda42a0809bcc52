package io.muster.state.apply;

import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import io.muster.state.namespace.GroupNamespaces;
import java.util.Map;

/**
 * The methods of {@code $range} that close a namespace which has gone back in time, and open it again. Each takes a generation,
 * and gives a map of the group's {@code end} and whether the namespace {@code was} closed.
 */
public final class GoneBackMethods {
    public static final String MARK = "gone-back";
    public static final String REOPEN = "reopen";

    private GoneBackMethods() {}

    static byte[] run(String method, long generation, GroupNamespaces spaces, int end, Replies replies) {
        boolean was = spaces.hasGoneBack(generation);
        if (method.equals(MARK)) {
            spaces.markGoneBack(generation, replies);
        } else {
            spaces.reopen(generation);
        }
        return Values.result(Map.of("end", end, "was", was));
    }
}
