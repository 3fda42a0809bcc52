package io.muster.protocol;

/** Writes the part of a call that comes before its {@link Operation}: the namespace, who calls, and the wait limit. */
public final class CallHeader {
    /** No record is kept. The call is a read, unless {@link #LOGGED} is set. */
    public static final int UNRECORDED = 0;

    /** An id from a node's welcome, a sequence number, a floor and a stamp. */
    public static final int GENERATED = 1;

    /** Only in old logs and snapshots: as {@link #NAMED}, but version 1 also numbered a program's calls this way. */
    public static final int NAMED_V1 = 2;

    /** A client's name and a step key. */
    public static final int STEP = 3;

    /** Only in old logs and snapshots: a client's name and a {@link Position} in its program. */
    public static final int POSITIONAL = 4;

    /** A client's name, a sequence number that its user chose, and a floor. */
    public static final int NAMED = 5;

    /** A client's name, and a {@link CallNumber} in the one series of all its calls. */
    public static final int NUMBERED = 6;

    public static final int LAST_KIND = NUMBERED;

    /** What stands for {@link #NUMBERED} in the flags. Logs hold all eight plain kinds, but never this one with the top bit. */
    private static final int NUMBERED_IN_FLAGS = NAMED_V1 | 128;

    /** What stands for {@link #POSITIONAL} in the flags. Its own number there marks version 2's, which had one more field. */
    private static final int POSITIONAL_IN_FLAGS = 6;

    /** The same, for a read whose position ends with its {@link PriorSteps}. */
    private static final int AFTER_STEPS_IN_FLAGS = 7;

    /** An earlier copy of this call may have reached its group. */
    public static final int RETRY = 4;

    /** An unrecorded call that goes through the log all the same. Only for idempotent methods of system types. */
    public static final int LOGGED = 8;

    /** For a recorded call: if it is waiting, it gets this copy's limit. */
    public static final int EXTEND = LOGGED;

    /** This copy takes the call back, unless it has ended: it never runs, and a parked one stops waiting. */
    public static final int WITHDRAW = 16;

    /** From a relay whose client has gone: if the call is waiting, it lapses now. This copy never runs. */
    public static final int LAPSE = WITHDRAW | LOGGED;

    /**
     * The identity ends with four bytes. In a generated one they tell apart the calls of clones that share its id. In a named
     * one they number the client's attempts, so that a withdrawal binds the late copies of its own and no rerun's.
     */
    public static final int NONCE = 64;

    /** Only in old logs' steps and chosen numbers: eight bytes before any nonce say where in its client's program it was begun. */
    public static final int PLACE = 128;

    public static final long DEFAULT_NAMESPACE = 0;

    /** From a node that does not know the cluster's time. No node lets this stamp through, so it can always be replaced. */
    public static final long NO_TIME = 1L << 62;

    public static final long NO_WAIT_LIMIT = -1;

    // The flags hold a kind's two lower bits as they are, and its third apart.
    private static final int LOW_KIND_BITS = 3;
    private static final int HIGH_KIND_BIT = 32;

    private CallHeader() {}

    public static int kindIn(int flags) {
        int kind = kindBitsIn(flags);
        return switch (kind) {
            case NUMBERED_IN_FLAGS -> NUMBERED;
            case POSITIONAL_IN_FLAGS, AFTER_STEPS_IN_FLAGS -> POSITIONAL;
            default -> kind;
        };
    }

    static boolean hasPriorSteps(int flags) {
        return kindBitsIn(flags) == AFTER_STEPS_IN_FLAGS;
    }

    static boolean isOfEarlierVersion(int flags) {
        return kindBitsIn(flags) == NAMED_V1 || kindBitsIn(flags) == POSITIONAL;
    }

    private static int kindBitsIn(int flags) {
        if ((flags & (NUMBERED_IN_FLAGS | LOW_KIND_BITS | HIGH_KIND_BIT)) == NUMBERED_IN_FLAGS) {
            return NUMBERED_IN_FLAGS;
        }
        return (flags & LOW_KIND_BITS) + ((flags & HIGH_KIND_BIT) == 0 ? 0 : LOW_KIND_BITS + 1);
    }

    public static void unrecorded(ByteWriter out, int flags, long namespace) {
        begin(out, UNRECORDED, flags, namespace, NO_WAIT_LIMIT);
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
        begin(out, GENERATED, flags, namespace, waitLimitMillis);
        out.i64(idHigh).i64(idLow).varint(sequence).varint(sequence - floor).varint(stamp);
    }

    /** The group frees the client's results below {@code floor}, and refuses those numbers from then on. */
    public static void named(
            ByteWriter out, int flags, long namespace, long waitLimitMillis, byte[] client, long sequence, long floor) {
        begin(out, NAMED, flags, namespace, waitLimitMillis);
        out.blob(client).varint(sequence).varint(sequence - floor);
    }

    public static void numbered(
            ByteWriter out, int flags, long namespace, long waitLimitMillis, byte[] client, CallNumber number) {
        begin(out, NUMBERED_IN_FLAGS, flags, namespace, waitLimitMillis);
        number.write(out.blob(client));
    }

    public static void positional(
            ByteWriter out, int flags, long namespace, long waitLimitMillis, byte[] client, Position position) {
        int kind = position.steps().isEmpty() ? POSITIONAL_IN_FLAGS : AFTER_STEPS_IN_FLAGS;
        begin(out, kind, flags, namespace, waitLimitMillis);
        position.write(out.blob(client));
    }

    public static void step(
            ByteWriter out, int flags, long namespace, long waitLimitMillis, byte[] client, byte[] step) {
        begin(out, STEP, flags, namespace, waitLimitMillis);
        out.blob(client).blob(step);
    }

    /** A copy of a whole call, with another wait limit. */
    public static byte[] withWaitLimit(byte[] call, int offset, int length, long waitLimitMillis) {
        ByteReader in = new ByteReader(call, offset, length);
        ByteWriter out = new ByteWriter(length).u8(in.u8()).varint(in.varint()).varint(waitLimitMillis + 1);
        in.varint();
        return out.raw(in).toArray();
    }

    private static void begin(ByteWriter out, int kind, int flags, long namespace, long waitLimitMillis) {
        int kindBits =
                kind == NUMBERED_IN_FLAGS ? kind : (kind & LOW_KIND_BITS) | (kind > LOW_KIND_BITS ? HIGH_KIND_BIT : 0);
        out.u8(kindBits | flags).varint(namespace).varint(waitLimitMillis + 1);
    }
}
