package io.muster.replication;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;

/** One entry of a log. Its first byte is its kind; kinds from {@link #FIRST_COMMAND} up are the application's. */
public record Entry(long term, Payload bytes) {
    public static final int FIRST_COMMAND = 2;

    /** The command that splits the group. A replica that holds it must apply it, and never skip it by a snapshot. */
    public static final int SPLIT = FIRST_COMMAND + 1;

    /** A leader's first entry. Since version 5 a random i32 follows, which names its era, and since version 6 a true. */
    public static final int NEW_TERM = 0;

    public static final int MEMBERSHIP = 1;

    public Entry(long term, byte[] bytes) {
        this(term, Payload.of(bytes));
    }

    public int kind() {
        return bytes.byteAt(0);
    }

    public int length() {
        return bytes.length();
    }

    /** Reads what follows the kind. */
    public ByteReader body() {
        return bytes.slice(1, length()).reader();
    }
}
