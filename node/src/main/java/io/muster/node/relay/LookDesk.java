package io.muster.node.relay;

import io.muster.node.relay.TenantDesk.Verdict;
import io.muster.node.tasks.BatcherPort;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the cluster for tenants, monitors and the holders of run tokens, and shows each only its part. The relay asks with a
 * call of its own, which leaves no record whatever the caller's header, since nobody would pay for one.
 */
final class LookDesk {
    private static final Set<String> LOOKS =
            Set.of("find", "resolve", "list", "limits", "explain", SystemTypes.RUNS, SystemTypes.RUN_REPORT);

    /** Only a logged call brings the directory's clock up to date, which the times left and the runs' states need. */
    private static final Set<String> LOGGED = Set.of("limits", SystemTypes.RUNS, SystemTypes.NOTE_RUN);

    private static final byte[] NOT_ANSWERED = Status.NOT_SENT.result("the node could not ask for that");

    private final BatcherPort port;
    private final RelayNode home;
    private final TenantDesk tenants;

    LookDesk(BatcherPort port, RelayNode home, TenantDesk tenants) {
        this.port = port;
        this.home = home;
        this.tenants = tenants;
    }

    /** For a call that {@link Reach} has let through. */
    static boolean takes(CallView call, Role role) {
        if (!call.isSystem() || !role.isLimited()) {
            return false;
        } else if (!Reach.isAboutNamespaces(call)) {
            return role.prefix() != null && Reach.asksForUsage(call);
        }
        String method = call.method().toString();
        if (method.equals(SystemTypes.NOTE_RUN)) { // A repeated report changes nothing, so it needs no lasting record.
            return call.kind() > CallHeader.GENERATED;
        }
        if (role.prefix() != null && call.kind() > CallHeader.GENERATED && Reach.NAME_LOOKUPS.contains(method)) {
            return false; // The directory charges its record to the tenant.
        }
        return LOOKS.contains(method)
                && (call.kind() != CallHeader.UNRECORDED
                        || (role.prefix() != null && Reach.listsNamespaces(call))
                        || (role.isMonitor() && method.equals(SystemTypes.RUN_REPORT)));
    }

    void answer(CallView call, Role role, Runnable stuck, Verdict verdict) {
        String method = call.method().toString();
        ByteWriter own = new ByteWriter();
        CallHeader.unrecorded(own, LOGGED.contains(method) ? CallHeader.LOGGED : 0, CallHeader.DEFAULT_NAMESPACE);
        own.raw(call.bytes(), call.operationOffset(), call.end() - call.operationOffset());
        UnaryOperator<@Nullable Object> filter = filterOf(method, role);
        Runnable ask = () -> port.call(own, stuck, result -> {
            Status status = Status.of(result[0]);
            if (status == Status.OK) {
                verdict.accept(Values.result(filter.apply(Values.in(result))));
            } else {
                verdict.accept(status.code() < Status.EXPIRED.code() ? result : NOT_ANSWERED);
            }
        });
        if (Reach.asksForUsage(call)) {
            tenants.afterListing(stuck, ask, verdict);
        } else {
            ask.run();
        }
    }

    private UnaryOperator<@Nullable Object> filterOf(String method, Role role) {
        String prefix = role.prefix();
        if (role.isMonitor() && method.equals(SystemTypes.RUN_REPORT)) {
            return report -> report instanceof byte[] bytes ? RunReports.withoutWordsOfErrors(bytes) : null;
        } else if (prefix == null) {
            return all -> all;
        }
        return all -> switch (method) {
            case "list" -> ownOf((Map<?, ?>) Objects.requireNonNull(all), prefix);
            case "limits" -> withTenantsQuota(ownOf((List<?>) Objects.requireNonNull(all), prefix), prefix);
            case SystemTypes.RUNS -> ownOf((List<?>) Objects.requireNonNull(all), prefix);
            case "usage" ->
                usageOf((Map<?, ?>) Objects.requireNonNull(all), generation -> tenants.isKnownAs(prefix, generation));
            default -> all;
        };
    }

    private static Map<Object, Object> ownOf(Map<?, ?> generationsByName, String prefix) {
        Map<Object, Object> own = new TreeMap<>(generationsByName);
        own.keySet().removeIf(name -> !((String) name).startsWith(prefix));
        return own;
    }

    private static List<?> ownOf(List<?> rows, String prefix) {
        return rows.stream()
                .filter(row -> ((String) ((List<?>) row).getFirst()).startsWith(prefix))
                .toList();
    }

    /** A row ends with the quota or -1. The tenant's stands in if that is less. */
    private List<?> withTenantsQuota(List<?> rows, String prefix) {
        long shared = home.quotaOfTenant(prefix);
        List<List<Object>> own = new ArrayList<>();
        for (Object each : rows) {
            List<Object> row = new ArrayList<>((List<?>) each);
            long quota = (Long) row.getLast();
            if (shared < (quota < 0 ? Long.MAX_VALUE : quota)) {
                row.set(row.size() - 1, shared);
            }
            own.add(row);
        }
        return own;
    }

    private static Map<String, Object> usageOf(Map<?, ?> all, LongPredicate isOwn) {
        long[] generations = column(all, "namespaces");
        long[] room = column(all, "room");
        Map<String, Object> own = new HashMap<>();
        for (String name : List.of("namespaces", "bytes", "results")) {
            own.put(name, select(column(all, name), at -> isOwn.test(generations[(int) at])));
        }
        own.put(
                "room",
                select(
                        room,
                        at -> isOwn.test(room[(int) at / 2 * 2]))); // Pairs, each of which begins with a generation.
        own.put("over", Arrays.stream(column(all, "over")).filter(isOwn).toArray());
        own.put("end", Objects.requireNonNull(all.get("end")));
        return own;
    }

    private static long[] column(Map<?, ?> usage, String name) {
        return (long[]) Objects.requireNonNull(usage.get(name));
    }

    private static long[] select(long[] values, LongPredicate keepsPlace) {
        return IntStream.range(0, values.length)
                .filter(keepsPlace::test)
                .mapToLong(at -> values[at])
                .toArray();
    }
}
