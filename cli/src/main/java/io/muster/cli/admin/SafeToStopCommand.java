package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.cli.common.SurveyOptions;
import io.muster.placement.map.Member;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "safe-to-stop",
        description = "Exits with 0 if every group could do without this node just now, and otherwise says why not.")
public final class SafeToStopCommand implements Runnable {
    private static final Duration POLL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "NODE", description = "The node's address or id, as `status` shows them.")
    private String node = "";

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description = "Waits up to this long for it to be safe, unless the whole cluster has stopped serving.")
    private Duration wait = Duration.ZERO;

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    private String address = "";
    private @Nullable String danger;

    @Override
    public void run() {
        Survey survey = options.survey();
        Polling.await(wait, POLL, () -> isSettled(survey.take()));
        if (danger != null) {
            throw CommandFailure.refused("it is not safe to stop " + address + ": " + danger);
        }
        System.out.println("It is safe to stop " + address + ".");
    }

    /** When all nodes are being stopped, the last one would otherwise wait for the others to return. */
    private boolean isSettled(ClusterView view) {
        Member member = view.member(node);
        String earlier = danger;
        address = member.address();
        danger = view.whyUnsafeToStop(member.id());
        boolean isClusterDown = view.statuses().containsKey(member.id())
                && view.health().nodes().stream().allMatch(each -> each.primaries() == 0);
        if (danger == null || isClusterDown) {
            return true;
        }
        if (wait.isPositive() && !danger.equals(earlier)) {
            System.err.println("muster: waiting, since " + danger);
        }
        return false;
    }
}
