package io.muster.node.replica;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a group's replicas found at one audit: a number each, which should be the same. Only voters' findings count. */
final class AuditTally {
    /** With fewer, one that is replaced would leave no majority. */
    private static final int FEWEST_VOTERS_TO_YIELD = 3;

    final long index;

    private final Map<Integer, Long> findings = new TreeMap<>();

    AuditTally(long index) {
        this.index = index;
    }

    /** Returns whether it is news. */
    boolean add(int node, long finding) {
        return findings.putIfAbsent(node, finding) == null;
    }

    @Nullable
    Long findingOf(int node) {
        return findings.get(node);
    }

    int size() {
        return findings.size();
    }

    boolean differs() {
        return findings.values().stream().distinct().count() > 1;
    }

    boolean hasHeardAll(List<Integer> voters) {
        return findings.keySet().containsAll(voters);
    }

    /** What most of the voters found, if they are known to agree. */
    @Nullable
    Long majority(List<Integer> voters) {
        List<Long> votes =
                voters.stream().map(findings::get).filter(Objects::nonNull).toList();
        return votes.stream()
                .filter(vote -> 2 * Collections.frequency(votes, vote) > voters.size())
                .findFirst()
                .orElse(null);
    }

    /**
     * Whether the node's replica must be replaced. Without a majority, the primary's state stands, as it gave the answers.
     * Only one voter then yields at each audit, so that the group keeps its quorum.
     */
    boolean outvotes(int node, List<Integer> voters, int primary) {
        Long majority = majority(voters);
        if (majority != null) {
            return !majority.equals(findings.getOrDefault(node, majority));
        }
        Long primarys = findings.get(primary);
        return primarys != null
                && voters.size() >= FEWEST_VOTERS_TO_YIELD
                && hasHeardAll(voters)
                && voters.stream()
                        .filter(voter -> !primarys.equals(findings.get(voter)))
                        .max(Integer::compare)
                        .filter(last -> last == node)
                        .isPresent();
    }

    @Override
    public String toString() {
        return "index " + index + ": " + findings;
    }
}
