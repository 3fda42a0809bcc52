package io.muster.node;

import io.muster.node.env.NodeClock;
import io.muster.node.identity.ClusterVersion;
import io.muster.node.outlier.Troubles;
import io.muster.node.outlier.Uploads;
import io.muster.node.replica.GroupReplica;
import io.muster.node.route.SystemCalls;
import io.muster.node.status.CommitWaits;
import io.muster.node.status.Outages;
import io.muster.objects.core.HoldUp;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.state.api.SlowRound;
import io.muster.state.namespace.EndedRounds;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;

/** Tells the directory of each round that is among its run's slowest in the groups that this node leads. */
final class RoundReporter {
    private static final long LOOK_EVERY_MILLIS = 2 * Uploads.TELL_EVERY_MILLIS;
    private static final int MOST_NAMESPACES = 1000;

    /** By then a node that was down has said so, or has been silent for long enough. */
    private static final long WAIT_AFTER_OUTAGE_MILLIS = 3000;

    /** By then a late worker with the usual lease has renewed that, finished, or been found dead. */
    private static final long WAIT_FOR_LATE_WORKER_MILLIS = 4000;

    private final NodeClock clock;
    private final LongSupplier wallClockMillis;
    private final SystemCalls systemCalls;
    private final Troubles troubles;
    private final Uploads uploads;
    private final CommitWaits commitWaits;
    private final ClusterVersion version;
    private final Outages outages = new Outages();

    /** They wait for one look at least, by which the neighbours have told of their uploads. */
    private final Queue<Fresh> fresh = new PriorityQueue<>(Comparator.comparingLong(Fresh::dueAt));

    private final SequencedMap<Long, Queue<Long>> longestByNamespace = new LinkedHashMap<>();
    private final EndedRounds unsent = new EndedRounds();
    private boolean isSending;
    private long nextLookAt;
    private long lastLookTime;
    private Set<Integer> ledAtLastLook = Set.of();

    private record Fresh(SlowRound round, int group, long dueAt) {}

    RoundReporter(
            NodeClock clock,
            LongSupplier wallClockMillis,
            SystemCalls systemCalls,
            Troubles troubles,
            Uploads uploads,
            CommitWaits commitWaits,
            ClusterVersion version) {
        this.version = version;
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
        for (GroupReplica group : groups) {
            if (group.replica.leaderId() >= 0) {
                outages.noteServed(group.id, clock);
            }
        }
        while (!fresh.isEmpty() && fresh.element().dueAt <= now) {
            Fresh due = fresh.remove();
            if (awaitsLateWorker(due.round)) {
                fresh.add(new Fresh(due.round, due.group, nextLookAt));
            } else {
                report(due, map);
            }
        }
        takeRounds(groups, now);
        if (!isSending) {
            send(unsent.take());
        }
    }

    private boolean awaitsLateWorker(SlowRound round) {
        return version.rules().recordsOutages()
                && round.causes().holdUps().containsValue(HoldUp.LATE.word())
                && Math.abs(clock.clusterTime() - round.endedAt()) < WAIT_FOR_LATE_WORKER_MILLIS;
    }

    /** Also of the groups that this node has led since the last look, but no longer does. */
    private void takeRounds(Collection<GroupReplica> groups, long now) {
        Set<Integer> led = new HashSet<>();
        for (GroupReplica group : groups) {
            if (group.isPrimary()) {
                led.add(group.id);
            }
            boolean hasLed = group.isPrimary() || ledAtLastLook.contains(group.id) || group.ledSince() >= lastLookTime;
            if (hasLed && group.hasState() && !group.isBusy()) {
                group.state().view().takeSlowRounds().forEach(round -> consider(round, group, now));
            }
        }
        ledAtLastLook = led;
        lastLookTime = clock.clusterTime();
    }

    private void consider(SlowRound round, GroupReplica group, long now) {
        boolean hadOutage = round.causes().outageMillis() >= SlowRound.LATE_COMMIT_MILLIS;
        // Only the primary of that time knew in which round the workers met the outage.
        boolean isHearsay = hadOutage && round.endedAt() < group.ledSince();
        if (round.namespace() != CallHeader.DEFAULT_NAMESPACE && !isHearsay && isAmongSlowest(round)) {
            fresh.add(new Fresh(round, group.id, now + (hadOutage ? WAIT_AFTER_OUTAGE_MILLIS : LOOK_EVERY_MILLIS)));
        }
    }

    private void report(Fresh ended, ClusterMap map) {
        SlowRound round = ended.round;
        long unixMillis = wallClockMillis.getAsLong() - (clock.clusterTime() - round.endedAt());
        long beganAt = round.beganAt();
        long lastCameAt = round.endedAt() - round.commitMillis();
        long outage = outageOf(round, ended.group, map);
        long committing = Math.max(outage, commitWaits.longestBetween(beganAt, lastCameAt));
        long uploading =
                Math.min(uploads.millisBetween(beganAt, lastCameAt), Math.max(0, lastCameAt - beganAt - committing));
        SlowRound reported = round.reported(
                unixMillis, committing, uploading, outage, troubles.between(beganAt, round.endedAt(), map));
        unsent.add(version.rules().recordsOutages() ? reported : reported.with(SlowRound.Causes.NONE));
    }

    /** The group's clock alone would say too much, since a quiet group's also loses the time from its last entry to the outage. */
    private long outageOf(SlowRound round, int group, ClusterMap map) {
        List<Integer> voters = map.nodesOf(group);
        long down = voters.stream()
                .filter(node -> troubles.wasDown(node, round.beganAt(), round.endedAt()))
                .count();
        // If this node was away alone, the others served the group meanwhile. Under version 6 they do not say.
        boolean countsAbsence = 2 * down > voters.size() || !version.isAtLeast(Versions.VERSION_7);
        return Math.min(
                round.causes().outageMillis(),
                outages.millisBetween(group, round.beganAt(), round.endedAt(), countsAbsence));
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
