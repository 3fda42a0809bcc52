package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.placement.directory.Directory;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.Versions;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replicas",
        description = {
            "Gives every group 3 or 5 replicas, while the cluster runs. With 5, any two nodes may fail at once.",
            "Refuses if that would be unsafe. The change goes on if this command is interrupted."
        })
public final class ReplicasCommand implements Runnable {
    @Parameters(paramLabel = "COUNT", description = "3 or 5.")
    private int count;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for the end. Default: 1h.")
    private Duration wait = Duration.ofHours(1);

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    private long lastReported = -1;

    @Override
    public void run() {
        CommandFailure.requireUsage(
                count == ClusterMap.FEWEST_REPLICAS || count == ClusterMap.MOST_REPLICAS,
                "a group can have 3 or 5 replicas, not " + count);
        ClusterView view = options.survey().take();
        Survey survey = options.surveyFrom(view);
        long begun = (view.map().replicas() == count ? view.map() : begin(view, survey)).version();
        ClusterMap end = Polling.find(
                        wait,
                        Drain.POLL,
                        () -> survey.tryTake()
                                .map(ClusterView::map)
                                .filter(map -> map.version() >= begun && hasEnded(map)))
                .orElseThrow(() -> CommandFailure.noAnswer(
                        "the groups are still changing to " + count + " replicas; see `muster status`"));
        if (end.replicasThatFit() < count) {
            throw CommandFailure.refused("only " + end.activeMembers().size() + " nodes are left, so groups keep "
                    + end.replicasThatFit() + " replicas until there are " + count + "; add nodes");
        }
        System.out.println("Every group has " + count + " replicas"
                + (end.activeMembers().size() < count ? ", once there are that many nodes." : "."));
    }

    private ClusterMap begin(ClusterView first, Survey survey) {
        if (first.map().clusterVersion() < Versions.VERSION_7) {
            throw CommandFailure.refused(Versions.needsRaise("`muster replicas " + count + "`"));
        }
        ClusterView view = afterAnyElection(first, survey);
        String danger = view.whyUnsafeToHave(count);
        if (danger != null) {
            throw CommandFailure.refused("it is not safe to change to " + count + " replicas: " + danger);
        }
        return Drain.tellDirectory(
                options.client(), Directory.REPLICAS, count, view.map().header().rosterVersion());
    }

    /** One survey may catch a group between two primaries, or a busy replica behind. */
    private ClusterView afterAnyElection(ClusterView first, Survey survey) {
        return first.map().activeMembers().size() < count || isSteady(first)
                ? first
                : Polling.find(
                                Drain.PATIENCE,
                                Drain.POLL,
                                () -> survey.tryTake().filter(this::isSteady))
                        .orElse(first);
    }

    private boolean isSteady(ClusterView view) {
        return view.health().whyUnsafeToHave(count) == null;
    }

    /** Also prints any progress. */
    private boolean hasEnded(ClusterMap map) {
        if (map.replicas() != count) {
            throw CommandFailure.refused("the count was changed to " + map.replicas() + " meanwhile");
        }
        int reachable = Math.min(map.replicasThatFit(), map.activeMembers().size());
        long left = map.groups().stream()
                .filter(group -> !group.isInPlace() || group.target().size() != reachable)
                .count();
        if (left != lastReported && left > 0) {
            System.err.println("Changing to " + count + " replicas: " + left + " groups left");
        }
        lastReported = left;
        return left == 0;
    }
}
