package io.muster.client.engine;

import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;

/** A call of a named client's loop over tasks. It takes a set that was done and then deleted for done, as its earlier run did. */
final class NamedLoopCall extends UnnamedCall {
    NamedLoopCall(Request<?> request, OpenRequests open, GivenUpArrivals arrivals) {
        super(request, true, open, arrivals);
    }

    @Override
    public void answered(Result result, long now) {
        if (result.status() == Status.DELETED && result.message().equals(TaskCalls.DONE_AND_DELETED)) {
            String method = request.body.current().method;
            succeed((method.equals("claim") || method.equals("finish")) ? null : Boolean.FALSE);
        } else {
            super.answered(result, now);
        }
    }
}
