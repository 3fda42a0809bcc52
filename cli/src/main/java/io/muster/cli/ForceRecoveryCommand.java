package io.muster.cli;

import io.muster.client.Muster;
import io.muster.placement.ClusterHealth;
import io.muster.protocol.Operation;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "force-recovery",
        description = {
            "Lets a stuck group go on with what its running replicas hold, without the word of those that are gone.",
            "Acknowledged calls may be lost, and may run again. Use it only when `status` names it, and the missing "
                    + "nodes or disks cannot be brought back."
        })
final class ForceRecoveryCommand implements Runnable {
    private static final Duration FOLLOW_FOR = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** A group that has just got a primary may be about to commit a split, whose child is stuck in turn. */
    private static final int CALM_SURVEYS = 2;

    @Parameters(paramLabel = "GROUP", description = "Stuck groups, as `status` shows them.")
    private List<Integer> groups = List.of();

    @Option(names = "--all", description = "Every stuck group.")
    private boolean all;

    @Option(names = "--accept-data-loss", description = "Says that you accept the risk. Required.")
    private boolean accepted;

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    private final Set<Integer> runningNodes = new HashSet<>();
    private final Set<Integer> forced = new HashSet<>();
    private final Set<String> printed = new HashSet<>();
    private IntPredicate isChosen = _ -> true;
    private List<Integer> stuck = List.of();
    private int calmSurveys;

    @Override
    public void run() {
        if (all != groups.isEmpty()) {
            throw CommandFailure.wrongUsage("name the groups, or give --all");
        }
        if (!accepted) {
            throw CommandFailure.wrongUsage("this may lose acknowledged calls: add --accept-data-loss to go ahead");
        }
        Survey survey = options.survey();
        ClusterView view = survey.take();
        stuck = stuckIn(view);
        if (stuck.isEmpty() || !stuck.containsAll(groups)) {
            throw CommandFailure.refused("only a stuck group can be forced, and the stuck groups are " + stuck);
        }
        if (!all) { // A group that was about to split comes back in two parts.
            isChosen = group -> groups.contains(group)
                    || groups.contains(view.map().groupOwning(group).id());
        }
        forceStuckGroups(view, survey);
        if (forced.isEmpty() || !Patience.await(FOLLOW_FOR, PAUSE, () -> followUp(survey))) {
            reportStillStuck();
        }
    }

    /**
     * Forces the replicas that have restarted, or did not exist a moment ago. A survey that misses a running node is not
     * acted on, or that node would lose its data for being slow.
     */
    private boolean followUp(Survey survey) {
        survey.tryTake()
                .filter(view -> view.statuses().keySet().containsAll(runningNodes))
                .ifPresent(view -> forceStuckGroups(view, survey));
        return calmSurveys == CALM_SURVEYS;
    }

    private void forceStuckGroups(ClusterView view, Survey survey) {
        ClusterHealth health = view.health();
        stuck = stuckIn(view).stream().filter(isChosen::test).toList();
        calmSurveys = stuck.isEmpty() ? calmSurveys + 1 : 0;
        runningNodes.addAll(view.statuses().keySet());
        for (int group : stuck) {
            List<Integer> holders = health.holdersOf(group);
            view.addressesOf(health.nodesToForce(group)).forEach(address -> force(group, holders, address, survey));
        }
    }

    private void force(int group, List<Integer> holders, String address, Survey survey) {
        try (Muster node = survey.clientOf(address)) {
            long now = Instant.now().getEpochSecond();
            Object done = node.call(Operation.NODE_TYPE, "self", "force-recovery", group, holders, now);
            String line = "Forced the recovery of group " + group + " on " + address + ".";
            if (Boolean.TRUE.equals(done) && printed.add(line)) {
                forced.add(group);
                System.out.println(line);
            }
        }
    }

    private void reportStillStuck() {
        List<Integer> unmoved =
                stuck.stream().filter(group -> !forced.contains(group)).toList();
        if (!unmoved.isEmpty()) {
            throw CommandFailure.refused(
                    "groups " + unmoved + " cannot be forced as things are; `muster status` says what they need");
        } else if (!stuck.isEmpty()) {
            System.out.println("Groups " + stuck + " do not serve yet; see `muster status`.");
        }
    }

    private static List<Integer> stuckIn(ClusterView view) {
        return view.health().stuckGroups().stream()
                .map(ClusterHealth.StuckGroup::group)
                .toList();
    }
}
