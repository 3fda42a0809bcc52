package io.muster.objects.compat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The methods of earlier releases' types. Their logs hold calls of other methods too, which they refused. */
final class OldMethods {
    private static final Map<String, String> OF_VERSION_1 = Map.of(
            "counter", "add claim compare-and-set get get-and-add set",
            "map", "all compare-and-set get merge merge-all merge-and-get page put put-if-absent remove set size",
            "latch", "await count count-down init",
            "barrier", "abort await status",
            "value", "await compare-and-set get set",
            "queue", "peek poll put size take",
            "semaphore", "acquire available init release renew",
            "checkpoint", "get save",
            "$cluster", "$announce $changes $decide $renew $report $seed cancel-drain drain join map",
            "$namespaces", "$dropped $pending $sealed create drop find list");

    private static final Map<String, String> NEW_IN_VERSION_2 = Map.of(
            "barrier", "arrive await-round",
            "semaphore", "reacquire",
            "tasks", "abort await claim commit finish join release renew status",
            "allreduce", "abort contribute reduce status total",
            "$namespaces", "$quotas $reconcile extend limits resolve set-quota");

    private static final Map<String, String> NEW_IN_VERSION_3 = Map.of(
            "map", "keys",
            "tasks", "applied decide fail grant settle watch",
            "allreduce", "allgather broadcast fail keep-from");

    private static final Map<String, String> NEW_IN_VERSION_4 = Map.of("tasks", "grant-next hold is-won");

    private static final Map<String, String> NEW_IN_VERSION_5 = Map.of(
            "queue", "confirm confirm-poll confirm-take receive release renew try-receive",
            "checkpoint", "load store",
            "tasks", "attend await-rivals decide-wave dismiss failures give-up reopen reserve",
            "$cluster", "$stand-aside cancel-cordon cordon",
            "$namespaces", "$note-rounds explain");

    private static final List<Map<String, List<String>>> BY_VERSION = Stream.of(
                    OF_VERSION_1, NEW_IN_VERSION_2, NEW_IN_VERSION_3, NEW_IN_VERSION_4, NEW_IN_VERSION_5)
            .map(OldMethods::split)
            .toList();

    private OldMethods() {}

    /** False for a type that no earlier release had built in. */
    static boolean cameAfter(int version, String type, String method) {
        return BY_VERSION.stream().anyMatch(added -> added.containsKey(type))
                && BY_VERSION.stream()
                        .limit(version)
                        .noneMatch(added -> added.getOrDefault(type, List.of()).contains(method));
    }

    private static Map<String, List<String>> split(Map<String, String> methods) {
        return methods.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, type -> Arrays.asList(type.getValue().split(" ", -1))));
    }
}
