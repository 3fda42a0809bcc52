package io.muster.placement.plan;

import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Chooses each active node's copyset: itself and the two or four nodes that back every group it owns. Where zones and machines
 * allow, each node also backs that many copysets, so it has at most 6 or 20 peers and there are no more replica sets than
 * nodes. It keeps today's copysets as far as it can, fills the gaps, and then makes only changes that lower a cost,
 * so it always ends. Nodes are named by their index in the list of active members.
 */
final class Copysets {
    // Backing one more copyset costs about twice as many as the node backs already. So a small zone takes on about
    // twice its share before replicas double up in the others, and a machine is shared only as a last resort.
    private static final int SHARED_ZONE_COST = 12;
    private static final int SHARED_MACHINE_COST = 200;
    /** Five replicas must form pairs in three zones, so a third in a zone costs this much more than its two pairs. */
    private static final int THIRD_OF_FIVE_COST = 12;

    private static final int CANDIDATES_PER_STEP = 30_000;
    private static final int MAX_GO_BETWEENS = 32;
    private static final int MAX_IDLERS = 8;
    private static final int EMPTY = -1;

    private final List<Member> nodes;
    private final Map<Integer, Integer> indexById = new HashMap<>();
    private final int[] zones;
    private final int[] machines;
    private final int[] groupsOwned;
    private final int[][] followers;
    private final List<List<Integer>> backed = new ArrayList<>();
    private final int followersEach;
    private int filled;
    private int cursor;
    private int unimproved;
    private int candidatesSeen;

    Copysets(List<Member> active, List<GroupPlacement> groups, int replicas) {
        nodes = active;
        zones = numbered(Member::zone);
        machines = numbered(Member::machine);
        followersEach = Math.min(replicas, active.size()) - 1;
        groupsOwned = new int[active.size()];
        followers = new int[active.size()][followersEach];
        for (int node = 0; node < active.size(); node++) {
            indexById.put(active.get(node).id(), node);
            backed.add(new ArrayList<>());
            Arrays.fill(followers[node], EMPTY);
        }
        for (GroupPlacement group : groups) {
            int owner = indexOf(group.target().getFirst());
            if (owner != EMPTY) {
                groupsOwned[owner]++;
            }
        }
        groups.forEach(group -> keep(group.intended()));
    }

    int size() {
        return nodes.size();
    }

    /** The index of the active node with this id, or -1. */
    int indexOf(int id) {
        return indexById.getOrDefault(id, EMPTY);
    }

    /** The owner and its followers. */
    int[] nodesOf(int owner) {
        int[] copyset = new int[1 + followersEach];
        copyset[0] = owner;
        System.arraycopy(followers[owner], 0, copyset, 1, followersEach);
        return copyset;
    }

    List<Integer> idsOf(int[] copyset) {
        Integer[] ids = new Integer[copyset.length];
        Arrays.setAll(ids, position -> nodes.get(copyset[position]).id());
        return List.of(ids);
    }

    /** The owners whose groups this node backs. */
    List<Integer> backedBy(int node) {
        return backed.get(node);
    }

    /** Does about a millisecond of work, and returns whether the copysets are final. */
    boolean advance() {
        for (candidatesSeen = 0; candidatesSeen < CANDIDATES_PER_STEP && unimproved < size(); ) {
            if (filled < size()) {
                fill(filled++);
            } else {
                unimproved = improve(cursor) ? 0 : unimproved + 1;
                cursor = (cursor + 1) % size();
            }
        }
        return unimproved == size();
    }

    private int[] numbered(Function<Member, String> domain) {
        Map<String, Integer> numbers = new HashMap<>();
        return IntStream.range(0, size())
                .map(node -> {
                    String name = domain.apply(nodes.get(node));
                    return name.isEmpty() ? node : numbers.computeIfAbsent(name, _ -> node);
                })
                .toArray();
    }

    private void keep(List<Integer> copyset) {
        int owner = indexOf(copyset.getFirst());
        if (owner == EMPTY || groupsOwned[owner] == 0) {
            return;
        }
        for (int position = 0; position < Math.min(followersEach, copyset.size() - 1); position++) {
            int follower = indexOf(copyset.get(position + 1));
            if (followers[owner][position] == EMPTY && follower != EMPTY && !isIn(owner, follower)) {
                assign(owner, position, follower);
            }
        }
    }

    private void fill(int owner) {
        for (int position = 0; position < followersEach; position++) {
            if (followers[owner][position] == EMPTY) {
                assign(owner, position, cheapest(owner, position, followersEach - 1));
            }
        }
    }

    private boolean improve(int owner) {
        for (int position = 0; position < followersEach; position++) {
            int holder = followers[owner][position];
            int clashes = clashCost(owner, position, holder);
            if (clashes == 0 && burden(holder) <= followersEach) {
                continue;
            }
            int best = cheapest(owner, position, 0);
            if (best != EMPTY
                    && clashCost(owner, position, best) + 2 * burden(best) < clashes + 2 * (burden(holder) - 1)) {
                assign(owner, position, best);
                return true;
            }
            if (burden(holder) > followersEach && relieveInTwoSteps(owner, position)) {
                return true;
            }
        }
        return false;
    }

    /** Where zones keep every idle node out of this place, a go-between takes it and gives an idle node one of its own. */
    private boolean relieveInTwoSteps(int owner, int position) {
        int holder = followers[owner][position];
        int[] idlers = IntStream.range(0, size())
                .filter(node -> burden(node) < burden(holder) - 1)
                .limit(MAX_IDLERS)
                .toArray();
        int[] goBetweens = IntStream.range(0, size())
                .filter(node -> burden(node) == burden(holder) - 1 && fits(owner, position, node))
                .limit(MAX_GO_BETWEENS)
                .toArray();
        candidatesSeen += 2 * size();
        for (int between : goBetweens) {
            for (int other : backedBy(between)) {
                int otherPosition = positionOf(other, between);
                for (int idler : idlers) {
                    candidatesSeen++;
                    if (fits(other, otherPosition, idler)) {
                        assign(other, otherPosition, idler);
                        assign(owner, position, between);
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private boolean fits(int owner, int position, int node) {
        return !isIn(owner, node)
                && clashCost(owner, position, node) <= clashCost(owner, position, followers[owner][position]);
    }

    /** The best node for a place. Burdens up to {@code freeBurden} count alike, which lets newcomers form copysets of their own. */
    private int cheapest(int owner, int position, int freeBurden) {
        int best = EMPTY;
        int bestCost = Integer.MAX_VALUE;
        int bestAppeal = 0;
        for (int node = 0; node < size(); node++) {
            int cost = clashCost(owner, position, node) + 2 * Math.max(burden(node), freeBurden);
            if (cost > bestCost || isIn(owner, node)) {
                continue;
            }
            int appeal = appeal(owner, position, node);
            if (cost < bestCost || appeal > bestAppeal) {
                best = node;
                bestCost = cost;
                bestAppeal = appeal;
            }
        }
        candidatesSeen += size();
        return best;
    }

    /** Breaks ties: a peer already; else a newcomer, which has nothing to move; else one with groups to spare. */
    private int appeal(int owner, int position, int node) {
        int ties = isIn(node, owner) ? 1 : 0;
        for (int other = 0; other < followersEach; other++) {
            int mate = followers[owner][other];
            ties += other != position && mate != EMPTY && (isIn(node, mate) || isIn(mate, node)) ? 1 : 0;
        }
        return ties * 4 * Slots.COUNT + (groupsOwned[node] == 0 ? 2 * Slots.COUNT : groupsOwned[node]);
    }

    private int clashCost(int owner, int position, int node) {
        int cost = 0;
        int inSameZone = 0;
        for (int other = 0; other < followersEach; other++) {
            int mate = other == position ? owner : followers[owner][other];
            if (mate != EMPTY) {
                cost += clashCost(mate, node);
                inSameZone += zones[mate] == zones[node] ? 1 : 0;
            }
        }
        return followersEach > 2 && inSameZone >= 2 ? cost + THIRD_OF_FIVE_COST : cost;
    }

    int clashCost(int one, int other) {
        return (zones[one] == zones[other] ? SHARED_ZONE_COST : 0)
                + (machines[one] == machines[other] ? SHARED_MACHINE_COST : 0);
    }

    /** The node's place among the owner's followers, or -1. */
    private int positionOf(int owner, int node) {
        for (int position = 0; position < followersEach; position++) {
            if (followers[owner][position] == node) {
                return position;
            }
        }
        return EMPTY;
    }

    private int burden(int node) {
        return backed.get(node).size();
    }

    private boolean isIn(int owner, int node) {
        return owner == node || positionOf(owner, node) != EMPTY;
    }

    private void assign(int owner, int position, int node) {
        if (followers[owner][position] != EMPTY) {
            backed.get(followers[owner][position]).remove(Integer.valueOf(owner));
        }
        followers[owner][position] = node;
        backed.get(node).add(owner);
    }
}
