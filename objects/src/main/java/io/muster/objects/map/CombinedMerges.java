package io.muster.objects.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Combiner;
import io.muster.objects.core.Partial;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.objects.vectors.Merge;
import io.muster.objects.vectors.Pages;
import io.muster.objects.vectors.RunningTotal;
import io.muster.objects.vectors.Sums;
import io.muster.objects.vectors.Total;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Layout;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Merges on their way to one map, added up: a total for each key. */
final class CombinedMerges implements Partial {
    private static final int FEW_KEYS = 256;
    private static final int BYTES_WORTH_A_KEY = 64;

    private static final byte[] MERGE = "merge".getBytes(UTF_8);
    private static final byte[] MERGE_ALL = "merge-all".getBytes(UTF_8);

    static final Combiner COMBINER = new Combiner() {
        @Override
        public @Nullable Partial of(CallView call) {
            try {
                if (call.method().is(MERGE)) {
                    return from(Merges.readOne(new Arguments("merge", argumentsOf(call)), Sums.PACKED));
                }
                if (!call.method().is(MERGE_ALL)) {
                    return null;
                }
                Partial brief = call.argumentsLength() <= ShortMerges.MAX_COMBINED_BYTES
                        ? ShortMerges.of(argumentsOf(call), true)
                        : null;
                if (brief != null || isSlowForItsBytes(argumentsOf(call))) {
                    return brief;
                }
                Merges merges = Merges.readAll(new Arguments("merge-all", argumentsOf(call)), Sums.PACKED);
                return merges.isWide() ? null : from(merges);
            } catch (Refusal | MalformedException e) {
                return null;
            }
        }

        @Override
        public Partial read(byte[] bytes, int offset, int length) {
            try {
                ByteReader in = new ByteReader(bytes, offset, length);
                Partial brief = ShortMerges.readCombined(in);
                return brief != null ? brief : from(Merges.readCombined(in, Sums.PACKED));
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

    private record Part(Key key, RunningTotal total) {}

    /** Calls of merge-all have no key or layout here, as any of them may go together. */
    private record Target(
            Merge merge, @Nullable String key, @Nullable Layout layout) {}

    private CombinedMerges(Merge merge, boolean isMergeAll, List<Part> parts, int members) {
        this.merge = merge;
        this.isMergeAll = isMergeAll;
        this.parts = parts;
        this.members = members;
    }

    private static CombinedMerges from(Merges merges) {
        List<Part> parts = new ArrayList<>(merges.parts().size());
        for (Merges.Part part : merges.parts()) {
            parts.add(new Part(part.key().copy(), new RunningTotal((Total) part.addend())));
        }
        return new CombinedMerges(merges.merge(), merges.isMergeAll(), parts, merges.members());
    }

    /** Each key here takes a microsecond or two. */
    private static boolean isSlowForItsBytes(ByteReader arguments) {
        int keys = arguments.u8() == Values.MAP ? arguments.count() : 0;
        return keys > Math.min(Merges.MAX_UNPACKED_KEYS, FEW_KEYS + arguments.remaining() / BYTES_WORTH_A_KEY);
    }

    @Override
    public void writeTo(ByteWriter out) {
        Merges.beginCombined(out, merge, members, isMergeAll, parts.size());
        parts.forEach(part -> part.total.writeTo(part.key.writeTo(out)));
    }

    @Override
    public Object target() {
        return isMergeAll
                ? new Target(merge, null, null)
                : new Target(
                        merge, parts.get(0).key.toString(), parts.get(0).total.layout());
    }

    @Override
    public boolean absorb(Partial partial, Pages pages) {
        if (!(partial instanceof CombinedMerges other) || merge != other.merge || isMergeAll != other.isMergeAll) {
            return false;
        }
        List<Part> union = isMergeAll ? new ArrayList<>() : null;
        List<RunningTotal> pairs = pairsWith(other, union);
        for (int i = 0; i < pairs.size(); i += 2) {
            if (!pairs.get(i).canAbsorb(pairs.get(i + 1))) {
                return false;
            }
        }
        if (union != null) {
            parts = union;
        } else if (pairs.isEmpty()) {
            return false;
        }
        for (int i = 0; i < pairs.size(); i += 2) {
            pairs.get(i).absorb(pairs.get(i + 1), pages);
        }
        members += other.members;
        if (isMergeAll) {
            other.parts = List.of(); // Some of its totals are now this one's, which releasing it must leave alone.
        }
        return true;
    }

    @Override
    public long growthOnAbsorbing(Partial partial) {
        List<RunningTotal> pairs = partial instanceof CombinedMerges other ? pairsWith(other, null) : List.of();
        long bytes = 0;
        for (int i = 0; i < pairs.size(); i += 2) {
            bytes += pairs.get(i).canAbsorb(pairs.get(i + 1)) ? pairs.get(i).growthOnAbsorbing(pairs.get(i + 1)) : 0;
        }
        return bytes;
    }

    @Override
    public void retain(Pages pages) {
        parts.forEach(part -> part.total.retain(pages));
    }

    @Override
    public void release() {
        parts.forEach(part -> part.total.release());
    }

    @Override
    public boolean hasOneLayout() {
        return !isMergeAll;
    }

    @Override
    public int members() {
        return members;
    }

    @Override
    public long bytes() {
        return sumOverKeys(RunningTotal::bytes);
    }

    @Override
    public long mostEncodedBytes() {
        return 2 * Long.BYTES + sumOverKeys(RunningTotal::mostEncodedBytes);
    }

    @Override
    public long likelyEncodedBytes() {
        return 2 * Long.BYTES + sumOverKeys(total -> total.mostEncodedBytes() - total.unlikelyBytes());
    }

    @Override
    public boolean isSum() {
        return merge == Merge.SUM;
    }

    /** For each key that both have, its own total and then the other's. A union gets a part for every key. */
    private List<RunningTotal> pairsWith(CombinedMerges other, @Nullable List<Part> union) {
        List<Part> offered = other.parts;
        List<RunningTotal> pairs = new ArrayList<>(2);
        for (int i = 0, j = 0; i < parts.size() || j < offered.size(); ) {
            int order = i == parts.size()
                    ? 1
                    : j == offered.size() ? -1 : parts.get(i).key.compareTo(offered.get(j).key);
            if (order == 0) {
                pairs.add(parts.get(i).total);
                pairs.add(offered.get(j++).total);
            }
            Part next = order <= 0 ? parts.get(i++) : offered.get(j++);
            if (union != null) {
                union.add(next);
            }
        }
        return pairs;
    }

    private long sumOverKeys(ToLongFunction<RunningTotal> measure) {
        long bytes = 0;
        for (Part part : parts) {
            bytes += MergeGrowth.HEAP_BYTES_PER_KEY + part.key.length() + measure.applyAsLong(part.total);
        }
        return bytes;
    }

    private static ByteReader argumentsOf(CallView call) {
        return call.arguments();
    }
}
