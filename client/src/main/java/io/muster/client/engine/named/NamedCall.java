package io.muster.client.engine.named;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;

/** A named client's request that is one call or chain, whose result is recorded for its reruns. */
class NamedCall extends Handler implements Line.Starter, Call.Listener {
    final Place place;

    NamedCall(Request<?> request, Place place, OpenRequests open) {
        super(request, open);
        this.place = place;
    }

    @Override
    public void begin(long now) {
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
    public boolean abandon(long now) {
        place.leave(Place.Use.IN_DOUBT, now);
        return true;
    }
}
