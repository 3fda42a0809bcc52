package io.muster.client.engine;

import io.muster.client.MusterException;

/** A request to delete a barrier at which this client has given up anonymous arrivals. Its success lets waits in again. */
final class BarrierDeletion implements Handler {
    private final Request<?> request;
    private final String barrier;
    private final Calls calls;
    private final OpenRequests open;
    private final GivenUpArrivals arrivals;
    private final Call call;
    private final Runnable sending = this::send;

    BarrierDeletion(Request<?> request, Calls calls, OpenRequests open, GivenUpArrivals arrivals) {
        this.request = request;
        this.calls = calls;
        this.open = open;
        this.arrivals = arrivals;
        barrier = request.payload.current().object;
        call = Call.generated(request.payload, Call.Listener.NOBODY);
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
            open.end(request, result);
        };
        calls.add(call);
    }

    @Override
    public MusterException giveUp(String why, long now) {
        arrivals.cancel(barrier, sending);
        calls.remove(call);
        return Result.unanswered(request.payload.describe(), call.mayHaveHappened(), why);
    }
}
