package io.muster.objects;

import static io.muster.objects.ObjectType.Effect.GROWS;
import static io.muster.objects.ObjectType.Effect.READS;
import static io.muster.objects.ObjectType.Effect.UPDATES;
import static java.util.Map.entry;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The methods of a map. It extends its contents rather than holding them, to save each map an object. */
final class LiveMap extends Entries {
    static final DeclaredType TYPE = new DeclaredType(
            "map",
            LiveMap::new,
            Map.ofEntries(
                    entry("get", READS),
                    entry("size", READS),
                    entry("all", READS),
                    entry("page", READS),
                    entry("remove", UPDATES),
                    entry("put", GROWS),
                    entry("put-if-absent", GROWS),
                    entry("set", GROWS),
                    entry("compare-and-set", GROWS),
                    entry("merge", GROWS),
                    entry("merge-all", GROWS),
                    entry("merge-and-get", GROWS)));

    /** A few bytes of sparse vectors can stand for gigabytes. The largest dense call unpacks to about half of this. */
    private static final long MAX_MERGED_BYTES = 256 << 20;

    @Override
    public ObjectType type() {
        return TYPE;
    }

    @Override
    public void apply(Invocation call) {
        switch (call.method()) {
            case "merge" -> {
                ByteReader in = call.arguments();
                int start = in.position();
                int length = in.remaining();
                if (!tryPlainSum(in)) {
                    in.wrap(in.array(), start, length);
                    merge(call);
                }
                call.complete(Results.NULL);
            }
            case "merge-and-get" -> call.complete(share(merge(call)));
            case "get" -> {
                Arguments arguments = new Arguments(call);
                Key key = arguments.key("KEY");
                arguments.end();
                call.complete(share(get(key)));
            }
            default -> applyOther(call, new Arguments(call));
        }
    }

    private void applyOther(Invocation call, Arguments arguments) {
        switch (call.method()) {
            case "put" -> call.complete(Stored.result(put(arguments, true)));
            case "put-if-absent" -> call.complete(share(put(arguments, false)));
            case "set" -> call.complete(Results.of(put(arguments, true) == null));
            case "compare-and-set" -> call.complete(Results.of(compareAndSet(arguments)));
            case "remove" -> {
                Key key = arguments.key("KEY");
                arguments.end();
                Object old = get(key);
                store(key, old, null);
                call.complete(Stored.result(old));
            }
            case "merge-all" -> {
                call.grew(mergeAll(arguments));
                call.complete(Results.NULL);
            }
            case "size" -> {
                arguments.end();
                call.complete(size());
            }
            case "all" -> {
                arguments.end();
                call.complete(all());
            }
            case "page" -> {
                Key after = arguments.hasMore() ? arguments.key("AFTER") : null;
                long limit = arguments.integer("LIMIT", 1, Long.MAX_VALUE);
                arguments.end();
                call.complete(page(after, (int) Math.min(limit, MAX_KEYS)));
            }
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    private @Nullable Object put(Arguments arguments, boolean overwrite) {
        Key key = arguments.key("KEY");
        byte[] value = arguments.presentValue("VALUE");
        arguments.end();
        Object old = get(key);
        if (overwrite || old == null) {
            store(key, old, value);
        }
        return old;
    }

    private boolean compareAndSet(Arguments arguments) {
        Key key = arguments.key("KEY");
        byte[] expected = arguments.value("EXPECTED");
        byte[] value = arguments.value("VALUE");
        arguments.end();
        Object old = get(key);
        if (!Arrays.equals(Stored.result(old), expected)) {
            return false;
        }
        store(key, old, Arrays.equals(value, Results.NULL) ? null : value);
        return true;
    }

    private void store(Key key, @Nullable Object old, byte @Nullable [] value) {
        if (value != null) {
            checkRoom(old == null ? 1 : 0, growth(key, old, Stored.weight(value)));
        }
        replace(key, old, value);
    }

    /** Returns the merged value. */
    private Object merge(Invocation call) {
        Arguments arguments = new Arguments(call);
        Key key = arguments.key("KEY");
        Operand operand = Operand.read(arguments.at("VALUE"));
        Merge merge = Merge.read(arguments);
        arguments.end();
        Object old = get(key);
        if (old == null || old instanceof byte[]) {
            Object merged = mergedCopy(key, (byte[]) old, operand, merge);
            long growth = growth(key, old, Stored.weight(merged));
            checkRoom(old == null ? 1 : 0, growth);
            call.grew(growth);
            replace(key, old, merged);
            return merged;
        }
        check(key, Stored.elements(old), true, operand, merge);
        beforeChange(key, old);
        merge.apply(Stored.elements(old), operand);
        return old;
    }

    /** One key of a merge-all. {@code copy} is its new value, or null if the merge is to be made in place. */
    private record Step(
            Key key,
            @Nullable Object old,
            Operand operand,
            @Nullable Object copy) {}

    /** Returns how much the map grew. */
    private long mergeAll(Arguments arguments) {
        Map<Key, Operand> operands = readOperands(arguments.expect("MAP", Values.MAP));
        Merge merge = Merge.read(arguments);
        arguments.end();
        List<Step> steps = new ArrayList<>(operands.size());
        int newKeys = 0;
        long growth = 0;
        for (Map.Entry<Key, Operand> entry : operands.entrySet()) {
            Key key = entry.getKey();
            Object old = get(key);
            Object copy = null;
            if (old == null || old instanceof byte[]) {
                copy = mergedCopy(key, (byte[]) old, entry.getValue(), merge);
                newKeys += old == null ? 1 : 0;
                growth += growth(key, old, Stored.weight(copy));
            } else {
                check(key, Stored.elements(old), true, entry.getValue(), merge);
            }
            steps.add(new Step(key, old, entry.getValue(), copy));
        }
        checkRoom(newKeys, growth);
        for (Step step : steps) {
            if (step.copy != null) {
                replace(step.key, step.old, step.copy);
            } else {
                beforeChange(step.key, step.old);
                merge.apply(Stored.elements(Objects.requireNonNull(step.old)), step.operand);
            }
        }
        return growth;
    }

    private static Map<Key, Operand> readOperands(ByteReader in) {
        Map<Key, Operand> operands = new TreeMap<>();
        long denseBytes = 0;
        for (int left = in.count(); left > 0; left--) {
            Key key = Key.read(in, "a key");
            Operand operand = Operand.read(in);
            if (operands.put(key, operand) != null) {
                throw Canonical.repeated(key);
            }
            denseBytes += (long) Long.BYTES * operand.length();
        }
        if (denseBytes > MAX_MERGED_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "one merge-all may hold vectors of 256 MiB at most, counted as dense");
        }
        return operands;
    }

    /** Merges with a value that is absent or still encoded, and changes nothing. */
    private static Object mergedCopy(Key key, byte @Nullable [] old, Operand operand, Merge merge) {
        Object elements;
        if (old == null) {
            elements = operand.expand();
        } else {
            ByteReader in = Results.valueOf(old);
            if (!Operand.isNumeric(in.peek())) {
                throw mismatch(key, Arguments.kindOf(in.peek()), operand);
            }
            Operand held = Operand.read(in);
            elements = held.expand();
            check(key, elements, held.isVector(), operand, merge);
            merge.apply(elements, operand);
        }
        if (operand.isVector()) {
            return Stored.ofVector(elements);
        }
        return elements instanceof long[] longs ? Values.result(longs[0]) : Values.result(((double[]) elements)[0]);
    }

    private static void check(Key key, Object elements, boolean isVector, Operand operand, Merge merge) {
        boolean holdsLongs = elements instanceof long[];
        int length = Stored.lengthOf(elements);
        if (holdsLongs != operand.holdsLongs() || isVector != operand.isVector() || length != operand.length()) {
            throw mismatch(key, describe(holdsLongs, isVector, length), operand);
        }
        int overflowing = merge.firstOverflow(elements, operand);
        if (overflowing >= 0) {
            String where = isVector ? "element " + overflowing + " of " : "";
            throw new Refusal(Status.OVERFLOW, "the sum at " + where + "key '" + key + "' does not fit 64 bits");
        }
    }

    private static Refusal mismatch(Key key, String held, Operand operand) {
        String offered = describe(operand.holdsLongs(), operand.isVector(), operand.length());
        return new Refusal(
                Status.BAD_ARGUMENT, "cannot merge " + offered + " into key '" + key + "', which holds " + held);
    }

    private static String describe(boolean holdsLongs, boolean isVector, int length) {
        if (isVector) {
            return "a vector of " + length + (holdsLongs ? " longs" : " doubles");
        }
        return Arguments.kindOf(holdsLongs ? Values.LONG : Values.DOUBLE);
    }
}
