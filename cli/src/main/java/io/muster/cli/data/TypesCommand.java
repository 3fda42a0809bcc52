package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import io.muster.types.CodeProcess;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
        try (Muster muster = cluster.client().connect();
                CodeProcess process = new CodeProcess()) {
            List<DeployedType> types = DeployedType.in(new Ranges(muster).read(0, Slots.COUNT, "types")).stream()
                    .map(type -> type.with(flawOf(type.name(), muster, process)))
                    .toList();
            if (json) {
                System.out.println(Json.line(Map.of("types", types)));
            } else {
                types.forEach(type -> System.out.println(type.line()));
            }
        }
    }

    private static @Nullable String flawOf(String type, Muster muster, CodeProcess process) {
        try {
            return (String) process.flawsOf(DeployedType.jarOf(muster, type)).get(type);
        } catch (IllegalArgumentException doesNotLoad) {
            return doesNotLoad.getMessage();
        }
    }
}
