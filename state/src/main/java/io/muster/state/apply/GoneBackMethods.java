package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import io.muster.state.namespace.GroupNamespaces;
import java.util.Map;

/**
 * The methods of {@code $range} that close a namespace which has gone back in time, and open it again. Each takes a generation,
 * and gives a map of the group's {@code end} and whether the namespace {@code was} closed.
 */
public final class GoneBackMethods {
    /** It may also take the cluster time at which the lost state was last seen. */
    public static final String MARK = "gone-back";

    public static final String ACCEPTED = "accepted";
    public static final String REOPEN = "reopen";

    private GoneBackMethods() {}

    /** A loss of what was last seen before the namespace was reopened has been {@code accepted}, and closes nothing. */
    static byte[] mark(long generation, long seenAt, GroupNamespaces spaces, int end, Replies replies) {
        boolean was = spaces.hasGoneBack(generation);
        if (!was && seenAt < spaces.reopenings().getOrDefault(generation, 0L)) {
            return Values.result(Map.of("end", end, "was", false, ACCEPTED, true));
        }
        spaces.markGoneBack(generation, replies);
        return Values.result(Map.of("end", end, "was", was));
    }

    static byte[] reopen(long generation, GroupNamespaces spaces, int end, LogRules rules) {
        boolean was = spaces.hasGoneBack(generation);
        if (was) {
            spaces.reopen(
                    generation,
                    rules.keepsVerdictsOfGoingBack() ? spaces.clocks.clusterTime : GroupNamespaces.NOT_NOTED);
        }
        return Values.result(Map.of("end", end, "was", was));
    }
}
