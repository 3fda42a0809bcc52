package io.muster.placement.plan;

import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that the next plan is for. A few nodes would take very long to split off and send the groups of very many, so
 * such a cluster grows in stages, and those that one stage fills are senders in the next.
 *
 * @param isLast whether they are all the active nodes
 */
record Stage(List<Member> nodes, boolean isLast) {
    private static final int MOST_GROWTH = 6;
    /** Each stage copies most of the data again, which is not worth it for the few groups of a cluster of this size. */
    private static final int ONE_STAGE_NODES = 48;

    static Stage next(ClusterMap map) {
        Set<Integer> holders = new HashSet<>();
        Set<Integer> involved = new HashSet<>();
        for (GroupPlacement group : map.groups()) {
            holders.addAll(group.moving() ? group.leaving() : group.target());
            involved.addAll(group.target());
            involved.addAll(group.intended());
        }
        List<Member> active = map.activeMembers();
        int size = sizeAfter(
                Math.max(holders.size(), map.replicas()),
                active.size(),
                map.dataGroups().size());
        if (size >= active.size()) {
            return new Stage(active, true);
        }
        List<Member> chosen = choose(active, involved, size);
        return new Stage(chosen, chosen.size() == active.size());
    }

    /** Stages grow by about equal factors, to sizes that share the groups evenly: the fullest sender sets the pace. */
    private static int sizeAfter(int holders, int wanted, int groupsNow) {
        double growth = (double) wanted / holders;
        if (growth <= MOST_GROWTH || wanted <= ONE_STAGE_NODES) {
            return wanted;
        }
        double stages = Math.ceil(StrictMath.log(growth) / StrictMath.log(MOST_GROWTH));
        double size = holders * StrictMath.pow(growth, 1 / stages);
        int groups = groupsNow;
        while (groups * Math.sqrt(2) < size) {
            groups *= 2;
        }
        return (int) (groups / Math.round(groups / size));
    }

    /** Each newcomer is from the zone, and then the machine, that has fewest so far. */
    private static List<Member> choose(List<Member> active, Set<Integer> involved, int size) {
        List<Member> chosen = new ArrayList<>();
        List<Member> left = new ArrayList<>();
        active.forEach(member -> (involved.contains(member.id()) ? chosen : left).add(member));
        Map<String, Integer> inZone = new HashMap<>();
        Map<String, Integer> onMachine = new HashMap<>();
        Comparator<Member> byCrowding = Comparator.<Member>comparingInt(member -> inZone.getOrDefault(member.zone(), 0))
                .thenComparingInt(member -> onMachine.getOrDefault(member.machine(), 0));
        for (int counted = 0; chosen.size() < size; ) {
            for (; counted < chosen.size(); counted++) {
                inZone.merge(chosen.get(counted).zone(), 1, Integer::sum);
                onMachine.merge(chosen.get(counted).machine(), 1, Integer::sum);
            }
            chosen.add(Collections.min(left, byCrowding));
            left.remove(chosen.getLast());
        }
        chosen.sort(Comparator.comparingInt(Member::id));
        return chosen;
    }
}
