package io.muster.objects.leases;

import io.muster.objects.core.LiveObject;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.vectors.StoredValues;
import io.muster.protocol.ByteWriter;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items in the order in which they were added, as {@link StoredValues}. A snapshot of them takes constant time. */
public final class ItemList {
    private static final int HEAP_BYTES_PER_LINK = 24;

    private @Nullable Link oldest;
    private @Nullable Link newest;
    private int size;
    private long resultBytes;
    private long heapBytes;

    /** A link is set once and never undone, so the oldest link and a count are a snapshot. */
    private static final class Link {
        final Object item;

        @Nullable
        Link next;

        Link(Object item) {
            this.item = item;
        }
    }

    public static long heapBytesOf(Object item) {
        return HEAP_BYTES_PER_LINK + StoredValues.heapBytes(item);
    }

    public int size() {
        return size;
    }

    /** The length of all the items as results, which is the same on every replica. */
    public long resultBytes() {
        return resultBytes;
    }

    public long heapBytes() {
        return heapBytes;
    }

    public void add(byte[] result) {
        Link link = new Link(StoredValues.of(result));
        if (newest == null) {
            oldest = link;
        } else {
            newest.next = link;
        }
        newest = link;
        size++;
        resultBytes += result.length;
        heapBytes += heapBytesOf(link.item);
    }

    public @Nullable Object first() {
        return oldest == null ? null : oldest.item;
    }

    /** From the oldest to the one that is now the newest. */
    public Iterator<Object> iterator() {
        return Stream.iterate(oldest, link -> link.next)
                .limit(size)
                .map(link -> link.item)
                .iterator();
    }

    public Object removeFirst() {
        Link first = Objects.requireNonNull(oldest);
        oldest = first.next;
        if (oldest == null) {
            newest = null;
        }
        size--;
        resultBytes -= StoredValues.resultLength(first.item);
        heapBytes -= heapBytesOf(first.item);
        return first.item;
    }

    /** Adds a record for each item, which is a blob for {@link #add}. */
    public RecordRuns saveTo(RecordRuns records, int tag) {
        Iterator<Object> items = iterator();
        return records.add(tag, size, (out, index) -> out.blob(StoredValues.result(items.next())));
    }

    /** A saved queue, which alone keeps alive as many bytes as the supplier says by then. */
    public static LiveObject.Saved keeping(RecordRuns records, LongSupplier keptBytes) {
        return new LiveObject.Saved() {
            @Override
            public boolean writePart(ByteWriter out) {
                return records.writePart(out);
            }

            @Override
            public long keptBytes() {
                return keptBytes.getAsLong();
            }
        };
    }
}
