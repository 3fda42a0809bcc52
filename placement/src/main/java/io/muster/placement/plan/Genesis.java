package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.util.List;
import java.util.stream.IntStream;

/** Plans a new cluster's first map. Founders who name the same members, in any order, get the same map. */
public final class Genesis {
    private static final int FOUNDING_GROUPS_PER_NODE = 4;

    private Genesis() {}

    public static ClusterMap plan(String clusterId, List<Member> founders) {
        List<Integer> ids = founders.stream().map(Member::id).sorted().toList();
        int count = ids.size() * FOUNDING_GROUPS_PER_NODE;
        List<List<Integer>> owners = IntStream.range(0, count)
                .mapToObj(group -> List.of(ids.get(group % ids.size())))
                .toList();
        Draft draft = new Draft(ClusterMap.genesis(
                clusterId, founders, owners, ids.stream().limit(1).toList()));
        while (!draft.advance()) {
            // Nothing else runs yet, so there is no need to pause between steps.
        }
        return ClusterMap.genesis(
                clusterId,
                founders,
                IntStream.range(0, count).mapToObj(draft::nodesOf).toList(),
                draft.nodesOf(count));
    }
}
