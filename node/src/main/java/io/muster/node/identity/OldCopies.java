package io.muster.node.identity;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.util.List;
import java.util.Map;

/** Compares stopped nodes' folders, which are given by their records. */
public final class OldCopies {
    private OldCopies() {}

    /** Whether the witness has seen the node's disk, or knows that it started over, at a point that the node's folder has not reached. */
    public static boolean isExposedBy(
            Map<Integer, byte[]> witness, ClusterMap itsMap, int node, Map<Integer, byte[]> folder) {
        DiskHistory history = LocalEpoch.savedIn(folder);
        Member member = itsMap.member(node);
        if (member != null
                && member.firstEpoch()
                        > (history == null ? 0 : history.current().number())) {
            return true;
        }
        return PeerWatermarks.savedIn(witness).getOrDefault(node, List.of()).stream()
                .anyMatch(seen -> history == null
                        || !history.covers(seen)
                        || (seen.epoch().equals(history.current()) && seen.writes() > LocalEpoch.writesIn(folder)));
    }
}
