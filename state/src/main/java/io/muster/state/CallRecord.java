package io.muster.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable copy of one call's record, on its way into or out of a {@link RecordPage}. */
final class CallRecord {
    /** Forms up to this are the length of a result that is packed into {@link #value}. */
    static final int MAX_PACKED = Long.BYTES;

    static final int LONG = MAX_PACKED + 1;
    static final int SHARED = MAX_PACKED + 2;
    static final int PARKED = MAX_PACKED + 3;

    long sequence;
    long fingerprint;
    int slot;
    int form;
    long value;

    /** The {@link SharedResult} or {@link Waiter}. Other forms need no pointer, which spares the collector. */
    @Nullable
    Object reference;

    void set(int newForm, long newValue, @Nullable Object newReference) {
        form = newForm;
        value = newValue;
        reference = newReference;
    }

    void setResult(byte[] result, ResultPool pool) {
        if (result.length > MAX_PACKED) {
            set(SHARED, 0, pool.share(result, fingerprint));
            return;
        }
        long packed = 0;
        for (int i = 0; i < result.length; i++) {
            packed |= (result[i] & 0xFFL) << (i * Byte.SIZE);
        }
        set(result.length, packed, null);
    }

    SharedResult shared() {
        return (SharedResult) Objects.requireNonNull(reference);
    }

    /** Answers a copy of the call with the result, or leaves its address with the wait. */
    void answer(int origin, long tag, Replies replies) {
        switch (form) {
            case LONG -> replies.send(origin, tag, value);
            case SHARED -> replies.send(origin, tag, shared().bytes);
            case PARKED -> ((Waiter) Objects.requireNonNull(reference)).attach(origin, tag, replies);
            default -> replies.send(origin, tag, unpack());
        }
    }

    private byte[] unpack() {
        byte[] result = new byte[form];
        for (int i = 0; i < result.length; i++) {
            result[i] = (byte) (value >>> (i * Byte.SIZE));
        }
        return result;
    }
}
