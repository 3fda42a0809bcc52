package io.muster.protocol;

/** Writes the part of a call that comes before its {@link Operation}: the namespace, who calls, and the wait limit. */
public final class CallHeader {
    /** No record is kept. The call is a read, unless {@link #LOGGED} is set. */
    public static final int UNRECORDED = 0;

    /** An id from a node's welcome, a sequence number, a floor and a stamp. */
    public static final int GENERATED = 1;

    /** A client's name, a sequence number and a floor. */
    public static final int NAMED = 2;

    /** A client's name and a step key. */
    public static final int STEP = 3;

    public static final int KIND_MASK = 3;

    /** An earlier copy of this call may have reached its group. */
    public static final int RETRY = 4;

    /** An unrecorded call that goes through the log all the same. Only for idempotent methods of system types. */
    public static final int LOGGED = 8;

    public static final long DEFAULT_NAMESPACE = 0;
    public static final long NO_WAIT_LIMIT = -1;

    private CallHeader() {}

    public static void unrecorded(ByteWriter out, int flags, long namespace) {
        begin(out, UNRECORDED | flags, namespace, NO_WAIT_LIMIT);
    }

    /** The client will never again ask for the result of a number below {@code floor}. */
    public static void generated(
            ByteWriter out,
            int flags,
            long namespace,
            long waitLimitMillis,
            long idHigh,
            long idLow,
            long sequence,
            long floor,
            long stamp) {
        begin(out, GENERATED | flags, namespace, waitLimitMillis);
        out.i64(idHigh).i64(idLow).varint(sequence).varint(sequence - floor).varint(stamp);
    }

    /** The client has committed a checkpoint that starts at {@code floor}. */
    public static void named(
            ByteWriter out, int flags, long namespace, long waitLimitMillis, byte[] client, long sequence, long floor) {
        begin(out, NAMED | flags, namespace, waitLimitMillis);
        out.blob(client).varint(sequence).varint(sequence - floor);
    }

    public static void step(
            ByteWriter out, int flags, long namespace, long waitLimitMillis, byte[] client, byte[] step) {
        begin(out, STEP | flags, namespace, waitLimitMillis);
        out.blob(client).blob(step);
    }

    private static void begin(ByteWriter out, int flags, long namespace, long waitLimitMillis) {
        out.u8(flags).varint(namespace).varint(waitLimitMillis + 1);
    }
}
