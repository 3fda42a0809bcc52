package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.client.Muster;
import io.muster.protocol.Operation;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import io.muster.types.CodeProcess;
import io.muster.types.TypeJar;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Deploys the object types in a jar, in place of any earlier version of them.")
public final class DeployCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JAR", description = "Interfaces marked @SharedType, and the classes that implement them.")
    private Path file = Path.of("");

    @Option(names = "--drop-fields", description = "Allows a type to lack fields that it had. Their values are lost.")
    private boolean dropFields;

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
            if (!dropFields) {
                requireOldFields(muster, jar, methods.keySet());
            }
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

    /** A field that was renamed would start afresh in every object. A deploy reaches the first group first. */
    private void requireOldFields(Muster muster, byte[] jar, Set<String> types) {
        try (CodeProcess process = new CodeProcess()) {
            for (String type : types) {
                List<?> gone = new ArrayList<>(deployedFields(muster, type, process));
                if (!gone.isEmpty()) {
                    gone.removeAll(process.fieldsOf(jar, type));
                }
                if (!gone.isEmpty()) {
                    throw CommandFailure.refused("cannot deploy " + file + ": " + type + " would lose its fields "
                            + gone + ". Keep their names, or give --drop-fields");
                }
            }
        }
    }

    private static List<?> deployedFields(Muster muster, String type, CodeProcess process) {
        Object answer = muster.read(Operation.RANGE_TYPE, "0", "jar", type);
        if (!(answer instanceof Map<?, ?> fields && fields.get("jar") instanceof byte[] jar) || jar.length == 0) {
            return List.of();
        }
        try {
            return process.fieldsOf(jar, type);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.refused("cannot compare " + type + " with its deployed version, as " + e.getMessage()
                    + ". Check that no field was renamed, and give --drop-fields");
        }
    }
}
