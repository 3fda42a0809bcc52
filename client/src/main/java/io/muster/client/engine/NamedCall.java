package io.muster.client.engine;

import io.muster.client.MusterException;

/** A named client's request that is one call or chain, whose result is recorded for its reruns. */
record NamedCall(Request<?> request, Place place, OpenRequests open) implements Handler, Call.Listener {
    @Override
    public void begin(long now) {
        place.enter(then -> place.send(request.payload, this, then), now);
    }

    @Override
    public void answered(Result result, long now) {
        open.end(request, result);
        place.leaveAfter(result, now);
    }

    /** An earlier run may have made a call that this one never sent. */
    @Override
    public MusterException giveUp(String why, long now) {
        place.leave(Place.Use.IN_DOUBT, now);
        return Result.unanswered(request.describe(), true, why);
    }
}
