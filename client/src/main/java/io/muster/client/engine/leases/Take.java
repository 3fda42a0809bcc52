package io.muster.client.engine.leases;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unnamed client's {@code take} or {@code poll}: it receives an item, and confirms it before its caller gets it. */
public final class Take extends LeaseRequest {
    private final UnwantedItems unwanted;
    private @Nullable Confirming confirming;

    private record Confirming(OwnLease lease, Object grant, Call call) {}

    public Take(Request<?> request, LeaseTerms terms, OpenRequests open, OwnLeases leases, UnwantedItems unwanted) {
        super(request, terms, open, leases);
        this.unwanted = unwanted;
    }

    @Override
    public void begin(long now) {
        unwanted.requireRoom();
        ask(now);
    }

    @Override
    public void granted(OwnLease lease, Object result, long now) {
        Call call =
                leases.call(lease, (answer, then) -> confirmed(lease, result, answer, then), "confirm", lease.number);
        call.outlastsClose = true;
        leases.stopRenewing(lease); // A renewal would get there no sooner.
        confirming = new Confirming(lease, result, call);
    }

    private void confirmed(OwnLease lease, Object grant, Result result, long now) {
        confirming = null;
        if (result.isOk()) {
            succeed(((List<?>) grant).get(1));
        } else if (result.status() == Status.LEASE_LOST) {
            ask(now);
        } else if (result.isInDoubt()) {
            fail(carrying(terms.itemsOf(grant), result.failure()));
        } else {
            leases.release(lease, now);
            end(result);
        }
    }

    @Override
    public boolean abandon(long now) {
        if (confirming == null) {
            return stopAsking(now);
        } else if (confirming.call.mayHaveHappened()) {
            unwanted.putBackAfter(confirming.call, terms.itemsOf(confirming.grant));
        } else {
            calls.remove(confirming.call);
            leases.release(confirming.lease, now);
        }
        return true;
    }

    @Override
    public boolean outlastsClose() {
        return confirming != null && confirming.call.mayHaveHappened();
    }

    /** For items that the client will not put back. */
    public static MusterException carrying(List<Object> items, MusterException failure) {
        String message = failure.getMessage() + ". The error holds the item, which may have left the queue";
        return new OutcomeUnknownException(failure.status(), message, items);
    }
}
