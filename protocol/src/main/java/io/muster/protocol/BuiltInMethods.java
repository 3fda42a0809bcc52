package io.muster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What clients, ports and tools know of the built-in types without asking a group: their names, and which methods wait. */
public final class BuiltInMethods {
    /** The read that asks an object of a deployed type whether the method in its argument waits. */
    public static final String WAITS_QUESTION = "$waits";

    /** Of any object. Like every call it brings its client's floor, and it may list later numbers whose results can go. */
    public static final String RECEIPT = "$receipt";

    private static final byte[] ENCODED_RECEIPT = RECEIPT.getBytes(UTF_8);

    private static final Map<String, Set<String>> WAITS = Map.ofEntries(
            Map.entry("counter", Set.of()),
            Map.entry("map", Set.of()),
            Map.entry("checkpoint", Set.of()),
            Map.entry("value", Set.of("await")),
            Map.entry("latch", Set.of("await")),
            Map.entry("barrier", Set.of("await", "await-round")),
            Map.entry("queue", Set.of("take", "receive", "take-many", "receive-many")),
            Map.entry("semaphore", Set.of("acquire")),
            Map.entry("allreduce", Set.of("reduce", "total", "allgather", "broadcast")),
            Map.entry("tasks", Set.of("await")),
            Map.entry(LeaseCalls.RUN_CALLS, Set.of("acquire")));

    private static final Map<String, Set<String>> CLIENTS_OWN_WAITS =
            Map.of("tasks", Set.of("claim", "finish"), LeaseCalls.RUN_CALLS, Set.of("collect", "next", "finish-next"));

    /** Each is a type and a method. */
    public static final Set<String> SINCE_VERSION_7 = Set.of(
            "map get-all",
            "queue forfeit",
            "queue put-all",
            "queue receive-many",
            "queue try-receive-many",
            "tasks alive",
            "tasks vacate",
            "tasks forfeit",
            "tasks handover");

    /** What a node of release 0.6.0 makes of a team's claim. */
    private static final String REFUSAL_OF_TEAM = "claim: HINT must be a vector of longs, not bytes";

    private static final Pattern UNKNOWN_METHOD = Pattern.compile("type '([^']+)' has no method '([^']+)'");

    private static final Set<String> NAMES_OF_WAITS =
            WAITS.values().stream().flatMap(Set::stream).collect(Collectors.toUnmodifiableSet());

    private static final byte[][] ENCODED_TYPES =
            WAITS.keySet().stream().map(type -> type.getBytes(UTF_8)).toArray(byte[][]::new);

    private BuiltInMethods() {}

    /** Whether it is one of the waits that programs make. */
    public static boolean isWait(String type, String method) {
        return WAITS.getOrDefault(type, Set.of()).contains(method);
    }

    /** The same, or one that a client makes for itself. */
    public static boolean mayWait(String type, String method) {
        return isWait(type, method)
                || CLIENTS_OWN_WAITS.getOrDefault(type, Set.of()).contains(method);
    }

    /** Release 0.6.0 knows nothing of version 7's methods, and until the raise a group must refuse them in its words. */
    public static String explainRefusal(String message) {
        if (message.contains(REFUSAL_OF_TEAM)) {
            return message.replace(REFUSAL_OF_TEAM, Versions.needsRaise("a team"));
        }
        Matcher unknown = UNKNOWN_METHOD.matcher(message);
        return unknown.find() && SINCE_VERSION_7.contains(unknown.group(1) + " " + unknown.group(2))
                ? unknown.replaceFirst(Versions.needsRaise("the method '$2' of type '$1'"))
                : message;
    }

    public static boolean isReceipt(CallView call) {
        return call.method().is(ENCODED_RECEIPT) && call.kind() == CallHeader.GENERATED;
    }

    public static boolean isWaitOfAnyType(String method) {
        return NAMES_OF_WAITS.contains(method);
    }

    public static boolean isDeployed(String type) {
        return !WAITS.containsKey(type) && type.indexOf(Operation.SYSTEM_PREFIX) != 0;
    }

    /** Allocates nothing, since nodes ask it of every call. */
    public static boolean isDeployed(CallView call) {
        CallView.Span type = call.type();
        for (byte[] builtIn : ENCODED_TYPES) {
            if (type.length() == builtIn.length && type.is(builtIn)) {
                return false;
            }
        }
        return !call.isSystem();
    }
}
