package io.muster.objects.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.KeyOrder;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.Partial;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Operand;
import io.muster.objects.vectors.Total;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Layout;
import io.muster.protocol.Limits;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one or more calls merge into a map: a total for each key. */
final class Merges implements Partial {
    /** A few bytes of sparse vectors can stand for gigabytes.  */
    private static final long MAX_DENSE_BYTES = 256 << 20;

    /** A merge-all of more keys is wide: its parts would take too much heap, so they are read anew for each use. */
    private static final int MAX_UNPACKED_KEYS = 16_384;

    private static final int FEW_KEYS = 256;
    private static final int BYTES_WORTH_A_KEY = 64;

    private static final byte[] MERGE = "merge".getBytes(UTF_8);
    private static final byte[] MERGE_ALL = "merge-all".getBytes(UTF_8);

    static final Combiner COMBINER = new Combiner() {
        @Override
        public @Nullable Partial of(CallView call) {
            try {
                if (call.argumentsLength() > Limits.MODEST_PAYLOAD_BYTES) {
                    return null;
                }
                if (call.method().is(MERGE)) {
                    return readOne(new Arguments("merge", argumentsOf(call)));
                }
                if (!call.method().is(MERGE_ALL)) {
                    return null;
                }
                Partial brief = call.argumentsLength() <= ShortMerges.MAX_COMBINED_BYTES
                        ? ShortMerges.of(argumentsOf(call), true)
                        : null;
                return brief != null || isSlowForItsBytes(argumentsOf(call))
                        ? brief
                        : readAll(new Arguments("merge-all", argumentsOf(call)));
            } catch (Refusal | MalformedException e) {
                return null;
            }
        }

        @Override
        public Partial read(byte[] bytes, int offset, int length) {
            try {
                ByteReader in = new ByteReader(bytes, offset, length);
                Partial brief = ShortMerges.readCombined(in);
                return brief != null ? brief : readCombined(in);
            } catch (Refusal e) {
                throw new MalformedException("bad combined merges: " + e.getMessage());
            }
        }
    };

    private final Merge merge;
    private final boolean isMergeAll;

    /** In key order. */
    private List<Part> parts;

    private int members;

    record Part(Key key, Total total) {}

    /** Calls of merge-all have no key or layout here, as any of them may go together. */
    private record Target(
            Merge merge, @Nullable String key, @Nullable Layout layout) {}

    private Merges(Merge merge, boolean isMergeAll, List<Part> parts, int members) {
        this.merge = merge;
        this.isMergeAll = isMergeAll;
        this.parts = parts;
        this.members = members;
    }

    /** Reads the arguments of merge. */
    static Merges readOne(Arguments arguments) {
        Key key = arguments.key("KEY");
        Operand operand = Operand.read(arguments.at("VALUE"));
        Merge merge = arguments.merge();
        arguments.end();
        arguments.checkFits(merge, operand.layout());
        return new Merges(merge, false, List.of(new Part(key, new Total(merge, operand))), 1);
    }

    /** Reads the arguments of merge-all. */
    static Merges readAll(Arguments arguments) {
        ByteReader in = arguments.expect("MAP", Values.MAP);
        int[] starts = new int[Math.min(in.remaining(), 16)];
        int count = 0;
        long denseBytes = 0;
        try {
            for (int left = in.count(); left > 0; left--) {
                int start = in.position();
                Key.read(in, "a key");
                denseBytes += denseBytes(Operand.read(in).layout());
                if (count == starts.length) {
                    starts = Arrays.copyOf(starts, count + Math.min(count, left));
                }
                starts[count++] = start;
            }
        } finally {
            // A repeated key is reported before any fault that lies after it, as log entries of version 1 did.
            KeyOrder.sort(in.array(), starts, count);
        }
        if (denseBytes > MAX_DENSE_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "one merge-all may hold vectors of 256 MiB at most, counted as dense");
        }
        Merge merge = arguments.merge();
        arguments.end();
        List<Part> encoded = new EncodedParts(in.array(), starts, count, at -> new Total(merge, Operand.read(at)));
        List<Part> parts = count > MAX_UNPACKED_KEYS ? encoded : new ArrayList<>(encoded);
        parts.forEach(part -> arguments.checkFits(merge, part.total.layout()));
        return new Merges(merge, true, parts, 1);
    }

    /** An open snapshot remembers each key that changes, and cannot be given up in the middle of a wide call. */
    static long roomForOldValues(int keys) {
        return keys > MAX_UNPACKED_KEYS ? (long) MapSnapshot.HEAP_BYTES_PER_OLD_VALUE * keys : 0;
    }

    /** Totals are added up on threads that small calls wait for, and each key here takes a microsecond or two. */
    private static boolean isSlowForItsBytes(ByteReader arguments) {
        int keys = arguments.u8() == Values.MAP ? arguments.count() : 0;
        return keys > Math.min(MAX_UNPACKED_KEYS, FEW_KEYS + arguments.remaining() / BYTES_WORTH_A_KEY);
    }

    /** Reads what {@link #writeTo} wrote. */
    static Merges readCombined(ByteReader in) {
        return readCombined(in, Integer.MAX_VALUE);
    }

    /** The same, for a map to take in. It cannot absorb others. */
    static Merges readToApply(ByteReader in) {
        return readCombined(in, MAX_UNPACKED_KEYS);
    }

    private static Merges readCombined(ByteReader in, int mostUnpacked) {
        Merge merge = Merge.read(in);
        int members = in.natural();
        boolean isMergeAll = in.bool();
        int count = isMergeAll ? in.count() : 1;
        List<Part> parts = new ArrayList<>(1);
        int[] starts = count > mostUnpacked ? new int[count] : null;
        Key previous = null;
        for (int i = 0; i < count; i++) {
            int start = in.position();
            Key key = Key.read(in, "a key");
            if (previous != null && key.compareTo(previous) <= 0) {
                throw new MalformedException("the keys of combined merges must rise");
            }
            previous = key;
            Total total = Total.read(merge, in);
            if (starts == null) {
                parts.add(new Part(key, total));
            } else {
                starts[i] = start;
            }
        }
        if (starts != null) {
            parts = new EncodedParts(in.array(), starts, count, at -> Total.read(merge, at));
        }
        return new Merges(merge, isMergeAll, parts, members);
    }

    @Override
    public void writeTo(ByteWriter out) {
        merge.writeTo(out).varint(members).bool(isMergeAll);
        if (isMergeAll) {
            out.varint(parts.size());
        }
        parts.forEach(part -> part.total.writeTo(part.key.writeTo(out)));
    }

    List<Part> parts() {
        return parts;
    }

    @Override
    public Object target() {
        return isMergeAll
                ? new Target(merge, null, null)
                : new Target(
                        merge, parts.get(0).key.toString(), parts.get(0).total.layout());
    }

    @Override
    public boolean absorb(Partial partial) {
        if (!(partial instanceof Merges other) || merge != other.merge || isMergeAll != other.isMergeAll) {
            return false;
        }
        boolean absorbed = isMergeAll ? absorbAll(other.parts) : absorb(parts.get(0), other.parts.get(0));
        members += absorbed ? other.members : 0;
        return absorbed;
    }

    @Override
    public long growthOnAbsorbing(Partial partial) {
        long bytes = 0;
        if (partial instanceof Merges other) {
            for (int i = 0, j = 0; i < parts.size() && j < other.parts.size(); ) {
                int order = parts.get(i).key.compareTo(other.parts.get(j).key);
                bytes += order == 0 ? parts.get(i).total.growthOnAbsorbing(other.parts.get(j).total) : 0;
                i += order <= 0 ? 1 : 0;
                j += order >= 0 ? 1 : 0;
            }
        }
        return bytes;
    }

    @Override
    public void retain() {
        for (int i = 0; i < parts.size(); i++) {
            Part part = parts.get(i);
            part.total.retain();
            if (!part.key.hasOwnBytes()) {
                parts = parts instanceof ArrayList ? parts : new ArrayList<>(parts);
                parts.set(i, new Part(part.key.copy(), part.total));
            }
        }
    }

    @Override
    public int members() {
        return members;
    }

    @Override
    public long bytes() {
        long bytes = 0;
        for (Part part : parts) {
            bytes += MergeGrowth.HEAP_BYTES_PER_KEY + part.key.length() + part.total.bytes();
        }
        return bytes;
    }

    @Override
    public boolean isSum() {
        return merge == Merge.SUM;
    }

    @Override
    public long growth(@Nullable LiveObject object) {
        long bytes = 0;
        for (Part part : parts) {
            bytes += MergeGrowth.estimate(object, part.key, part.total.layout().length());
        }
        return bytes;
    }

    @Override
    public void collapse() {
        parts = parts.stream()
                .map(part -> new Part(part.key, part.total.asOneOperand()))
                .toList();
    }

    private static boolean absorb(Part own, Part offered) {
        boolean fits = own.key.compareTo(offered.key) == 0 && own.total.canAbsorb(offered.total);
        if (fits) {
            own.total.absorb(offered.total);
        }
        return fits;
    }

    private boolean absorbAll(List<Part> offered) {
        List<Part> union = new ArrayList<>(Math.max(parts.size(), offered.size()));
        List<Part> pairs = new ArrayList<>();
        for (int i = 0, j = 0; i < parts.size() || j < offered.size(); ) {
            int order = i == parts.size()
                    ? 1
                    : j == offered.size() ? -1 : parts.get(i).key.compareTo(offered.get(j).key);
            if (order == 0) {
                if (!parts.get(i).total.canAbsorb(offered.get(j).total)) {
                    return false;
                }
                pairs.add(parts.get(i));
                pairs.add(offered.get(j++));
            }
            union.add(order <= 0 ? parts.get(i++) : offered.get(j++));
        }
        if (union.stream().mapToLong(part -> denseBytes(part.total.layout())).sum() > MAX_DENSE_BYTES) {
            return false;
        }
        for (int i = 0; i < pairs.size(); i += 2) {
            pairs.get(i).total.absorb(pairs.get(i + 1).total);
        }
        parts = union;
        return true;
    }

    private static long denseBytes(Layout layout) {
        return MergeGrowth.denseBytes(layout.length());
    }

    private static ByteReader argumentsOf(CallView call) {
        return new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
    }

    /** The checked entries of a merge-all, where they lie in the call. */
    private static final class EncodedParts extends AbstractList<Part> {
        private final Function<ByteReader, Total> reader;
        private final byte[] bytes;
        private final int[] starts;
        private final int count;

        EncodedParts(byte[] bytes, int[] starts, int count, Function<ByteReader, Total> reader) {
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
