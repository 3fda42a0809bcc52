package io.muster.placement.plan;

import io.muster.placement.map.GossipMessage.Holdings;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Fits a placement to the nodes' memory, by passing single replicas from small nodes to larger ones, and from crowded
 * nodes to any with room. Each pass leaves both nodes emptier than the giver was, so no series of them can form a cycle.
 * It does nothing to nodes of one size that are not crowded.
 */
final class Fitting {
    /** Where {@code status} begins to call a node nearly full. */
    private static final double CROWDED = 0.85;

    /** A crowded node is relieved down to here, so that a little growth does not crowd it again. */
    private static final double ROOMY = 0.75;

    private static final double FULL = 0.95;
    private static final double LEAST_RELIEF = 0.05;
    private static final double LARGER_FACTOR = 1.25;
    private static final int TAKERS_TRIED = 8;
    private static final int GIVERS_PER_STEP = 4;

    private static final class Holder {
        final Member member;
        final long limitBytes;
        final Set<Integer> positions = new TreeSet<>();
        long heldBytes;

        Holder(Member member, long limitBytes) {
            this.member = member;
            this.limitBytes = Math.max(1, limitBytes);
        }

        double fullness() {
            return fullnessWith(0);
        }

        double fullnessWith(long addedBytes) {
            return (double) (heldBytes + addedBytes) / limitBytes;
        }
    }

    private record Pass(int position, Holder giver, Holder taker) {}

    private final List<GroupPlacement> groups;
    private final List<List<Integer>> placed = new ArrayList<>();
    private final long[] bytes;
    private final boolean mayShareZones;
    private final Map<Integer, Holder> holders = new TreeMap<>();
    private final Deque<Holder> givers = new ArrayDeque<>();

    /** {@code proposed} has the nodes of each of the groups. */
    Fitting(
            List<Member> nodes,
            List<GroupPlacement> groups,
            List<List<Integer>> proposed,
            GroupSizes sizes,
            boolean mayShareZones) {
        this.groups = groups;
        this.mayShareZones = mayShareZones;
        bytes = groups.stream().mapToLong(sizes.groupBytes()).toArray();
        nodes.forEach(node ->
                holders.put(node.id(), new Holder(node, sizes.limitBytes().applyAsLong(node.id()))));
        for (List<Integer> ids : proposed) {
            holdersOf(ids).forEach(holder -> add(holder, placed.size()));
            placed.add(new ArrayList<>(ids));
        }
        long largest = holders.values().stream()
                .mapToLong(holder -> holder.limitBytes)
                .max()
                .orElse(0);
        holders.values().stream()
                .filter(holder -> holder.fullness() >= CROWDED || defersTo(holder, largest))
                .sorted(Comparator.comparingDouble(Holder::fullness).reversed())
                .forEach(givers::add);
    }

    /** Does about a millisecond of work, and returns whether the placement is final. */
    boolean advance() {
        for (int i = 0; i < GIVERS_PER_STEP && !givers.isEmpty(); i++) {
            relieve(givers.remove());
        }
        return givers.isEmpty();
    }

    /** The ids of the nodes that are to hold the group at this position, the owner first. */
    List<Integer> nodesOf(int position) {
        return List.copyOf(placed.get(position));
    }

    boolean leavesEveryNodeRoomy() {
        return holders.values().stream().allMatch(holder -> holder.fullness() <= ROOMY);
    }

    private void relieve(Holder giver) {
        boolean wasCrowded = giver.fullness() >= CROWDED;
        List<Holder> emptiest = holders.values().stream()
                .sorted(Comparator.comparingDouble(Holder::fullness))
                .toList();
        List<Holder> takers = Stream.concat(
                        emptiest.stream().limit(TAKERS_TRIED),
                        emptiest.stream()
                                .filter(holder -> holder.member.zone().equals(giver.member.zone()))
                                .limit(TAKERS_TRIED))
                .distinct()
                .toList();
        Optional<Pass> best;
        do {
            best = bestPass(giver, takers, wasCrowded && giver.fullness() > ROOMY);
            best.ifPresent(this::make);
        } while (best.isPresent());
    }

    /** It keeps zones apart if it can, then copies least, then leaves primaries where they are. */
    private Optional<Pass> bestPass(Holder giver, List<Holder> takers, boolean crowded) {
        return giver.positions.stream()
                // Beside one huge group, moving the tiny ones would gain nothing.
                .filter(position -> 4 * bytes[position] * giver.positions.size() > giver.heldBytes)
                .flatMap(
                        position -> Stream.concat(holdersOf(groups.get(position).target()), takers.stream())
                                .filter(taker -> !taker.positions.contains(position))
                                .map(taker -> new Pass(position, giver, taker)))
                .filter(pass -> usesLargerNode(pass) || (crowded && makesRoom(pass)))
                .filter(pass -> addedClashes(pass, Member::machine) <= 0)
                .min(Comparator.<Pass>comparingLong(pass -> addedClashes(pass, Member::zone))
                        .thenComparingInt(this::addedCopies)
                        .thenComparing(pass -> placed.get(pass.position()).getFirst()
                                == pass.giver().member.id())
                        .thenComparingDouble(pass -> pass.taker().fullness()));
    }

    private static boolean defersTo(Holder giver, long limitBytes) {
        return limitBytes >= LARGER_FACTOR * (double) giver.limitBytes
                && Holdings.isNotable(giver.heldBytes, giver.limitBytes);
    }

    private boolean usesLargerNode(Pass pass) {
        long moved = bytes[pass.position()];
        return defersTo(pass.giver(), pass.taker().limitBytes)
                && pass.taker().fullnessWith(moved) <= pass.giver().fullnessWith(-moved)
                && addedClashes(pass, Member::zone) <= 0;
    }

    private boolean makesRoom(Pass pass) {
        double most = Math.min(FULL, pass.giver().fullness() - LEAST_RELIEF);
        // A third replica in a zone would be a majority even of five.
        boolean mayAddPair = mayShareZones && matesBeside(pass.taker(), pass, Member::zone) <= 1;
        return pass.taker().fullnessWith(bytes[pass.position()]) < most
                && addedClashes(pass, Member::zone) <= (mayAddPair ? 1 : 0);
    }

    private int addedCopies(Pass pass) {
        List<Integer> present = groups.get(pass.position()).target();
        return (present.contains(pass.giver().member.id()) ? 1 : 0)
                - (present.contains(pass.taker().member.id()) ? 1 : 0);
    }

    /** How many more pairs of the group's replicas would share a zone, or a machine. */
    private long addedClashes(Pass pass, Function<Member, String> domain) {
        return matesBeside(pass.taker(), pass, domain) - matesBeside(pass.giver(), pass, domain);
    }

    /** How many of the replicas that stay are in this holder's zone, or on its machine. */
    private long matesBeside(Holder holder, Pass pass, Function<Member, String> domain) {
        return holdersOf(placed.get(pass.position()))
                .filter(mate -> mate.member.id() != pass.giver().member.id())
                .map(mate -> domain.apply(mate.member))
                .filter(name -> !name.isEmpty() && name.equals(domain.apply(holder.member)))
                .count();
    }

    private void make(Pass pass) {
        List<Integer> ids = placed.get(pass.position());
        ids.set(ids.indexOf(pass.giver().member.id()), pass.taker().member.id());
        pass.giver().positions.remove(pass.position());
        pass.giver().heldBytes -= bytes[pass.position()];
        add(pass.taker(), pass.position());
    }

    private void add(Holder holder, int position) {
        holder.positions.add(position);
        holder.heldBytes += bytes[position];
    }

    private Stream<Holder> holdersOf(List<Integer> ids) {
        return ids.stream().map(holders::get).filter(Objects::nonNull);
    }
}
