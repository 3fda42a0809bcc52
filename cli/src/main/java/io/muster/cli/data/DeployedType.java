package io.muster.cli.data;

import com.fasterxml.jackson.core.type.TypeReference;
import io.muster.cli.common.Json;
import io.muster.server.monitor.Ranges;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A type as the whole cluster has it.
 *
 * @param jar a hash of the newest version's jar
 * @param fenced the method that was found not to be deterministic, or empty
 * @param everywhere false after a deploy that was interrupted
 */
record DeployedType(
        String name, long version, String jar, Map<String, String> methods, String fenced, boolean everywhere) {
    static List<DeployedType> in(List<Ranges.Answer> groups) {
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
                newest.name, newest.version, newest.jar, newest.methods, newest.fenced, current == groups);
    }

    String line() {
        String state = !fenced.isEmpty()
                ? "fenced off: " + fenced + " is not deterministic"
                : everywhere ? "ready" : "partly deployed: deploy it again";
        return String.join("\t", name, "version " + version, state, String.join(", ", methods.keySet()));
    }
}
