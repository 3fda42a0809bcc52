package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.placement.directory.Joining;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Status;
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

    /** Each try that fails has lost to another change, as when many nodes are drained side by side. */
    private static final int MOST_TRIES = 1000;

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
            tellDirectory("cancel-drain", member.id());
            System.out.println(member.address() + " stays in the cluster.");
            return;
        }
        long begun = begin(member, view).version();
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

    /** The check counts on the other members' staying, so the directory refuses if they have changed since the survey. */
    private ClusterMap begin(Member member, ClusterView first) {
        ClusterView view = first;
        for (int triesLeft = MOST_TRIES; ; view = options.surveyFrom(view).take()) {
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

    /** Returns a map that is no older than the change. */
    private ClusterMap tellDirectory(String method, Object... arguments) {
        try (Muster muster = options.client().build()) {
            muster.call(SystemTypes.CLUSTER, Joining.NAME, method, arguments);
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
