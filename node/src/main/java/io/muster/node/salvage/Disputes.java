package io.muster.node.salvage;

import io.muster.node.salvage.StoredReplicas.Loaded;
import io.muster.state.snapshot.Differences;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Compares the sound copies of each group at an entry that both have applied, and names what differs. */
final class Disputes {
    /** A copy that is far behind may differ in every key. */
    private static final int UNCOMPARED_NAMED = 100;

    final List<String> remarks = new ArrayList<>();

    private final BitSet disputedSlots = new BitSet();
    private final BitSet uncomparedSlots = new BitSet();

    void findAmong(List<Copy> copies) {
        List<Copy> distinct = new ArrayList<>();
        List<Copy> sound = copies.stream()
                .filter(copy -> !copy.isNewborn() && copy.folder().hasAllOf(copy.group()))
                .sorted(Comparator.comparing(Copy::recency).reversed())
                .toList();
        for (Copy copy : sound) {
            List<Copy> peers = distinct.stream()
                    .filter(peer -> peer.group() == copy.group())
                    .toList();
            if (peers.stream().noneMatch(peer -> peer.last().equals(copy.last()))) {
                peers.forEach(peer -> compare(peer, copy));
                distinct.add(copy);
            }
        }
    }

    boolean isDisputed(int start, int end) {
        return !disputedSlots.get(start, end).isEmpty();
    }

    boolean isUncompared(int start, int end) {
        return !uncomparedSlots.get(start, end).isEmpty();
    }

    private void compare(Copy later, Copy earlier) {
        long shorterEnd = Math.min(
                later.last().position().index(), earlier.last().position().index());
        // A log may end in entries that were never committed, but a snapshot holds none.
        boolean compared = tryCompareAt(shorterEnd, later, earlier)
                || tryCompareAt(Math.max(later.firstIndex(), earlier.firstIndex()), later, earlier);
        if (!compared && later.folder().isOfEarlierRelease()) {
            compareEnds(later, earlier);
        }
    }

    private boolean tryCompareAt(long index, Copy later, Copy earlier) {
        Copy.Point one = later.at(index);
        Copy.Point other = earlier.at(index);
        if (!one.position().equals(other.position())) {
            return false;
        }
        if (one.digest() != other.digest()) {
            Loaded first = later.loadThrough(index);
            disputedSlots.set(later.group(), first.state().end());
            List<String> differences = Differences.between(
                    first.state(), earlier.loadThrough(index).state());
            remarks.add(
                    nameBoth(later, earlier) + " differ after the same calls"
                            + (differences.isEmpty()
                                    ? ", though in no object."
                                    : ". Either may be right, so check each of these after the restore, and give it its right value:"));
            differences.forEach(difference -> remarks.add("  " + difference));
        }
        return true;
    }

    /** Earlier releases are known to have let replicas differ, so being behind need not be the whole reason. */
    private void compareEnds(Copy later, Copy earlier) {
        List<String> differences = Differences.between(
                later.loadThrough(Long.MAX_VALUE).state(),
                earlier.loadThrough(Long.MAX_VALUE).state());
        if (differences.isEmpty()) {
            return;
        }
        uncomparedSlots.set(earlier.group(), earlier.end());
        remarks.add(nameBoth(later, earlier)
                + " have no log entry in common. The second is behind, which may or may not explain these:");
        differences.stream().limit(UNCOMPARED_NAMED).forEach(difference -> remarks.add("  " + difference));
        if (differences.size() > UNCOMPARED_NAMED) {
            remarks.add("  and " + (differences.size() - UNCOMPARED_NAMED) + " more");
        }
    }

    private static String nameBoth(Copy first, Copy second) {
        return "The copies of group " + first.group() + " in " + first.folder().name + " and " + second.folder().name;
    }
}
