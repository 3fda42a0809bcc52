package io.muster.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are passed on without a copy: an immutable list of chunks, each a stretch of an array. Whoever puts bytes in
 * a payload never changes them again, so any thread may keep it for any time, and the collector frees it.
 */
public final class Payload {
    /** Traffic of this size or more is bulk: it waits for room and is passed by reference, while small traffic overtakes it. */
    public static final int BULK_BYTES = 64 << 10;

    public static final Payload EMPTY = new Payload(List.of(), 0);

    private final List<Chunk> chunks;
    private final int length;

    /** Never empty. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(byte[] array, int offset, int length) {
        boolean continues(Chunk before) {
            return array == before.array && offset == before.offset + before.length;
        }
    }

    private Payload(List<Chunk> chunks, int length) {
        this.chunks = chunks;
        this.length = length;
    }

    public static boolean isBulk(long bytes) {
        return bytes >= BULK_BYTES;
    }

    public static Payload of(byte[] array) {
        return of(array, 0, array.length);
    }

    public static Payload of(byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
        return length == 0 ? EMPTY : new Payload(List.of(new Chunk(array, offset, length)), length);
    }

    /** What the reader has left. It is not moved. */
    public static Payload of(ByteReader rest) {
        return of(rest.array(), rest.position(), rest.remaining());
    }

    /** For bytes whose array will be used again. */
    public static Payload copyOf(byte[] array, int offset, int length) {
        return of(of(array, offset, length).toArray());
    }

    public static Payload join(Payload... parts) {
        return join(Arrays.asList(parts));
    }

    /** Slices that were neighbours become one chunk again. */
    public static Payload join(List<Payload> parts) {
        List<Chunk> joined = new ArrayList<>(parts.size());
        int length = 0;
        for (Payload part : parts) {
            length = Math.addExact(length, part.length);
            for (Chunk chunk : part.chunks) {
                int last = joined.size() - 1;
                if (last >= 0 && chunk.continues(joined.get(last))) {
                    Chunk before = joined.get(last);
                    joined.set(last, new Chunk(before.array, before.offset, before.length + chunk.length));
                } else {
                    joined.add(chunk);
                }
            }
        }
        return new Payload(joined, length);
    }

    public int length() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public byte byteAt(int index) {
        int at = Objects.checkIndex(index, length);
        for (int i = 0; ; i++) {
            Chunk chunk = chunks.get(i);
            if (at < chunk.length) {
                return chunk.array[chunk.offset + at];
            }
            at -= chunk.length;
        }
    }

    public Payload slice(int from, int to) {
        Objects.checkFromToIndex(from, to, length);
        if (to - from == length) {
            return this;
        }
        List<Chunk> within = new ArrayList<>(1);
        int start = 0;
        for (Chunk chunk : chunks) {
            int first = Math.max(from - start, 0);
            int end = Math.min(to - start, chunk.length);
            if (first < end) {
                within.add(new Chunk(chunk.array, chunk.offset + first, end - first));
            }
            start += chunk.length;
        }
        return new Payload(within, to - from);
    }

    public int chunkCount() {
        return chunks.size();
    }

    public ByteReader chunk(int index) {
        Chunk chunk = chunks.get(index);
        return new ByteReader(chunk.array, chunk.offset, chunk.length);
    }

    /** All the bytes in one array, which takes a copy only if there are several chunks. */
    public ByteReader reader() {
        return chunks.size() == 1 ? chunk(0) : new ByteReader(toArray());
    }

    /** The same bytes, fit to be kept for long: they are copied if they would keep much larger arrays alive. */
    public Payload compact() {
        long keptAlive = 0;
        for (Chunk chunk : chunks) {
            keptAlive += chunk.array.length;
        }
        return keptAlive - length <= keptAlive / 4 ? this : of(toArray());
    }

    public void copyTo(byte[] target, int offset) {
        int at = offset;
        for (Chunk chunk : chunks) {
            System.arraycopy(chunk.array, chunk.offset, target, at, chunk.length);
            at += chunk.length;
        }
    }

    public ByteWriter writeTo(ByteWriter out) {
        int at = out.reserve(length);
        copyTo(out.array(), at);
        return out;
    }

    /** A copy, which the caller may change. */
    public byte[] toArray() {
        byte[] copy = new byte[length];
        copyTo(copy, 0);
        return copy;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this
                || (other instanceof Payload that && length == that.length && Arrays.equals(toArray(), that.toArray()));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(toArray());
    }

    @Override
    public String toString() {
        return length + " bytes";
    }
}
