package io.muster.objects.vectors;

import io.muster.protocol.Values;

/** A long that has been merged into. It changes in place, since a new object for each merge keeps the collector busy. */
public final class Count {
    public static final int HEAP_BYTES = 16;

    long value;

    Count() {}

    Count(long value) {
        this.value = value;
    }

    public byte[] result() {
        return Values.result(value);
    }

    /** A status, a tag and a zigzag varint. */
    public int resultLength() {
        return 3 + (Long.SIZE - 1 - Long.numberOfLeadingZeros(((value << 1) ^ (value >> 63)) | 1)) / 7;
    }
}
