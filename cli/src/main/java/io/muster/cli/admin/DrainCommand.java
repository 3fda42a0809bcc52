package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import java.time.Duration;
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
    @Parameters(paramLabel = "NODE", description = "The node's address or id, as `status` shows them. It may be down.")
    private String node = "";

    @Option(names = "--cancel", description = "Keeps a node that is being drained.")
    private boolean cancel;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long to wait for the end. Default: 1h.")
    private Duration wait = Duration.ofHours(1);

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    @Override
    public void run() {
        ClusterView view = options.survey().take();
        Member member = view.member(node);
        Drain drain = new Drain(
                member, options::client, last -> options.surveyFrom(last).take());
        if (cancel) {
            drain.cancel();
            System.out.println(member.address() + " stays in the cluster.");
            return;
        }
        long begun = drain.begin(view).version();
        Survey survey = options.surveyFrom(view);
        DrainStall stall = new DrainStall(member, System.nanoTime());
        ClusterMap end = Polling.find(
                        wait,
                        Drain.POLL,
                        () -> survey.tryTake()
                                .map(latest -> {
                                    stall.check(latest, System.nanoTime());
                                    return latest.map();
                                })
                                .filter(map -> map.version() >= begun && drain.hasEnded(map)))
                .orElseThrow(
                        () -> CommandFailure.noAnswer(member.address() + " is still draining; see `muster status`"));
        if (!drain.hasRemoved(end)) {
            throw CommandFailure.refused("the drain was cancelled, so " + member.address() + " stays in the cluster");
        }
        System.out.println(member.address() + " was drained and removed.");
    }
}
