package io.muster.client.engine;

import static io.muster.client.engine.Time.MILLIS;
import static io.muster.client.engine.Time.NEVER;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Frames;
import io.muster.protocol.Limits;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call as the cluster knows it. It can outlive the request that began it, and be taken up by another. */
final class Call {
    private static final long BOOKKEEPING_BYTES = 256;
    private static final int MOST_HEADER_BYTES = 2 * Limits.MAX_NAME_BYTES + 128;

    private static final Position[] NO_POSITIONS = {};

    /** Who the cluster is told is calling. */
    enum Identity {
        NONE,
        GENERATED,
        PROGRAM_ORDER,
        EXPLICIT
    }

    /** Where the latest copy is. */
    enum Stage {
        QUEUED,
        SENT,
        BACKING_OFF,
        /** Not to be sent until another call has been answered. */
        HELD,
        OVER
    }

    final Identity identity;
    final Request.Kind kind;
    final Payload payload;
    final boolean system;
    private final byte @Nullable [] step;

    /** Set if it has a step key or a chosen number, and could alter later reads. */
    @Nullable
    Step asStep;

    /** Null for a wait whose caller gave up. */
    @Nullable
    Request<?> request;

    /** Its neighbors in the {@link CallTable}. */
    @Nullable
    Call older;

    @Nullable
    Call newer;

    /** Set while its latest copy is out on a connection other than home. */
    @Nullable
    Channel shortcut;

    /** When it was first sent, if it is of a kind that takes shortcuts. */
    long timedFrom = NEVER;

    Stage stage = Stage.OVER;
    long requestId;
    long waitLimitAt = NEVER;
    long enforceLimitAt = NEVER;
    long resendAt;
    int timesTurnedBack;
    int timesOverHeap;
    int earlierAttempts;
    boolean wasSent;

    /** Whether a copy before the latest may have reached its group. */
    boolean retry;

    @Nullable
    GeneratedId id;

    long sequence;
    private long stamp;
    private int nonce;
    private boolean hasAttempt;

    /** In program order: where the call, or each of its chain that was still to be made, stands. Empty until its turn. */
    @Nullable
    Position[] positions = NO_POSITIONS;

    /** It is held until these are settled, and holds back its followers in turn. */
    List<Call> prerequisites = List.of();

    List<Call> followers = List.of();

    /** Kept for a wait whose caller gave up. */
    @Nullable
    Result result;

    /** Set in both calls while one asks whether the other's result still holds. */
    @Nullable
    Confirmation confirmation;

    /** Set if it only asks whether its request's method waits: what that request has yet to send. */
    @Nullable
    Payload precedes;

    /** Set if it is one of the calls that raise that. */
    @Nullable
    Fence fence;

    /** Set if it is an anonymous wait at a barrier, or an {@code arrive}, under a generated id. */
    @Nullable
    Arrival arrival;

    /** Set while it is held as it may repeat another thread's arrival: when it is refused. */
    long heldUntil = NEVER;

    /** If it is a delete: the waits for its object that had been given up before it. */
    List<Call> outdates = List.of();

    /** Whether every other call waits for it. */
    boolean goesFirst;

    /** Whether a later request than the one that began it has taken it over. */
    boolean resumed;

    /** Whether a node has said that it was still waiting after it was last resumed, so that its answer is no older. */
    boolean rejoined;

    /** Copies up to this one were sent before that. */
    long resumedAfterRequestId;

    boolean restarted;

    /** Whether its copies now take it back. */
    boolean withdrawing;

    /** Whether it may have taken effect whatever its status says. */
    boolean inDoubt;

    /** Whether an old result of it has been put to its object. */
    boolean wasQuestioned;

    /** Of a {@code reacquire}: this client may hold the lease already. Even that waits while its semaphore is overdrawn. */
    boolean mayFollowOwnGrant;

    /** Whether a copy may be waiting under an earlier request's longer limit. */
    boolean hadLongerLimit;

    /** Whether its copies ask for more time than an earlier request's did. */
    boolean extendsLimit;

    /** Whether an earlier request's limit can end it even after a copy that extends it has joined the wait. */
    boolean mayEndEarly;

    /** Whether it last ended for want of room. */
    boolean foundNoRoom;

    /** Whether its last answer was a refusal whose record is from release 0.3.0 or earlier. */
    boolean metOldRefusal;

    Call(Identity identity, Request<?> request) {
        this(identity, request.kind, request.payload, request.system, request.options);
    }

    private Call(Identity identity, Request.Kind kind, Payload payload, boolean system, CallOptions options) {
        this.identity = identity;
        this.kind = kind;
        this.payload = payload;
        this.system = system;
        step = options.step();
        sequence = options.sequence();
    }

    /** One that the client makes for itself. */
    static Call ofClient(Identity identity, Request.Kind kind, EncodedOperation operation) {
        return new Call(identity, kind, new SingleOperation(operation), false, CallOptions.DEFAULTS);
    }

    /** Of the operation that is under way, or has failed. */
    MethodEffect effect() {
        return kind == Request.Kind.READY ? MethodEffect.READ : payload.current().effect;
    }

    boolean isNamed() {
        return identity == Identity.PROGRAM_ORDER || identity == Identity.EXPLICIT;
    }

    /** Equal for all copies of one named call. */
    Object place() {
        return identity == Identity.PROGRAM_ORDER
                ? Arrays.asList(positions)
                : step == null ? sequence : HexFormat.of().formatHex(step);
    }

    boolean changesAt(int index) {
        Position position = positions[index];
        return position != null && position.isChange();
    }

    /** The other is not to be sent until this one has an outcome. */
    void holdBack(Call follower) {
        followers = with(followers, follower);
        follower.prerequisites = with(follower.prerequisites, this);
    }

    private static List<Call> with(List<Call> calls, Call added) {
        List<Call> more = calls.isEmpty() ? new ArrayList<>() : calls;
        more.add(added);
        return more;
    }

    /** Which attempt of its client a named call's copies belong to, below how many its run had made before. */
    long attempt() {
        return (long) earlierAttempts << Integer.SIZE | Integer.toUnsignedLong(nonce);
    }

    void forgetIdentity() {
        id = null;
        retry = resumed = extendsLimit = false;
        restarted = true;
    }

    /** A wait that has been sent weighs nothing, or it could keep out the calls that would end it. */
    long weight() {
        return kind.waits() && wasSent
                ? 0
                : Objects.requireNonNullElse(precedes, payload).bytes() + BOOKKEEPING_BYTES;
    }

    boolean isBulk() {
        return payload.bytes() >= Frames.BULK_BYTES && remainingBytes() >= Frames.BULK_BYTES;
    }

    /** No less than the length of its next frame. */
    long mostFrameBytes() {
        return remainingBytes() + (long) payload.length() * MOST_HEADER_BYTES;
    }

    private long remainingBytes() {
        long bytes = 0;
        for (EncodedOperation operation : payload.remaining()) {
            bytes += operation.length;
        }
        return bytes;
    }

    /** Whether it may be waiting, or come to wait, for something that it would take from other clients. */
    boolean mayTake() {
        return mayHaveHappened() && takes();
    }

    /** A named client's deployed wait is left alone, as its rerun gets the result. */
    boolean takes() {
        return identity == Identity.GENERATED
                ? payload.current().takesOrPolls() || isDeployedWait()
                : payload.remaining().stream().anyMatch(EncodedOperation::takesOrPolls);
    }

    boolean isDeployedWait() {
        return kind.waits() && BuiltInMethods.isDeployed(payload.current().type);
    }

    /** Whether the answer says that the call left its object as it was, so that it may as well be made afresh. */
    boolean tookNothing(Result answer) {
        boolean isOk = answer.status() == Status.OK;
        boolean wasRefused = answer.showsNoEffect() && answer.status() != Status.DELETED;
        if (effect() == MethodEffect.POLL) {
            return isOk ? answer.value() == null : wasRefused;
        }
        return isDeployedWait() && (isOk ? answer.note() != null : wasRefused);
    }

    boolean mayHaveHappened() {
        return retry || stage == Stage.SENT;
    }

    /** A stamp may change only while no copy can have got through, or a forgotten call could run again. */
    boolean needsStamp() {
        return identity == Identity.GENERATED && (!retry || stamp == CallHeader.NO_TIME);
    }

    void stamp(GeneratedId current, long clusterTime, Environment environment) {
        if (id == null) {
            id = current;
            sequence = current.take();
            nonce = environment.nonce();
        }
        stamp = clusterTime;
    }

    /** Whether it is a named call that may be withdrawn, and so must say which attempt its copies belong to. */
    boolean needsAttempt() {
        return isNamed() && !hasAttempt && takes();
    }

    void beginAttempt(int number) {
        hasAttempt = true;
        nonce = number;
    }

    void continueAttemptOf(Call other) {
        hasAttempt = other.hasAttempt;
        nonce = other.nonce;
    }

    /** Its copies so far are bound by a withdrawal. */
    void endAttempt() {
        hasAttempt = false;
    }

    OutgoingFrame frame(long namespace, ProgramOrder program, long now) {
        return payload.frame(this, system ? CallHeader.DEFAULT_NAMESPACE : namespace, program, now);
    }

    void writeHeader(ByteWriter out, long namespace, ProgramOrder program, int placeInChain, long now) {
        int flags = flags() | (id != null || hasAttempt ? CallHeader.NONCE : 0);
        flags |= placeOfStep() == Step.NO_PLACE ? 0 : CallHeader.PLACE;
        long limit = limitMillis(now);
        flags |= extendsLimit && limit != 0 && !withdrawing ? CallHeader.EXTEND : 0;
        if (identity == Identity.NONE) {
            CallHeader.unrecorded(out, flags, namespace);
        } else if (id != null) {
            CallHeader.generated(out, flags, namespace, limit, id.high, id.low, sequence, id.floor(), stamp);
        } else if (identity == Identity.PROGRAM_ORDER) {
            Position position = Objects.requireNonNull(positions[placeInChain]);
            CallHeader.positional(out, flags, namespace, limit, program.name(), position);
        } else if (step != null) {
            CallHeader.step(out, flags, namespace, limit, program.name(), step);
        } else {
            CallHeader.named(out, flags, namespace, limit, program.name(), sequence, 0);
        }
        if (placeOfStep() != Step.NO_PLACE) {
            out.i64(placeOfStep());
        }
        if ((flags & CallHeader.NONCE) != 0) {
            out.i32(nonce);
        }
    }

    private long placeOfStep() {
        return asStep != null && asStep.givesPlace() ? asStep.place : Step.NO_PLACE;
    }

    private int flags() {
        return (retry ? CallHeader.RETRY : 0) | (withdrawing && !asksForLease() ? CallHeader.WITHDRAW : 0);
    }

    /** A {@code reacquire} is ended by its limit alone, since only that answer shows that the lease is not held. */
    private boolean asksForLease() {
        return identity == Identity.GENERATED
                && effect() == MethodEffect.CHANGE
                && payload.current().takes();
    }

    private long limitMillis(long now) {
        if (withdrawing && identity == Identity.GENERATED && (isDeployedWait() || asksForLease())) {
            return 0; // Only its limit can end a deployed wait.
        }
        return waitLimitAt == NEVER ? CallHeader.NO_WAIT_LIMIT : Math.max(0, waitLimitAt - now + MILLIS - 1) / MILLIS;
    }
}
