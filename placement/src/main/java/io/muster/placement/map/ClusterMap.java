package io.muster.placement.map;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's members and groups at one version. Immutable. Each entry carries the version in which it last changed,
 * so any map can give the changes since any older one without keeping a history.
 *
 * @param groups in rising order of id, the directory last. Their ranges cover every slot once.
 */
public record ClusterMap(Header header, List<Member> membersAndRemoved, List<GroupPlacement> groups) {
    /** Replicas of each group, where there are that many nodes, unless the operator has asked for the most. */
    public static final int FEWEST_REPLICAS = 3;

    public static final int MOST_REPLICAS = 5;

    /** The format of every map up to version 6. A later one's format is its cluster's version. */
    private static final int FORMAT_UP_TO_VERSION_6 = 1;

    /** Set in the format's byte if groups have the most replicas. */
    private static final int HAS_MOST_REPLICAS = 0x80;

    private static final String ID_SEPARATOR = ":";
    private static final int IDS_SKIPPED_AT_RENEWAL = 1000;

    /**
     * What is not an entry.
     *
     * @param rosterVersion the version in which a member, or the count of replicas, last changed
     * @param decidedAt the version that the planner's last orders made
     * @param forgottenThrough members removed in this version or earlier are no longer listed
     * @param planned whether the intended placement takes account of every member and group
     * @param clusterVersion the version of the formats and protocols that the cluster uses
     * @param replicas how many each group is to have
     */
    public record Header(
            String clusterId,
            long version,
            long rosterVersion,
            long decidedAt,
            long forgottenThrough,
            int nextNodeId,
            boolean planned,
            int clusterVersion,
            int replicas) {}

    public ClusterMap {
        membersAndRemoved = Collections.unmodifiableList(membersAndRemoved);
        groups = Collections.unmodifiableList(groups);
    }

    /** A first map with equal ranges on the given voters. The planner leaves it alone until the members change. */
    public static ClusterMap genesis(
            String clusterId, List<Member> founders, List<List<Integer>> voters, List<Integer> directoryVoters) {
        List<Member> members = admitted(founders);
        List<GroupPlacement> groups = new ArrayList<>();
        for (int i = 0; i < voters.size(); i++) {
            int start = (int) ((long) Slots.COUNT * i / voters.size());
            int end = (int) ((long) Slots.COUNT * (i + 1) / voters.size());
            groups.add(GroupPlacement.founded(start, end, voters.get(i), 1));
        }
        groups.add(GroupPlacement.founded(Slots.DIRECTORY, Slots.DIRECTORY + 1, directoryVoters, 1));
        return new ClusterMap(
                new Header(clusterId, 1, 1, 1, 0, members.getLast().id() + 1, true, Versions.CURRENT, FEWEST_REPLICAS),
                members,
                groups);
    }

    private static List<Member> admitted(List<Member> founders) {
        List<Member> members = founders.stream()
                .map(founder -> founder.as(founder.id(), Member.State.ACTIVE, 1))
                .sorted(Comparator.comparingInt(Member::id))
                .toList();
        if (members.isEmpty()
                || members.stream().map(Member::id).distinct().count() < members.size()
                || members.stream().map(Member::address).distinct().count() < members.size()) {
            throw new IllegalArgumentException("a cluster needs founders, each with an id and an address of its own");
        }
        return members;
    }

    /** The cluster's name and a random part. One that version 0.1.0 created has the name alone. */
    public String clusterId() {
        return header.clusterId();
    }

    public String clusterName() {
        return nameIn(clusterId());
    }

    public static String nameIn(String clusterId) {
        return clusterId.split(ID_SEPARATOR, 2)[0];
    }

    public static boolean isCalled(String clusterId, String nameOrId) {
        return nameOrId.equals(clusterId) || nameOrId.equals(nameIn(clusterId));
    }

    /** A new id for a cluster of this name, which no other will ever have. */
    public String drawClusterId(RandomGenerator random) {
        return clusterName() + ID_SEPARATOR + HexFormat.of().toHexDigits(random.nextLong());
    }

    /** For showing only: the version stays. A member for which the function gives null keeps its address. */
    public ClusterMap withAddresses(IntFunction<@Nullable String> found) {
        return new ClusterMap(
                header,
                membersAndRemoved.stream()
                        .map(member ->
                                member.at(Objects.requireNonNullElse(found.apply(member.id()), member.address())))
                        .toList(),
                groups);
    }

    public ClusterMap withClusterId(String id) {
        return with(id, clusterVersion(), replicas());
    }

    /** For a first map. A running cluster is raised by {@link MapEdit#raise}. */
    public ClusterMap withClusterVersion(int clusterVersion) {
        return with(clusterId(), clusterVersion, replicas());
    }

    public int clusterVersion() {
        return header.clusterVersion();
    }

    /** For a first map. A running cluster is changed by {@link MapEdit#setReplicas}. */
    public ClusterMap withReplicas(int replicas) {
        return with(clusterId(), clusterVersion(), replicas);
    }

    /** How many replicas each group is to have, where there are that many nodes. */
    public int replicas() {
        return header.replicas();
    }

    /** How many they are given now. Four voters bear no more failures than three, and stop with a zone that has two. */
    public int replicasThatFit() {
        return activeMembers().size() < replicas() ? FEWEST_REPLICAS : replicas();
    }

    private ClusterMap with(String id, int clusterVersion, int replicas) {
        Header h = header;
        return new ClusterMap(
                new Header(
                        id,
                        h.version(),
                        h.rosterVersion(),
                        h.decidedAt(),
                        h.forgottenThrough(),
                        h.nextNodeId(),
                        h.planned(),
                        clusterVersion,
                        replicas),
                membersAndRemoved,
                groups);
    }

    /** Rises with every change, from 1. */
    public long version() {
        return header.version();
    }

    /** The members in rising order of id, without those that were removed. */
    public List<Member> members() {
        return membersAndRemoved.stream()
                .filter(member -> member.state() != Member.State.REMOVED)
                .toList();
    }

    /** Those that were given up for dead or removed lately, the latest first. */
    public List<Member> formerMembers() {
        return membersAndRemoved.stream()
                .filter(member -> !member.isLive())
                .sorted(Comparator.comparingLong(Member::changedAt).reversed())
                .toList();
    }

    /** A member, or one that was removed lately. */
    public @Nullable Member member(int node) {
        int at = indexOf(membersAndRemoved, Member::id, node);
        return at < 0 ? null : membersAndRemoved.get(at);
    }

    /** The member that took this address last. */
    public @Nullable Member memberAt(String address) {
        return membersAndRemoved.stream()
                .filter(member -> member.state() != Member.State.REMOVED
                        && member.address().equals(address))
                .max(Comparator.comparing(Member::isLive).thenComparingLong(Member::changedAt))
                .orElse(null);
    }

    /** Whether the node was a member once and has been removed. */
    public boolean hasRemoved(int node) {
        Member member = member(node);
        return member == null ? hasForgotten(node) : member.state() == Member.State.REMOVED;
    }

    /** Whether the node was removed long ago. */
    public boolean hasForgotten(int node) {
        return node < header.nextNodeId() && member(node) == null;
    }

    /** Where the node listens, or null if it is unknown or was removed long ago. */
    public @Nullable String addressOf(int node) {
        Member member = member(node);
        return member == null ? null : member.address();
    }

    /** The active members that have not been set aside. */
    public List<Member> membersInService() {
        return activeMembers().stream()
                .filter(member -> member.aside() == Member.Aside.NO)
                .toList();
    }

    /**
     * The addresses that clients are told of. The cluster can outlive the members in service if they are no majority, so
     * the directory's replicas are then listed too.
     */
    public List<Member> servingMembers() {
        List<Member> active = activeMembers();
        List<Integer> reserve = active.isEmpty() || 2 * membersInService().size() > active.size()
                ? List.of()
                : groups.getLast().target();
        return active.stream()
                .filter(member -> member.aside() == Member.Aside.NO || reserve.contains(member.id()))
                .toList();
    }

    public List<String> servingAddresses() {
        return servingMembers().stream().map(Member::address).toList();
    }

    public Member.Aside asideOf(int node) {
        Member member = member(node);
        return member == null || !member.isLive() ? Member.Aside.NO : member.aside();
    }

    public boolean isAside(int node) {
        return asideOf(node) != Member.Aside.NO;
    }

    public List<String> describeAside() {
        return membersAndRemoved.stream()
                .filter(member -> isAside(member.id()))
                .map(member -> "node " + member.id() + " at " + member.address() + " " + member.aside().description)
                .toList();
    }

    public @Nullable GroupPlacement group(int id) {
        int at = indexOf(groups, GroupPlacement::id, id);
        return at < 0 ? null : groups.get(at);
    }

    /** The group whose range holds the slot. */
    public GroupPlacement groupOwning(int slot) {
        int at = indexOf(groups, GroupPlacement::id, slot);
        return groups.get(at < 0 ? -at - 2 : at);
    }

    /** Whether the groups that own two slots are on the same nodes, so that failures of nodes stop both or neither. */
    public boolean shareReplicas(int slot, int otherSlot) {
        GroupPlacement one = groupOwning(slot);
        GroupPlacement other = groupOwning(otherSlot);
        return one.id() == other.id()
                || (!one.moving() && !other.moving() && GroupPlacement.sameNodes(one.target(), other.target()));
    }

    /** Every group's id in rising order, the directory's last. */
    public int[] groupIds() {
        return groups.stream().mapToInt(GroupPlacement::id).toArray();
    }

    /** The nodes that hold the group or are meant to, the preferred primary first; empty for an unknown group. */
    public List<Integer> nodesOf(int group) {
        GroupPlacement found = group(group);
        return found == null ? List.of() : found.nodes();
    }

    /** Whether no planning, move, split or removal is still to come. */
    public boolean isSettled() {
        return header.planned()
                && groups.stream().allMatch(GroupPlacement::isSettled)
                && membersAndRemoved.stream().noneMatch(member -> member.state() == Member.State.DRAINING);
    }

    public byte[] encode() {
        return changesSince(0);
    }

    /** Throws {@link MalformedException} for bytes that {@link #encode} did not make. */
    public static ClusterMap decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Header header = readHeader(in);
        if (in.varint() != 0) {
            throw new MalformedException("expected a whole cluster map, not changes to one");
        }
        return new ClusterMap(header, List.of(), List.of()).withEntries(header, in);
    }

    public List<Member> activeMembers() {
        return membersAndRemoved.stream()
                .filter(member -> member.state() == Member.State.ACTIVE)
                .toList();
    }

    public boolean isIn(int node, Member.State state) {
        Member member = member(node);
        return member != null && member.state() == state;
    }

    public List<GroupPlacement> dataGroups() {
        return groups.subList(0, groups.size() - 1);
    }

    /** What a holder of that version lacks: everything, if it may list a member that has since been forgotten. */
    public byte[] changesSince(long version) {
        long since = version < header.forgottenThrough() ? 0 : version;
        int format = clusterVersion() == Versions.VERSION_6 ? FORMAT_UP_TO_VERSION_6 : clusterVersion();
        ByteWriter out = new ByteWriter().u8(replicas() == MOST_REPLICAS ? format | HAS_MOST_REPLICAS : format);
        out.text(header.clusterId()).varint(header.version());
        out.varint(header.rosterVersion()).varint(header.decidedAt()).varint(header.forgottenThrough());
        out.varint(header.nextNodeId()).bool(header.planned()).varint(since);
        out.list(
                membersAndRemoved.stream()
                        .filter(each -> each.changedAt() > since)
                        .toList(),
                each -> each.write(out));
        out.list(groups.stream().filter(each -> each.changedAt() > since).toList(), each -> each.write(out));
        return out.toArray();
    }

    /** The version that these changes lead to. */
    public static long versionOf(byte[] changes) {
        return readHeader(new ByteReader(changes)).version();
    }

    /** The newer map; or this one, if the changes are stale, start past this version or are another cluster's. */
    public ClusterMap withChanges(byte[] changes) {
        ByteReader in = new ByteReader(changes);
        Header newer = readHeader(in);
        long since = in.varint();
        if (!newer.clusterId().equals(clusterId()) || newer.version() <= version() || since > version()) {
            return this;
        }
        return since == 0 ? decode(changes) : withEntries(newer, in);
    }

    /**
     * The same map at a far later version, so that it replaces whole any map of a history that a force has undone.
     * Nodes that joined in such a history count as removed, and their ids are not used again.
     */
    public ClusterMap renewedAt(long version) {
        int nextNodeId = header.nextNodeId() + IDS_SKIPPED_AT_RENEWAL;
        return with(
                new Header(
                        clusterId(),
                        version,
                        version,
                        version,
                        version,
                        nextNodeId,
                        header.planned(),
                        clusterVersion(),
                        replicas()),
                List.of(),
                groups.stream().map(group -> group.replanned(version)).toList());
    }

    /** This map with entries added or replaced. Each collection is in rising order of id. */
    ClusterMap with(Header newer, Collection<Member> newMembers, Collection<GroupPlacement> newGroups) {
        List<Member> listed = merge(membersAndRemoved, newMembers, Member::id);
        listed.removeIf(
                member -> member.state() == Member.State.REMOVED && member.changedAt() <= newer.forgottenThrough());
        return new ClusterMap(newer, listed, merge(groups, newGroups, GroupPlacement::id));
    }

    private ClusterMap withEntries(Header newer, ByteReader in) {
        ClusterMap map = with(newer, in.list(Member::read), in.list(GroupPlacement::read));
        map.checkRanges();
        return map;
    }

    private void checkRanges() {
        int next = 0;
        for (GroupPlacement group : groups) {
            if (group.id() != next) {
                throw new MalformedException("the cluster map's ranges do not meet at slot " + next);
            }
            next = group.end();
        }
        if (groups.isEmpty() || !groups.getLast().isDirectory()) {
            throw new MalformedException("the cluster map has no directory");
        }
    }

    private static Header readHeader(ByteReader in) {
        int first = in.u8();
        boolean hasMostReplicas = (first & HAS_MOST_REPLICAS) != 0;
        int format = first & ~HAS_MOST_REPLICAS;
        if (first != FORMAT_UP_TO_VERSION_6 && (format < Versions.VERSION_7 || format > Versions.CURRENT)) {
            throw new MalformedException("the cluster map has format " + format + ", which this release does not read");
        }
        return new Header(
                in.text(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.natural(),
                in.bool(),
                Math.max(format, Versions.VERSION_6),
                hasMostReplicas ? MOST_REPLICAS : FEWEST_REPLICAS);
    }

    private static <T> List<T> merge(List<T> old, Collection<T> changed, ToIntFunction<T> id) {
        List<T> merged = new ArrayList<>(old);
        for (T entry : changed) {
            int at = indexOf(merged, id, id.applyAsInt(entry));
            if (at < 0) {
                merged.add(-at - 1, entry);
            } else {
                merged.set(at, entry);
            }
        }
        return merged;
    }

    /** A binary search by key, with the result of {@link Collections#binarySearch}. */
    private static <T> int indexOf(List<T> sorted, ToIntFunction<T> id, int wanted) {
        int low = 0;
        for (int high = sorted.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int found = id.applyAsInt(sorted.get(middle));
            if (found == wanted) {
                return middle;
            } else if (found < wanted) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }
}
