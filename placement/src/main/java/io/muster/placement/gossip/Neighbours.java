package io.muster.placement.gossip;

import com.dynatrace.hash4j.hashing.Hashing;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Who gossips with and watches whom. The live members stand on three rings, each in its own hashed order, and a node's
 * neighbours are those beside it. That gives six at most, spread over the zones, a path of a few hops between any two
 * nodes, and only local changes when a member comes or goes. Up to seven nodes are all neighbours.
 */
public final class Neighbours {
    private static final int RINGS = 3;

    private final long[][] rings = new long[RINGS][];

    public Neighbours(ClusterMap map) {
        List<Member> live = map.members().stream().filter(Member::isLive).toList();
        Arrays.setAll(
                rings,
                ring -> live.stream()
                        .mapToLong(member -> place(ring, member.id()))
                        .sorted()
                        .toArray());
    }

    /** A node that is not live has neighbours too, but is not theirs. */
    public List<Integer> of(int node) {
        Set<Integer> found = new TreeSet<>();
        if (rings[0].length <= 2 * RINGS + 1) {
            Arrays.stream(rings[0]).forEach(place -> found.add(nodeAt(place)));
        }
        for (int ring = 0; ring < RINGS; ring++) {
            long[] places = rings[ring];
            int at = Arrays.binarySearch(places, place(ring, node));
            int before = at < 0 ? -at - 2 : at - 1;
            int after = at < 0 ? -at - 1 : at + 1;
            found.add(nodeAt(places[Math.floorMod(before, places.length)]));
            found.add(nodeAt(places[after % places.length]));
        }
        found.remove(node);
        return List.copyOf(found);
    }

    private static int nodeAt(long place) {
        return (int) place & Member.MAX_ID;
    }

    /** A hash, with the node's id in its low bits. */
    private static long place(int ring, int node) {
        return (Hashing.xxh3_64().hashIntIntToLong(ring, node) & ~(long) Member.MAX_ID) | node;
    }
}
