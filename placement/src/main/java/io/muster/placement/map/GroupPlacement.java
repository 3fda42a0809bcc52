package io.muster.placement.map;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group as the directory knows it. The group's own log is the truth; this follows its reports.
 *
 * @param end the first slot past its range
 * @param target the voters that its primary works towards, the owner first
 * @param planVersion the version of the map that set the target
 * @param moving whether the group has yet to report that it reached the target
 * @param leaving other nodes that may hold it until then
 * @param intended the target that it will get when its turn to move comes
 * @param lead a node that is to be primary in the owner's place, to even out load, or {@link #NONE}
 * @param splitAt the slot at which it is to split, or {@link #NONE}
 * @param changedAt the version of the map in which this entry last changed
 */
public record GroupPlacement(
        int id,
        int end,
        List<Integer> target,
        long planVersion,
        boolean moving,
        List<Integer> leaving,
        List<Integer> intended,
        int lead,
        int splitAt,
        long changedAt) {
    public static final int NONE = -1;

    static GroupPlacement founded(int id, int end, List<Integer> voters, long version) {
        return new GroupPlacement(id, end, voters, version, false, List.of(), voters, NONE, NONE, version);
    }

    public int preferredPrimary() {
        return lead == NONE ? target.getFirst() : lead;
    }

    /** Whether no move or split is under way or waiting. */
    public boolean isSettled() {
        return isInPlace() && splitAt == NONE;
    }

    /** Whether no move is under way or waiting. */
    public boolean isInPlace() {
        return !moving && target.equals(intended);
    }

    /** The nodes that hold it or are meant to, the preferred primary first. */
    public List<Integer> nodes() {
        return Stream.of(List.of(preferredPrimary()), target, leaving)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    public boolean isDirectory() {
        return id == Slots.DIRECTORY;
    }

    public int size() {
        return end - id;
    }

    /** Whether a replica's membership is exactly the target. */
    public boolean isReachedBy(ReplicaReport replica) {
        return replica.learners().isEmpty() && sameNodes(replica.voters(), target);
    }

    public static boolean sameNodes(List<Integer> some, List<Integer> others) {
        return some.size() == others.size() && some.containsAll(others);
    }

    GroupPlacement intending(List<Integer> nodes, long version) {
        return new GroupPlacement(id, end, target, planVersion, moving, leaving, nodes, NONE, splitAt, version);
    }

    GroupPlacement started(long version) {
        List<Integer> others =
                nodes().stream().filter(node -> !intended.contains(node)).toList();
        boolean moves = moving || !sameNodes(target, intended);
        return new GroupPlacement(id, end, intended, version, moves, others, intended, NONE, splitAt, version);
    }

    /** The same target, as a plan newer than any that the group may have followed. */
    GroupPlacement replanned(long version) {
        return new GroupPlacement(id, end, target, version, moving, leaving, intended, lead, splitAt, version);
    }

    GroupPlacement arrived(long version) {
        return new GroupPlacement(id, end, target, planVersion, false, List.of(), intended, lead, splitAt, version);
    }

    GroupPlacement ledBy(int node, long version) {
        int newLead = node == target.getFirst() ? NONE : node;
        return new GroupPlacement(id, end, target, planVersion, moving, leaving, intended, newLead, splitAt, version);
    }

    GroupPlacement splittingAt(int slot, long version) {
        return new GroupPlacement(id, end, target, planVersion, moving, leaving, intended, lead, slot, version);
    }

    /** One side of a split, which starts out wherever the whole was. */
    GroupPlacement part(int start, int newEnd, long version) {
        return new GroupPlacement(start, newEnd, target, planVersion, moving, leaving, intended, lead, NONE, version);
    }

    void write(ByteWriter out) {
        writeNodes(out.varint(id).varint(end), target);
        writeNodes(out.varint(planVersion).bool(moving), leaving);
        writeNodes(out, intended.equals(target) ? List.of() : intended);
        out.signed(lead).signed(splitAt).varint(changedAt);
    }

    static GroupPlacement read(ByteReader in) {
        int id = in.upTo(Slots.DIRECTORY);
        int end = in.upTo(Slots.DIRECTORY + 1);
        List<Integer> target = readNodes(in);
        if (end <= id || target.isEmpty()) {
            throw new MalformedException("group " + id + " has no range or no nodes");
        }
        long planVersion = in.varint();
        boolean moving = in.bool();
        List<Integer> leaving = readNodes(in);
        List<Integer> intended = readNodes(in);
        return new GroupPlacement(
                id,
                end,
                target,
                planVersion,
                moving,
                leaving,
                intended.isEmpty() ? target : intended,
                (int) in.signed(),
                (int) in.signed(),
                in.varint());
    }

    static void writeNodes(ByteWriter out, List<Integer> nodes) {
        out.list(nodes, node -> out.varint(node));
    }

    static List<Integer> readNodes(ByteReader in) {
        return in.list(_ -> in.upTo(Member.MAX_ID));
    }
}
