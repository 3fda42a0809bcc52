package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.client.Muster;
import io.muster.placement.directory.Joining;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description = {
            "Moves a node's replicas to the others and removes it from the cluster, after which it exits.",
            "Refuses if that would be unsafe. The drain goes on if this command is interrupted."
        })
public final class DrainCommand implements Runnable {
    private static final Duration POLL = Duration.ofMillis(500);

    @Parameters(paramLabel = "NODE", description = "The node's address or id, as `status` shows them. It may be down.")
    private String node = "";

    @Option(names = "--cancel", description = "Keeps a node that is being drained.")
    private boolean cancel;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for the end. Default: 1h.")
    private Duration wait = Duration.ofHours(1);

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    private long lastReported = -1;

    @Override
    public void run() {
        ClusterView view = options.survey().take();
        Member member = view.member(node);
        if (cancel) {
            tellDirectory("cancel-drain", member);
            System.out.println(member.address() + " stays in the cluster.");
            return;
        }
        String danger = view.whyUnsafeToDrain(member.id());
        if (danger != null) {
            throw CommandFailure.refused("it is not safe to drain " + member.address() + ": " + danger);
        }
        long begun = tellDirectory("drain", member).version();
        Survey survey = options.surveyFrom(view);
        ClusterMap end = Polling.find(
                        wait,
                        POLL,
                        () -> survey.tryTake()
                                .map(ClusterView::map)
                                .filter(map -> map.version() >= begun && hasEnded(member, map)))
                .orElseThrow(
                        () -> CommandFailure.noAnswer(member.address() + " is still draining; see `muster status`"));
        if (!end.hasRemoved(member.id())) {
            throw CommandFailure.refused("the drain was cancelled, so " + member.address() + " stays in the cluster");
        }
        System.out.println(member.address() + " was drained and removed.");
    }

    /** Returns a map that is no older than the change. */
    private ClusterMap tellDirectory(String method, Member member) {
        try (Muster muster = options.client().build()) {
            muster.call(SystemTypes.CLUSTER, Joining.NAME, method, member.id());
            return ClusterMap.decode(
                    (byte[]) Objects.requireNonNull(muster.read(SystemTypes.CLUSTER, Joining.NAME, "map")));
        }
    }

    private boolean hasEnded(Member member, ClusterMap map) {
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
