package io.muster.state.records;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Replies;

/**
 * A reusable copy of one call's record, on its way into or out of {@link Records}. There it is four longs, the first of
 * which is its number. It holds no pointer, since storing one in an old array costs more than the rest of a call.
 */
public final class CallRecord {
    public static final int CELLS = 4;

    /** Forms up to this are the length of a result that is packed into the record: enough for a double or a claim. */
    public static final int MAX_PACKED = Long.BYTES + Integer.BYTES;

    public static final int LONG = MAX_PACKED + 1;

    /** The value is a handle in the namespace's {@link ResultPool}. */
    public static final int SHARED = MAX_PACKED + 2;

    /** The value is the number of the {@code Waiter}. */
    public static final int PARKED = MAX_PACKED + 3;

    private static final int MARKS = 0xC0;
    private static final int FINGERPRINT = 1;
    private static final int REST_FORM_AND_SLOT = 2;
    private static final int SLOT_BITS = 24;
    private static final int VALUE = 3;

    public long sequence;
    public long fingerprint;
    public int slot;
    public int form;
    public long value;

    /** It shares a byte with the form, and is 0 except in positional records of release 0.4.0. */
    public int mark;

    /** The bytes of a packed result that follow those in the value. */
    private int rest;

    public void readFrom(long[] cells, int at) {
        sequence = cells[at];
        fingerprint = cells[at + FINGERPRINT];
        slot = (int) cells[at + REST_FORM_AND_SLOT] & ((1 << SLOT_BITS) - 1);
        set(formAt(cells, at), cells[at + VALUE]);
        mark = (int) cells[at + REST_FORM_AND_SLOT] >>> SLOT_BITS & MARKS;
        rest = (int) (cells[at + REST_FORM_AND_SLOT] >>> Integer.SIZE);
    }

    public void writeTo(long[] cells, int at) {
        cells[at] = sequence;
        cells[at + FINGERPRINT] = fingerprint;
        cells[at + REST_FORM_AND_SLOT] = (long) rest << Integer.SIZE | (long) (form | mark) << SLOT_BITS | slot;
        cells[at + VALUE] = value;
    }

    CallRecord copy() {
        CallRecord copy = new CallRecord();
        copy.sequence = sequence;
        copy.fingerprint = fingerprint;
        copy.slot = slot;
        copy.takeResultOf(this);
        return copy;
    }

    void takeResultOf(CallRecord other) {
        set(other.form, other.value);
        rest = other.rest;
    }

    /** So many more records have been given its result, or so many fewer. */
    public void addHolders(int count, ResultPool pool) {
        if (form == SHARED) {
            pool.addHolders(pool.get(value), count);
        }
    }

    public static void releaseResult(long[] cells, int at, ResultPool pool) {
        if (formAt(cells, at) == SHARED) {
            pool.release(pool.get(cells[at + VALUE]));
        }
    }

    public void set(int newForm, long newValue) {
        form = newForm;
        value = newValue;
        rest = 0;
    }

    /** Takes the mark from a saved byte, and returns the form. */
    public int readMark(ByteReader in) {
        int saved = in.u8();
        mark = saved & MARKS;
        return saved & ~MARKS;
    }

    /** For a snapshot, of any form but {@link #SHARED}. */
    public void writeValue(ByteWriter out) {
        out.signed(value);
        if (hasRest()) {
            out.i32(rest);
        }
    }

    public void readValue(int newForm, ByteReader in) {
        set(newForm, in.signed());
        rest = hasRest() ? in.i32() : 0;
    }

    public void setResult(byte[] result, ResultPool pool) {
        if (result.length > MAX_PACKED) {
            set(SHARED, pool.hold(pool.intern(result)));
        } else {
            setPacked(result);
        }
    }

    void setPacked(byte[] result) {
        invariant(result.length <= MAX_PACKED, "a packed result fits in its record");
        set(result.length, pack(result, 0));
        rest = (int) pack(result, Long.BYTES);
    }

    /** Gives a packed result that is one number the form {@link #LONG}, in which it is the same answer. */
    void preferLong() {
        if (form <= MAX_PACKED && (byte) value == Status.OK.code() && (byte) (value >> Byte.SIZE) == Values.LONG) {
            ByteReader in = new ByteReader(unpack(), 2, form - 2);
            long number = in.signed();
            if (!in.hasMore()) {
                set(LONG, number);
            }
        }
    }

    /** Whether an earlier release withdrew the call, so that it has not been made. */
    public boolean isVacated() {
        return form <= MAX_PACKED && (byte) value == Status.WITHDRAWN.code();
    }

    /** Answers a copy of a call that has ended. */
    public void answer(Envelope copy, ResultPool pool, Replies replies) {
        switch (form) {
            case LONG -> replies.send(copy.origin(), copy.tag(), value);
            case SHARED -> copy.answer(pool.get(value).bytes(), replies);
            default -> copy.answer(unpack(), replies);
        }
    }

    private byte[] unpack() {
        byte[] result = new byte[form];
        for (int i = 0; i < result.length; i++) {
            result[i] = (byte) ((i < Long.BYTES ? value : rest) >>> (i % Long.BYTES * Byte.SIZE));
        }
        return result;
    }

    private static long pack(byte[] result, int from) {
        long packed = 0;
        for (int i = Math.min(result.length, from + Long.BYTES) - 1; i >= from; i--) {
            packed = packed << Byte.SIZE | (result[i] & 0xFF);
        }
        return packed;
    }

    private boolean hasRest() {
        return form > Long.BYTES && form <= MAX_PACKED;
    }

    private static int formAt(long[] cells, int at) {
        return (int) cells[at + REST_FORM_AND_SLOT] >>> SLOT_BITS & ~MARKS;
    }
}
