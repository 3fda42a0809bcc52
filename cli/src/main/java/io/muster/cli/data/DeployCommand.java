package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.client.Muster;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import io.muster.types.CodeProcess;
import io.muster.types.TypeJar;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Deploys the object types in a jar, in place of any earlier version of them.")
public final class DeployCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JAR", description = "Interfaces marked @SharedType, and the classes that implement them.")
    private Path file = Path.of("");

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        byte[] jar;
        Map<String, ?> methods;
        try (InputStream in = Files.newInputStream(file);
                CodeProcess process = new CodeProcess()) {
            jar = in.readNBytes(TypeJar.MAX_BYTES + 1);
            methods = process.methodsOf(jar);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.refused("cannot deploy " + file + ": " + e.getMessage());
        }
        try (Muster muster = cluster.client().connect()) {
            Ranges ranges = new Ranges(muster);
            List<Ranges.Answer> groups = ranges.read(0, Slots.COUNT, "types");
            long version = 1
                    + DeployedType.in(groups).stream()
                            .filter(type -> methods.containsKey(type.name()))
                            .mapToLong(DeployedType::version)
                            .max()
                            .orElse(0);
            for (Ranges.Answer group : groups) {
                ranges.change(List.of(group), "deploy", version, jar, methods);
            }
            System.out.println("Deployed version " + version + " of " + String.join(", ", methods.keySet()) + ".");
        }
        return 0;
    }
}
