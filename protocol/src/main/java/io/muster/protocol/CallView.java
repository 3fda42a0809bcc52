package io.muster.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable view of one encoded call. Offsets point into {@link #bytes()}. Not thread-safe. */
public final class CallView {
    private static final long MAX_WAIT_LIMIT_MILLIS = 1L << 48;

    private final ByteReader in = new ByteReader(new byte[0]);
    private final Span client = new Span();
    private final Span step = new Span();
    private final Span type = new Span();
    private final Span name = new Span();
    private final Span method = new Span();
    private int flags;
    private int kind;
    private long namespace;
    private long waitLimitMillis;
    private long sequence;
    private long floor;
    private long stamp;
    private long turnAndBits;
    private long context;
    private long place;
    private int nonce;
    private long ordinal;
    private long count;
    private long repeat;
    private long anchor;
    private PriorSteps steps = PriorSteps.NONE;
    private int operationOffset;

    /** A stretch of the call's bytes. */
    public final class Span {
        private int offset;
        private int length;

        public int offset() {
            return offset;
        }

        public int length() {
            return length;
        }

        public boolean is(byte[] other) {
            return Arrays.equals(bytes(), offset, offset + length, other, 0, other.length);
        }

        public byte[] toArray() {
            return Arrays.copyOfRange(bytes(), offset, offset + length);
        }

        @Override
        public String toString() {
            return new String(bytes(), offset, length, StandardCharsets.UTF_8);
        }

        private void read(int count) {
            length = count;
            offset = in.skip(count);
        }

        private void readName(String what) {
            int count = in.natural();
            if (count == 0 || count > Limits.MAX_NAME_BYTES) {
                throw new MalformedException(what + " must be 1 to " + Limits.MAX_NAME_BYTES + " bytes, not " + count);
            }
            read(count);
        }
    }

    /** Parses all but the arguments, or throws {@link MalformedException}. */
    public CallView wrap(byte[] bytes, int offset, int length) {
        readHeader(bytes, offset, length);
        return readNames();
    }

    /** Moves to a call in the same array that is only a header, and has the operation of this one. */
    public void takeHeader(int offset, int length) {
        int argumentsOffset = argumentsOffset();
        int argumentsLength = argumentsLength();
        readHeader(bytes(), offset, length);
        in.wrap(bytes(), argumentsOffset, argumentsLength);
    }

    /** Moves to a call in the same array that differs from this one only in its client. */
    public void takeClient(int offset, int length) {
        client.offset = offset;
        client.length = length;
    }

    private void readHeader(byte[] bytes, int offset, int length) {
        in.wrap(bytes, offset, length);
        flags = in.u8();
        kind = CallHeader.kindIn(flags);
        namespace = in.varint();
        waitLimitMillis = in.varint() - 1;
        readIdentity();
        if (namespace < 0
                || sequence < 0
                || floor < 0
                || floor > sequence
                || stamp < 0
                || waitLimitMillis < CallHeader.NO_WAIT_LIMIT
                || waitLimitMillis > MAX_WAIT_LIMIT_MILLIS) {
            throw new MalformedException("a number in the call's header is out of range");
        }
    }

    /** The same for an operation that has no header. Only its names and arguments mean anything. */
    public CallView wrapOperation(byte[] bytes, int offset, int length) {
        in.wrap(bytes, offset, length);
        return readNames();
    }

    private CallView readNames() {
        operationOffset = in.position();
        type.readName("a type's name");
        name.readName("an object's name");
        method.readName("a method's name");
        return this;
    }

    /** As {@link ByteReader#release}. */
    public void release() {
        in.release();
    }

    private void readIdentity() {
        sequence = floor = stamp = place = turnAndBits = context = 0;
        nonce = 0;
        if (kind == CallHeader.UNRECORDED) {
            return;
        }
        if (kind == CallHeader.GENERATED) {
            client.read(2 * Long.BYTES);
        } else {
            client.readName("a client's name");
        }
        if (kind == CallHeader.STEP) {
            step.readName("a step key");
        } else {
            readNumbers();
        }
        if ((flags & CallHeader.PLACE) != 0 && (kind == CallHeader.STEP || kind == CallHeader.NAMED)) {
            place = in.i64();
        }
        nonce = (flags & CallHeader.NONCE) == 0 ? 0 : in.i32();
    }

    private void readNumbers() {
        sequence = in.varint();
        floor = sequence - in.varint();
        if (kind == CallHeader.GENERATED) {
            stamp = in.varint();
        } else if (kind == CallHeader.NUMBERED) {
            readTurn();
        } else if (kind == CallHeader.POSITIONAL) {
            readPosition();
        }
    }

    private void readTurn() {
        turnAndBits = in.varint();
        context = (turnAndBits & CallNumber.HAS_CONTEXT) == 0 ? 0 : in.i64();
        if (floor < 1 || sequence >= CallNumber.LIMIT || turnAndBits < 0 || turnAndBits >= CallNumber.LIMIT) {
            throw new MalformedException("the call's number, floor or turn is out of range");
        }
    }

    private void readPosition() {
        ordinal = isOfEarlierVersion() ? in.varint() : 0;
        count = in.varint();
        repeat = in.varint();
        anchor = repeat == 0 ? 0 : in.i64();
        if (sequence >= Position.LIMIT || ordinal < 0 || count < 0 || repeat < 0) {
            throw new MalformedException("a number in the call's position is out of range");
        }
        if (hasPriorSteps()) {
            steps = PriorSteps.read(in, repeat);
        }
    }

    public byte[] bytes() {
        return in.array();
    }

    /** One of the kinds in {@link CallHeader}. */
    public int kind() {
        return kind;
    }

    /** Whether its header is of a kind that only old logs may hold. */
    public boolean isOnlyInOldLogs() {
        return switch (kind) {
            case CallHeader.UNRECORDED -> false;
            case CallHeader.GENERATED -> isWithdrawal();
            case CallHeader.NUMBERED -> hasAttempt();
            case CallHeader.STEP, CallHeader.NAMED -> (flags & (CallHeader.NONCE | CallHeader.PLACE)) != 0;
            default -> true;
        };
    }

    /** Whether its header is of protocol version 1 or 2. */
    public boolean isOfEarlierVersion() {
        return CallHeader.isOfEarlierVersion(flags);
    }

    /** Only for a positional call: the number that version 1 gave it, if it is from a log of version 2, or else 0. */
    public long ordinal() {
        return ordinal;
    }

    public boolean isRetry() {
        return (flags & CallHeader.RETRY) != 0;
    }

    public boolean isWithdrawal() {
        return (flags & CallHeader.WITHDRAW) != 0;
    }

    public boolean extendsLimit() {
        return kind != CallHeader.UNRECORDED && (flags & CallHeader.LAPSE) == CallHeader.EXTEND;
    }

    public boolean asksToLapse() {
        return kind == CallHeader.GENERATED && (flags & CallHeader.LAPSE) == CallHeader.LAPSE;
    }

    /** Whether the call skips the log. */
    public boolean isRead() {
        return kind == CallHeader.UNRECORDED && (flags & CallHeader.LOGGED) == 0;
    }

    public boolean isSystem() {
        return bytes()[type.offset] == Operation.SYSTEM_PREFIX;
    }

    public long namespace() {
        return namespace;
    }

    public long waitLimitMillis() {
        return waitLimitMillis;
    }

    /** The 16 bytes of a generated id, or a client's name. */
    public Span client() {
        return client;
    }

    /** As {@link CallHeader#PLACE}, or 0 if it gives none. */
    public long place() {
        return place;
    }

    public Span step() {
        return step;
    }

    public long sequence() {
        return sequence;
    }

    public long floor() {
        return floor;
    }

    public long stamp() {
        return stamp;
    }

    /** As {@link CallNumber#turn}, or 0 if the call is of another kind. */
    public long turn() {
        return turnAndBits >>> CallNumber.TURN_SHIFT;
    }

    /** Whether it is a numbered call with the turn 0, which never runs. */
    public boolean onlyLooksForRecord() {
        return kind == CallHeader.NUMBERED && turn() == 0;
    }

    /** As {@link CallNumber#besideNext}. */
    public boolean isBesideNext() {
        return (turnAndBits & CallNumber.BESIDE_NEXT) != 0;
    }

    /** As {@link CallNumber#context}. */
    public long context() {
        return context;
    }

    public int nonce() {
        return kind == CallHeader.GENERATED ? nonce : 0;
    }

    /** Whether it is a named call that says which {@link #attempt} of its client it belongs to. */
    public boolean hasAttempt() {
        return kind > CallHeader.GENERATED && (flags & CallHeader.NONCE) != 0;
    }

    public int attempt() {
        return nonce;
    }

    /** Only for a call of kind {@link CallHeader#POSITIONAL}: whether it is no read. */
    public boolean isChange() {
        return repeat == 0;
    }

    /** Only for a call of kind {@link CallHeader#POSITIONAL}. */
    public Position position() {
        return new Position(floor, sequence, count, repeat, anchor, hasPriorSteps() ? steps : PriorSteps.NONE);
    }

    public boolean hasPriorSteps() {
        return CallHeader.hasPriorSteps(flags);
    }

    public Span type() {
        return type;
    }

    public Span name() {
        return name;
    }

    public Span method() {
        return method;
    }

    public int operationOffset() {
        return operationOffset;
    }

    /** A reader of its own. */
    public ByteReader arguments() {
        return new ByteReader(bytes(), argumentsOffset(), argumentsLength());
    }

    public int argumentsOffset() {
        return in.position();
    }

    public int argumentsLength() {
        return in.remaining();
    }

    public int end() {
        return in.position() + in.remaining();
    }
}
