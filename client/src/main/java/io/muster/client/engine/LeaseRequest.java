package io.muster.client.engine;

import io.muster.protocol.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for an item or for permits, again whenever its lease is lost, until it has a grant that cannot have expired. */
final class LeaseRequest {
    private static final int MOST_SHORT_TERMS = 3;

    /** Hears one of these for each {@link #begin}, unless the request is given up first. */
    interface Listener {
        /** The result is the object's: the lease's number, or a list of that and the item. */
        void granted(OwnLease lease, Object result, long now);

        /** A success means that a poll found no item. */
        void notGranted(Result result, long now);

        default void stillWaiting(long now) {}
    }

    private final LeaseTerms terms;
    private final long waitLimitAt;
    private final OwnLeases leases;
    private final Calls calls;
    private final Listener listener;

    /** Both are set while it is under way. The call is the request, or after the grant a renewal. */
    private @Nullable OwnLease lease;

    private @Nullable Call call;
    private int shortTerms;

    LeaseRequest(LeaseTerms terms, long waitLimitAt, OwnLeases leases, Calls calls, Listener listener) {
        this.terms = terms;
        this.waitLimitAt = waitLimitAt;
        this.leases = leases;
        this.calls = calls;
        this.listener = listener;
    }

    void begin(long now) {
        OwnLease asked = leases.begin(terms.type(), terms.object(), now);
        asked.atRenewal = listener::stillWaiting;
        Call.Listener onAnswer = (result, then) -> answered(asked, result, then);
        lease = asked;
        call = switch (terms.effect()) {
            case ACQUIRE -> leases.call(asked, onAnswer, "acquire", asked.key, terms.permits());
            case POLL -> leases.call(asked, onAnswer, "try-receive", asked.key);
            default -> leases.call(asked, onAnswer, "receive", asked.key);
        };
        call.waits = terms.effect() != MethodEffect.POLL;
        call.waitLimitAt = waitLimitAt;
    }

    /** Says whether the object may have heard of it. Does nothing if it is not under way. */
    boolean giveUp(long now) {
        OwnLease unwanted = lease;
        Call last = call;
        lease = null;
        if (unwanted == null || last == null) {
            return false;
        }
        if (unwanted.number == 0 && last.mayHaveHappened()) {
            abandon(unwanted, last, now);
            return true;
        }
        calls.remove(last);
        if (unwanted.number == 0) {
            leases.stopRenewing(unwanted);
            return false;
        }
        leases.release(unwanted, now);
        return true;
    }

    /** The release may overtake the request, which would then keep its grant from others for a whole term. */
    private void abandon(OwnLease unwanted, Call request, long now) {
        request.listener = (result, then) -> {
            if (result.value() != null) {
                leases.release(unwanted, then);
            }
        };
        request.waitLimitAt = now; // For any further copy.
        request.outlastsClose = true;
        calls.expireAt(request, now + OwnLeases.TERM);
        Call.Listener onRelease = (result, then) -> {
            if (result.isOk()) {
                calls.remove(request);
            } else {
                calls.endWait(request, then);
            }
        };
        leases.release(unwanted, onRelease, now);
    }

    private void answered(OwnLease asked, Result result, long now) {
        asked.atRenewal = then -> {};
        Object grant = result.value();
        if (grant != null) {
            leases.granted(asked, (Long) (grant instanceof List<?> withItem ? withItem.get(0) : grant));
            check(asked, grant, now);
        } else if (isLost(result) || result.status() == Status.CONFLICT) {
            leases.stopRenewing(asked);
            begin(now);
        } else {
            fail(asked, result, now);
        }
    }

    /** The grant may be a recorded one from long ago. */
    private void check(OwnLease granted, Object grant, long now) {
        ClockReading began = leases.readClocks(now);
        if (terms.ttlMillis() > 0) {
            leases.stopRenewing(granted);
            Call.Listener onAnswer = (result, then) -> termAnswered(granted, grant, began, result, then);
            call = leases.call(granted, onAnswer, "renew", granted.key, terms.ttlMillis());
        } else if (terms.isForCaller() && !terms.isFresh(granted, began)) {
            Call.Listener onAnswer = (result, then) -> renewalAnswered(granted, grant, began, result, then);
            call = leases.call(granted, onAnswer, "renew", granted.key);
        } else {
            handOver(granted, grant, now);
        }
    }

    private void renewalAnswered(OwnLease granted, Object grant, ClockReading began, Result result, long now) {
        if (result.isOk()) {
            granted.renewedAt(began);
            check(granted, grant, now);
        } else if (isLost(result)) {
            leases.stopRenewing(granted);
            begin(now);
        } else {
            fail(granted, result, now);
        }
    }

    private void termAnswered(OwnLease granted, Object grant, ClockReading began, Result result, long now) {
        granted.sure = began;
        if (result.isOk() && terms.isFresh(granted, leases.readClocks(now))) {
            handOver(granted, grant, now);
        } else if (!result.isOk() && !isLost(result)) {
            fail(granted, result, now);
        } else if (++shortTerms < MOST_SHORT_TERMS) {
            leases.release(granted, now);
            begin(now);
        } else {
            String message =
                    "the time to live of " + terms.ttlMillis() + " ms is shorter than a call takes: give a longer one";
            fail(granted, new Result(Status.LEASE_LOST, null, message), now);
        }
    }

    private void handOver(OwnLease granted, Object grant, long now) {
        lease = null;
        call = null;
        listener.granted(granted, grant, now);
    }

    private void fail(OwnLease failed, Result result, long now) {
        lease = null;
        if (failed.number != 0 || result.isInDoubt()) {
            leases.release(failed, now);
        } else {
            leases.stopRenewing(failed);
        }
        listener.notGranted(result, now);
    }

    private static boolean isLost(Result result) {
        return result.status() == Status.LEASE_LOST || result.status() == Status.EXPIRED;
    }
}
