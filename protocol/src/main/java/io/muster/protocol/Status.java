package io.muster.protocol;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** How a call ended. Any status but {@link #OK} comes with a message in UTF-8 instead of a value. */
public enum Status {
    OK(0, Outcome.DONE),
    WRONG_TYPE(1, Outcome.DID_NOT_HAPPEN),
    NO_SUCH_METHOD(2, Outcome.DID_NOT_HAPPEN),
    BAD_ARGUMENT(3, Outcome.DID_NOT_HAPPEN),
    OVERFLOW(4, Outcome.DID_NOT_HAPPEN),
    TOO_LARGE(5, Outcome.DID_NOT_HAPPEN),
    /** The object's state does not allow the call, or a user's method threw. */
    FAILED(6, Outcome.DID_NOT_HAPPEN),
    /** The wait limit passed and the caller withdrew. */
    WAIT_LIMIT(7, Outcome.DID_NOT_HAPPEN),
    ABORTED(8, Outcome.DID_NOT_HAPPEN),
    DELETED(9, Outcome.DID_NOT_HAPPEN),
    /** A replica is short of memory or disk, and the call could have made the state grow. */
    FULL(10, Outcome.DID_NOT_HAPPEN),
    /** This client id and number were already used for a different call. */
    CONFLICT(11, Outcome.DID_NOT_HAPPEN),
    DENIED(12, Outcome.DID_NOT_HAPPEN),
    NO_NAMESPACE(13, Outcome.DID_NOT_HAPPEN),
    /** The bytes are not this protocol, or not a version that the node speaks. */
    MALFORMED(14, Outcome.DID_NOT_HAPPEN),
    /** Between nodes: a call that only asked for its record has none. In old logs: its client took it back. */
    WITHDRAWN(15, Outcome.DID_NOT_HAPPEN),
    /** The lease has expired, or has been released or confirmed. */
    LEASE_LOST(16, Outcome.DID_NOT_HAPPEN),
    /** Another run of the named client made a different call with this number. */
    DIVERGED(17, Outcome.DID_NOT_HAPPEN),
    /** The call is so old that its record, if it had one, has been freed. */
    EXPIRED(32, Outcome.UNKNOWN),
    /** The call's number is below its named client's checkpoint: another run of the worker is ahead. */
    SUPERSEDED(33, Outcome.UNKNOWN),
    /** {@link #FULL} for a named client. It is not recorded, so the same number can succeed later. */
    NO_ROOM(34, Outcome.UNKNOWN),
    /** Never on the wire: the client stopped waiting for a reply, at its deadline, an interrupt or its closing. */
    NO_ANSWER(35, Outcome.UNKNOWN),
    /** {@link #NO_NAMESPACE} for a call of which an earlier copy may have run. Clients report it under that name. */
    DROPPED(36, Outcome.UNKNOWN),
    /** Only when old logs are replayed: the message is the recorded result of a call on a lease. */
    CONFIRM(37, Outcome.UNKNOWN),
    /** A numbered call has no record, and its run does not have the turn. Clients act on it, and never report it. */
    NOT_YOURS(39, Outcome.UNKNOWN),
    /** The node did not pass this copy on: it is busy or starting, or a first attempt's stamp is stale. */
    NOT_SENT(64, Outcome.SEND_AGAIN),
    /** Between nodes only: the group is busy, or the namespace is sealed. */
    LATER(65, Outcome.SEND_AGAIN),
    /** Between nodes only: the group does not own the object. */
    WRONG_GROUP(66, Outcome.SEND_AGAIN),
    /** Between nodes only, and not the call's answer: it now waits in its object. */
    PARKED(67, Outcome.SEND_AGAIN),
    /** Between nodes only: a member of a combined call has not run, and its client must send it again. */
    RESEND(68, Outcome.SEND_AGAIN),
    /** Between nodes only: the same, when it must not be combined. A node's total that gets this is sent again by itself. */
    RESEND_ALONE(69, Outcome.SEND_AGAIN),
    /** Between nodes only: the answer that follows is from the call's record, though it was sent as new. */
    REPEATED(70, Outcome.SEND_AGAIN),
    /** Between nodes only: the object is locked, most likely for a few milliseconds. */
    LOCKED(71, Outcome.SEND_AGAIN),
    /** Only when old logs are replayed: the call's client has been behind a fence for long. The message is the fence's ballot. */
    FENCED(72, Outcome.SEND_AGAIN);

    /** What a caller may conclude. Codes 1-31, 32-63 and 64 up fall in the last three classes. */
    public enum Outcome {
        DONE,
        DID_NOT_HAPPEN,
        UNKNOWN,
        SEND_AGAIN
    }

    /** In replays, follows the message of a positional call's refusal whose record is from release 0.3.0 or earlier. UTF-8 never has it. */
    public static final int OLD_MARK = 0xFF;

    private static final @Nullable Status[] BY_CODE = new Status[256];

    static {
        for (Status status : values()) {
            BY_CODE[status.code] = status;
        }
    }

    private final int code;
    private final Outcome outcome;

    Status(int code, Outcome outcome) {
        this.code = code;
        this.outcome = outcome;
    }

    public static Status of(int code) {
        Status status = BY_CODE[code & 0xFF];
        if (status == null) {
            throw new MalformedException("unknown status " + code);
        }
        return status;
    }

    public int code() {
        return code;
    }

    public Outcome outcome() {
        return outcome;
    }

    /** Whether a named client's call that ends so has a record, and has used up its number or step key. */
    public boolean isRecorded() {
        return code <= FULL.code;
    }

    /** Whether {@link #OLD_MARK} can follow its message. A withdrawal may end in any byte. */
    public boolean mayBeMarkedOld() {
        return outcome == Outcome.DID_NOT_HAPPEN && this != WITHDRAWN;
    }

    /** A result as it is recorded and sent: this status's code, then the message. */
    public byte[] result(String message) {
        return new ByteWriter()
                .u8(code)
                .raw(message.getBytes(StandardCharsets.UTF_8))
                .toArray();
    }
}
