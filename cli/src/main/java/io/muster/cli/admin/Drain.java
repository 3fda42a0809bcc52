package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.placement.directory.Joining;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One member's drain, as a client of the directory begins and follows it. */
final class Drain {
    /** Each try that fails has lost to another change, as when many nodes are drained side by side. */
    private static final int MOST_TRIES = 1000;

    /** An obstacle that outlasts this is no election or pause. */
    static final Duration PATIENCE = Duration.ofSeconds(15);

    static final Duration POLL = Duration.ofMillis(500);

    private final Member member;
    private final Supplier<Muster.Builder> clients;
    private final UnaryOperator<ClusterView> lookAgain;
    private long lastReported = -1;

    Drain(Member member, Supplier<Muster.Builder> clients, UnaryOperator<ClusterView> lookAgain) {
        this.member = member;
        this.clients = clients;
        this.lookAgain = lookAgain;
    }

    void cancel() {
        tellDirectory("cancel-drain", member.id());
    }

    /** The check counts on the other members' staying, so the directory refuses if they have changed since the survey. */
    ClusterMap begin(ClusterView first) {
        ClusterView view = first;
        for (int triesLeft = MOST_TRIES; ; view = lookAgain.apply(view)) {
            view = afterAnyElection(view);
            String danger = view.whyUnsafeToDrain(view.member(String.valueOf(member.id())));
            if (danger != null) {
                throw CommandFailure.refused("it is not safe to drain " + member.address() + ": " + danger);
            }
            try {
                return tellDirectory("drain", member.id(), view.map().header().rosterVersion());
            } catch (DidNotHappenException e) {
                if (e.status() != Status.ABORTED || --triesLeft == 0) {
                    throw e;
                }
            }
        }
    }

    /** One survey may catch a group between two primaries, or a node in a pause. */
    private ClusterView afterAnyElection(ClusterView first) {
        long others = first.map().activeMembers().stream()
                .filter(other -> other.id() != member.id())
                .count();
        if (others < first.map().replicas() || isSteady(first)) {
            return first;
        }
        return Polling.find(
                        PATIENCE,
                        POLL,
                        () -> Optional.of(lookAgain.apply(first)).filter(this::isSteady))
                .orElse(first);
    }

    private boolean isSteady(ClusterView view) {
        return view.health().whyUnsafeToDrain(member.id()) == null;
    }

    /** Returns a map that is no older than the change. */
    private ClusterMap tellDirectory(String method, Object... arguments) {
        return tellDirectory(clients.get(), method, arguments);
    }

    static ClusterMap tellDirectory(Muster.Builder client, String method, Object... arguments) {
        try (Muster muster = client.build()) {
            muster.call(SystemTypes.CLUSTER, Joining.NAME, method, arguments);
            return ClusterMap.decode(
                    (byte[]) Objects.requireNonNull(muster.read(SystemTypes.CLUSTER, Joining.NAME, "map")));
        }
    }

    void requireAbleToGoOn(ClusterView view) {
        String danger = view.health().whyUnsafeToDrain(member.id());
        String obstacle = danger != null ? danger : view.whyNoneCanLeave(member.id());
        if (obstacle != null) {
            throw CommandFailure.refused(obstacle);
        }
    }

    boolean hasRemoved(ClusterMap map) {
        return map.hasRemoved(member.id());
    }

    /** Also prints any progress. */
    boolean hasEnded(ClusterMap map) {
        long left = map.groups().stream()
                .filter(group -> group.nodes().contains(member.id()))
                .count();
        if (left != lastReported) {
            System.err.println("Draining " + member.address() + ": " + left + " replicas left");
            lastReported = left;
        }
        Member now = map.member(member.id());
        return now == null || now.state() != Member.State.DRAINING;
    }
}
