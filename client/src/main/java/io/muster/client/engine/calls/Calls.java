package io.muster.client.engine.calls;

import static io.muster.client.engine.calls.Time.NEVER;

import io.muster.client.engine.calls.Call.OnShortcut;
import io.muster.client.engine.calls.Call.Pausing;
import io.muster.client.engine.calls.Call.Stage;
import io.muster.protocol.Status;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The calls that have no answer yet, in the order in which they were made. Only this changes a call's state: it is
 * queued, perhaps after a pause, then out at home or on a shortcut, and then over or queued again.
 */
public final class Calls extends LinkedItems<Call> {
    /** Answers a call whose turn ended with its connection. */
    public static final Result CUT_OFF = new Result(Status.NO_ANSWER, "its connection ended");

    private static final Result UNANSWERED = new Result(Status.NO_ANSWER, "no answer came in time");
    private static final int MOST_WITHOUT_INDEX = 4;

    private @Nullable Map<Long, Call> byRequestId;
    private @Nullable Call firstQueued;
    private @Nullable Call lastQueued;

    /** These wait for the node to have room, and the others pass them. */
    private @Nullable Queue<Call> queuedBulk;

    private long lastRequestId;
    private long bytes;
    private long breaks;

    /** No resend or expiry is due before this. One bound for all calls saves each a timer. */
    private long due = NEVER;

    public long bytes() {
        return bytes;
    }

    /** Changes whenever the home connection ends with no {@linkplain Channel#isHeir heir}. */
    public long breaks() {
        return breaks;
    }

    public long due() {
        return due;
    }

    /** The call that awaits an answer under this id, if any. */
    public @Nullable Call awaiting(long requestId) {
        Call call = byRequestId == null ? oldest() : byRequestId.get(requestId);
        while (call != null && call.requestId != requestId) {
            call = call.newer;
        }
        return call != null && call.isOut() ? call : null;
    }

    public void add(Call call) {
        addAfter(call, 0, 0);
    }

    /** Sends its first copy after a pause. */
    public void addAfter(Call call, long pause, long now) {
        call.requestId = ++lastRequestId;
        link(call);
        if (byRequestId != null) {
            byRequestId.put(call.requestId, call);
        } else if (size() > MOST_WITHOUT_INDEX) {
            byRequestId = new HashMap<>();
            for (Call each : all()) {
                byRequestId.put(each.requestId, each);
            }
        }
        bytes += call.weight;
        sendAgainAfter(call, pause, now);
    }

    /** No more copies are sent, and its listener hears nothing. Does nothing if there is no call, or it is over. */
    public void remove(@Nullable Call call) {
        if (call != null && !call.isOver()) {
            takeOut(call);
            if (call.identity instanceof Identity.Generated generated) {
                generated.release();
            }
        }
    }

    public void answer(Call call, Result result, long now) {
        // A guard's refusal says nothing of earlier copies, which it may have let pass.
        Result told = !call.retry ? result : call.guard == null ? result.ofRetry() : result.inDoubt();
        remove(call);
        if (result.status() == Status.CONFLICT && call.identity instanceof Identity.Generated used && used.renumber()) {
            call.retry = false;
            add(call);
        } else {
            call.listener.answered(told, now);
        }
    }

    /** Sends a copy that has no time left, which ends the wait. Its new request id keeps earlier copies' replies out. */
    public void endWait(Call call, long now) {
        if (!call.isOver()) {
            call.waitLimitAt = now;
            takeOut(call);
            add(call);
        }
    }

    public void expireAt(Call call, long time) {
        call.expiresAt = time;
        due = Math.min(due, time);
    }

    public @Nullable Call nextToSend(boolean roomForBulk) {
        return firstQueued == null && roomForBulk ? nextBulk() : firstQueued;
    }

    public @Nullable Call nextBulk() {
        return queuedBulk == null ? null : queuedBulk.peek();
    }

    /** A wait that has been sent weighs nothing, or it could keep out the calls that would end it. */
    public void sent(Call call, Call.State where, long now) {
        dequeue(call);
        call.state = where;
        call.firstSentAt = Math.min(call.firstSentAt, now);
        if (call.waits) {
            bytes -= call.weight;
            call.weight = 0;
        }
    }

    public void sendAgainAfter(Call call, long pause, long now) {
        if (pause == 0) {
            enqueue(call);
        } else {
            call.state = new Pausing(now + pause);
            due = Math.min(due, now + pause);
        }
    }

    /** The connection is gone, and with it any news of the copies sent on it. */
    public void sendAllAgain(boolean toHeir, long now) {
        breaks += toHeir ? 0 : 1;
        firstQueued = lastQueued = null;
        queuedBulk = null;
        Call withTurn = null;
        for (Call call = oldest(); call != null; call = call.newer) {
            call.retry = call.mayHaveHappened();
            enqueue(call);
            if (call.identity instanceof Identity.Numbered numbered && numbered.turn() > 0) {
                withTurn = call;
            }
        }
        if (withTurn != null && !toHeir) {
            remove(withTurn);
            withTurn.listener.answered(CUT_OFF, now);
        }
    }

    /** The same for the shortcut to one address. */
    public void sendAgainFrom(String address) {
        for (Call call = oldest(); call != null; call = call.newer) {
            if (call.isOnShortcutTo(address)) {
                call.retry = true;
                enqueue(call);
            }
        }
    }

    /** Whether any call is not out on a shortcut. */
    public boolean needHome() {
        Call call = oldest();
        while (call != null && call.state instanceof OnShortcut) {
            call = call.newer;
        }
        return call != null;
    }

    /** Whether a move would be costly: such a call is sent again, and so are all that were added up with it. */
    public boolean includeBulk() {
        Call call = oldest();
        while (call != null && !call.isBulk()) {
            call = call.newer;
        }
        return call != null;
    }

    /** Queues the calls whose pause is over, and answers those that have expired. */
    public void tick(long now) {
        if (now < due) {
            return;
        }
        due = NEVER;
        for (Call call : all()) {
            if (call.state instanceof Pausing pausing) {
                sendAgainAfter(call, Math.max(0, pausing.until() - now), now);
            }
            if (now < call.expiresAt) {
                due = Math.min(due, call.expiresAt);
            } else if (!call.isOver()) {
                answer(call, UNANSWERED, now);
            }
        }
    }

    private void takeOut(Call call) {
        if (call.state == Stage.QUEUED) {
            dequeue(call);
        }
        call.retry = call.mayHaveHappened();
        call.state = Stage.OVER;
        unlink(call);
        if (byRequestId != null) {
            byRequestId.remove(call.requestId);
        }
        bytes -= call.weight;
    }

    private void enqueue(Call call) {
        call.state = Stage.QUEUED;
        call.nextQueued = null;
        if (call.isBulk()) {
            queuedBulk = queuedBulk == null ? new ArrayDeque<>(2) : queuedBulk;
            queuedBulk.add(call);
        } else if (lastQueued == null) {
            firstQueued = lastQueued = call;
        } else {
            lastQueued.nextQueued = call;
            lastQueued = call;
        }
    }

    /** It is at or near the front, as calls are sent in order and mostly given up in order. */
    private void dequeue(Call call) {
        if (queuedBulk != null && call.isBulk()) {
            queuedBulk.remove(call);
            return;
        }
        Call before = null;
        for (Call each = firstQueued; each != call; each = before.nextQueued) {
            before = Objects.requireNonNull(each);
        }
        if (before == null) {
            firstQueued = call.nextQueued;
        } else {
            before.nextQueued = call.nextQueued;
        }
        lastQueued = lastQueued == call ? before : lastQueued;
        call.nextQueued = null;
    }
}
