package io.muster.client.engine;

/** A named client's request that is one call or chain, whose result is recorded for its reruns. */
class NamedCall extends Handler implements Line.Starter, Call.Listener {
    final Place place;

    NamedCall(Request<?> request, Place place, OpenRequests open) {
        super(request, open);
        this.place = place;
    }

    @Override
    void begin(long now) {
        place.enter(this, now);
    }

    @Override
    public void start(long now) {
        place.send(request.body, this, now);
    }

    @Override
    public void answered(Result result, long now) {
        end(result);
        place.leaveAfter(result, now);
    }

    /** An earlier run may have made a call that this one never sent. */
    @Override
    boolean abandon(long now) {
        place.leave(Place.Use.IN_DOUBT, now);
        return true;
    }
}
