package io.muster.cli;

import io.muster.client.Muster;
import io.muster.placement.ClusterHealth;
import io.muster.placement.Member;
import io.muster.protocol.Operation;
import java.util.List;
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
    @Parameters(paramLabel = "GROUP", description = "Stuck groups, as `status` shows them.")
    private List<Integer> groups = List.of();

    @Option(names = "--all", description = "Every stuck group.")
    private boolean all;

    @Option(names = "--accept-data-loss", description = "Says that you accept the risk. Required.")
    private boolean accepted;

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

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
        List<Integer> stuck = view.health().stuckGroups().stream()
                .map(ClusterHealth.StuckGroup::group)
                .toList();
        if (stuck.isEmpty() || !stuck.containsAll(groups)) {
            throw CommandFailure.refused("only a stuck group can be forced, and the stuck groups are " + stuck);
        }
        List<Integer> unmoved = (all ? stuck : groups)
                .stream().filter(group -> !force(group, view, survey)).toList();
        if (!unmoved.isEmpty()) {
            throw CommandFailure.refused(
                    "no running replica of " + unmoved + " is waiting to recover; see `muster status`");
        }
    }

    private static boolean force(int group, ClusterView view, Survey survey) {
        List<Integer> voters = view.health().votersOf(group);
        boolean forced = false;
        for (Member member : view.map().members()) {
            if (voters.contains(member.id()) && view.statuses().containsKey(member.id())) {
                try (Muster node = survey.clientOf(member.address())) {
                    if (Boolean.TRUE.equals(node.call(Operation.NODE_TYPE, "self", "force-recovery", group))) {
                        System.out.println("Forced the recovery of group " + group + " on " + member.address() + ".");
                        forced = true;
                    }
                }
            }
        }
        return forced;
    }
}
