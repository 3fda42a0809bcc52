package io.muster.objects.map;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.KeyOrder;
import io.muster.objects.values.Key;
import io.muster.objects.vectors.Addend;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * What one call, or a combined one, merges into a map. It is read where it lies.
 *
 * @param parts in key order
 */
record Merges(Merge merge, boolean isMergeAll, List<Part> parts, int members) {
    /** A merge-all of more keys, or blocks, is wide: its parts would take too much heap, so they are read anew for each use. */
    static final int MAX_UNPACKED_KEYS = 16_384;

    record Part(Key key, Addend addend) {}

    /** Reads the arguments of any method that merges. */
    static Merges read(String method, ByteReader in, Sums sums) {
        return switch (method) {
            case "merge-all" -> readAll(new Arguments(method, in), sums);
            case Combiner.METHOD -> readCombined(in, sums);
            default -> readOne(new Arguments(method, in), sums);
        };
    }

    /** Reads the arguments of merge. */
    static Merges readOne(Arguments arguments, Sums sums) {
        Key key = arguments.key("KEY");
        Addend operand = sums.readOperand(arguments.at("VALUE"));
        Merge merge = arguments.merge();
        arguments.end();
        arguments.checkFits(merge, operand.layout());
        return new Merges(merge, false, List.of(new Part(key, operand.mergedBy(merge))), 1);
    }

    /** Reads the arguments of merge-all. */
    static Merges readAll(Arguments arguments, Sums sums) {
        ByteReader in = arguments.expect("MAP", Values.MAP);
        int[] starts = new int[Math.min(in.remaining(), 16)];
        int count = 0;
        long elements = 0;
        long blocks = 0;
        try {
            for (int left = in.count(); left > 0; left--) {
                int start = in.position();
                Key.read(in, "a key");
                Layout layout = sums.readOperand(in).layout();
                elements += layout.length();
                blocks += blocksOf(layout);
                if (count == starts.length) {
                    starts = Arrays.copyOf(starts, count + Math.min(count, left));
                }
                starts[count++] = start;
            }
        } finally {
            // A repeated key is reported before any fault that lies after it, as log entries of version 1 did.
            KeyOrder.sort(in.array(), starts, count);
        }
        sums.checkElements(elements);
        if (MergeGrowth.denseBytes(elements) > Entries.MAX_WEIGHT) {
            throw Entries.tooHeavy();
        }
        Merge merge = arguments.merge();
        arguments.end();
        List<Part> encoded = new EncodedParts(
                in.array(), starts, count, at -> sums.readOperand(at).mergedBy(merge));
        List<Part> parts = blocks > MAX_UNPACKED_KEYS ? encoded : new ArrayList<>(encoded);
        parts.forEach(part -> arguments.checkFits(merge, part.addend.layout()));
        return new Merges(merge, true, parts, 1);
    }

    /** Writes what comes before the keys and their totals. */
    static ByteWriter beginCombined(ByteWriter out, Merge merge, int members, boolean isMergeAll, int keys) {
        merge.writeTo(out).varint(members).bool(isMergeAll);
        return isMergeAll ? out.varint(keys) : out;
    }

    /** Reads what {@link CombinedMerges#writeTo} wrote. */
    static Merges readCombined(ByteReader in, Sums sums) {
        Merge merge = Merge.read(in);
        int members = in.natural();
        boolean isMergeAll = in.bool();
        int count = isMergeAll ? in.count() : 1;
        List<Part> parts = new ArrayList<>(1);
        int[] starts = new int[count];
        long blocks = 0;
        Key previous = null;
        for (int i = 0; i < count; i++) {
            starts[i] = in.position();
            Key key = Key.read(in, "a key");
            if (previous != null && key.compareTo(previous) <= 0) {
                throw new MalformedException("the keys of combined merges must rise");
            }
            previous = key;
            Addend total = sums.readTotal(merge, in);
            blocks += blocksOf(total.layout());
            if (blocks <= MAX_UNPACKED_KEYS) {
                parts.add(new Part(key, total));
            }
        }
        if (blocks > MAX_UNPACKED_KEYS) {
            parts = new EncodedParts(in.array(), starts, count, at -> sums.readTotal(merge, at));
        }
        return new Merges(merge, isMergeAll, parts, members);
    }

    boolean isWide() {
        return parts instanceof EncodedParts;
    }

    private static int blocksOf(Layout layout) {
        return Math.max(1, layout.blockCount());
    }

    /** An open snapshot remembers each key that changes, and cannot be given up in the middle of a wide call. */
    static long roomForOldValues(int keys) {
        return keys > MAX_UNPACKED_KEYS ? (long) MapSnapshot.HEAP_BYTES_PER_OLD_VALUE * keys : 0;
    }

    /** The checked entries of a merge-all, where they lie in the call. */
    private static final class EncodedParts extends AbstractList<Part> {
        private final Function<ByteReader, Addend> reader;
        private final byte[] bytes;
        private final int[] starts;
        private final int count;

        EncodedParts(byte[] bytes, int[] starts, int count, Function<ByteReader, Addend> reader) {
            this.reader = reader;
            this.bytes = bytes;
            this.starts = starts;
            this.count = count;
        }

        @Override
        public Part get(int index) {
            ByteReader in = new ByteReader(bytes, starts[index], bytes.length - starts[index]);
            return new Part(Key.readAnyLength(in), reader.apply(in));
        }

        @Override
        public int size() {
            return count;
        }
    }
}
