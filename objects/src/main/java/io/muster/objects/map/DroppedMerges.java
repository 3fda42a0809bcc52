package io.muster.objects.map;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Canonical;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Invocation;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.ShortValue;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replays one group's calls of maps that release 0.5.0 logged, and follows the keys whose values they leave in doubt.
 *
 * <p>That release dropped a min or max of zeros into a short vector of longs, but only if the vector had been merged into
 * since it was put or loaded. A snapshot does not say whether it had. So after such a merge into a loaded vector both outcomes
 * are followed, and a compare-and-set that succeeds in either one succeeds, as it may have been acknowledged.
 */
public final class DroppedMerges {
    private final Map<LiveMap, SortedMap<Key, Doubt>> doubts = new WeakHashMap<>();

    /** The short vectors that replayed calls have put, whose form is therefore known. */
    private Set<Object> written = Collections.newSetFromMap(new WeakHashMap<>());

    /**
     * A key's other values, as results. Null stands for the value that it holds.
     *
     * @param rival what the release may have held instead
     * @param due what it would hold if every merge had been made
     * @param sidesWritten in how many of the two histories a compare-and-set has succeeded
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Doubt(byte @Nullable [] rival, byte @Nullable [] due, int sidesWritten) {
        static final Doubt NONE = new Doubt(null, null, 0);
    }

    public DroppedMerges copy() {
        DroppedMerges copy = new DroppedMerges();
        copy.doubts.putAll(doubts);
        copy.written.addAll(written);
        return copy;
    }

    /** Frees what only the replay needs. */
    public void endReplay() {
        if (!written.isEmpty()) {
            written = Collections.newSetFromMap(new WeakHashMap<>());
        }
    }

    public boolean isEmpty() {
        return doubts.isEmpty();
    }

    /** A phrase for each of the map's keys that is in doubt. */
    public List<String> describe(LiveMap map) {
        return doubtsOf(map).entrySet().stream()
                .map(each -> "key '" + each.getKey() + "' holds " + show(StoredValues.result(map.get(each.getKey())))
                        + clause(", may have held ", each.getValue().rival)
                        + clause(", and with every merge would hold ", each.getValue().due))
                .toList();
    }

    /** Whether either value of some key would undo a write that may have been acknowledged. */
    public boolean isContested(LiveMap map) {
        return doubtsOf(map).values().stream().anyMatch(doubt -> doubt.sidesWritten == 2);
    }

    public void apply(LiveMap map, Invocation call) {
        Runnable replay;
        try {
            replay = plan(map, call);
        } catch (Refusal | MalformedException e) {
            replay = () -> map.apply(call); // The map refuses it in its own words.
        }
        replay.run();
    }

    private Runnable plan(LiveMap map, Invocation call) {
        Arguments arguments = new Arguments(call.method(), call.arguments().duplicate());
        return switch (call.method()) {
            case "merge", "merge-all", "merge-and-get", Combiner.METHOD -> {
                List<Merges.Part> parts = partsOf(call, !doubtsOf(map).isEmpty());
                yield () -> merge(map, call, parts);
            }
            case "compare-and-set" -> {
                Key key = arguments.key("KEY");
                byte[] expected = arguments.value("EXPECTED");
                yield () -> compareAndSet(map, call, key, expected);
            }
            case "put", "put-if-absent", "set", "remove" -> {
                Key key = arguments.key("KEY");
                yield () -> overwrite(map, call, key);
            }
            default -> () -> map.apply(call);
        };
    }

    private static List<Merges.Part> partsOf(Invocation call, boolean needsAll) {
        ShortMerges dense = call.method().equals(Combiner.METHOD) ? ShortMerges.readCombined(call.arguments()) : null;
        if (dense != null) {
            return needsAll ? dense.toMerges(call.rules().sums()).parts() : List.of();
        }
        return Merges.read(
                        call.method(),
                        call.arguments().duplicate(),
                        call.rules().sums())
                .parts();
    }

    private void merge(LiveMap map, Invocation call, List<Merges.Part> parts) {
        Map<Key, Doubt> after = new TreeMap<>();
        for (Merges.Part part : parts) {
            Addend addend = part.addend();
            Doubt doubt = doubtsOf(map).get(part.key());
            Object old = addend.isExtremeOfZeros() ? map.get(part.key()) : null;
            if (old != null && isShortLongs(old)) {
                after.put(part.key(), afterZeros(doubt == null ? Doubt.NONE : doubt, old, addend));
            } else if (doubt != null) {
                after.put(part.key(), change(doubt, value -> merged(value, addend)));
            }
        }
        map.apply(call);
        after.forEach((key, doubt) -> note(map, key, doubt));
    }

    private Doubt afterZeros(Doubt doubt, Object old, Addend zeros) {
        byte[] before = StoredValues.result(old);
        boolean isLoaded = old instanceof byte[] && !written.contains(old);
        return new Doubt(
                isLoaded ? before : doubt.rival,
                merged(doubt.due == null ? before : doubt.due, zeros),
                doubt.sidesWritten);
    }

    private void compareAndSet(LiveMap map, Invocation call, Key key, byte[] expected) {
        Object old = map.get(key);
        Doubt doubt = doubtsOf(map).getOrDefault(key, Doubt.NONE);
        if (doubt.rival != null && Canonical.areEqual(doubt.rival, expected)) {
            byte[] held = StoredValues.result(old);
            map.replace(key, old, Arrays.equals(doubt.rival, CommonResults.NULL) ? null : StoredValues.of(doubt.rival));
            doubt = new Doubt(held, doubt.due == null ? held : doubt.due, doubt.sidesWritten == 0 ? 0 : 2);
            note(map, key, doubt);
        }
        if (changes(map, call, key)) {
            boolean wasDue = doubt.due != null && Canonical.areEqual(doubt.due, expected);
            doubt = new Doubt(doubt.rival, wasDue ? null : doubt.due, Math.max(1, doubt.sidesWritten));
        }
        note(map, key, doubt);
    }

    private void overwrite(LiveMap map, Invocation call, Key key) {
        if (changes(map, call, key)) {
            note(map, key, Doubt.NONE);
        }
    }

    /** Runs a call that may replace a key's value, and returns whether it did. */
    private boolean changes(LiveMap map, Invocation call, Key key) {
        Object old = map.get(key);
        map.apply(call);
        Object value = map.get(key);
        if (value != old && value != null && isShortLongs(value)) {
            written.add(value);
        }
        return value != old;
    }

    private void note(LiveMap map, Key key, Doubt found) {
        Doubt doubt = change(found, value -> Arrays.equals(value, StoredValues.result(map.get(key))) ? null : value);
        if (!doubt.equals(Doubt.NONE)) {
            doubts.computeIfAbsent(map, absent -> new TreeMap<>()).put(key.copy(), doubt);
        } else if (doubtsOf(map).containsKey(key)) {
            doubtsOf(map).remove(key);
        }
    }

    private SortedMap<Key, Doubt> doubtsOf(LiveMap map) {
        return doubts.getOrDefault(map, Collections.emptySortedMap());
    }

    private static Doubt change(Doubt doubt, UnaryOperator<byte[]> change) {
        byte[] rival = doubt.rival == null ? null : change.apply(doubt.rival);
        return new Doubt(
                rival, doubt.due == null ? null : change.apply(doubt.due), rival == null ? 0 : doubt.sidesWritten);
    }

    private static byte[] merged(byte[] value, Addend addend) {
        if (!addend.layout().equals(StoredValues.layoutOf(value))) {
            return value;
        }
        Accumulator sum = addend.open(value);
        addend.mergeInto(sum);
        return StoredValues.result(StoredValues.of(sum));
    }

    private static boolean isShortLongs(Object stored) {
        return stored instanceof long[]
                || (stored instanceof byte[]
                        && StoredValues.tagOf(stored) == Values.LONGS
                        && StoredValues.weight(stored) <= (long) Long.BYTES * ShortValue.MAX_LENGTH);
    }

    private static String clause(String words, byte @Nullable [] result) {
        return result == null ? "" : words + show(result);
    }

    public static String show(byte[] result) {
        if (isShortLongs(result)) {
            return Arrays.toString((long[]) Values.read(CommonResults.valueOf(result)));
        }
        return Arrays.equals(result, CommonResults.NULL) ? "nothing" : "another kind of value";
    }
}
