package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.client.Muster;
import io.muster.placement.map.ClusterHealth;
import io.muster.placement.map.Member;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trust-disk",
        description = {
            "Lets a rebooted or moved node count again when no other node can vouch for its disk.",
            "You state that the node runs on the folder that it last ran on, and not on an older copy. Then nothing is "
                    + "lost. The command refuses if a running node can show otherwise."
        })
public final class TrustDiskCommand implements Runnable {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Parameters(paramLabel = "NODE", arity = "0..1", description = "The node's address or id, as `status` shows them.")
    private @Nullable String node;

    @Option(names = "--all", description = "In place of NODE: every node whose disk `status` asks about.")
    private boolean all;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for its replicas. Default: 1m.")
    private Duration wait = Duration.ofMinutes(1);

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    @Override
    public void run() {
        CommandFailure.requireUsage(all == (node == null), "give either NODE or --all");
        Survey survey = options.survey();
        ClusterView view = surveyPatiently(survey);
        ClusterHealth health = view.health();
        List<Member> members = node == null ? namedByStatus(view) : List.of(view.member(node));
        for (Member member : members) {
            String objection = health.whyNotTrustDisk(member.id());
            if (objection != null) {
                throw refusal(member, objection + noteOnSilence(view));
            }
        }
        long[] absent = health.absentWitnesses().stream().mapToLong(id -> id).toArray();
        for (Member member : members) {
            try (Muster muster = survey.clientOf(member.address())) {
                muster.call(Operation.NODE_TYPE, "self", "trust-disk", (Object) absent);
            }
        }
        members.forEach(member -> awaitRecovery(member, health, survey));
    }

    /** A node that is only slow, or is just starting, looks dead, and its groups would then seem beyond help. */
    private ClusterView surveyPatiently(Survey survey) {
        return Polling.find(PATIENCE, POLL, () -> Optional.of(survey.take()).filter(this::isConclusive))
                .orElseGet(survey::take);
    }

    private boolean isConclusive(ClusterView view) {
        ClusterHealth health = view.health();
        if (silentIn(view).isEmpty() || health.stuckGroups().isEmpty()) {
            return true;
        } else if (node == null) {
            return !disksToTrust(view).isEmpty();
        }
        int id = view.member(node).id();
        return disksToTrust(view).contains(id) || health.hasLostItsData(id);
    }

    private static List<Integer> silentIn(ClusterView view) {
        return view.health().nodes().stream()
                .filter(summary -> !summary.answered())
                .map(summary -> summary.member().id())
                .filter(id -> !view.map().hasRemoved(id))
                .toList();
    }

    private static String noteOnSilence(ClusterView view) {
        List<String> silent = view.addressesOf(silentIn(view));
        return silent.isEmpty() ? "" : ". There is no answer from " + String.join(", ", silent);
    }

    private static Set<Integer> disksToTrust(ClusterView view) {
        return view.health().stuckGroups().stream()
                .flatMap(stuck -> stuck.disksToTrust().stream())
                .collect(Collectors.toSet());
    }

    private static List<Member> namedByStatus(ClusterView view) {
        Set<Integer> named = disksToTrust(view);
        if (named.isEmpty()) {
            throw CommandFailure.refused(
                    "no stuck group would get a majority by it" + noteOnSilence(view) + ". See `muster status`");
        }
        return view.map().members().stream()
                .filter(member -> named.contains(member.id()))
                .toList();
    }

    private void awaitRecovery(Member member, ClusterHealth before, Survey survey) {
        List<Integer> groups = before.stuckGroups().stream()
                .filter(stuck -> stuck.disksToTrust().contains(member.id()))
                .map(ClusterHealth.StuckGroup::group)
                .toList();
        if (!Polling.await(
                wait,
                POLL,
                () -> survey.tryTake()
                        .filter(now -> haveRecovered(member, groups, now))
                        .isPresent())) {
            throw CommandFailure.noAnswer(
                    member.address() + " has not yet heard from every running node that it shares a"
                            + " group with; see `muster status`, and run this again if one has stopped");
        }
        System.out.println("The disk of " + member.address() + " is trusted, and its " + groups.size()
                + " waiting replicas count again.");
    }

    /** The node still checks its disk with every running peer, and may only now learn that it is old. */
    private static boolean haveRecovered(Member member, List<Integer> groups, ClusterView view) {
        var status = view.statuses().get(member.id());
        if (status == null) {
            return false;
        }
        List<ReplicaReport> waiting = status.replicas().stream()
                .filter(replica -> groups.contains(replica.group()) && replica.recovering())
                .toList();
        if (waiting.stream().anyMatch(ReplicaReport::lost)) {
            throw refusal(member, "a peer has seen it write more than its folder holds");
        }
        return waiting.isEmpty();
    }

    private static CommandFailure refusal(Member member, String reason) {
        return CommandFailure.refused("refusing to vouch for the disk of " + member.address() + ", because " + reason
                + ". See `muster status`");
    }
}
