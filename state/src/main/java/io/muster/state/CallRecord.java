package io.muster.state;

/**
 * A reusable copy of one call's record, on its way into or out of {@link Records}. There it is four longs, the first of
 * which is its number. It holds no pointer, since storing one in an old array costs more than the rest of a call.
 */
final class CallRecord {
    static final int CELLS = 4;

    /** Forms up to this are the length of a result that is packed into {@link #value}. */
    static final int MAX_PACKED = Long.BYTES;

    static final int LONG = MAX_PACKED + 1;

    /** The value is a handle in the namespace's {@link ResultPool}. */
    static final int SHARED = MAX_PACKED + 2;

    /** The value is the number of the {@link Waiter}. */
    static final int PARKED = MAX_PACKED + 3;

    private static final int FINGERPRINT = 1;
    private static final int FORM_AND_SLOT = 2;
    private static final int VALUE = 3;

    long sequence;
    long fingerprint;
    int slot;
    int form;
    long value;

    void readFrom(long[] cells, int at) {
        sequence = cells[at];
        fingerprint = cells[at + FINGERPRINT];
        slot = (int) cells[at + FORM_AND_SLOT];
        set(formAt(cells, at), cells[at + VALUE]);
    }

    void writeTo(long[] cells, int at) {
        cells[at] = sequence;
        cells[at + FINGERPRINT] = fingerprint;
        cells[at + FORM_AND_SLOT] = (long) form << Integer.SIZE | slot;
        cells[at + VALUE] = value;
    }

    static void releaseResult(long[] cells, int at, ResultPool pool) {
        if (formAt(cells, at) == SHARED) {
            pool.release(pool.get(cells[at + VALUE]));
        }
    }

    void set(int newForm, long newValue) {
        form = newForm;
        value = newValue;
    }

    void setResult(byte[] result, ResultPool pool) {
        if (result.length > MAX_PACKED) {
            set(SHARED, pool.share(result, fingerprint));
            return;
        }
        long packed = 0;
        for (int i = 0; i < result.length; i++) {
            packed |= (result[i] & 0xFFL) << (i * Byte.SIZE);
        }
        set(result.length, packed);
    }

    /** Answers a copy of a call that has ended. */
    void answer(Envelope copy, ResultPool pool, Replies replies) {
        switch (form) {
            case LONG -> replies.send(copy.origin(), copy.tag(), value);
            case SHARED -> copy.answer(pool.get(value).bytes, replies);
            default -> copy.answer(unpack(), replies);
        }
    }

    private byte[] unpack() {
        byte[] result = new byte[form];
        for (int i = 0; i < result.length; i++) {
            result[i] = (byte) (value >>> (i * Byte.SIZE));
        }
        return result;
    }

    private static int formAt(long[] cells, int at) {
        return (int) (cells[at + FORM_AND_SLOT] >>> Integer.SIZE);
    }
}
