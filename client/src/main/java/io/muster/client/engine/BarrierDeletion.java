package io.muster.client.engine;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;

/** A request to delete a barrier at which this client has given up anonymous arrivals. Its success lets waits in again. */
final class BarrierDeletion extends Handler {
    private final String barrier;

    private final GivenUpArrivals arrivals;
    private final Call call;
    private final Runnable sending = this::send;

    BarrierDeletion(Request<?> request, OpenRequests open, GivenUpArrivals arrivals) {
        super(request, open);
        this.arrivals = arrivals;
        barrier = request.body.current().object;
        call = Call.generated(request.body, Call.Listener.NOBODY);
    }

    @Override
    public void begin(long now) {
        arrivals.endWaitsAt(barrier, sending, now);
    }

    private void send() {
        Runnable forgetting = arrivals.forgettingOf(barrier);
        call.listener = (result, now) -> {
            if (result.isOk()) {
                forgetting.run();
            }
            end(result);
        };
        calls.add(call);
    }

    @Override
    public boolean abandon(long now) {
        arrivals.cancel(barrier, sending);
        calls.remove(call);
        return call.mayHaveHappened();
    }
}
