package io.muster.client.engine;

import io.muster.client.MusterException;

/** An unnamed client's {@code acquire} or {@code receive}, whose caller gets the lease. */
final class Acquisition implements Handler, LeaseRequest.Listener {
    private final Request<?> request;
    private final OpenRequests open;
    private final LeaseRequest asking;

    Acquisition(Request<?> request, LeaseTerms terms, OwnLeases leases, Calls calls, OpenRequests open) {
        this.request = request;
        this.open = open;
        asking = new LeaseRequest(terms, request.waitLimitAt, leases, calls, this);
    }

    @Override
    public void begin(long now) {
        asking.begin(now);
    }

    @Override
    public void granted(OwnLease lease, Object result, long now) {
        open.succeed(request, result);
    }

    @Override
    public void notGranted(Result result, long now) {
        open.end(request, result);
    }

    @Override
    public MusterException giveUp(String why, long now) {
        return Result.unanswered(request.describe(), asking.giveUp(now), why);
    }
}
