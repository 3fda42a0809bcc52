package io.muster.objects.map;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.SHRINKS;
import static java.util.Map.entry;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Canonical;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Forecast;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.SavedSums;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.PackedAccumulator;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The methods of a map. It extends its contents rather than holding them, to save each map an object. */
public final class LiveMap extends Entries implements Forecast.Source {
    public static final DeclaredType TYPE = new DeclaredType(
                    "map",
                    LiveMap::new,
                    Map.ofEntries(
                            entry("get", READS),
                            entry("size", READS),
                            entry("all", READS),
                            entry("page", READS),
                            entry("keys", READS),
                            entry("remove", SHRINKS),
                            entry("put", GROWS),
                            entry("put-if-absent", GROWS),
                            entry("set", GROWS),
                            entry("compare-and-set", GROWS),
                            entry("merge", GROWS),
                            entry("merge-all", GROWS),
                            entry("merge-and-get", GROWS)),
                    CombinedMerges.COMBINER)
            .withMethodsSince(7, Map.of("get-all", READS));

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
                if (tryShortSum(in)) {
                    call.complete(CommonResults.NULL);
                } else {
                    in.wrap(in.array(), start, length);
                    if (!tryShort(call, false)) {
                        merge(Merges.readOne(new Arguments(call), call.rules().sums()), call);
                    }
                }
            }
            case Combiner.METHOD -> mergeCombined(call);
            case "merge-and-get" -> call.complete(mergeAndGet(call));
            case "get" -> {
                Arguments arguments = new Arguments(call);
                Key key = arguments.key("KEY");
                arguments.end();
                call.complete(StoredValues.result(get(key)));
            }
            default -> applyOther(call, new Arguments(call));
        }
    }

    @Override
    public ToLongFunction<ByteReader> partWeigher() {
        SavedSums sizes = new SavedSums();
        return part -> MapSnapshot.weigh(part, sizes);
    }

    @Override
    public Forecast forecast(LogRules rules) {
        return new MergeForecast(this, rules);
    }

    /** What an entry of version 3 took a staged merge to add to an object: eight bytes an element for each new key. */
    public static long guessedGrowth(LiveObject object, String method, ByteReader arguments) {
        return MergeForecast.guessedGrowth(object, method, arguments, LogRules.VERSION_3);
    }

    /** Rewrites the arguments of a combined call that was staged before version 5. */
    public static ByteReader packOldTotal(ByteReader old) {
        if (ShortMerges.readCombined(old) != null) {
            return old;
        }
        Merges merges = Merges.readCombined(old, LogRules.VERSION_4.sums());
        ByteWriter out = new ByteWriter();
        Merges.beginCombined(
                out,
                merges.merge(),
                merges.members(),
                merges.isMergeAll(),
                merges.parts().size());
        for (Merges.Part part : merges.parts()) {
            Sums.PACKED.writeTotal(
                    part.addend().toAccumulator(), 0, true, part.key().writeTo(out));
        }
        return new ByteReader(out.array(), 0, out.size());
    }

    /** The key's value in one of the forms of {@link StoredValues}, or null. */
    public @Nullable Object stored(Key key) {
        return get(key);
    }

    /** Shows the keys in order with their stored values, until the visitor returns false. */
    public void forEachStored(BiPredicate<Key, Object> visitor) {
        scan(visitor::test);
    }

    private void applyOther(Invocation call, Arguments arguments) {
        switch (call.method()) {
            case "put", "put-if-absent", "set" -> call.complete(put(call, arguments));
            case "compare-and-set" -> call.complete(CommonResults.of(compareAndSet(call, arguments)));
            case "remove" -> {
                Key key = arguments.key("KEY");
                arguments.end();
                Object old = get(key);
                byte[] result = call.reserveResult(StoredValues.result(old));
                store(call, key, old, null);
                if (old instanceof PackedAccumulator sum) {
                    call.recordAs(result, sum); // A removal is taken to free what it records.
                }
                call.complete(result);
            }
            case "merge-all" -> {
                if (!tryShort(call, true)) {
                    merge(Merges.readAll(arguments, call.rules().sums()), call);
                }
            }
            case "size" -> {
                arguments.end();
                call.complete(size());
            }
            case "all" -> {
                arguments.end();
                call.complete(all());
            }
            case "get-all" -> call.complete(getAll(arguments));
            case "keys" -> {
                Key after = arguments.hasMore() ? arguments.key("AFTER") : null;
                long limit = arguments.hasMore() ? arguments.integer("LIMIT", 1, Long.MAX_VALUE) : 0;
                arguments.end();
                call.complete(keys(after, (int) Math.min(limit, MAX_KEYS)));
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

    private byte[] getAll(Arguments arguments) {
        SortedMap<Key, Object> found = new TreeMap<>();
        while (!arguments.isAtEnd()) {
            Key key = arguments.key("KEY");
            Object value = get(key);
            if (value != null) {
                found.put(key, value);
            }
        }
        return resultOf(found);
    }

    private byte[] put(Invocation call, Arguments arguments) {
        Key key = arguments.key("KEY");
        byte[] value = arguments.presentValue("VALUE");
        arguments.end();
        Object old = get(key);
        byte[] result = call.method().equals("set")
                ? CommonResults.of(old == null)
                : call.reserveResult(StoredValues.result(old));
        if (old == null || !call.method().equals("put-if-absent")) {
            store(call, key, old, value);
        }
        return result;
    }

    private boolean compareAndSet(Invocation call, Arguments arguments) {
        Key key = arguments.key("KEY");
        byte[] expected = arguments.value("EXPECTED");
        byte[] value = arguments.value("VALUE");
        arguments.end();
        Object old = get(key);
        if (!Canonical.areEqual(StoredValues.result(old), expected)) {
            return false;
        }
        store(call, key, old, Arrays.equals(value, CommonResults.NULL) ? null : value);
        return true;
    }

    private void store(Invocation call, Key key, @Nullable Object old, byte @Nullable [] value) {
        if (value != null) {
            checkRoom(old == null ? 1 : 0, growth(key, old, StoredValues.weight(value)), call.rules());
            call.reserve(roomFor(key, old, StoredValues.weight(value)));
        }
        replace(key, old, value == null ? null : StoredValues.of(value));
    }

    private byte[] mergeAndGet(Invocation call) {
        Merges merges = Merges.readOne(new Arguments(call), call.rules().sums());
        Merges.Part only = merges.parts().get(0);
        long resultBytes = only.addend().resultBytes();
        if (call.rules().admitsEveryCall()) {
            call.reserveResult(resultBytes);
        } else {
            call.reserve(resultBytes);
        }
        MergeStep.applyAll(merges, this, call);
        return StoredValues.result(get(only.key()));
    }

    private boolean tryShort(Invocation call, boolean isMergeAll) {
        ShortMerges merges = call.rules().hasShortMerges() ? ShortMerges.of(call.arguments(), isMergeAll) : null;
        boolean merged = merges != null && merges.tryApply(this, call);
        if (merged) {
            call.complete(CommonResults.NULL);
        }
        return merged;
    }

    private void mergeCombined(Invocation call) {
        ShortMerges merges = ShortMerges.readCombined(call.arguments());
        if (merges == null) {
            merge(Merges.readCombined(call.arguments(), call.rules().sums()), call);
        } else if (merges.tryApply(this, call)) {
            call.complete(CommonResults.NULL);
        } else {
            merge(merges.toMerges(call.rules().sums()), call);
        }
    }

    private void merge(Merges merges, Invocation call) {
        MergeStep.applyAll(merges, this, call);
        call.complete(CommonResults.NULL);
    }
}
