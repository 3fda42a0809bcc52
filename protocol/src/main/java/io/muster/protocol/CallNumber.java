package io.muster.protocol;

/**
 * Where a call stands in a named client's program, and which run makes it.
 *
 * @param number counts all the client's calls from 1, reads included
 * @param floor the number of the first call after the run's last checkpoint, or 1
 * @param turn lets the call run, unless its group knows of a later one; 0 only looks for the record
 * @param besideNext whether the program runs it side by side with the next call; part of the fingerprint
 * @param context the sum of the {@linkplain TurnCalls#keyOfStep keys} since the last call; part of the fingerprint
 */
public record CallNumber(long number, long floor, long turn, boolean besideNext, long context) {
    /** Numbers stay below this. */
    public static final long LIMIT = 1L << 62;

    // Two bits share the turn's varint.
    static final int BESIDE_NEXT = 1;
    static final int HAS_CONTEXT = 2;
    static final int TURN_SHIFT = 2;

    void write(ByteWriter out) {
        out.varint(number).varint(number - floor);
        out.varint(turn << TURN_SHIFT | (context == 0 ? 0 : HAS_CONTEXT) | (besideNext ? BESIDE_NEXT : 0));
        if (context != 0) {
            out.i64(context);
        }
    }
}
