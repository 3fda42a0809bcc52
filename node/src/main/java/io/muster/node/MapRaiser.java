package io.muster.node;

import io.muster.node.identity.ClusterVersion;
import io.muster.node.route.SystemCalls;
import io.muster.placement.directory.Directory;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import java.util.List;

/** Asks the directory to raise the version in the cluster map. Whoever wants that looks at the map, and asks again. */
final class MapRaiser {
    private static final long REPEAT_MILLIS = 1000;

    private final ClusterVersion version;
    private final SystemCalls calls;
    private long mayAskAt;

    MapRaiser(ClusterVersion version, SystemCalls calls) {
        this.version = version;
        this.calls = calls;
    }

    /** It has no effect if any member's entry has changed since that roster. */
    void ask(int toVersion, long roster) {
        List<?> arguments = List.of(toVersion, roster);
        calls.call(SystemTypes.CLUSTER, SystemTypes.CLUSTER_OBJECT, Directory.RAISE, arguments, true, _ -> {});
    }

    /** A trial raises the nodes and not the map. Any other node that is ahead of its map gets a newer one before it asks. */
    void tick(long now, ClusterMap map, boolean isOnTrial) {
        if (isOnTrial || map.clusterVersion() >= version.number()) {
            mayAskAt = now + REPEAT_MILLIS;
        } else if (now >= mayAskAt) {
            mayAskAt = now + REPEAT_MILLIS;
            ask(version.number(), map.header().rosterVersion());
        }
    }
}
