package io.muster.objects.map;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.KeyOrder;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.Partial;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Pages;
import io.muster.objects.vectors.ShortValue;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one or more calls merge into a map, where every value is a number or a short vector: counts of words, or
 * statistics by feature and bin. The keys and their totals lie in key order in one array, so adding two of these, or one
 * to a map, is a single walk. It serves only what goes well, and {@link Merges} serves or refuses the rest.
 */
final class ShortMerges implements Partial {
    /** Follows the members in a combined call, where {@link Merges} has 0 or 1. */
    static final int KIND = 2;

    /** A total is added to while a thread's other work waits, so it is kept to what takes a few milliseconds. */
    static final int MAX_COMBINED_BYTES = 4 << 20;

    private static final int HEAP_BYTES_WHEN_EMPTY = 96;

    /** A long's result is no longer than this, and no other value weighs more than this or eight bytes an element. */
    private static final int MOST_WEIGHT_OF_NUMBER = 12;

    private final Merge merge;
    private int members;

    /** The sum of the members' largest integers: no order of them takes any key further from its start. */
    private long magnitude;

    private ByteReader entries;

    private record Target(Merge merge) {}

    private ShortMerges(Merge merge, int members, long magnitude, ByteReader entries) {
        this.merge = merge;
        this.members = members;
        this.magnitude = magnitude;
        this.entries = entries;
    }

    /** From the arguments of merge-all or merge, or null unless they are of this kind. The reader does not move. */
    static @Nullable ShortMerges of(ByteReader arguments, boolean isMergeAll) {
        ByteReader in = arguments.duplicate();
        try {
            return in.u8() == (isMergeAll ? Values.MAP : Values.TEXT) ? read(in, isMergeAll ? in.count() : 1) : null;
        } catch (Refusal | MalformedException e) {
            return null;
        }
    }

    private static @Nullable ShortMerges read(ByteReader in, int count) {
        ByteReader entry = in.duplicate();
        ShortValue value = new ShortValue();
        int[] starts = new int[Math.min(count, 16)];
        for (int i = 0; i < count; i++) {
            if (i == starts.length) {
                starts = Arrays.copyOf(starts, (int) Math.min(count, 16L * i));
            }
            starts[i] = in.position();
            Key.read(in, "a key");
            if (!value.readOperand(in)) {
                return null;
            }
        }
        int end = in.position();
        Arguments options = new Arguments("", in);
        Merge merge = options.merge();
        options.end();
        KeyOrder.sort(in.array(), starts, count);
        ByteWriter out = new ByteWriter(end - entry.position() + count + 16);
        long magnitude = 0;
        for (int start : starts) {
            int keyBytes = entry.wrap(in.array(), start, end - start).count();
            out.varint(keyBytes).raw(in.array(), entry.skip(keyBytes), keyBytes);
            if (!value.readOperand(entry) || !value.suits(merge)) {
                return null;
            }
            value.writeTo(out);
            magnitude = Math.max(magnitude, merge == Merge.SUM ? value.magnitude() : 0);
        }
        return new ShortMerges(merge, 1, magnitude, new ByteReader(out.array(), 0, out.size()));
    }

    /** Reads what {@link #writeTo} wrote, where it lies, or returns null if that was written by {@link Merges}. */
    static @Nullable ShortMerges readCombined(ByteReader combined) {
        ByteReader in = combined.duplicate();
        Merge merge = Merge.read(in);
        int members = in.natural();
        if (in.u8() != KIND) {
            return null;
        }
        ShortMerges merges = new ShortMerges(merge, members, in.varint(), in);
        in.skip(1); // Unused.
        return merges;
    }

    @Override
    public void writeTo(ByteWriter out) {
        merge.writeTo(out).varint(members).u8(KIND).varint(magnitude).u8(0);
        out.raw(entries);
    }

    @Override
    public Object target() {
        return new Target(merge);
    }

    @Override
    public boolean absorb(Partial partial, Pages pages) {
        if (!(partial instanceof ShortMerges other)
                || merge != other.merge
                || magnitude > Long.MAX_VALUE - other.magnitude
                || Math.max(entries.remaining(), other.entries.remaining()) > MAX_COMBINED_BYTES) {
            return false;
        }
        Walk own = new Walk(entries);
        Walk offered = new Walk(other.entries);
        ByteWriter out = new ByteWriter(Math.max(entries.remaining(), other.entries.remaining()) / 8 * 9 + 16);
        while (own.isOnEntry() || offered.isOnEntry()) {
            int order = !own.isOnEntry() ? 1 : !offered.isOnEntry() ? -1 : own.compareTo(offered);
            if (order == 0) {
                if (!own.value.isLike(offered.value) || magnitude + other.magnitude > own.value.most()) {
                    return false;
                }
                own.value.merge(merge, offered.value);
                offered.next();
            }
            Walk first = order <= 0 ? own : offered;
            first.value.writeTo(first.key().writeTo(out));
            first.next();
        }
        entries = new ByteReader(out.array(), 0, out.size());
        members += other.members;
        magnitude += other.magnitude;
        return true;
    }

    /** Merges into every key. Returns false, having changed nothing, if some key holds what this cannot add to. */
    boolean tryApply(Entries map, Invocation call) {
        ShortValue held = new ShortValue();
        KeyTree.Cursor cursor = map.cursor();
        int keys = 0;
        MergeGrowth growth = new MergeGrowth(call.rules());
        for (Walk given = new Walk(entries); given.isOnEntry(); given.next(), keys++) {
            Object old = cursor.seek(given.in.array(), given.keyFrom, given.keyTo);
            if (old == null) {
                long weight = weightOfNew(given.value);
                growth.addRoom(given.key(), null, weight);
                growth.addWeight(given.key(), null, weight);
            } else if (!held.load(old, merge)
                    || !held.isLike(given.value)
                    || !held.suits(merge)
                    || (magnitude > 0 && held.magnitude() >= held.most() - magnitude)) {
                return false;
            }
            growth.addRoom(merge == Merge.SUM ? given.value.layerBytes() : 0);
        }
        growth.reserve(call);
        call.requireFree(Merges.roomForOldValues(keys));
        growth.admit(map, keys, call);
        cursor = map.cursor();
        for (Walk given = new Walk(entries); given.isOnEntry(); given.next()) {
            Object old = cursor.seek(given.in.array(), given.keyFrom, given.keyTo);
            if (old == null) {
                map.replace(given.key(), null, given.value.store(null));
                cursor.reset();
            } else {
                held.load(old, merge);
                held.merge(merge, given.value);
                map.update(cursor, given.key(), old, held);
            }
        }
        return true;
    }

    /** What {@link #tryApply} would reserve. The forecast is told of each key whose shape may not match. */
    long roomIn(Entries map, LogRules rules, MergeForecast forecast) {
        ShortValue held = new ShortValue();
        KeyTree.Cursor cursor = map.cursor();
        long room = 0;
        for (Walk given = new Walk(entries); given.isOnEntry(); given.next()) {
            Object old = cursor.seek(given.in.array(), given.keyFrom, given.keyTo);
            forecast.countShortValue();
            if (old == null || !held.load(old, merge) || !held.isLike(given.value)) {
                forecast.noteShape(given.key(), given.value.layout(), old);
            }
            if (old == null) {
                room += rules.footprint(Entries.roomFor(given.key(), null, weightOfNew(given.value)));
            }
            room += merge == Merge.SUM ? given.value.layerBytes() : 0;
        }
        return room;
    }

    void forEachKey(BiConsumer<Key, Layout> visitor) {
        for (Walk given = new Walk(entries); given.isOnEntry(); given.next()) {
            visitor.accept(given.key(), given.value.layout());
        }
    }

    private static long weightOfNew(ShortValue value) {
        return Math.max(MOST_WEIGHT_OF_NUMBER, MergeGrowth.denseBytes(value.length()));
    }

    /** The same merges, in the form that can do or refuse anything. */
    Merges toMerges(Sums sums) {
        ByteWriter parts = new ByteWriter();
        int keys = 0;
        for (Walk given = new Walk(entries); given.isOnEntry(); given.next(), keys++) {
            sums.writeTotal(
                    given.value.store(null),
                    magnitude,
                    members == 1,
                    given.key().writeTo(parts));
        }
        ByteWriter out = Merges.beginCombined(new ByteWriter(), merge, members, true, keys);
        return Merges.readCombined(
                new ByteReader(out.raw(parts.array(), 0, parts.size()).toArray()), sums);
    }

    @Override
    public boolean isSum() {
        return merge == Merge.SUM;
    }

    long guessedGrowth(LiveObject object) {
        long bytes = 0;
        for (Walk given = new Walk(entries); given.isOnEntry(); given.next()) {
            bytes += MergeGrowth.estimate(object, given.key(), given.value.length());
        }
        return bytes;
    }

    @Override
    public void retain(Pages pages) {
        if (isReceived()) {
            entries = new ByteReader(entries.raw(entries.remaining()));
        }
    }

    @Override
    public int members() {
        return members;
    }

    @Override
    public long bytes() {
        return HEAP_BYTES_WHEN_EMPTY + entries.remaining() / 8 * 9L;
    }

    /** Whether it lies in a combined call. An array of its own has the entries at its start. */
    private boolean isReceived() {
        return entries.position() > 0;
    }

    /** Decodes the entries one at a time. */
    private static final class Walk {
        final ByteReader in;
        final ShortValue value = new ShortValue();
        int keyFrom;
        int keyTo;

        Walk(ByteReader entries) {
            in = entries.duplicate();
            next();
        }

        boolean isOnEntry() {
            return keyFrom >= 0;
        }

        void next() {
            if (!in.hasMore()) {
                keyFrom = -1;
                return;
            }
            int keyBytes = in.count();
            keyFrom = in.skip(keyBytes);
            keyTo = keyFrom + keyBytes;
            value.read(in);
        }

        Key key() {
            return new Key(in.array(), keyFrom, keyTo);
        }

        int compareTo(Walk other) {
            return Arrays.compareUnsigned(in.array(), keyFrom, keyTo, other.in.array(), other.keyFrom, other.keyTo);
        }
    }
}
