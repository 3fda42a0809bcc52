package io.muster.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are passed on without a copy: an immutable list of chunks, each a stretch of an array. Whoever puts bytes in
 * a payload never changes them again, so any thread may keep it for any time, and the collector frees it.
 */
public final class Payload {
    /** Traffic of this size or more is bulk: it waits for room and is passed by reference, while small traffic overtakes it. */
    public static final int BULK_BYTES = 64 << 10;

    public static final Payload EMPTY = new Payload(new byte[0], 0, 0, List.of());

    // A payload is either one chunk, or a list of several such payloads. Most are one, and cost one object.
    private final byte[] array;
    private final int offset;
    private final int length;
    private final List<Payload> chunks;

    private Payload(byte[] array, int offset, int length, List<Payload> chunks) {
        this.array = array;
        this.offset = offset;
        this.length = length;
        this.chunks = chunks;
    }

    public static boolean isBulk(long bytes) {
        return bytes >= BULK_BYTES;
    }

    public static Payload of(byte[] array) {
        return of(array, 0, array.length);
    }

    public static Payload of(byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
        return length == 0 ? EMPTY : new Payload(array, offset, length, List.of());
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
        List<Payload> joined = new ArrayList<>(parts.size());
        int length = 0;
        for (Payload part : parts) {
            length = Math.addExact(length, part.length);
            for (int i = 0; i < part.chunkCount(); i++) {
                Payload chunk = part.chunkAt(i);
                Payload before = joined.isEmpty() ? EMPTY : joined.get(joined.size() - 1);
                if (chunk.array == before.array && chunk.offset == before.offset + before.length) {
                    joined.set(joined.size() - 1, of(before.array, before.offset, before.length + chunk.length));
                } else {
                    joined.add(chunk);
                }
            }
        }
        return ofChunks(joined, length);
    }

    private static Payload ofChunks(List<Payload> chunks, int length) {
        return chunks.size() == 1 ? chunks.get(0) : new Payload(EMPTY.array, 0, length, chunks);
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
            Payload chunk = chunkAt(i);
            if (at < chunk.length) {
                return chunk.array[chunk.offset + at];
            }
            at -= chunk.length;
        }
    }

    public Payload slice(int from, int to) {
        Objects.checkFromToIndex(from, to, length);
        if (chunks.isEmpty()) {
            return of(array, offset + from, to - from);
        }
        List<Payload> within = new ArrayList<>(1);
        int start = 0;
        for (Payload chunk : chunks) {
            int first = Math.max(from - start, 0);
            int end = Math.min(to - start, chunk.length);
            if (first < end) {
                within.add(of(chunk.array, chunk.offset + first, end - first));
            }
            start += chunk.length;
        }
        return ofChunks(within, to - from);
    }

    /** Slices of the given length, but for the last. There is at least one. */
    public List<Payload> cut(int sliceBytes) {
        List<Payload> slices = new ArrayList<>();
        for (int from = 0; from < length || slices.isEmpty(); from += Math.min(sliceBytes, length - from)) {
            slices.add(slice(from, from + Math.min(sliceBytes, length - from)));
        }
        return slices;
    }

    public int chunkCount() {
        return chunks.isEmpty() ? Math.min(length, 1) : chunks.size();
    }

    public ByteReader chunk(int index) {
        Payload chunk = chunkAt(Objects.checkIndex(index, chunkCount()));
        return new ByteReader(chunk.array, chunk.offset, chunk.length);
    }

    private Payload chunkAt(int index) {
        return chunks.isEmpty() ? this : chunks.get(index);
    }

    /** All the bytes in one array, which takes a copy only if there are several chunks. */
    public ByteReader reader() {
        return chunks.isEmpty() ? new ByteReader(array, offset, length) : new ByteReader(toArray());
    }

    /** The same bytes, fit to be kept for long: they are copied if they would keep much larger arrays alive. */
    public Payload compact() {
        return isCompact() ? this : of(toArray());
    }

    public boolean isCompact() {
        long keptAlive = 0;
        for (int i = 0; i < chunkCount(); i++) {
            keptAlive += chunkAt(i).array.length;
        }
        return keptAlive - length <= keptAlive / 3;
    }

    public void copyTo(byte[] target, int start) {
        for (int i = 0, at = start; i < chunkCount(); i++) {
            Payload chunk = chunkAt(i);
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
        if (!(other instanceof Payload that) || length != that.length) {
            return false;
        }
        return asBuffer().equals(that.asBuffer());
    }

    @Override
    public int hashCode() {
        var checksum = new CRC32C();
        checksum.update(asBuffer());
        return (int) checksum.getValue();
    }

    private ByteBuffer asBuffer() {
        ByteReader all = reader();
        return ByteBuffer.wrap(all.array(), all.position(), length);
    }

    @Override
    public String toString() {
        return length + " bytes";
    }
}
