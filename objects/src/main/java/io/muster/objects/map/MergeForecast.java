package io.muster.objects.map;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Forecast;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.NewShapes;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.StoredValues;
import io.muster.objects.vectors.SumForecast;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What writes would reserve in a map, as {@link MergeStep}, {@link ShortMerges} and {@link LiveMap} do. */
final class MergeForecast implements Forecast {
    /** A shorter key's value is counted again for each merge, which costs less than remembering it. */
    private static final int SHORTEST_REMEMBERED = 256;

    /** A key's fingerprint, its count and its shape's number, in a table with free places. */
    private static final int BYTES_TO_CHECK_KEY = 24;

    private static final int BYTES_TO_CHECK_SHAPE = 192;

    static final Set<String> METHODS = Set.of("merge", "merge-and-get", "merge-all", Combiner.METHOD);
    private static final Set<String> STORES = Set.of("set", "put", "put-if-absent", "compare-and-set");

    private final Entries map;
    private final LogRules rules;
    private final Map<String, SumForecast> reached = new HashMap<>();
    private final NewShapes newShapes = new NewShapes();
    private Predicate<String> isReplacedFirst = key -> false;
    private @Nullable String mismatch;
    private long longestNewValue;
    private long keys;
    private long shapes;

    MergeForecast(Entries map, LogRules rules) {
        this.map = map;
        this.rules = rules;
    }

    @Override
    public long roomFor(String method, ByteReader in) {
        if (!METHODS.contains(method)) {
            return STORES.contains(method) && rules.forecastsStoredArrays() ? roomToStore(method, in) : 0;
        }
        ShortMerges brief = readShort(method, in);
        if (brief != null) {
            return brief.roomIn(map, rules, this);
        }
        List<Merges.Part> parts = Merges.read(method, in, rules.sums()).parts();
        keys += parts.size();
        shapes += parts.stream().map(part -> part.addend().layout()).distinct().count();
        long room = Merges.roomForOldValues(parts.size());
        for (Merges.Part part : parts) {
            room += roomFor(part.key(), part.addend());
        }
        return room;
    }

    /** An unpacked array may take room for eight times its bytes. Any other value has paid by its length. */
    private long roomToStore(String method, ByteReader in) {
        try {
            Arguments arguments = new Arguments(method, in);
            Key key = arguments.key("KEY");
            if (method.equals("compare-and-set")) {
                arguments.value("EXPECTED");
            }
            return Layout.isDenseArray(in.peek())
                    ? rules.footprint(Entries.roomFor(key, null, StoredValues.weight(arguments.value("VALUE"))))
                    : 0;
        } catch (Refusal | MalformedException ignored) {
            return 0; // The map refuses it when it is made.
        }
    }

    /** As {@link LiveMap#guessedGrowth}. */
    static long guessedGrowth(LiveObject object, String method, ByteReader in, LogRules rules) {
        ShortMerges brief = readShort(method, in);
        return brief != null
                ? brief.guessedGrowth(object)
                : Merges.read(method, in, rules.sums()).parts().stream()
                        .mapToLong(part -> MergeGrowth.estimate(
                                object, part.key(), part.addend().layout().length()))
                        .sum();
    }

    static @Nullable ShortMerges readShort(String method, ByteReader in) {
        return method.equals(Combiner.METHOD)
                ? ShortMerges.readCombined(in)
                : ShortMerges.of(in, method.equals("merge-all"));
    }

    private long roomFor(Key key, Addend addend) {
        SumForecast fresh = addend.forecast();
        SumForecast earlier =
                addend.layout().length() < SHORTEST_REMEMBERED ? null : reached.putIfAbsent(key.toString(), fresh);
        Object held = map.get(key);
        noteShape(key, addend.layout(), held);
        Object old = held != null && addend.layout().equals(StoredValues.layoutOf(held)) ? held : null;
        long room = earlier == null ? MergeGrowth.roomFor(key, old, addend.bytesToOpen(old), rules) : 0;
        longestNewValue = Math.max(longestNewValue, room > 0 ? addend.resultBytes() : 0);
        if (old == null && earlier == null) {
            return room + addend.roomToStart();
        }
        return room + (earlier == null ? fresh : earlier).roomToMerge(addend, old);
    }

    void countShortValue() {
        keys++;
    }

    /** Short values have few shapes. Any other call pays for each of its own, as it may outlast the calls that share them. */
    @Override
    public long bytesToCheck() {
        return BYTES_TO_CHECK_KEY * keys + BYTES_TO_CHECK_SHAPE * shapes;
    }

    void noteShape(Key key, Layout given, @Nullable Object held) {
        if (mismatch == null && held != null) {
            String found = MergeStep.mismatch(key, given, held);
            mismatch = found == null || isReplacedFirst.test(key.toString()) ? null : found;
        } else if (mismatch == null && !rules.checksShapesByKey() && !newShapes.isFull()) {
            mismatch = newShapes.add(key.toString(), given);
        }
    }

    @Override
    public void expectReplaced(Predicate<String> keys) {
        isReplacedFirst = keys;
    }

    @Override
    public @Nullable String mismatch() {
        return mismatch;
    }

    @Override
    public NewShapes newShapes() {
        return newShapes;
    }

    @Override
    public long longestNewValue() {
        return longestNewValue;
    }
}
