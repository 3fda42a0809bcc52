package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who belongs to a group. It changes by one node at a time and takes effect as soon as it is in a log.
 *
 * @param planVersion the newest placement plan that the group has followed
 * @param admittedLife the life of the learner that this change made a voter, or 0
 * @param isSwap whether the last voter is taking the place of the one before it. A quorum is then a majority both of the
 *     old voters and of the new, as in Raft's joint consensus, so the group can do without the two at once.
 * @param splits where the log has had {@link Entry#SPLIT} entries, up to this point
 */
public record Membership(
        long version,
        long planVersion,
        List<Integer> voters,
        List<Integer> learners,
        long admittedLife,
        boolean isSwap,
        List<LogPosition> splits) {
    /** In place of a node's id. */
    public static final int NOBODY = -1;

    /** What a replica with no state knows. */
    public static final Membership UNKNOWN = new Membership(0, 0, List.of(), List.of(), 0, false, List.of());

    public static Membership founding(List<Integer> voters, long planVersion) {
        return new Membership(1, planVersion, List.copyOf(voters), List.of(), 0, false, List.of());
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

    /** How many voters the group has, counting the two of a swap as one. */
    int seats() {
        return voters.size() - (isSwap ? 1 : 0);
    }

    /** The two voters of a swap, the one that leaves first. Otherwise none. */
    public List<Integer> swapping() {
        return isSwap ? voters.subList(voters.size() - 2, voters.size()) : List.of();
    }

    /** If this change gives two voters a third, those two. Otherwise none. */
    List<Integer> promotingPair() {
        return voters.size() == 3 && admittedLife != 0 ? voters.subList(0, 2) : List.of();
    }

    /** A swap has an even number of voters, and half of them are enough if those are both old and new. */
    boolean isQuorum(Predicate<Integer> agrees) {
        long count = voters.stream().filter(agrees).count();
        return count >= majority()
                || (isSwap && 2 * count == voters.size() && swapping().stream().noneMatch(agrees));
    }

    /** Whether the other voters could not make a quorum without one of these. */
    boolean isInEveryQuorum(Predicate<Integer> these) {
        return !isQuorum(these.negate());
    }

    /**
     * Whether these many voters would know of anything that the others have committed. Half do not: the other half may
     * have added or removed a voter, and so become a majority. Two voters {@linkplain #promotingPair add a third} only together.
     */
    public boolean wouldKnowOfAnyCommit(long count) {
        return count >= (voters.size() == 2 ? 1 : majority());
    }

    Membership withLearner(int node, long plan) {
        return new Membership(version + 1, plan, voters, plus(learners, node), 0, false, splits);
    }

    Membership withVoter(int node, long life, long plan) {
        return new Membership(version + 1, plan, plus(voters, node), minus(learners, node), life, false, splits);
    }

    /** The next change must remove one of the two. */
    Membership withVoterInPlaceOf(int leaving, int node, long life, long plan) {
        List<Integer> all = plus(plus(minus(voters, leaving), leaving), node);
        return new Membership(version + 1, plan, all, minus(learners, node), life, true, splits);
    }

    Membership without(int node, long plan) {
        return new Membership(version + 1, plan, minus(voters, node), minus(learners, node), 0, false, splits);
    }

    Membership withSplit(LogPosition split) {
        return new Membership(version, planVersion, voters, learners, admittedLife, isSwap, plus(splits, split));
    }

    /** Lives are odd, so an even one can mark a swap, and memberships from before there were any read as they did. */
    public ByteWriter write(ByteWriter out) {
        out.varint(version).varint(planVersion).i64(isSwap ? admittedLife - 1 : admittedLife);
        writeNodes(out, voters);
        writeNodes(out, learners);
        return out.list(splits, split -> split.write(out));
    }

    public static Membership read(ByteReader in) {
        long version = in.varint();
        long planVersion = in.varint();
        long life = in.i64();
        boolean isSwap = life != 0 && life % 2 == 0;
        List<Integer> voters = readNodes(in);
        if (isSwap && (voters.isEmpty() || voters.size() % 2 != 0)) {
            throw new MalformedException("a swap cannot have " + voters.size() + " voters");
        }
        return new Membership(
                version,
                planVersion,
                voters,
                readNodes(in),
                isSwap ? life + 1 : life,
                isSwap,
                in.list(LogPosition::read));
    }

    public static void writeNodes(ByteWriter out, List<Integer> nodes) {
        out.varint(nodes.size());
        nodes.forEach(out::varint);
    }

    public static List<Integer> readNodes(ByteReader in) {
        return in.list(ByteReader::natural);
    }

    private static <T> List<T> plus(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    private static List<Integer> minus(List<Integer> nodes, int node) {
        return nodes.stream().filter(other -> other != node).toList();
    }
}
