package io.muster.cli.data;

import io.muster.client.Muster;
import io.muster.server.monitor.Ranges;
import io.muster.types.CodeProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the types that an earlier release deployed and this one cannot call. It loads their jars here, not on a node. */
public final class FlawedTypes {
    private FlawedTypes() {}

    /** A sentence for each. It asks only the first group, which takes every deploy first. */
    public static List<String> describe(Muster muster) {
        return find(DeployedType.in(new Ranges(muster).read(0, 1, "types")), muster).stream()
                .filter(type -> type.flaw() != null)
                .map(type -> "type '" + type.name() + "' must be deployed again, as " + type.flaw())
                .toList();
    }

    /** The same types, each with its flaw if it has one. */
    static List<DeployedType> find(List<DeployedType> types, Muster muster) {
        try (CodeProcess process = new CodeProcess()) {
            return types.stream()
                    .map(type -> type.with(flawOf(type.name(), muster, process)))
                    .toList();
        }
    }

    private static @Nullable String flawOf(String type, Muster muster, CodeProcess process) {
        byte[] jar = DeployedType.jarOf(muster, type);
        try {
            return (String) process.flawsOf(jar).get(type);
        } catch (IllegalArgumentException doesNotLoad) {
            return doesNotLoad.getMessage();
        }
    }
}
