package io.muster.placement.map;

import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rules by which a map becomes the next version. Calls from nodes may be repeated or come late, so each rule
 * ignores a request that was based on something which has since changed.
 */
public final class MapEdit {
    private static final int REMOVED_MEMBERS_LISTED = 256;

    private final ClusterMap base;
    private final long version;
    private final NavigableMap<Integer, Member> members = new TreeMap<>();
    private final NavigableMap<Integer, GroupPlacement> groups = new TreeMap<>();
    private int nextNodeId;
    private boolean planned;
    private boolean decided;
    private int clusterVersion;
    private int replicas;

    public MapEdit(ClusterMap base) {
        this.base = base;
        version = base.version() + 1;
        nextNodeId = base.header().nextNodeId();
        planned = base.header().planned();
        clusterVersion = base.clusterVersion();
        replicas = base.replicas();
    }

    /** The next version, or the same map if nothing changed. */
    public ClusterMap result() {
        boolean isSameRoster = members.isEmpty() && replicas == base.replicas();
        if (isSameRoster && groups.isEmpty() && !decided && clusterVersion == base.clusterVersion()) {
            return base;
        }
        ClusterMap.Header old = base.header();
        ClusterMap.Header header = new ClusterMap.Header(
                old.clusterId(),
                version,
                isSameRoster ? old.rosterVersion() : version,
                decided ? version : old.decidedAt(),
                members.isEmpty() ? old.forgottenThrough() : forgettable(),
                nextNodeId,
                planned,
                clusterVersion,
                replicas);
        return base.with(header, members.values(), groups.values());
    }

    /** Every member of that roster has been seen to be pinned to the version. */
    public void raise(int toVersion, long roster) {
        if (toVersion > clusterVersion
                && toVersion <= Versions.CURRENT
                && roster == base.header().rosterVersion()) {
            clusterVersion = toVersion;
        }
    }

    /** It counts as a change of the roster, which voids the plans and the checks of drains that were made for the old count. */
    public void setReplicas(int count) {
        int active = base.activeMembers().size();
        if (count != ClusterMap.FEWEST_REPLICAS && count != ClusterMap.MOST_REPLICAS) {
            throw new Refusal(Status.BAD_ARGUMENT, "a group can have 3 or 5 replicas, not " + count);
        } else if (base.clusterVersion() < Versions.VERSION_7) {
            throw new Refusal(
                    Status.FAILED,
                    "a change of the count of replicas needs version 7, and the cluster is at version 6: run release"
                            + " 0.7.0 on every node, and then `muster upgrade finish`");
        } else if (count > replicas && active < count) {
            throw new Refusal(
                    Status.FAILED, "there are " + active + " active nodes for " + count + " replicas; add nodes first");
        }
        planned &= count == replicas;
        replicas = count;
    }

    /** Returns the node's id. */
    public int join(Member details) {
        Member known = base.memberAt(details.address());
        if (known != null) {
            return known.id();
        }
        if (nextNodeId > Member.MAX_ID) {
            throw new Refusal(Status.FAILED, "this cluster has used up its node ids");
        }
        put(details.as(nextNodeId, Member.State.ACTIVE, version));
        planned = false;
        return nextNodeId++;
    }

    /** A member says that it is alive and where. Its {@code changedAt} names the entry that it wants replaced. */
    public void announce(Member details) {
        Member known = base.member(details.id());
        if (known == null || known.state() == Member.State.REMOVED || known.changedAt() != details.changedAt()) {
            return;
        }
        put(details.as(known.id(), known.isLive() ? known.state() : Member.State.ACTIVE, version));
        planned &= known.isLive()
                && known.zone().equals(details.zone())
                && known.machine().equals(details.machine());
    }

    /** A peer has seen a replica of this member outvoted, while its entry was that of {@code changedAt}. */
    public void noteOutvoted(int node, long changedAt) {
        Member known = base.member(node);
        if (known != null && known.state() != Member.State.REMOVED && known.changedAt() == changedAt) {
            put(known.keepingOutvotedCopy(true).as(node, known.state(), version));
        }
    }

    public void drain(Member member) {
        if (member.state() == Member.State.DRAINING) {
            return;
        }
        long others = base.activeMembers().stream()
                .filter(other -> other.id() != member.id())
                .count();
        if (others < replicas) {
            throw new Refusal(
                    Status.FAILED,
                    "without " + member.address() + " there would be " + others + " active nodes for "
                            + replicas + " replicas; add a node first"
                            + (replicas == ClusterMap.MOST_REPLICAS ? ", or run `muster replicas 3`" : ""));
        }
        setState(member, Member.State.DRAINING);
    }

    public void cancelDrain(Member member) {
        if (member.state() == Member.State.DRAINING) {
            setState(member, Member.State.ACTIVE);
        }
    }

    public void cordon(Member member) {
        if (member.aside() == Member.Aside.CORDONED) {
            return;
        }
        for (GroupPlacement group : base.groups()) {
            if (group.target().stream().allMatch(node -> node == member.id() || base.isAside(node))) {
                throw new Refusal(
                        Status.FAILED,
                        "without " + member.address() + ", no node would be left to lead group " + group.id());
            }
        }
        put(member.setAside(Member.Aside.CORDONED, 0, version));
    }

    public void cancelCordon(Member member) {
        if (member.aside() == Member.Aside.CORDONED) {
            put(member.setAside(Member.Aside.NO, 0, version));
        }
    }

    /** A member has found itself slow by so much, or sound again, while its entry was that of {@code changedAt}. */
    public void standAside(int node, long changedAt, Member.Aside verdict, int lagMillis) {
        Member known = base.member(node);
        if (known == null || known.changedAt() != changedAt || !known.judgesItself()) {
            return;
        }
        if (known.aside() == Member.Aside.NO) {
            PlacesAside places = new PlacesAside(base);
            if (!verdict.isSlow() || !places.admit(node, lagMillis)) {
                return;
            }
            places.displacedBy(node).forEach(holder -> put(holder.setAside(Member.Aside.NO, 0, version)));
        }
        put(known.setAside(verdict, verdict.isSlow() ? Math.max(0, lagMillis) : 0, version));
    }

    public void giveUp(Member member) {
        setState(member, Member.State.DEAD);
    }

    /** A primary tells where its group's range ends, and which plan it has reached, if any. */
    public void report(int id, int end, long reachedPlan) {
        GroupPlacement group = group(id);
        if (id < end && end < group.end()) {
            put(group.part(id, end, version));
            put(group.part(end, group.end(), version));
            planned = false;
        }
        if (group.moving()
                && reachedPlan == group.planVersion()
                && end == group(id).end()) {
            put(group(id).arrived(version));
            // A repair that went to any node with room has put the group's growth off.
            planned &=
                    replicas == ClusterMap.FEWEST_REPLICAS || group.intended().size() == base.replicasThatFit();
        }
    }

    /** Follows orders made from the map of version {@code basis}, unless members changed or others were followed since. */
    public void follow(long basis, List<Directive> orders) {
        if (basis >= base.header().decidedAt() && basis >= base.header().rosterVersion()) {
            decided = true;
            orders.forEach(order -> follow(order, basis));
        }
    }

    private void follow(Directive order, long basis) {
        int subject = order.subject();
        switch (order.kind()) {
            case INTEND -> {
                GroupPlacement group = group(subject).intending(order.values(), version);
                put(group.moving() && !group.target().equals(group.intended()) ? group.started(version) : group);
            }
            case START -> put(group(subject).started(version));
            case SPLIT -> {
                if (group(subject).changedAt() <= basis) {
                    put(group(subject).splittingAt(order.values().getFirst(), version));
                }
            }
            case KEEP_WHOLE -> put(group(subject).splittingAt(GroupPlacement.NONE, version));
            case LEAD -> put(group(subject).ledBy(order.values().getFirst(), version));
            case GIVE_UP -> giveUp(member(subject));
            case REMOVE -> put(member(subject).as(subject, Member.State.REMOVED, version));
            case PLANNED -> planned = base.groups().size() == subject;
        }
    }

    private void setState(Member member, Member.State state) {
        put(member.as(member.id(), state, version));
        planned = false;
    }

    private long forgettable() {
        return base.membersAndRemoved().stream()
                .filter(member -> member.state() == Member.State.REMOVED)
                .map(Member::changedAt)
                .sorted(Comparator.reverseOrder())
                .skip(REMOVED_MEMBERS_LISTED)
                .findFirst()
                .orElse(base.header().forgottenThrough());
    }

    private Member member(int id) {
        Member member = base.member(id);
        if (member == null) {
            throw new Refusal(Status.BAD_ARGUMENT, "there is no node " + id);
        }
        return member;
    }

    private GroupPlacement group(int id) {
        GroupPlacement group = groups.containsKey(id) ? groups.get(id) : base.group(id);
        if (group == null) {
            throw new Refusal(Status.BAD_ARGUMENT, "there is no group " + id);
        }
        return group;
    }

    private void put(Member member) {
        members.put(member.id(), member);
    }

    private void put(GroupPlacement group) {
        groups.put(group.id(), group);
    }
}
