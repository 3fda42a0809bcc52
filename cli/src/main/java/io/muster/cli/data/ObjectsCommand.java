package io.muster.cli.data;

import io.muster.cli.common.InspectionOptions;
import io.muster.cli.common.Json;
import io.muster.protocol.CallHeader;
import io.muster.server.monitor.Inspector;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "objects", description = "Lists objects, one a line: type, estimated bytes and name.")
public final class ObjectsCommand implements Runnable {
    @Option(names = "--namespace", paramLabel = "NS", description = "A namespace's name or token.")
    private @Nullable String namespace;

    @Option(names = "--json", description = "Prints one JSON object a line.")
    private boolean json;

    @Mixin
    private final InspectionOptions options = new InspectionOptions();

    @Override
    public void run() {
        try (Inspector inspector = options.inspector()) {
            long generation = namespace == null
                    ? CallHeader.DEFAULT_NAMESPACE
                    : InspectionOptions.find(inspector, namespace).generation();
            inspector.list(generation, object -> System.out.println(json ? Json.line(object) : line(object)));
        }
    }

    private static String line(Inspector.Listed object) {
        return InspectionOptions.columns(object.type(), object.bytes(), object.name());
    }
}
