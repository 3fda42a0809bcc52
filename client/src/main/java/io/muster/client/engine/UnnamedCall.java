package io.muster.client.engine;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.EncodedOperation;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.client.engine.leases.OwnLeases;
import io.muster.protocol.Status;

/** A request that is one call, under a generated id or unrecorded. */
class UnnamedCall extends Handler implements Call.Listener {
    private final GivenUpArrivals arrivals;
    private final Call call;

    UnnamedCall(Request<?> request, boolean isRecorded, OpenRequests open, GivenUpArrivals arrivals) {
        super(request, open);
        this.arrivals = arrivals;
        call = isRecorded ? Call.generated(request.body, this) : Call.unrecorded(request.body, this);
    }

    @Override
    public void begin(long now) {
        arrivals.check(request.body.current());
        call.waits = request.kind.waits();
        call.waitLimitAt = request.waitLimitAt;
        call.clusterId = request.clusterId;
        call.outlastsClose = request.outlastsClose;
        calls.add(call);
    }

    @Override
    public boolean outlastsClose() {
        return request.outlastsClose;
    }

    @Override
    public void answered(Result result, long now) {
        if (result.isOk()) {
            succeed(result.value());
            return;
        }
        EncodedOperation operation = call.body.current();
        Status status = result.status();
        if (result.isInDoubt() || (status == Status.WAIT_LIMIT && operation.effect == MethodEffect.NAMED_ARRIVAL)) {
            arrivals.add(call);
        }
        boolean missedItsObject = status == Status.FULL || status == Status.DENIED || status == Status.MALFORMED;
        end(missedItsObject && arrivals.mayRepeatOneThatCounts(operation) ? result.inDoubt() : result);
    }

    @Override
    public boolean abandon(long now) {
        boolean mayHaveHappened = call.mayHaveHappened();
        MethodEffect effect = call.body.current().effect;
        call.body.giveBack();
        call.listener = NOBODY;
        if (request.outlastsClose) { // A lease's clock stands still in an outage, so it is of use however late.
            return true;
        } else if (effect
                == MethodEffect.RELEASE) { // Its renewals have stopped, so others need not wait for it to expire.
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
        return mayHaveHappened || arrivals.mayRepeatOneThatCounts(call.body.current());
    }
}
