package io.muster.placement.plan;

import io.muster.placement.map.GroupPlacement;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Zones of unequal sizes make some nodes back a copyset more or less than the rest, which is up to a third of their share. This
 * last step of a placement passes single replicas from node to node to even that out, where it costs no zone or machine.
 * It does nothing when every node backs equally many copysets. Nodes are named by their index in {@link Copysets}.
 */
final class Levelling {
    private static final int TOLERANCE_PERCENT = 20;
    private static final int CANDIDATES_PER_STEP = 30_000;

    private final Copysets copysets;
    private final List<GroupPlacement> groups;
    private final int[][] placed;
    private final int[] held;
    private final int floor;
    private final int ceiling;
    private final Deque<Integer> unvisited = new ArrayDeque<>();

    /** {@code owners} has each group's owner. */
    Levelling(Copysets copysets, List<GroupPlacement> groups, int[] owners) {
        this.copysets = copysets;
        this.groups = groups;
        placed = Arrays.stream(owners).mapToObj(copysets::nodesOf).toArray(int[][]::new);
        held = new int[copysets.size()];
        for (int[] nodes : placed) {
            for (int node : nodes) {
                held[node]++;
            }
        }
        int replicas = placed[0].length;
        long total = (long) replicas * owners.length;
        floor = (int) Math.min(
                Math.ceilDiv(total * (100 - TOLERANCE_PERCENT), 100L * held.length),
                (long) replicas * (owners.length / held.length));
        ceiling = (int) Math.max(
                total * (100 + TOLERANCE_PERCENT) / (100L * held.length),
                (long) replicas * Math.ceilDiv(owners.length, held.length));
        if (!isLevel()) {
            // Going copyset by copyset keeps new peers few. An owner's first group is left as the
            // record of its copyset.
            IntStream.range(0, owners.length)
                    .boxed()
                    .collect(Collectors.groupingBy(group -> owners[group], TreeMap::new, Collectors.toList()))
                    .values()
                    .forEach(owned -> unvisited.addAll(owned.subList(1, owned.size())));
            unvisited.forEach(group -> offer(group, presentHolders(group)));
        }
    }

    /** Does about a millisecond of work, and returns whether the placement is final. */
    boolean advance() {
        int[] everyone = IntStream.range(0, held.length).toArray();
        for (int seen = 0; seen < CANDIDATES_PER_STEP && !unvisited.isEmpty(); seen += 2 * held.length) {
            offer(unvisited.remove(), everyone);
        }
        return unvisited.isEmpty() || isLevel();
    }

    /** The ids of the nodes that are to hold the group at this position, the owner first. */
    List<Integer> nodesOf(int position) {
        return copysets.idsOf(placed[position]);
    }

    private boolean isLevel() {
        return Arrays.stream(held).allMatch(count -> count >= floor && count <= ceiling);
    }

    /** Offering to these first keeps what an earlier plan levelled. */
    private int[] presentHolders(int group) {
        return groups.get(group).target().stream()
                .mapToInt(copysets::indexOf)
                .filter(node -> node >= 0)
                .toArray();
    }

    private void offer(int group, int[] takers) {
        int[] nodes = placed[group];
        for (int position = 1; position < nodes.length; position++) {
            int giver = nodes[position];
            if (held[giver] <= floor) {
                continue;
            }
            int limit = held[giver] > ceiling ? ceiling : floor;
            int best = giver;
            for (int taker : takers) {
                boolean better = best == giver || (held[taker] < floor && held[best] >= floor);
                if (held[taker] < limit && better && fits(nodes, giver, taker)) {
                    best = taker;
                }
            }
            held[giver]--;
            held[best]++;
            nodes[position] = best;
        }
    }

    private boolean fits(int[] nodes, int giver, int taker) {
        int added = 0;
        for (int node : nodes) {
            if (node == taker) {
                return false;
            }
            added += node == giver ? 0 : copysets.clashCost(node, taker) - copysets.clashCost(node, giver);
        }
        return added <= 0;
    }
}
