package io.muster.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads what {@link ByteWriter} writes. Reading past the end throws {@link MalformedException}. Not thread-safe. */
public final class ByteReader {
    private static final int LARGE_BYTES = 64 << 10;
    private static final byte[] NO_BYTES = {};

    private byte[] bytes;
    private int position;
    private int end;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        position = offset;
        end = offset + length;
    }

    /** Points this reader at other bytes, so that hot paths allocate nothing. */
    public ByteReader wrap(byte[] source, int offset, int length) {
        if (bytes != source) { // Storing a pointer in a long-lived object costs the collector's write barrier.
            bytes = source;
        }
        position = offset;
        end = offset + length;
        return this;
    }

    /** Ends the use of a reader that is kept for the next time, so that it does not keep a large array alive meanwhile. */
    public void release() {
        if (bytes.length >= LARGE_BYTES) {
            wrap(NO_BYTES, 0, 0);
        }
    }

    public byte[] array() {
        return bytes;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public boolean hasMore() {
        return position < end;
    }

    /** Steps over bytes and returns where they start in {@link #array()}. */
    public int skip(int count) {
        int at = position;
        if (count < 0 || count > end - at) {
            throw new MalformedException("needed " + count + " bytes, but " + (end - at) + " are left");
        }
        position = at + count;
        return at;
    }

    /** Steps over bytes and returns a reader of them, without copying. */
    public ByteReader slice(int count) {
        return new ByteReader(bytes, skip(count), count);
    }

    /** Another reader of what is left, with a position of its own. */
    public ByteReader duplicate() {
        return new ByteReader(bytes, position, remaining());
    }

    public int peek() {
        int next = u8();
        position--;
        return next;
    }

    public int u8() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int i32() {
        return LittleEndian.getInt(bytes, skip(Integer.BYTES));
    }

    public long i64() {
        return LittleEndian.getLong(bytes, skip(Long.BYTES));
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[skip(1)];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedException("a varint is longer than 10 bytes");
    }

    public long signed() {
        long zigzag = varint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** A varint from 0 to {@code max}. */
    public int upTo(int max) {
        long value = varint();
        if (value < 0 || value > max) {
            throw new MalformedException(Long.toUnsignedString(value) + " is over the limit of " + max);
        }
        return (int) value;
    }

    /** A varint that fits an int. */
    public int natural() {
        return upTo(Integer.MAX_VALUE);
    }

    /** How many items follow, each of a byte or more: so a false count cannot cause a huge allocation. */
    public int count() {
        return upTo(remaining());
    }

    public byte[] raw(int count) {
        int at = skip(count);
        return Arrays.copyOfRange(bytes, at, at + count);
    }

    public byte[] blob() {
        return raw(count());
    }

    public String text() {
        int length = count();
        return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
    }

    /** A count, and so many items. */
    public <T> List<T> list(Function<ByteReader, T> item) {
        List<T> items = new ArrayList<>();
        for (int left = count(); left > 0; left--) {
            items.add(item.apply(this));
        }
        return List.copyOf(items);
    }

    /** A count, and so many keys, each with its value. */
    public <K, V> Map<K, V> map(Function<ByteReader, K> key, Function<ByteReader, V> value) {
        Map<K, V> entries = new TreeMap<>();
        for (int left = count(); left > 0; left--) {
            entries.put(key.apply(this), value.apply(this));
        }
        return entries;
    }
}
