package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Gives each node an equal number of groups to own, to within one. As few groups as possible change owner, and those go
 * first to the copysets that already hold most of their replicas. Nodes are named by their index in {@link Copysets}.
 */
final class Shares {
    private static final int NOBODY = -1;

    private final ClusterMap map;
    private final Copysets copysets;
    private final List<List<Integer>> copysetIds;
    private final int[] owners;
    private final int[] owned;
    private final int fewest;
    private final int most;
    private int lacking;
    private int surplus;
    private int overlapWanted;

    Shares(ClusterMap map, Copysets copysets) {
        this.map = map;
        this.copysets = copysets;
        overlapWanted = map.replicasThatFit();
        copysetIds = IntStream.range(0, copysets.size())
                .mapToObj(copysets::nodesOf)
                .map(copysets::idsOf)
                .toList();
        owners = map.dataGroups().stream()
                .mapToInt(group -> copysets.indexOf(group.target().getFirst()))
                .toArray();
        owned = new int[copysets.size()];
        fewest = owners.length / owned.length;
        most = Math.ceilDiv(owners.length, owned.length);
        for (int owner : owners) {
            if (owner == NOBODY || ++owned[owner] > most) {
                surplus++;
            }
        }
        lacking = Arrays.stream(owned).map(count -> Math.max(0, fewest - count)).sum();
    }

    /** Makes one pass over the groups, and returns whether the shares are final. */
    boolean advance() {
        List<GroupPlacement> groups = map.dataGroups();
        int nextTaker = 0;
        for (int group = 0; group < owners.length && lacking + surplus > 0; group++) {
            if (!canGive(owners[group])) {
                continue;
            }
            int taker;
            if (overlapWanted > 0) {
                taker = closest(groups.get(group), overlapWanted, this::canTake);
            } else {
                while (nextTaker < owned.length && !canTake(nextTaker)) {
                    nextTaker++;
                }
                taker = nextTaker;
            }
            if (taker != NOBODY) {
                transfer(group, taker);
            }
        }
        overlapWanted--;
        return lacking + surplus == 0;
    }

    /** Each group's owner, in the order of the map. */
    int[] owners() {
        return owners;
    }

    /** The directory has no share of its own to upset, and joins the copyset that it is closest to. */
    List<Integer> directoryCopyset() {
        return copysetIds.get(Math.max(0, closest(map.groups().getLast(), 1, _ -> true)));
    }

    private boolean canGive(int node) {
        return node == NOBODY || owned[node] > most || (owned[node] > fewest && lacking > surplus);
    }

    private boolean canTake(int node) {
        return owned[node] < fewest || (owned[node] < most && surplus > lacking);
    }

    /** The eligible owner whose copyset holds most of the group's replicas, and at least that many. */
    private int closest(GroupPlacement group, int minimumOverlap, IntPredicate eligible) {
        int best = NOBODY;
        int bestOverlap = minimumOverlap - 1;
        for (int id : group.target()) {
            int holder = copysets.indexOf(id);
            if (holder == NOBODY) {
                continue;
            }
            List<Integer> backed = copysets.backedBy(holder);
            for (int i = -1; i < backed.size(); i++) {
                int owner = i < 0 ? holder : backed.get(i);
                int overlap = eligible.test(owner) ? overlap(group, owner) : 0;
                if (overlap > bestOverlap) {
                    best = owner;
                    bestOverlap = overlap;
                }
            }
        }
        return best;
    }

    private int overlap(GroupPlacement group, int owner) {
        int overlap = 0;
        for (Integer id : copysetIds.get(owner)) {
            overlap += group.target().contains(id) ? 1 : 0;
        }
        return overlap;
    }

    private void transfer(int group, int taker) {
        int giver = owners[group];
        if (giver == NOBODY || owned[giver]-- > most) {
            surplus--;
        }
        if (owned[taker]++ < fewest) {
            lacking--;
        }
        owners[group] = taker;
    }
}
