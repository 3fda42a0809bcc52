package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "types", description = "Lists the object types that have been deployed.")
public final class TypesCommand implements Runnable {
    @Option(names = "--json", description = "Prints one JSON object.")
    private boolean json;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        try (Muster muster = cluster.client().connect()) {
            List<DeployedType> types =
                    FlawedTypes.find(DeployedType.in(new Ranges(muster).read(0, Slots.COUNT, "types")), muster);
            if (json) {
                System.out.println(Json.line(Map.of("types", types)));
            } else {
                types.forEach(type -> System.out.println(type.line()));
            }
        }
    }
}
