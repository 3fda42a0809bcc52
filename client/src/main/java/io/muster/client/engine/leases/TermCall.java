package io.muster.client.engine.leases;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;

/** A caller's {@code renew} with a time to live. The client's own renewals go on until that is known to have replaced them. */
public final class TermCall extends Handler implements Call.Listener {
    private final LeaseName lease;
    private final long termMillis;
    private final OwnLeases leases;
    private final Call call;

    public TermCall(Request<?> request, LeaseName lease, long termMillis, OpenRequests open, OwnLeases leases) {
        super(request, open);
        this.lease = lease;
        this.termMillis = termMillis;
        this.leases = leases;
        call = Call.generated(request.body, this);
    }

    @Override
    public void begin(long now) {
        calls.add(call);
    }

    @Override
    public void answered(Result result, long now) {
        if (result.isOk()) {
            leases.forget(lease);
        }
        if (!result.showsNoEffect()) {
            leases.noteTerm(lease, termMillis, now);
        }
        end(result);
    }

    @Override
    public boolean abandon(long now) {
        calls.remove(call);
        if (call.mayHaveHappened()) {
            leases.noteTerm(lease, termMillis, now);
        }
        return call.mayHaveHappened();
    }
}
