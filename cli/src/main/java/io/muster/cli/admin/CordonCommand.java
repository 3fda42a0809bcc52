package io.muster.cli.admin;

import io.muster.cli.common.SurveyOptions;
import io.muster.client.Muster;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.map.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cordon",
        description = "Has a node leave its primaries and clients to the others. It keeps its replicas.")
public final class CordonCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The node's address or id, as `status` shows them.")
    private String node = "";

    @Option(names = "--cancel", description = "Lets a cordoned node take work again.")
    private boolean cancel;

    @Mixin
    private final SurveyOptions options = new SurveyOptions();

    @Override
    public void run() {
        Member member = options.survey().take().member(node);
        try (Muster client = options.client().build()) {
            client.call(
                    SystemTypes.CLUSTER,
                    SystemTypes.objectOf(SystemTypes.CLUSTER),
                    cancel ? "cancel-cordon" : "cordon",
                    member.id());
        }
        System.out.println(member.address() + (cancel ? " is not cordoned." : " is cordoned."));
    }
}
