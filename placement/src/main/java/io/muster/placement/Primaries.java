package io.muster.placement;

import io.muster.placement.directory.Directory;
import io.muster.placement.directory.RepeatedCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.GroupPlacement;
import io.muster.placement.map.LocalNode;
import io.muster.placement.map.ReplicaReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Steers the groups that this node is primary of towards the map, and tells the directory when one gets there. */
final class Primaries {
    private static final Logger LOG = LoggerFactory.getLogger(Primaries.class);

    /** Outlasts the dials and retransmissions that other nodes began while the preferred node was cut off. */
    private static final long CALM_MILLIS = 2_000;

    private static final long MAX_CALM_MILLIS = 32_000;
    private static final long REPORT_AGAIN_MILLIS = 500;

    /** For the room that the last moves have freed to be offered. */
    private static final long ROOM_PATIENCE_MILLIS = 3_000;

    /** What is remembered of a group from one look to the next. */
    private static final class Progress {
        long term;
        long reachedPlan;
        long preferredReadySince = Long.MAX_VALUE;
        long calmMillis = CALM_MILLIS;
        long handedOverAt;
        long shortOfRoomSince = Long.MAX_VALUE;
    }

    private final LocalNode node;
    private final RepeatedCall reporting;
    private final RepeatedCall declining;
    private final Map<Integer, Progress> progress = new HashMap<>();
    private List<Long> lastReport = List.of();
    private long reportedAt;

    Primaries(LocalNode node) {
        this.node = node;
        reporting = new RepeatedCall(node, SystemTypes.CLUSTER);
        declining = new RepeatedCall(node, SystemTypes.CLUSTER);
    }

    void steer(ClusterMap map, List<ReplicaReport> replicas, long now) {
        progress.keySet().retainAll(replicas.stream().map(ReplicaReport::group).collect(Collectors.toSet()));
        List<Long> report = new ArrayList<>();
        // A split or a hand-over holds up the group's callers briefly, so there is one at most for each look.
        boolean disturbed = false;
        for (ReplicaReport replica : replicas) {
            GroupPlacement group = map.group(replica.group());
            if (group == null || replica.primary() != node.id() || replica.end() < 0) {
                continue;
            }
            Progress seen = progress.computeIfAbsent(group.id(), _ -> new Progress());
            if (seen.term != replica.term()) {
                seen.term = replica.term();
                seen.reachedPlan = 0;
                seen.preferredReadySince = Long.MAX_VALUE;
            }
            // Arrival counts at the second look, by when a primary whose followers keep up has committed the last step.
            boolean there = group.isReachedBy(replica);
            boolean arrived = group.moving() && there && seen.reachedPlan == group.planVersion();
            seen.reachedPlan =
                    there && 2 * replica.lagging().size() < replica.voters().size() ? group.planVersion() : 0;
            if (arrived || replica.end() < group.end()) {
                report.addAll(List.of((long) group.id(), (long) replica.end(), arrived ? group.planVersion() : 0));
            }
            if (!there) {
                node.moveTo(group.id(), group.planVersion(), group.target());
            } else if (!disturbed) {
                disturbed = split(map, group, replica, seen, now) || handOver(group, replica, seen, now);
            }
        }
        if (!report.isEmpty()
                && reporting.isFree()
                && (!report.equals(lastReport) || now - reportedAt >= REPORT_AGAIN_MILLIS)) {
            lastReport = report;
            reportedAt = now;
            reporting.write(Directory.REPORT, report, _ -> {});
        }
    }

    private boolean split(ClusterMap map, GroupPlacement group, ReplicaReport replica, Progress seen, long now) {
        // A range is wider than in the map if version 0.1.0 forced the group back to before a split.
        int slot = replica.end() > group.end() ? group.end() : group.splitAt();
        boolean due = slot != GroupPlacement.NONE && slot < replica.end();
        if (due && slot == group.splitAt() && node.lacksRoomToSplit(group.id())) {
            awaitRoom(map, group, seen, now);
            return false;
        }
        seen.shortOfRoomSince = Long.MAX_VALUE;
        if (due) {
            node.split(group.id(), slot);
        }
        return due;
    }

    /** Moves may make room for the split. If none is left to make, the group stays as it is until the next plan. */
    private void awaitRoom(ClusterMap map, GroupPlacement group, Progress seen, long now) {
        boolean movesAreDone = map.header().planned() && map.groups().stream().allMatch(GroupPlacement::isInPlace);
        seen.shortOfRoomSince = movesAreDone ? Math.min(seen.shortOfRoomSince, now) : Long.MAX_VALUE;
        if (now - seen.shortOfRoomSince >= ROOM_PATIENCE_MILLIS && declining.isFree()) {
            LOG.warn("group {} is not split, since its nodes lack the memory for that", group.id());
            byte[] order = Directive.encode(List.of(Directive.of(Directive.Kind.KEEP_WHOLE, group.id())));
            declining.write(Directory.DECIDE, List.of(map.version(), order), _ -> {});
        }
    }

    /** Waits twice as long each time the group comes back soon, so that a sick node is not handed it for ever. */
    private boolean handOver(GroupPlacement group, ReplicaReport replica, Progress seen, long now) {
        int preferred = group.preferredPrimary();
        if (preferred == node.id() || replica.lagging().contains(preferred)) {
            seen.preferredReadySince = Long.MAX_VALUE;
            return false;
        }
        seen.preferredReadySince = Math.min(seen.preferredReadySince, now);
        if (seen.preferredReadySince - seen.handedOverAt > 4 * seen.calmMillis) {
            seen.calmMillis = CALM_MILLIS;
        }
        if (now - seen.preferredReadySince < seen.calmMillis || !node.handOver(group.id(), preferred)) {
            return false;
        }
        seen.handedOverAt = now;
        seen.calmMillis = Math.min(2 * seen.calmMillis, MAX_CALM_MILLIS);
        seen.preferredReadySince = Long.MAX_VALUE;
        return true;
    }
}
