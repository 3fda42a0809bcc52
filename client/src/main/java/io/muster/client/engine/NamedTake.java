package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A named client's {@code take}, {@code poll} or {@code receive}. Only the confirm is recorded, with the item, so a rerun
 * asks for that record before it receives anything. A receive leaves the confirm to its caller.
 */
final class NamedTake extends LeaseRequest implements Line.Starter {
    /** No lease has it, so a confirm of it can only find a record. */
    private static final long NO_LEASE = 0;

    private final Place place;
    private final ReceivedItems received;
    private boolean isLookingForRecord;

    /** Whether the queue has answered: with {@link #grant}, or else with no item. */
    private boolean isAnswered;

    private boolean wasDeleted;

    private @Nullable OwnLease grant;
    private @Nullable Object numberAndItem;

    NamedTake(
            Request<?> request,
            LeaseTerms terms,
            Place place,
            OpenRequests open,
            OwnLeases leases,
            ReceivedItems received) {
        super(request, terms, open, leases);
        this.place = place;
        this.received = received;
    }

    @Override
    void begin(long now) {
        place.enter(this, now);
    }

    @Override
    public void start(long now) {
        if (place.mayHaveRecord()) {
            lookForRecord(this::ask, now);
        } else {
            ask(now);
        }
    }

    /** A twin may have taken an item for this place meanwhile, and no other may ever come. */
    @Override
    void stillWaiting(long now) {
        if (!isLookingForRecord) {
            lookForRecord(this::confirmIfAnswered, now);
        }
    }

    private void lookForRecord(LongConsumer ifNone, long now) {
        isLookingForRecord = true;
        Call.Listener listener = (result, then) -> {
            isLookingForRecord = false;
            if (result.status() == Status.LEASE_LOST) {
                ifNone.accept(then);
            } else {
                settle(result, then);
            }
        };
        place.send(terms.namedConfirm(NO_LEASE), listener, now);
    }

    @Override
    void granted(OwnLease lease, Object result, long now) {
        grant = lease;
        numberAndItem = result;
        isAnswered = true;
        confirmIfAnswered(now);
    }

    @Override
    void notGranted(Result result, long now) {
        wasDeleted = result.status() == Status.DELETED;
        // The confirm meets a wrong type too, and records that.
        if (result.isOk()
                || wasDeleted
                || result.status() == Status.WAIT_LIMIT
                || result.status() == Status.WRONG_TYPE) {
            isAnswered = true;
            confirmIfAnswered(now);
        } else {
            boolean lacksRoom = result.status() == Status.FULL || result.status() == Status.TOO_LARGE;
            end(lacksRoom ? new Result(Status.NO_ROOM, result.message()) : result);
            place.leave(Place.Use.IN_DOUBT, now);
        }
    }

    private void confirmIfAnswered(long now) {
        if (!isAnswered || isLookingForRecord) {
            return;
        }
        if (grant == null) {
            place.send(wasDeleted ? terms.namedConfirm(LeaseCalls.DELETED) : terms.namedConfirm(), this::settle, now);
        } else if (!terms.isForCaller()) {
            place.send(terms.namedConfirm(grant.number), this::confirmed, now);
        } else if (terms.isFresh(grant, leases.readClocks(now))) {
            handOver(grant.number, false, numberAndItem, now);
        } else { // The search for a record took too long.
            leases.release(grant, now);
            receiveAgain(now);
        }
    }

    private void confirmed(Result result, long now) {
        if (result.status() == Status.LEASE_LOST) {
            receiveAgain(now);
        } else {
            settle(result, now);
        }
    }

    private void receiveAgain(long now) {
        leases.stopRenewing(Objects.requireNonNull(grant));
        grant = null;
        isAnswered = false;
        ask(now);
    }

    /** Takes the place's answer, which may be another run's. */
    private void settle(Result result, long now) {
        List<?> recorded = (List<?>) result.value();
        long number = recorded == null ? NO_LEASE : (Long) recorded.get(0);
        giveBackAllBut(number, now);
        if (recorded != null && terms.isForCaller()) {
            handOver(number, true, recorded.subList(0, 2), now);
            return;
        }
        if (recorded != null && UnconfirmedItem.isRecord(recorded)) {
            end(new Result(Status.DIVERGED, "an earlier run made a receive in place of " + request.describe()));
            place.leave(Place.Use.UNUSED, now);
            return;
        }
        if (recorded != null) {
            succeed(recorded.get(1));
        } else if (result.isOk() && terms.effect() != MethodEffect.POLL) {
            end(new Result(Status.WAIT_LIMIT, "no item came within the wait limit"));
        } else {
            end(result);
        }
        place.leaveAfter(result, now);
    }

    private void handOver(long number, boolean isReplayed, @Nullable Object result, long now) {
        received.add(terms, number, isReplayed, request.options, ifUnconfirmed(number, result));
        succeed(result);
        place.leave(Place.Use.UNUSED, now);
    }

    /** Encodes the item before its caller can change it. */
    private Runnable ifUnconfirmed(long number, @Nullable Object result) {
        Object item = ((List<?>) Objects.requireNonNull(result)).get(1);
        try {
            return place.ifUnconfirmed(number, terms.namedConfirm(List.of(number, item, false)));
        } catch (DidNotHappenException tooLarge) {
            return () -> {};
        }
    }

    private void giveBackAllBut(long confirmedNumber, long now) {
        stopAsking(now);
        if (grant != null && grant.number == confirmedNumber) {
            leases.stopRenewing(grant);
        } else if (grant != null) {
            leases.release(grant, now);
        }
    }

    @Override
    boolean abandon(long now) {
        giveBackAllBut(NO_LEASE, now);
        place.leave(Place.Use.IN_DOUBT, now);
        return true;
    }
}
