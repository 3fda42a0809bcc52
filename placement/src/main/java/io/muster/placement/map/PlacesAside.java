package io.muster.placement.map;

import java.util.Comparator;
import java.util.List;

/**
 * Slow nodes stand aside only while they are few, and one of a group, so that a fault in the judging cannot take much of the
 * cluster. A node takes the place of others only if it is far slower. A cordoned node fills a place, and never loses it.
 */
public final class PlacesAside {
    /** Smaller lags count as this much, since they differ by chance. */
    public static final int MILD_LAG_MILLIS = 20;

    private static final int MEMBERS_FOR_EACH_PLACE = 20;

    private final ClusterMap map;
    private final List<Member> holders;
    private final int places;

    public PlacesAside(ClusterMap map) {
        this.map = map;
        holders = map.members().stream().filter(each -> map.isAside(each.id())).toList();
        places = Math.max(1, map.activeMembers().size() / MEMBERS_FOR_EACH_PLACE);
    }

    public static boolean isFarSlower(int lagMillis, int otherLagMillis) {
        return lagMillis >= 2L * Math.max(otherLagMillis, MILD_LAG_MILLIS);
    }

    /** Whether a node in service would have a place without the holders that are far less slow. */
    public boolean admit(int node, int lagMillis) {
        List<Member> staying = holders.stream()
                .filter(holder -> !holder.aside().isSlow() || !isFarSlower(lagMillis, holder.lagMillis()))
                .toList();
        return staying.size() < places && staying.stream().noneMatch(holder -> shareGroup(node, holder));
    }

    /** Who makes way for a node that is admitted: its partners, or else the least slow if no place is free. */
    List<Member> displacedBy(int node) {
        List<Member> partners =
                holders.stream().filter(holder -> shareGroup(node, holder)).toList();
        return !partners.isEmpty() || holders.size() < places
                ? partners
                : holders.stream()
                        .filter(holder -> holder.aside().isSlow())
                        .sorted(Comparator.comparingInt(Member::lagMillis))
                        .limit(1)
                        .toList();
    }

    private boolean shareGroup(int node, Member other) {
        return map.groups().stream()
                .map(GroupPlacement::nodes)
                .anyMatch(nodes -> nodes.contains(node) && nodes.contains(other.id()));
    }
}
