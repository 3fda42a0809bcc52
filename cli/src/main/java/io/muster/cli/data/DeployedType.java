package io.muster.cli.data;

import com.fasterxml.jackson.core.type.TypeReference;
import io.muster.cli.common.Json;
import io.muster.client.Muster;
import io.muster.protocol.Operation;
import io.muster.server.monitor.Ranges;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A type as the whole cluster has it.
 *
 * @param jar a hash of the newest version's jar
 * @param fenced the method that was found not to be deterministic, or empty
 * @param everywhere false after a deploy that was interrupted
 * @param flaw why this release cannot call what an earlier one deployed, or null
 */
public record DeployedType(
        String name,
        long version,
        String jar,
        Map<String, String> methods,
        String fenced,
        boolean everywhere,
        @Nullable String flaw) {
    public static List<DeployedType> in(List<Ranges.Answer> groups) {
        Map<String, List<DeployedType>> copies = groups.stream()
                .flatMap(
                        group -> Json.MAPPER
                                .convertValue(group.fields().get("types"), new TypeReference<List<DeployedType>>() {})
                                .stream())
                .collect(Collectors.groupingBy(DeployedType::name, TreeMap::new, Collectors.toList()));
        return copies.values().stream().map(same -> newest(same, groups.size())).toList();
    }

    private static DeployedType newest(List<DeployedType> copies, int groups) {
        DeployedType newest = Collections.max(
                copies, Comparator.comparingLong(DeployedType::version).thenComparing(DeployedType::fenced));
        long current = copies.stream()
                .filter(copy -> copy.version == newest.version && copy.jar.equals(newest.jar))
                .count();
        return new DeployedType(
                newest.name, newest.version, newest.jar, newest.methods, newest.fenced, current == groups, null);
    }

    DeployedType with(@Nullable String foundFlaw) {
        return new DeployedType(name, version, jar, methods, fenced, everywhere, foundFlaw);
    }

    /** Empty if the type has not been deployed. */
    public static byte[] jarOf(Muster muster, String type) {
        Object answer = muster.read(Operation.RANGE_TYPE, "0", "jar", type);
        return answer instanceof Map<?, ?> fields && fields.get("jar") instanceof byte[] jar ? jar : new byte[0];
    }

    String line() {
        String state = !fenced.isEmpty()
                ? "fenced off: " + fenced + " is not deterministic"
                : !everywhere
                        ? "partly deployed: deploy it again"
                        : flaw == null ? "ready" : "cannot be called, as " + flaw;
        return String.join("\t", name, "version " + version, state, String.join(", ", methods.keySet()));
    }
}
