package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;

import io.muster.client.engine.Call.Stage;
import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that have no answer yet, in the order in which they were made, and where each one's latest copy is. */
final class Calls {
    /** Answers a call whose turn may not be used on the next connection unless it is {@linkplain Series#drew kept}. */
    static final Result CUT_OFF = new Result(Status.NO_ANSWER, null, "its connection ended");

    private static final Result UNANSWERED = new Result(Status.NO_ANSWER, null, "no answer came in time");

    private final CallTable byRequestId = new CallTable();
    private final Deque<Call> queued = new ArrayDeque<>(2);

    /** These wait for the node to have room, and the others pass them. */
    private final Deque<Call> queuedBulk = new ArrayDeque<>(0);

    private long lastRequestId;
    private long bytes;
    private long connection;

    /** No resend or expiry is due before this. One bound for all calls saves each a timer. */
    private long due = NEVER;

    int size() {
        return byRequestId.size();
    }

    long bytes() {
        return bytes;
    }

    /** Changes whenever the home connection does. */
    long connection() {
        return connection;
    }

    long due() {
        return due;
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

    void add(Call call) {
        addAfter(call, 0, 0);
    }

    /** Sends its first copy after a pause. */
    void addAfter(Call call, long pause, long now) {
        call.requestId = ++lastRequestId;
        byRequestId.add(call);
        bytes += call.weight();
        sendAgainAfter(call, pause, now);
    }

    /** No more copies are sent, and its listener hears nothing. Does nothing if the call is over. */
    void remove(Call call) {
        if (call.stage != Stage.OVER) {
            takeOut(call);
            if (call.identity instanceof Identity.Generated generated && generated.id != null) {
                generated.id.release(generated.sequence);
            }
        }
    }

    void answer(Call call, Result result, long now) {
        Result told = call.retry ? result.ofRetry() : result;
        remove(call);
        if (result.status() == Status.CONFLICT
                && !call.wasRenumbered
                && call.identity instanceof Identity.Generated used) {
            used.id = null; // A clone of this process has used the number.
            call.retry = false;
            call.wasRenumbered = true;
            add(call);
        } else {
            call.listener.answered(told, now);
        }
    }

    /** Sends a copy that has no time left, which ends the wait. Its new request id keeps earlier copies' replies out. */
    void endWait(Call call, long now) {
        if (call.stage != Stage.OVER) {
            call.waitLimitAt = now;
            takeOut(call);
            add(call);
        }
    }

    void expireAt(Call call, long time) {
        call.expiresAt = time;
        due = Math.min(due, time);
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
            due = Math.min(due, call.resendAt);
        }
    }

    /** The connection is gone, and with it any news of the copies sent on it. */
    void sendAllAgain(long now) {
        connection++;
        queued.clear();
        queuedBulk.clear();
        Call withTurn = null;
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            call.retry = call.mayHaveHappened();
            enqueue(call);
            if (call.identity instanceof Identity.Numbered numbered && numbered.turn() > 0) {
                withTurn = call;
            }
        }
        if (withTurn != null) {
            remove(withTurn);
            withTurn.listener.answered(CUT_OFF, now);
        }
    }

    /** The same for the shortcut to one address. */
    void sendAgainFrom(String address) {
        for (Call call = byRequestId.oldest(); call != null; call = call.newer) {
            if (address.equals(call.shortcut)) {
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

    /** Queues the calls whose pause is over, and answers those that have expired. */
    void tick(long now) {
        if (now < due) {
            return;
        }
        due = NEVER;
        for (Call call : all()) {
            if (call.stage == Stage.BACKING_OFF) {
                sendAgainAfter(call, Math.max(0, call.resendAt - now), now);
            }
            if (now < call.expiresAt) {
                due = Math.min(due, call.expiresAt);
            } else if (call.stage != Stage.OVER) {
                answer(call, UNANSWERED, now);
            }
        }
    }

    private void takeOut(Call call) {
        // It is near the front, as calls are mostly given up in order.
        if (call.stage == Stage.QUEUED && !queuedBulk.remove(call)) {
            queued.remove(call);
        }
        call.retry = call.mayHaveHappened();
        call.stage = Stage.OVER;
        call.shortcut = null;
        byRequestId.remove(call);
        bytes -= call.weight();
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
