package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;

import io.muster.client.engine.Call.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that have no outcome yet, in the order in which they were made, and where each one's latest copy is. */
final class Calls {
    /** By this long after a wait's limit, its group has usually said so. */
    private static final long LIMIT_GRACE = 200 * Time.MILLIS;

    private final CallTable byRequestId = new CallTable();
    private final Deque<Call> queued = new ArrayDeque<>(2);

    /** These wait for the node to have room, and the others pass them. */
    private final Deque<Call> queuedBulk = new ArrayDeque<>(0);

    private long lastRequestId;
    private long bytes;

    /** No deadline or resend is due before this. One bound for all calls saves each a timer. */
    private long due = NEVER;

    /** A deadline that the user did not choose is put off until then. */
    private long patientUntil = Long.MIN_VALUE;

    int size() {
        return byRequestId.size();
    }

    long bytes() {
        return bytes;
    }

    long due() {
        return due;
    }

    void dueBy(long time) {
        due = Math.min(due, time);
    }

    void bePatientUntil(long time) {
        patientUntil = time;
    }

    @Nullable
    Call get(long requestId) {
        return byRequestId.get(requestId);
    }

    List<Call> all() {
        List<Call> all = new ArrayList<>(size());
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            all.add(call);
        }
        return all;
    }

    /** A repeated call gets a new request id, so that a reply to its earlier life is not taken for this one's. */
    void add(Call call) {
        call.requestId = ++lastRequestId;
        byRequestId.add(call);
        bytes += call.weight();
        enqueue(call);
    }

    void hold(Call call) {
        // It is near the front, as calls mostly expire in order.
        if (call.stage == Stage.QUEUED && !queuedBulk.remove(call)) {
            queued.remove(call);
        }
        call.retry = call.mayHaveHappened();
        call.stage = Stage.HELD;
        call.shortcut = null;
    }

    /** Its request is overdue unless it is released by then. */
    void holdUntil(Call call, long time) {
        hold(call);
        call.heldUntil = time;
        dueBy(time);
    }

    void release(Call call) {
        if (call.stage == Stage.HELD) {
            call.heldUntil = NEVER;
            enqueue(call);
        }
    }

    void remove(Call call) {
        hold(call);
        call.stage = Stage.OVER;
        byRequestId.remove(call);
        bytes -= call.weight();
        if (call.id != null) {
            call.id.release(call.sequence);
        }
    }

    /** From now on its copies take it back. */
    void withdraw(Call call) {
        call.withdrawing = true;
        sendAfresh(call);
    }

    /** A new request id keeps the replies to earlier copies out of it. */
    void sendAfresh(Call call) {
        hold(call);
        byRequestId.remove(call);
        bytes -= call.weight();
        add(call);
    }

    /** It may be waiting under another limit than its request's. If so, a copy that has no time left will end it. */
    void enforceLimit(Call call, long at) {
        call.enforceLimitAt = at + LIMIT_GRACE;
        dueBy(call.enforceLimitAt);
    }

    @Nullable
    Call nextToSend(boolean roomForBulk) {
        return queued.isEmpty() && roomForBulk ? queuedBulk.peek() : queued.peek();
    }

    @Nullable
    Call nextBulk() {
        return queuedBulk.peek();
    }

    void sent(Call call) {
        (call == queued.peek() ? queued : queuedBulk).remove();
        bytes -= call.weight();
        call.stage = Stage.SENT;
        call.wasSent = true;
        bytes += call.weight();
    }

    void sendAgainAfter(Call call, long pause, long now) {
        if (pause == 0) {
            enqueue(call);
        } else {
            call.stage = Stage.BACKING_OFF;
            call.shortcut = null;
            call.resendAt = now + pause;
            dueBy(call.resendAt);
        }
    }

    /** The connection is gone, and with it any news of the copies sent on it. */
    void sendAllAgain() {
        queued.clear();
        queuedBulk.clear();
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            if (call.stage != Stage.HELD) {
                call.retry = call.mayHaveHappened();
                enqueue(call);
            }
        }
    }

    /** The same for a shortcut. */
    void sendAgainFrom(Channel shortcut) {
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            if (call.shortcut == shortcut) {
                call.retry = true;
                enqueue(call);
            }
        }
    }

    /** Whether any call is not out on a shortcut. */
    boolean needHome() {
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            if (call.shortcut == null) {
                return true;
            }
        }
        return false;
    }

    /** Whether on a shortcut it could pass an earlier call on its object. */
    boolean mightOvertake(Call call) {
        String object = call.payload.current().object;
        for (Call older = call.older; older != null; older = older.older) {
            if (older.shortcut == null && older.payload.current().object.equals(object)) {
                return true;
            }
        }
        return false;
    }

    /** Queues the calls whose pause is over, and returns the requests whose deadline has passed. */
    List<Request<?>> review(long now) {
        List<Request<?>> overdue = new ArrayList<>();
        List<Call> pastLimit = new ArrayList<>(0);
        due = NEVER;
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            if (call.stage == Stage.BACKING_OFF) {
                sendAgainAfter(call, Math.max(0, call.resendAt - now), now);
            }
            if (now < call.enforceLimitAt) {
                dueBy(call.enforceLimitAt);
            } else {
                pastLimit.add(call);
            }
            Request<?> request = call.request;
            if (request != null) {
                long deadline = request.options.deadline() == null
                        ? Math.max(request.deadline, patientUntil)
                        : request.deadline;
                deadline = Math.min(deadline, call.heldUntil);
                if (now >= deadline) {
                    overdue.add(request);
                } else {
                    dueBy(deadline);
                }
            }
        }
        for (Call call : pastLimit) {
            call.enforceLimitAt = NEVER;
            if (call.stage == Stage.SENT && now >= call.waitLimitAt) {
                sendAfresh(call);
            }
        }
        return overdue;
    }

    private void enqueue(Call call) {
        call.stage = Stage.QUEUED;
        call.shortcut = null;
        if (call.goesFirst) {
            queued.addFirst(call);
        } else {
            (call.isBulk() ? queuedBulk : queued).add(call);
        }
    }
}
