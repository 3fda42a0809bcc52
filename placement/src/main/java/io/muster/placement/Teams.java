package io.muster.placement;

import io.muster.state.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Chooses each active node's team: itself and the two nodes that back every group it owns. Where zones and machines
 * allow, each node also backs exactly two teams, so it has at most six peers and there are no more replica sets than
 * nodes (M7). It keeps today's teams as far as it can, fills the gaps, and then makes only changes that lower a cost,
 * so it always ends. Nodes are named by their index in the list of active members.
 */
final class Teams {
    // Backing one more team costs about twice as many as the node backs already. So a small zone takes on about twice
    // its share before replicas double up in the others, and a machine is shared only as a last resort.
    private static final int SHARED_ZONE_COST = 12;
    private static final int SHARED_MACHINE_COST = 200;
    private static final int CANDIDATES_PER_STEP = 30_000;
    private static final int MAX_GO_BETWEENS = 32;
    private static final int MAX_IDLERS = 8;
    private static final int EMPTY = -1;

    private final List<Member> nodes;
    private final Map<Integer, Integer> indexById = new HashMap<>();
    private final int[] zones;
    private final int[] machines;
    private final int[] groupsOwned;
    private final int[][] backups;
    private final List<List<Integer>> backed = new ArrayList<>();
    private final int backupsEach;
    private int filled;
    private int cursor;
    private int unimproved;
    private int candidatesSeen;

    Teams(List<Member> active, List<Group> groups) {
        nodes = active;
        zones = numbered(Member::zone);
        machines = numbered(Member::machine);
        backupsEach = Math.min(ClusterMap.REPLICAS, active.size()) - 1;
        groupsOwned = new int[active.size()];
        backups = new int[active.size()][backupsEach];
        for (int node = 0; node < active.size(); node++) {
            indexById.put(active.get(node).id(), node);
            backed.add(new ArrayList<>());
            Arrays.fill(backups[node], EMPTY);
        }
        for (Group group : groups) {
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

    /** The owner and its backups. */
    int[] nodesOf(int owner) {
        int[] team = new int[1 + backupsEach];
        team[0] = owner;
        System.arraycopy(backups[owner], 0, team, 1, backupsEach);
        return team;
    }

    List<Integer> idsOf(int[] team) {
        Integer[] ids = new Integer[team.length];
        Arrays.setAll(ids, seat -> nodes.get(team[seat]).id());
        return List.of(ids);
    }

    /** The owners whose groups this node backs. */
    List<Integer> backedBy(int node) {
        return backed.get(node);
    }

    /** Does about a millisecond of work, and returns whether the teams are final. */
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

    private void keep(List<Integer> team) {
        int owner = indexOf(team.getFirst());
        if (owner == EMPTY || groupsOwned[owner] == 0) {
            return;
        }
        for (int seat = 0; seat < Math.min(backupsEach, team.size() - 1); seat++) {
            int backup = indexOf(team.get(seat + 1));
            if (backups[owner][seat] == EMPTY && backup != EMPTY && !isIn(owner, backup)) {
                seat(owner, seat, backup);
            }
        }
    }

    private void fill(int owner) {
        for (int seat = 0; seat < backupsEach; seat++) {
            if (backups[owner][seat] == EMPTY) {
                seat(owner, seat, cheapest(owner, seat, backupsEach - 1));
            }
        }
    }

    private boolean improve(int owner) {
        for (int seat = 0; seat < backupsEach; seat++) {
            int holder = backups[owner][seat];
            int clashes = clashCost(owner, seat, holder);
            if (clashes == 0 && burden(holder) <= backupsEach) {
                continue;
            }
            int best = cheapest(owner, seat, 0);
            if (best != EMPTY && clashCost(owner, seat, best) + 2 * burden(best) < clashes + 2 * (burden(holder) - 1)) {
                seat(owner, seat, best);
                return true;
            }
            if (burden(holder) > backupsEach && relieveInTwoSteps(owner, seat)) {
                return true;
            }
        }
        return false;
    }

    /** Where zones keep every idle node out of this seat, a go-between takes it and gives an idle node one of its own. */
    private boolean relieveInTwoSteps(int owner, int seat) {
        int holder = backups[owner][seat];
        int[] idlers = IntStream.range(0, size())
                .filter(node -> burden(node) < burden(holder) - 1)
                .limit(MAX_IDLERS)
                .toArray();
        int[] goBetweens = IntStream.range(0, size())
                .filter(node -> burden(node) == burden(holder) - 1 && fits(owner, seat, node))
                .limit(MAX_GO_BETWEENS)
                .toArray();
        candidatesSeen += 2 * size();
        for (int between : goBetweens) {
            for (int other : backedBy(between)) {
                int otherSeat = backups[other][0] == between ? 0 : 1;
                for (int idler : idlers) {
                    candidatesSeen++;
                    if (fits(other, otherSeat, idler)) {
                        seat(other, otherSeat, idler);
                        seat(owner, seat, between);
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private boolean fits(int owner, int seat, int node) {
        return !isIn(owner, node) && clashCost(owner, seat, node) <= clashCost(owner, seat, backups[owner][seat]);
    }

    /** The best node for a seat. Burdens up to {@code freeBurden} count alike, which lets newcomers form triples. */
    private int cheapest(int owner, int seat, int freeBurden) {
        int best = EMPTY;
        int bestCost = Integer.MAX_VALUE;
        int bestAppeal = 0;
        for (int node = 0; node < size(); node++) {
            int cost = clashCost(owner, seat, node) + 2 * Math.max(burden(node), freeBurden);
            if (cost > bestCost || isIn(owner, node)) {
                continue;
            }
            int appeal = appeal(owner, seat, node);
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
    private int appeal(int owner, int seat, int node) {
        int mate = mateOf(owner, seat);
        int ties = (isIn(node, owner) ? 1 : 0) + (mate != EMPTY && (isIn(node, mate) || isIn(mate, node)) ? 1 : 0);
        return ties * 4 * Slots.COUNT + (groupsOwned[node] == 0 ? 2 * Slots.COUNT : groupsOwned[node]);
    }

    private int clashCost(int owner, int seat, int node) {
        int mate = mateOf(owner, seat);
        return clashCost(owner, node) + (mate == EMPTY ? 0 : clashCost(mate, node));
    }

    int clashCost(int one, int other) {
        return (zones[one] == zones[other] ? SHARED_ZONE_COST : 0)
                + (machines[one] == machines[other] ? SHARED_MACHINE_COST : 0);
    }

    private int mateOf(int owner, int seat) {
        return backupsEach < 2 ? EMPTY : backups[owner][1 - seat];
    }

    private int burden(int node) {
        return backed.get(node).size();
    }

    private boolean isIn(int owner, int node) {
        for (int backup : backups[owner]) {
            if (backup == node) {
                return true;
            }
        }
        return owner == node;
    }

    private void seat(int owner, int seat, int node) {
        if (backups[owner][seat] != EMPTY) {
            backed.get(backups[owner][seat]).remove(Integer.valueOf(owner));
        }
        backups[owner][seat] = node;
        backed.get(node).add(owner);
    }
}
