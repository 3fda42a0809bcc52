package io.muster.node.tasks;

import io.muster.objects.core.Partial;
import io.muster.protocol.ByteWriter;
import io.muster.state.apply.Staging;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A batch's writes to one slot in one step, with its merges added up. Any number of threads may add to it at once. */
final class SlotWrites {
    /** A piece is applied in one go, so it is kept to what takes about a millisecond. */
    private static final int PIECE_BYTES = 1 << 20;

    private static final int PIECE_WRITES = 1024;

    /** A total stops growing here, as when calls of merge-all have different keys, unless one operand needs more. */
    private static final long MOST_TOTAL_BYTES = 12 << 20;

    private static final int BYTES_PER_ENTRY = 128;

    private final List<Entry> entries = new ArrayList<>(1);
    private final Map<Target, Entry> totals = new HashMap<>(2);

    private int longestTotal;

    private record Target(String object, Object withinObject) {}

    /** A whole operation, or the names of one and a total. Its lock is held for one addition. */
    static final class Entry {
        private final byte[] bytes;
        private final @Nullable Partial total;
        private final boolean leads;
        private long weight;

        private Entry(AttemptWrite write) {
            total = write.partial();
            leads = write.leads();
            int length = total == null ? write.length() : write.namesLength();
            bytes = Arrays.copyOfRange(write.bytes(), write.offset(), write.offset() + length);
            weigh();
        }

        /** Returns the bytes gained, or {@link Long#MIN_VALUE} if the two do not go together. */
        private synchronized long absorb(Partial more, long spareBytes) {
            long most = Math.max(MOST_TOTAL_BYTES, more.growth(null) * 5 / 2); // Two layers, and a sparse third.
            boolean fits = total != null
                    && weight <= most
                    && total.growthOnAbsorbing(more) <= Math.max(spareBytes, weight + more.bytes());
            return total != null && fits && total.absorb(more) ? weigh() : Long.MIN_VALUE;
        }

        private long weigh() {
            long before = weight;
            if (total != null) {
                total.retain();
            }
            weight = BYTES_PER_ENTRY + bytes.length + (total == null ? 0 : total.bytes());
            return weight - before;
        }

        synchronized int weight() {
            return (int) weight;
        }

        synchronized void writeTo(ByteWriter out) {
            int begun = Staging.beginWrite(out, total != null, leads);
            out.raw(bytes);
            if (total != null) {
                total.writeTo(out);
            }
            out.endSection(begun);
        }
    }

    /** Keeps none of the write's bytes. Returns how many it has gained. Sparse sums become dense only if they fit. */
    long add(AttemptWrite write, long spareBytes) {
        Partial partial = write.partial();
        Target target = partial == null ? null : new Target(write.object(), partial.target());
        Entry open = target == null ? null : totalFor(target, write.length());
        long gained = open == null || partial == null ? Long.MIN_VALUE : open.absorb(partial, spareBytes);
        if (gained != Long.MIN_VALUE) {
            return gained;
        }
        Entry entry = new Entry(write);
        gained = entry.weight();
        synchronized (this) {
            entries.add(entry);
            if (target != null) {
                totals.put(target, entry);
            }
        }
        return gained;
    }

    private synchronized @Nullable Entry totalFor(Target target, int length) {
        longestTotal = Math.max(longestTotal, length);
        return totals.get(target);
    }

    /** The size of its longest write that can be added to others, as that came. */
    synchronized int longestTotal() {
        return longestTotal;
    }

    synchronized List<Entry> entries() {
        return entries;
    }

    /** Its entries, cut into runs that are staged by one call each, and must be applied in order. */
    synchronized List<List<Entry>> pieces() {
        List<List<Entry>> pieces = new ArrayList<>(1);
        int from = 0;
        long bytes = 0;
        for (int i = 0; i < entries.size(); bytes += entries.get(i++).weight()) {
            if (i > from && (i - from == PIECE_WRITES || bytes + entries.get(i).weight() > PIECE_BYTES)) {
                pieces.add(entries.subList(from, i));
                from = i;
                bytes = 0;
            }
        }
        pieces.add(entries.subList(from, entries.size()));
        return pieces;
    }
}
