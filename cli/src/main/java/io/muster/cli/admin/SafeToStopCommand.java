package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.SurveyOptions;
import io.muster.placement.map.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "safe-to-stop",
        description = "Exits with 0 if every group could do without this node just now, and otherwise says why not.")
public final class SafeToStopCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The node's address or id, as `status` shows them.")
    private String node = "";

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    @Override
    public void run() {
        ClusterView view = options.survey().take();
        Member member = view.member(node);
        String danger = view.whyUnsafeToStop(member.id());
        if (danger != null) {
            throw CommandFailure.refused("it is not safe to stop " + member.address() + ": " + danger);
        }
        System.out.println("It is safe to stop " + member.address() + ".");
    }
}
