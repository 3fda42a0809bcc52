package io.muster.client.engine;

import io.muster.client.MusterException;
import io.muster.protocol.Status;

/** A request that is one call, under a generated id or unrecorded. */
final class UnnamedCall implements Handler, Call.Listener {
    private final Request<?> request;
    private final Calls calls;
    private final OpenRequests open;
    private final GivenUpArrivals arrivals;
    private final Call call;

    UnnamedCall(Request<?> request, boolean isRecorded, Calls calls, OpenRequests open, GivenUpArrivals arrivals) {
        this.request = request;
        this.calls = calls;
        this.open = open;
        this.arrivals = arrivals;
        call = isRecorded ? Call.generated(request.payload, this) : Call.unrecorded(request.payload, this);
    }

    @Override
    public void begin(long now) {
        arrivals.check(request.payload.current());
        call.waits = request.kind.waits();
        call.waitLimitAt = request.waitLimitAt;
        call.clusterId = request.clusterId;
        calls.add(call);
    }

    @Override
    public void answered(Result result, long now) {
        EncodedOperation operation = call.payload.current();
        Status status = result.status();
        if (result.isInDoubt() || (status == Status.WAIT_LIMIT && operation.effect == MethodEffect.NAMED_ARRIVAL)) {
            arrivals.add(call);
        }
        boolean missedItsObject = status == Status.FULL || status == Status.DENIED || status == Status.MALFORMED;
        open.end(request, missedItsObject && arrivals.mayRepeatOneThatCounts(operation) ? result.inDoubt() : result);
    }

    @Override
    public MusterException giveUp(String why, long now) {
        boolean mayHaveHappened = call.mayHaveHappened();
        MethodEffect effect = call.payload.current().effect;
        call.payload.giveBack();
        call.listener = NOBODY;
        if (effect == MethodEffect.RELEASE) { // Its renewals have stopped, so others need not wait for it to expire.
            mayHaveHappened = true;
            call.outlastsClose = true;
            calls.expireAt(call, now + OwnLeases.TERM);
        } else if (!mayHaveHappened || !call.waits || effect == MethodEffect.WORK) {
            calls.remove(call);
        } else if (!effect.arrives()) {
            calls.endWait(call, now);
            calls.expireAt(call, now + OpenRequests.USUAL_DEADLINE);
        }
        if (mayHaveHappened) {
            arrivals.add(call);
        }
        return Result.unanswered(
                request.describe(), mayHaveHappened || arrivals.mayRepeatOneThatCounts(call.payload.current()), why);
    }
}
