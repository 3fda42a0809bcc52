package io.muster.client.engine;

import io.muster.protocol.Status;
import org.jspecify.annotations.Nullable;

/**
 * A caller's {@code release}, or an unnamed one's {@code confirm}. A refusal leaves the lease as it was. If the caller gives
 * up, the client ends its lease all the same: to go on renewing would keep it for ever, since nobody will ask again.
 */
final class LeaseEnding extends Handler implements Call.Listener {
    private final LeaseName lease;
    private final OwnLeases leases;
    private final OwedCalls owed;
    /** A named client's, whose record holds the answer. */
    private final @Nullable UnconfirmedItem item;

    private final Call call;
    private boolean isOwn;
    private boolean isLong;

    LeaseEnding(
            Request<?> request,
            LeaseName lease,
            @Nullable UnconfirmedItem item,
            OpenRequests open,
            OwnLeases leases,
            OwedCalls owed) {
        super(request, open);
        this.lease = lease;
        this.item = item;
        this.leases = leases;
        this.owed = owed;
        call = Call.generated(request.body, this);
    }

    @Override
    void begin(long now) {
        isLong = leases.hasLongTerm(lease) || owed.insistsOn(request.body);
        isOwn = owed.cancel(request.body) || isLong || leases.isRenewing(lease);
        calls.add(call);
        if (item != null) {
            item.beginRelease();
        }
    }

    @Override
    public void answered(Result result, long now) {
        boolean isRefused = result.showsNoEffect() && !result.showsEndOfLease();
        if (!isRefused || item != null) {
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
        end(isRefused && item != null ? result.inDoubt() : result); // A named client has gone on without its item.
        if (item != null) {
            item.endRelease(result.status() == Status.LEASE_LOST, now);
        }
    }

    @Override
    boolean abandon(long now) {
        boolean goesOn = isOwn || request.body.current().effect == MethodEffect.RELEASE;
        leases.forget(lease);
        if (isLong) {
            owed.insistOn(call, purpose());
        } else if (goesOn) {
            owed.seeThrough(call);
        } else {
            calls.remove(call);
        }
        if (item != null) {
            item.endRelease(false, now);
        }
        return goesOn || call.mayHaveHappened();
    }

    private String purpose() {
        return request.body.current().method + " " + lease;
    }
}
