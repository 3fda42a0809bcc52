package io.muster.node.relay;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.state.Envelope;
import io.muster.state.Slots;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Passes its clients' calls to their groups in batches, and sends them again until they are answered, so that clients
 * rarely notice a failover. It keeps nothing that matters: if it dies, they retry elsewhere with the same ids. One
 * thread owns it.
 */
public final class Relay {
    public static final long TICK_MILLIS = 20;

    /** After this long without an answer, the call's route is checked. */
    private static final long SLOW_MILLIS = 100;

    /** Known losses cause a resend at once. This guards against the rest, and doubles up to the next. */
    private static final long FIRST_RESEND_MILLIS = 1000;

    private static final long LAST_RESEND_MILLIS = 8000;
    private static final int FORWARD_BYTES = 256 << 10;
    private static final int LARGE_BYTES = 16 << 10;
    private static final int REFETCH_BYTES = 4 << 20;
    private static final int HELD_BYTES = 256;
    /** A scan looks at every call, so a backlog is scanned more rarely, or it would never drain (O1). */
    private static final int SCANNED_PER_MILLI = 500;

    final Home home;
    final RandomGenerator random;
    final ByteReader reader = new ByteReader(new byte[0]);
    final Sessions sessions = new Sessions();
    final Writes writes = new Writes();

    private final int origin;
    private final Admission admission;
    private final PendingCalls pending;
    private final CallBatches batches;
    private final CallView view = new CallView();
    private final ReplyQueue replies = new ReplyQueue(this::onReply);
    private final LoneCaller loneCaller = new LoneCaller();
    private CallMeter meter = CallMeter.NONE;
    private int[] groupIds;
    private long nextScanAt;

    public Relay(
            Home home, int index, int[] groupIds, long maxPendingBytes, long staleStampMillis, RandomGenerator random) {
        this.home = home;
        this.groupIds = groupIds;
        this.random = random;
        origin = Envelopes.origin(home.node(), index);
        admission = new Admission(home, staleStampMillis);
        pending = new PendingCalls(maxPendingBytes, random);
        batches = new CallBatches(origin);
    }

    /** A connection that starts with a hello, whose token gives its role, or null to refuse it. */
    public Session open(Connection connection, Function<String, @Nullable Role> authenticate) {
        Session session = new Session(this, connection, authenticate, null);
        sessions.add(session);
        return session;
    }

    /** A connection from inside the node, which needs no hello and is never told to move. */
    public Session openTrusted(Connection connection, Role role) {
        return new Session(this, connection, _ -> role, role);
    }

    public Sessions sessions() {
        return sessions;
    }

    public void meterWith(CallMeter newMeter) {
        meter = newMeter;
    }

    /** For the stamps of a trusted connection's calls. */
    public long clusterTime() {
        return home.clusterTime();
    }

    /** Whether the thread would do better to poll for its next input than to sleep. */
    public boolean hasLoneCaller() {
        return loneCaller.isCalling(home.nowMillis());
    }

    public boolean hasPending() {
        return !pending.isEmpty();
    }

    /**
     * Call it after each batch of input, and every {@link #TICK_MILLIS} while {@link #hasPending()}. Returns whether
     * replies are left for another turn.
     */
    public boolean turn() {
        writes.beginTurn(pending.size());
        while (!replies.isEmpty() && writes.hasRoom()) {
            replies.takeSome();
        }
        long now = home.nowMillis();
        if (now >= nextScanAt) {
            nextScanAt = now + Math.max(TICK_MILLIS / 2, pending.size() / SCANNED_PER_MILLI);
            scan(now);
        }
        forwardGathered();
        writes.endTurn();
        return !replies.isEmpty();
    }

    /** The bytes are kept until {@code taken} has run. */
    public void onReplies(byte[] bytes, int offset, int length, Runnable taken) {
        replies.add(bytes, offset, length, taken);
    }

    /** The group has a new primary, or the link to it was broken: what was sent before may be lost. */
    public void resend(int group) {
        pending.forEach(call -> {
            if (call.group == group) {
                send(call, true);
            }
        });
    }

    /** Groups have split. Calls follow their objects, parked ones included (M3). */
    public void useGroups(int[] ids) {
        groupIds = ids;
        pending.forEach(call -> {
            if (call.slot >= 0 && call.group != groupOf(call.slot)) {
                send(call, true);
            }
        });
    }

    /** This node cannot reach the group, though another might. */
    public void moveOnFrom(int group, long olderThanMillis) {
        long before = home.nowMillis() - olderThanMillis;
        pending.forEach(call -> {
            if (call.group == group && call.receivedAt <= before) {
                sessions.tellToMoveOn(Objects.requireNonNull(call.session));
            }
        });
    }

    void onCall(Session session, long requestId, boolean chained, byte[] bytes, int offset, int length) {
        writes.countCall();
        loneCaller.onCall(session.hasOneCall() ? session.number : LoneCaller.SEVERAL, home.nowMillis());
        byte[] refusal = chained ? Admission.chainRefusal(reader.wrap(bytes, offset, length)) : null;
        if (refusal != null) {
            session.turnBack(requestId, refusal);
        } else if (hasRoomFor(session, length)) {
            PendingCall call = pending.add(session, bytes, offset, length);
            call.requestId = requestId;
            call.chained = chained;
            beginNext(call, session);
        } else {
            session.turnBack(requestId, Admission.BUSY);
        }
    }

    private void onReply(long tag, byte[] bytes, int offset, int length) {
        PendingCall call = pending.find(tag);
        if (call == null) {
            return; // The answer to a second copy.
        }
        Status status = Status.of(bytes[offset]);
        if (status.outcome() == Status.Outcome.SEND_AGAIN) {
            defer(call);
            return;
        }
        Session session = Objects.requireNonNull(call.session);
        if (length >= LARGE_BYTES && call.slot >= 0) {
            session.largeResultBytes = length;
            if (!session.hasRoomFor(length)) { // Asking again later costs no memory meanwhile.
                call.deferred = true;
                call.resendAt = home.nowMillis();
                return;
            }
        }
        meter.ended(call.meterNote, status);
        if (status != Status.OK || !call.hasNext()) {
            answer(call, session, bytes, offset, length);
            return;
        }
        if (call.heldReplies.size() + length <= HELD_BYTES) {
            session.writeReply(call.heldReplies, call.requestId, bytes, offset, length);
        } else {
            session.replyInPart(call, bytes, offset, length);
        }
        pending.retag(call);
        beginNext(call, session);
    }

    /** Passes on a lone call, or the next of a chain. */
    private void beginNext(PendingCall call, Session session) {
        byte[] refusal;
        try {
            call.advance(reader);
            view.wrap(call.bytes, call.offset, call.length);
            call.slot = Admission.isForNode(view) ? -1 : Slots.of(view);
            refusal = admission.refusal(view, session.role());
        } catch (MalformedException e) {
            call.slot = -1;
            refusal = Status.MALFORMED.result(String.valueOf(e.getMessage()));
        }
        if (refusal != null) {
            answer(call, session, refusal, 0, refusal.length);
            if (!home.isServing() && call.slot >= 0) {
                sessions.tellToMoveOn(session);
            }
            return;
        }
        call.isRead = view.isRead();
        call.fingerprint = call.isRead ? 0 : Envelope.fingerprintOf(view);
        call.receivedAt = home.nowMillis();
        call.meterNote = meter.began(view);
        call.resendEveryMillis = FIRST_RESEND_MILLIS;
        if (call.slot >= 0) {
            send(call, view.isRetry());
        } else {
            call.group = -1;
            byte[] bytes = Arrays.copyOfRange(call.bytes, call.offset, call.offset + call.length);
            home.callNode(bytes, session.role(), origin, call.tag);
        }
    }

    private void answer(PendingCall call, Session session, byte[] bytes, int offset, int length) {
        session.reply(call, bytes, offset, length);
        pending.remove(call);
    }

    /** The longer a call has been put off, the longer it pauses, so that an overloaded group can drain (O1). */
    private void defer(PendingCall call) {
        long now = home.nowMillis();
        long pause = Math.clamp((now - call.receivedAt) / 2, 5, FIRST_RESEND_MILLIS / 2);
        call.resendAt = now + pause + random.nextLong(pause);
        call.deferred = true;
    }

    private void send(PendingCall call, boolean again) {
        call.group = groupOf(call.slot);
        call.resendAt = home.nowMillis() + call.resendEveryMillis;
        call.deferred = false;
        batches.add(call, Envelopes.Kind.of(call.isRead, again));
        if (batches.gatheredBytes() >= FORWARD_BYTES) {
            forwardGathered();
        }
    }

    private void forwardGathered() {
        if (batches.gatheredBytes() > 0) {
            home.forward(batches.take());
        }
    }

    private void scan(long now) {
        if (pending.isEmpty()) {
            pending.shrinkIfIdle();
            return;
        }
        IntSet slowGroups = new IntOpenHashSet();
        Object2LongMap<Session> refetched = new Object2LongOpenHashMap<>();
        pending.forEach(call -> {
            if (Objects.requireNonNull(call.session).isClosed()) {
                pending.remove(call);
            } else if (call.slot >= 0) {
                if (call.deferred || now - call.receivedAt >= SLOW_MILLIS) {
                    slowGroups.add(call.group);
                }
                if (now >= call.resendAt && mayRefetch(call.session, refetched)) {
                    call.resendEveryMillis =
                            Math.min(call.resendEveryMillis * (call.deferred ? 1 : 2), LAST_RESEND_MILLIS);
                    send(call, true);
                }
            }
        });
        if (!slowGroups.isEmpty()) {
            home.checkRoutes(slowGroups.toIntArray());
        }
    }

    /** A client that gets large results has calls sent again only when it has room, and only so many at a time. */
    private static boolean mayRefetch(Session session, Object2LongMap<Session> refetched) {
        int expected = session.largeResultBytes;
        if (expected == 0) {
            return true;
        }
        long already = refetched.getLong(session);
        refetched.put(session, already + expected);
        return already < REFETCH_BYTES && session.hasRoomFor(expected);
    }

    private boolean hasRoomFor(Session session, int length) {
        if (session.isModest() && length < LARGE_BYTES) {
            return pending.hasRoomInReserve();
        }
        return pending.hasRoom() && (session.largeResultBytes == 0 || session.hasRoomFor(session.largeResultBytes));
    }

    private int groupOf(int slot) {
        int found = Arrays.binarySearch(groupIds, slot);
        return groupIds[found >= 0 ? found : -found - 2];
    }
}
