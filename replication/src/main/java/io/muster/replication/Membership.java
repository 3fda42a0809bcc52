package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Who belongs to a group. It changes by one node at a time and takes effect as soon as it is in a log.
 *
 * @param planVersion the newest placement plan that the group has followed
 * @param admittedLife the life of the learner that this change made a voter, or 0
 * @param splits where the log has had {@link Entry#SPLIT} entries, up to this point
 */
public record Membership(
        long version,
        long planVersion,
        List<Integer> voters,
        List<Integer> learners,
        long admittedLife,
        List<LogPosition> splits) {
    /** What a replica with no state knows. */
    public static final Membership UNKNOWN = new Membership(0, 0, List.of(), List.of(), 0, List.of());

    public static Membership founding(List<Integer> voters, long planVersion) {
        return new Membership(1, planVersion, List.copyOf(voters), List.of(), 0, List.of());
    }

    public boolean isVoter(int node) {
        return voters.contains(node);
    }

    public boolean has(int node) {
        return isVoter(node) || learners.contains(node);
    }

    public List<Integer> everyone() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    static Set<Integer> everyoneIn(List<Membership> memberships) {
        Set<Integer> nodes = new TreeSet<>();
        memberships.forEach(membership -> nodes.addAll(membership.everyone()));
        return nodes;
    }

    int majority() {
        return voters.size() / 2 + 1;
    }

    /** Whether the other voters could not make a majority without one of these many. */
    boolean isInEveryQuorum(long count) {
        return voters.size() - count < majority();
    }

    /**
     * Whether these many voters would know of anything that the others have committed. Half do not: the other half may
     * have added or removed a voter, and so become a majority. Two voters with no learner have nobody to add.
     */
    public boolean wouldKnowOfAnyCommit(long count) {
        return count >= (voters.size() == 2 && learners.isEmpty() ? 1 : majority());
    }

    Membership withLearner(int node, long plan) {
        return new Membership(version + 1, plan, voters, plus(learners, node), 0, splits);
    }

    Membership withVoter(int node, long life, long plan) {
        return new Membership(version + 1, plan, plus(voters, node), minus(learners, node), life, splits);
    }

    Membership without(int node, long plan) {
        return new Membership(version + 1, plan, minus(voters, node), minus(learners, node), 0, splits);
    }

    Membership withSplit(LogPosition split) {
        return new Membership(version, planVersion, voters, learners, admittedLife, plus(splits, split));
    }

    public ByteWriter write(ByteWriter out) {
        out.varint(version).varint(planVersion).i64(admittedLife);
        writeNodes(out, voters);
        writeNodes(out, learners);
        out.varint(splits.size());
        splits.forEach(split -> split.write(out));
        return out;
    }

    public static Membership read(ByteReader in) {
        long version = in.varint();
        long planVersion = in.varint();
        long admittedLife = in.i64();
        return new Membership(version, planVersion, readNodes(in), readNodes(in), admittedLife, readSplits(in));
    }

    private static List<LogPosition> readSplits(ByteReader in) {
        return Stream.generate(() -> LogPosition.read(in)).limit(in.count()).toList();
    }

    public static void writeNodes(ByteWriter out, List<Integer> nodes) {
        out.varint(nodes.size());
        nodes.forEach(out::varint);
    }

    public static List<Integer> readNodes(ByteReader in) {
        List<Integer> nodes = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            nodes.add(in.natural());
        }
        return List.copyOf(nodes);
    }

    private static <T> List<T> plus(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    private static List<Integer> minus(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
