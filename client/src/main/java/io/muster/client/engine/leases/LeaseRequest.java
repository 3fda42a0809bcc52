package io.muster.client.engine.leases;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.Handler;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.ReceivedItems;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for an item or for permits, again whenever its lease is lost, until it has a grant that cannot have expired. By
 * itself it is an unnamed client's {@code acquire} or {@code receive}, whose caller gets the lease.
 */
public class LeaseRequest extends Handler {
    private static final int MOST_SHORT_TERMS = 3;

    public final LeaseTerms terms;
    public final OwnLeases leases;

    /** Both are set while it is under way. The call is the request, or after the grant a renewal. */
    private @Nullable OwnLease lease;

    private @Nullable Call call;
    private int shortTerms;
    /** The number of its latest grant, or 0. By that the object tells a delete from an expiry. */
    private long lastGrant;

    public LeaseRequest(Request<?> request, LeaseTerms terms, OpenRequests open, OwnLeases leases) {
        super(request, open);
        this.terms = terms;
        this.leases = leases;
    }

    @Override
    public void begin(long now) {
        ask(now);
    }

    /** The result is the object's: the lease's number, or a list of that and the item. */
    public void granted(OwnLease granted, Object result, long now) {
        if (terms.effect() == MethodEffect.RECEIVE && terms.type().equals(LeaseCalls.QUEUE)) {
            request.receipt = new ReceivedItems.Receipt(request.owner, terms.object(), granted.number);
        }
        succeed(result instanceof List<?> withItems ? withItems.subList(0, 2) : result);
    }

    /** A success means that a poll found no item. */
    public void notGranted(Result result, long now) {
        end(result.isOk() ? Result.of(terms.nothing(), 1) : result);
    }

    public void stillWaiting(long now) {}

    /** Leads to {@link #granted} or {@link #notGranted}, unless it is stopped first. */
    public final void ask(long now) {
        OwnLease asked = leases.begin(terms.type(), terms.object(), now);
        asked.atRenewal = this::stillWaiting;
        Call.Listener onAnswer = (result, then) -> answered(asked, result, then);
        lease = asked;
        String many = terms.most() == 0 ? "" : LeaseCalls.MANY;
        Object[] forItems = terms.most() == 0 ? new Object[] {asked.key} : new Object[] {asked.key, terms.most()};
        call = switch (terms.effect()) {
            case ACQUIRE -> leases.call(asked, onAnswer, "acquire", withLastGrant(asked.key, terms.permits()));
            case POLL -> leases.call(asked, onAnswer, "try-receive" + many, forItems);
            default -> leases.call(asked, onAnswer, "receive" + many, withLastGrant(forItems));
        };
        call.waits = terms.effect() != MethodEffect.POLL;
        call.waitLimitAt = request.waitLimitAt;
    }

    @Override
    public boolean abandon(long now) {
        return stopAsking(now);
    }

    /** Says whether the object may have heard of it. Does nothing if it is not under way. */
    public final boolean stopAsking(long now) {
        OwnLease unwanted = lease;
        Call last = call;
        lease = null;
        if (unwanted == null || last == null) {
            return false;
        }
        if (unwanted.number == 0 && last.mayHaveHappened()) {
            callOff(unwanted, last, now);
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
    private void callOff(OwnLease unwanted, Call asking, long now) {
        asking.listener = (result, then) -> {
            if (result.value() != null) {
                leases.release(unwanted, then);
            }
        };
        asking.waitLimitAt = now; // For any further copy.
        asking.outlastsClose = true;
        calls.expireAt(asking, now + OwnLeases.TERM);
        Call.Listener onRelease = (result, then) -> {
            if (result.isOk()) {
                calls.remove(asking);
            } else {
                calls.endWait(asking, then);
            }
        };
        leases.release(unwanted, onRelease, now);
    }

    private void answered(OwnLease asked, Result result, long now) {
        asked.atRenewal = then -> {};
        Object grant = result.value();
        if (grant != null) {
            leases.granted(asked, (Long) (grant instanceof List<?> withItem ? withItem.get(0) : grant));
            lastGrant = asked.number;
            check(asked, grant, now);
        } else if (isLost(result) || result.status() == Status.CONFLICT) {
            leases.stopRenewing(asked);
            ask(now);
        } else {
            fail(asked, result, now);
        }
    }

    /** The grant may be a recorded one from long ago. */
    private void check(OwnLease granted, Object grant, long now) {
        ClockReading began = leases.readClocks(now);
        if (terms.ttlMillis() > 0) {
            leases.stopRenewing(granted);
            granted.hasLongTerm = terms.ttlMillis() > LeaseCalls.TERM_MILLIS;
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
            ask(now);
        } else {
            fail(granted, result, now);
        }
    }

    private void termAnswered(OwnLease granted, Object grant, ClockReading began, Result result, long now) {
        granted.sure = began;
        if (result.isOk() && terms.isFresh(granted, leases.readClocks(now))) {
            leases.noteTerm(granted.name(), terms.ttlMillis(), now);
            handOver(granted, grant, now);
        } else if (!result.isOk() && !isLost(result)) {
            fail(granted, result, now);
        } else if (++shortTerms < MOST_SHORT_TERMS) {
            leases.release(granted, now);
            ask(now);
        } else {
            String message =
                    "the time to live of " + terms.ttlMillis() + " ms is shorter than a call takes: give a longer one";
            fail(granted, new Result(Status.LEASE_LOST, message), now);
        }
    }

    private void handOver(OwnLease granted, Object grant, long now) {
        lease = null;
        call = null;
        granted(granted, grant, now);
    }

    private void fail(OwnLease failed, Result result, long now) {
        lease = null;
        if (failed.number != 0 || result.isInDoubt()) {
            leases.release(failed, now);
        } else {
            leases.stopRenewing(failed);
        }
        notGranted(result, now);
    }

    private Object[] withLastGrant(Object... arguments) {
        return lastGrant == 0
                ? arguments
                : Stream.concat(Stream.of(arguments), Stream.of(lastGrant)).toArray();
    }

    private static boolean isLost(Result result) {
        return result.status() == Status.LEASE_LOST || result.status() == Status.EXPIRED;
    }
}
