package io.muster.cli.data;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.protocol.Operation;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import io.muster.types.CodeProcess;
import io.muster.types.NewVersion;
import io.muster.types.TypeJar;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
        try (InputStream in = Files.newInputStream(file);
                CodeProcess process = new CodeProcess()) {
            byte[] jar = in.readNBytes(TypeJar.MAX_BYTES + 1);
            Map<String, ?> methods = methodsOf(jar, process);
            try (Muster muster = cluster.client().connect()) {
                long version = deploy(muster, process, jar, methods);
                System.out.println("Deployed version " + version + " of " + String.join(", ", methods.keySet()) + ".");
            }
        }
        return 0;
    }

    private Map<String, ?> methodsOf(byte[] jar, CodeProcess process) {
        try {
            return process.methodsOf(jar);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.refused("cannot deploy " + file + ": " + e.getMessage());
        }
    }

    /** The first group puts deploys in order: it refuses one that was not checked against its own versions. */
    private long deploy(Muster muster, CodeProcess process, byte[] jar, Map<String, ?> methods) {
        Ranges ranges = new Ranges(muster);
        List<Ranges.Answer> groups = ranges.read(0, Slots.COUNT, "types");
        long version = 1 + Collections.max(versionsIn(groups, methods.keySet()).values());
        Map<String, Long> replaced = versionsIn(groups.subList(0, 1), methods.keySet());
        NewVersion next = new NewVersion(process, jar, version);
        methods.keySet().forEach(type -> compareFields(muster, type, next));
        byte[] stored = next.jar();
        try {
            muster.call(Operation.RANGE_TYPE, "0", "deploy", version, stored, methods, replaced);
        } catch (DidNotHappenException e) {
            if (replaced.equals(versionsIn(ranges.read(0, 1, "types"), methods.keySet()))) {
                throw e;
            }
            return deploy(muster, process, jar, methods);
        }
        for (Ranges.Answer group : groups) {
            ranges.change(List.of(group), "deploy", version, stored, methods);
        }
        return version;
    }

    /** The newest that these groups have of each type, or 0. */
    private static Map<String, Long> versionsIn(List<Ranges.Answer> groups, Set<String> types) {
        Map<String, Long> versions = new TreeMap<>();
        types.forEach(type -> versions.put(type, 0L));
        DeployedType.in(groups).forEach(type -> versions.replace(type.name(), type.version()));
        return versions;
    }

    /** A field that was renamed would start afresh in every object. */
    private void compareFields(Muster muster, String type, NewVersion next) {
        byte[] jar = DeployedType.jarOf(muster, type);
        if (jar.length == 0) {
            return;
        }
        try {
            List<?> gone = next.replace(type, jar);
            if (!gone.isEmpty() && !dropFields) {
                throw CommandFailure.refused("cannot deploy " + file + ": " + type + " would lose its fields " + gone
                        + ". Keep their names, or give --drop-fields");
            }
        } catch (IllegalArgumentException e) {
            if (!dropFields) {
                throw CommandFailure.refused("cannot compare " + type + " with its deployed version, as "
                        + e.getMessage() + ". Check that no field was renamed, and give --drop-fields");
            }
        }
    }
}
