package io.muster.node;

import io.muster.node.env.NodeClock;
import io.muster.node.outlier.Troubles;
import io.muster.node.outlier.Uploads;
import io.muster.node.replica.GroupReplica;
import io.muster.node.route.SystemCalls;
import io.muster.node.status.CommitWaits;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.state.api.SlowRound;
import io.muster.state.namespace.EndedRounds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** Tells the directory of each round that is among its run's slowest in the groups that this node leads. */
final class RoundReporter {
    private static final long LOOK_EVERY_MILLIS = 2 * Uploads.TELL_EVERY_MILLIS;
    private static final int MOST_NAMESPACES = 1000;

    private final NodeClock clock;
    private final LongSupplier wallClockMillis;
    private final SystemCalls systemCalls;
    private final Troubles troubles;
    private final Uploads uploads;
    private final CommitWaits commitWaits;
    /** Those that wait for one look, by which the neighbours have told of their uploads. */
    private final List<SlowRound> fresh = new ArrayList<>();

    private final SequencedMap<Long, Queue<Long>> longestByNamespace = new LinkedHashMap<>();
    private final EndedRounds unsent = new EndedRounds();
    private boolean isSending;
    private long nextLookAt;

    RoundReporter(
            NodeClock clock,
            LongSupplier wallClockMillis,
            SystemCalls systemCalls,
            Troubles troubles,
            Uploads uploads,
            CommitWaits commitWaits) {
        this.clock = clock;
        this.wallClockMillis = wallClockMillis;
        this.systemCalls = systemCalls;
        this.troubles = troubles;
        this.uploads = uploads;
        this.commitWaits = commitWaits;
    }

    void tick(long now, Collection<GroupReplica> groups, ClusterMap map) {
        if (now < nextLookAt) {
            return;
        }
        nextLookAt = now + LOOK_EVERY_MILLIS;
        fresh.forEach(round -> consider(round, map));
        fresh.clear();
        for (GroupReplica group : groups) {
            if (group.isPrimary() && !group.isBusy()) {
                fresh.addAll(group.state().view().takeSlowRounds());
            }
        }
        if (!isSending) {
            send(unsent.take());
        }
    }

    private void consider(SlowRound round, ClusterMap map) {
        if (round.namespace() != CallHeader.DEFAULT_NAMESPACE && isAmongSlowest(round)) {
            long unixMillis = wallClockMillis.getAsLong() - (clock.clusterTime() - round.endedAt());
            long beganAt = round.endedAt() - round.millis();
            long lastCameAt = round.endedAt() - round.commitMillis();
            long committing = commitWaits.longestBetween(beganAt, lastCameAt);
            long uploading = Math.min(
                    uploads.millisBetween(beganAt, lastCameAt), Math.max(0, lastCameAt - beganAt - committing));
            unsent.add(
                    round.reported(unixMillis, committing, uploading, troubles.between(beganAt, round.endedAt(), map)));
        }
    }

    private boolean isAmongSlowest(SlowRound round) {
        Queue<Long> longest = longestByNamespace.computeIfAbsent(round.namespace(), _ -> new PriorityQueue<>());
        if (longestByNamespace.size() > MOST_NAMESPACES) {
            longestByNamespace.pollFirstEntry();
        }
        longest.add(round.millis());
        return longest.size() <= SlowRound.KEPT || longest.remove() < round.millis();
    }

    private void send(List<SlowRound> rounds) {
        if (!rounds.isEmpty()) {
            isSending = true;
            systemCalls.call(
                    SystemTypes.NAMESPACES,
                    SystemTypes.objectOf(SystemTypes.NAMESPACES),
                    SystemTypes.NOTE_ROUNDS,
                    List.of(SlowRound.encode(rounds)),
                    true,
                    result -> {
                        isSending = false;
                        if (Status.of(result[0]) == Status.NOT_SENT) {
                            rounds.forEach(unsent::add);
                        }
                    });
        }
    }
}
