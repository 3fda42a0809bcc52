package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.RoundTimes;
import io.muster.state.namespace.StoredObject;
import io.muster.state.table.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@code $range}, which act on a whole group. All are idempotent, so none is recorded. Each result
 * holds the group's end slot, by which a caller walks from group to group.
 *
 * <ul>
 *   <li>{@code seal GENERATIONS}, {@code drop GENERATIONS}, {@code over-quota GENERATIONS}: the end.
 *   <li>{@code usage [GENERATIONS]}: a map of the vectors {@code namespaces}, their {@code bytes} and the part of those
 *       that is {@code results}, the generations that are {@code over} their quotas, and {@code end}.
 *   <li>{@code clients GENERATION FROM}: a map of {@code clients} (bytes by name), {@code next} and {@code end}. FROM is
 *       0 or this group's earlier {@code next}, which is null once it has no more.
 *   <li>{@code list GENERATION AFTER LIMIT}: a map of {@code objects} (each with {@code name}, {@code type} and {@code
 *       bytes}), {@code next} and {@code end}. AFTER is null or an earlier {@code next}, which is null once the group
 *       has no more. A cursor is good in any group, so keeping the last one makes a walk exact across splits.
 *   <li>{@code waiting}: a map of {@code objects} (each with {@code namespace}, {@code name}, {@code type}, {@code
 *       count}, the cluster time {@code since} or -1, the group's last {@code time}, and for some the encoded result of {@code status}), how many are
 *       {@code unlisted}, and {@code end}.
 *   <li>{@code rounds}: a map of {@code namespaces} (each with {@code namespace} and the vector {@code seconds}: a cluster
 *       second, how many rounds ended in it, and their total and longest milliseconds) and {@code end}.
 * </ul>
 */
record RangeMethods(GroupNamespaces spaces, int slot, int end, OperatorMethods others) {
    private static final int MAX_LISTED = 1000;

    private record Listed(StoredObject object, long key) {}

    byte[] apply(CallView call, boolean full, Replies replies) {
        return run(call, full, replies);
    }

    byte[] read(CallView call) {
        return run(call, false, null);
    }

    private byte[] run(CallView call, boolean full, @Nullable Replies logged) {
        String method = call.method().toString();
        ByteReader in = call.arguments();
        try {
            return switch (method) {
                case "seal", "drop", "over-quota" -> restrict(method, generations(in), logged);
                case GoneBackMethods.MARK, GoneBackMethods.REOPEN ->
                    logged != null && others.loader().host().rules().hasEras()
                            ? closeOrReopen(method, in, logged)
                            : others.run(call, full);
                case "usage" ->
                    Values.result(new Usage(spaces, end).byNamespace(in.hasMore() ? generations(in) : null));
                case "clients" -> Values.result(new Usage(spaces, end).byClient(number(in), lastNumber(in)));
                case "list" -> list(number(in), cursor(in), lastNumber(in));
                case "waiting" -> Values.result(WaitReport.of(spaces, end, withoutArguments(call)));
                case "rounds" -> Values.result(RoundTimes.report(spaces, end));
                default -> others.run(call, full);
            };
        } catch (MalformedException e) {
            return Refusal.ofMalformed(method, e).result();
        }
    }

    private byte[] closeOrReopen(String method, ByteReader in, Replies logged) {
        return method.equals(GoneBackMethods.MARK)
                ? GoneBackMethods.mark(number(in), in.hasMore() ? lastNumber(in) : Long.MAX_VALUE, spaces, end, logged)
                : GoneBackMethods.reopen(
                        lastNumber(in), spaces, end, others.loader().host().rules());
    }

    private byte[] restrict(String method, long[] generations, @Nullable Replies logged) {
        if (logged == null) {
            return Status.BAD_ARGUMENT.result("'" + method + "' has to go through the log");
        }
        if (Arrays.stream(generations).anyMatch(generation -> generation <= CallHeader.DEFAULT_NAMESPACE)) {
            return Status.BAD_ARGUMENT.result("the default namespace cannot be sealed or dropped");
        }
        switch (method) {
            case "seal" -> Arrays.stream(generations).forEach(spaces::seal);
            case "drop" -> {
                for (long generation : generations) {
                    spaces.drop(generation, logged);
                    others.gate().onDropped(generation);
                }
            }
            default -> spaces.setOverQuota(generations);
        }
        return Values.result(end);
    }

    private byte[] list(long generation, long after, long limit) {
        byte[] refusal = spaces.refusal(generation);
        if (refusal != null) {
            return refusal;
        }
        int wanted = Math.clamp(limit, 1, MAX_LISTED);
        List<Listed> found = find(generation, Math.max(after, Slots.firstKey(slot) - 1), wanted + 1);
        int count = Math.min(wanted, found.size());
        while (count < found.size() && found.get(count).key == found.get(count - 1).key) {
            count++; // A cursor cannot part objects whose keys are equal.
        }
        Map<String, @Nullable Object> page = new HashMap<>();
        page.put(
                "objects",
                found.subList(0, count).stream()
                        .map(listed -> describe(listed.object))
                        .toList());
        page.put("next", found.size() > wanted ? found.get(count - 1).key : null);
        page.put("end", end);
        return Values.result(page);
    }

    /** The objects that follow a key, in key order: at least {@code count} unless there are no more. */
    private List<Listed> find(long generation, long after, int count) {
        NamespaceState space = spaces.find(generation);
        List<Listed> found = new ArrayList<>();
        for (long from = Math.max(after, 0); space != null && from != KeyTable.END && found.size() < count; ) {
            from = space.objects.visitSegment(from, (object, key) -> {
                if (key > after) {
                    found.add(new Listed(object, key));
                }
            });
        }
        found.sort(Comparator.comparingLong(Listed::key));
        return found;
    }

    private static Map<String, Object> describe(StoredObject object) {
        return Map.of(
                "name",
                new String(object.name, UTF_8),
                "type",
                object.live.type().name(),
                "bytes",
                object.bytes());
    }

    private static CallView withoutArguments(CallView call) {
        if (call.argumentsLength() > 0) {
            throw new MalformedException("there are too many");
        }
        return call;
    }

    /** A vector, or one number. */
    private static long[] generations(ByteReader in) {
        if (in.peek() == Values.LONG) {
            return new long[] {lastNumber(in)};
        }
        if (Values.readFlat(in) instanceof long[] generations && !in.hasMore()) {
            return generations;
        }
        throw new MalformedException("expected a whole number from 0 up");
    }

    private static long cursor(ByteReader in) {
        if (in.peek() != Values.NULL) {
            return number(in);
        }
        in.skip(1);
        return -1;
    }

    private static long lastNumber(ByteReader in) {
        long number = number(in);
        if (in.hasMore()) {
            throw new MalformedException("there are too many");
        }
        return number;
    }

    private static long number(ByteReader in) {
        long number = in.u8() == Values.LONG ? in.signed() : -1;
        if (number < 0) {
            throw new MalformedException("expected a whole number from 0 up");
        }
        return number;
    }
}
