package io.muster.client.engine;

import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unnamed client's {@code take} or {@code poll}: it receives an item, and confirms it before its caller gets it. */
final class Take implements Handler, LeaseRequest.Listener {
    private final Request<?> request;
    private final OwnLeases leases;
    private final Calls calls;
    private final OpenRequests open;
    private final UnwantedItems unwanted;
    private final LeaseRequest asking;
    private @Nullable Confirming confirming;

    private record Confirming(OwnLease lease, Object item, Call call) {}

    Take(
            Request<?> request,
            LeaseTerms terms,
            OwnLeases leases,
            Calls calls,
            OpenRequests open,
            UnwantedItems unwanted) {
        this.request = request;
        this.leases = leases;
        this.calls = calls;
        this.open = open;
        this.unwanted = unwanted;
        asking = new LeaseRequest(terms, request.waitLimitAt, leases, calls, this);
    }

    @Override
    public void begin(long now) {
        unwanted.requireRoom();
        asking.begin(now);
    }

    @Override
    public void granted(OwnLease lease, Object result, long now) {
        Object item = ((List<?>) result).get(1);
        Call call = leases.call(lease, (answer, then) -> confirmed(lease, item, answer, then), "confirm", lease.number);
        call.outlastsClose = true;
        leases.stopRenewing(lease); // A renewal would get there no sooner.
        confirming = new Confirming(lease, item, call);
    }

    private void confirmed(OwnLease lease, Object item, Result result, long now) {
        confirming = null;
        if (result.isOk()) {
            open.succeed(request, item);
        } else if (result.status() == Status.LEASE_LOST) {
            asking.begin(now);
        } else if (result.isInDoubt()) {
            open.fail(
                    request,
                    carrying(item, result.failure(), "The error holds the item, which may have left the queue"));
        } else {
            leases.release(lease, now);
            open.end(request, result);
        }
    }

    @Override
    public void notGranted(Result result, long now) {
        open.end(request, result);
    }

    @Override
    public MusterException giveUp(String why, long now) {
        Confirming last = confirming;
        if (last == null) {
            return Result.unanswered(request.describe(), asking.giveUp(now), why);
        }
        MusterException failure = Result.unanswered(request.describe(), true, why);
        if (!last.call.mayHaveHappened()) {
            calls.remove(last.call);
            leases.release(last.lease, now);
            return failure;
        }
        unwanted.putBackAfter(last.call, last.item);
        return carrying(last.item, failure, "The error holds the item, which the client will put back if it can");
    }

    @Override
    public boolean outlastsClose() {
        return confirming != null && confirming.call.mayHaveHappened();
    }

    private static MusterException carrying(Object item, MusterException failure, String note) {
        return new OutcomeUnknownException(failure.status(), failure.getMessage() + ". " + note, List.of(item));
    }
}
