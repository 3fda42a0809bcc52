package io.muster.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** A growing byte array with the encodings that every format here shares. Not thread-safe. */
public final class ByteWriter {
    private static final int KEPT_CAPACITY = 1 << 20;
    private static final int RELEASED_CAPACITY = 1 << 10;
    /** Spare room after a large value, so that the few fields behind it do not double the array. */
    private static final int TRAILER_BYTES = 128;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    /** The backing array, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Empties the writer, and lets go of an array that one large value made huge. */
    public void clear() {
        size = 0;
        if (bytes.length > KEPT_CAPACITY) {
            bytes = new byte[64];
        }
    }

    /** Empties the writer, and keeps next to nothing: for one of thousands. */
    public void release() {
        size = 0;
        if (bytes.length > RELEASED_CAPACITY) {
            bytes = new byte[64];
        }
    }

    /** Grows the array now, so that about so many more bytes are not copied again as they are written. */
    public void makeRoom(int count) {
        size = reserve(count);
    }

    /** Forgets what was written after so many bytes. */
    public void truncate(int newSize) {
        size = newSize;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** Returns the bytes written and empties the writer. */
    public byte[] take() {
        byte[] taken = toArray();
        clear();
        return taken;
    }

    /** Like {@link #take}, but bulk that fills half the array takes the array with it, and is not copied. */
    public Payload takePayload() {
        if (!Payload.isBulk(size) || size < bytes.length / 2) {
            return Payload.of(take());
        }
        Payload taken = Payload.of(bytes, 0, size);
        bytes = new byte[64];
        size = 0;
        return taken;
    }

    /** Adds bytes for the caller to fill in through {@link #array()}, and returns where they start. */
    public int reserve(int count) {
        int at = size;
        if (count > bytes.length - at) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(at + TRAILER_BYTES, count), bytes.length * 2));
        }
        size = at + count;
        return at;
    }

    public ByteWriter u8(int value) {
        int at = reserve(1);
        bytes[at] = (byte) value;
        return this;
    }

    public ByteWriter bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public ByteWriter i32(int value) {
        int at = reserve(Integer.BYTES);
        LittleEndian.putInt(bytes, at, value);
        return this;
    }

    public ByteWriter i64(long value) {
        int at = reserve(Long.BYTES);
        LittleEndian.putLong(bytes, at, value);
        return this;
    }

    /** Unsigned LEB128. */
    public ByteWriter varint(long value) {
        int at = reserve(10);
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
            bytes[at++] = (byte) (value | 0x80);
        }
        bytes[at++] = (byte) value;
        size = at;
        return this;
    }

    /** A zigzag varint, which is short for small negative numbers too. */
    public ByteWriter signed(long value) {
        return varint((value << 1) ^ (value >> 63));
    }

    public ByteWriter raw(byte[] source) {
        return raw(source, 0, source.length);
    }

    /** Copies what the reader has left, and does not move it. */
    public ByteWriter raw(ByteReader source) {
        return raw(source.array(), source.position(), source.remaining());
    }

    public ByteWriter raw(byte[] source, int offset, int length) {
        int at = reserve(length);
        System.arraycopy(source, offset, bytes, at, length);
        return this;
    }

    /** A varint length, then the bytes. */
    public ByteWriter blob(byte[] source) {
        return varint(source.length).raw(source);
    }

    public ByteWriter text(String text) {
        return blob(text.getBytes(StandardCharsets.UTF_8));
    }

    /** A varint count, then what the action writes for each item. */
    public <T> ByteWriter list(Collection<T> items, Consumer<T> write) {
        varint(items.size());
        items.forEach(write);
        return this;
    }

    /** Starts a section that is preceded by its 32-bit length; pass the result to {@link #endSection}. */
    public int beginSection() {
        return reserve(Integer.BYTES);
    }

    public void endSection(int begun) {
        LittleEndian.putInt(bytes, begun, size - begun - Integer.BYTES);
    }
}
