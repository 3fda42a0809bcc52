package io.muster.client.engine.leases;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.Status;

/**
 * A caller's {@code release} or {@code confirm}. A refusal leaves the lease as it was. If the caller gives
 * up, the client ends its lease all the same: to go on renewing would keep it for ever, since nobody will ask again.
 */
public final class LeaseEnding extends Handler implements Call.Listener {
    private final LeaseName lease;
    private final OwnLeases leases;
    private final OwedCalls owed;
    private final Call call;
    private boolean isOwn;
    private boolean isLong;

    public LeaseEnding(Request<?> request, LeaseName lease, OpenRequests open, OwnLeases leases, OwedCalls owed) {
        super(request, open);
        this.lease = lease;
        this.leases = leases;
        this.owed = owed;
        call = Call.generated(request.body, this);
    }

    @Override
    public void begin(long now) {
        isLong = leases.hasLongTerm(lease) || owed.insistsOn(request.body);
        isOwn = owed.cancel(request.body) || isLong || leases.isRenewing(lease);
        calls.add(call);
    }

    @Override
    public void answered(Result result, long now) {
        boolean isRefused = result.showsNoEffect() && !result.showsEndOfLease();
        if (!isRefused) {
            leases.forget(lease);
        }
        boolean hasEnded = result.isOk() || result.showsEndOfLease();
        if (hasEnded && owed.isInsisting()) {
            owed.cancel(lease.call("confirm"));
            owed.cancel(lease.call("release"));
        } else if (!hasEnded && isLong && result.isInDoubt()) {
            owed.insistOn(request.body, purpose());
        } else if (isOwn && result.status() == Status.EXPIRED) {
            owed.seeThrough(request.body);
        }
        end(result);
    }

    @Override
    public boolean abandon(long now) {
        boolean goesOn = isOwn || request.body.current().effect == MethodEffect.RELEASE;
        leases.forget(lease);
        if (isLong) {
            owed.insistOn(call, purpose());
        } else if (goesOn) {
            owed.seeThrough(call);
        } else {
            calls.remove(call);
        }
        return goesOn || call.mayHaveHappened();
    }

    private String purpose() {
        return request.body.current().method + " " + lease;
    }
}
