package io.muster.node.outlier;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The voters of each of the groups by which a node judges its links. */
record Electorates(List<List<Integer>> groups) {
    Stream<Integer> votersBut(int node) {
        return groups.stream().flatMap(List::stream).distinct().filter(voter -> voter != node);
    }

    boolean halfHaveAMajority(Predicate<Integer> isInReach) {
        long withMajority = groups.stream()
                .filter(voters -> voters.stream().filter(isInReach).count() > voters.size() / 2)
                .count();
        return 2 * withMajority >= groups.size();
    }
}
