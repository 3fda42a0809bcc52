package io.muster.client.engine.named;

import io.muster.client.MusterException;
import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.MethodEffect;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Result;
import io.muster.client.engine.leases.LeaseRequest;
import io.muster.client.engine.leases.LeaseTerms;
import io.muster.client.engine.leases.OwnLease;
import io.muster.client.engine.leases.OwnLeases;
import io.muster.client.engine.leases.Take;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A named client's {@code take} or {@code poll}. Only the confirm is recorded, with the item, so a rerun asks for that
 * record before it receives anything. The queue refuses a confirm that would pass over an item which another try holds, and
 * is then asked to remove the oldest itself.
 */
public final class NamedTake extends LeaseRequest implements Line.Starter {
    /** No lease has it, so a confirm of it can only find a record. */
    private static final long NO_LEASE = 0;

    private final Place place;
    private final UntoldItems untold;
    private boolean isLookingForRecord;

    /** Whether the queue has answered: with {@link #grant}, or else with no item. */
    private boolean isAnswered;

    private boolean wasDeleted;
    private boolean isConfirming;

    private @Nullable OwnLease grant;
    private @Nullable Object numberAndItem;

    public NamedTake(
            Request<?> request,
            LeaseTerms terms,
            Place place,
            OpenRequests open,
            OwnLeases leases,
            UntoldItems untold) {
        super(request, terms, open, leases);
        this.place = place;
        this.untold = untold;
    }

    @Override
    public void begin(long now) {
        place.enter(this, now);
    }

    @Override
    public void start(long now) {
        // A twin may have taken over unnoticed. The confirm finds that out before the caller has the item.
        if (place.mayHaveRecord()) {
            lookForRecord(this::ask, now);
        } else {
            ask(now);
        }
    }

    /** A twin may have taken an item for this place meanwhile, and no other may ever come. */
    @Override
    public void stillWaiting(long now) {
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
    public void granted(OwnLease lease, Object result, long now) {
        grant = lease;
        numberAndItem = result;
        isAnswered = true;
        confirmIfAnswered(now);
    }

    @Override
    public void notGranted(Result result, long now) {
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
        if (grant != null) {
            isConfirming = true;
            place.send(terms.namedConfirm(grant.number), this::confirmed, now);
        } else if (wasDeleted) {
            place.send(terms.namedConfirm(LeaseCalls.DELETED), this::settle, now);
        } else {
            place.send(terms.namedConfirm((Object) LeaseCalls.noneFor(leases.holder())), this::confirmedNone, now);
        }
    }

    private void confirmedNone(Result result, long now) {
        if (result.status() == Status.LEASE_LOST) {
            removeOldest(then -> place.send(terms.namedConfirm(), this::settle, then), now);
        } else {
            settle(result, now);
        }
    }

    private void removeOldest(LongConsumer ifNone, long now) {
        isConfirming = true;
        Call.Listener listener = (result, then) -> {
            isConfirming = false;
            if (result.status() == Status.LEASE_LOST) {
                ifNone.accept(then);
            } else {
                settle(result, then);
            }
        };
        place.send(terms.namedConfirm((Object) LeaseCalls.oldestFor(leases.holder(), terms.most())), listener, now);
    }

    private void confirmed(Result result, long now) {
        // After these two the item stays in its queue, or is with the run that has gone further.
        boolean isRefused = result.status() == Status.NO_ROOM || result.status() == Status.SUPERSEDED;
        List<Object> items = endConfirm();
        if (result.status() == Status.LEASE_LOST) {
            numberAndItem = null;
            removeOldest(this::receiveAgain, now);
        } else if (items != null && result.isInDoubt() && !isRefused) {
            fail(Take.carrying(items, result.failure()));
            abandon(now);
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
        if (recorded != null && !terms.fits(recorded)) {
            String message = recorded.size() == 2 || recorded.get(2) instanceof Long
                    ? "an earlier run asked for another number of items in place of " + request.describe()
                    : "an earlier run made a receive in place of " + request.describe() // It was of release 0.6.0.
                            + ", and its item went back to the queue: give this worker a new name";
            end(new Result(Status.DIVERGED, message));
            place.leave(Place.Use.UNUSED, now);
            return;
        }
        if (recorded != null) {
            succeed(recorded.get(1));
        } else if (result.isOk() && terms.effect() != MethodEffect.POLL) {
            end(new Result(Status.WAIT_LIMIT, "no item came within the wait limit"));
        } else {
            super.notGranted(result, now);
        }
        place.leaveAfter(result, now);
    }

    /** Returns the items, if the confirm that was under way may have removed some. Without a lease, it knows of none. */
    private @Nullable List<Object> endConfirm() {
        boolean isInDoubt = outlastsClose();
        isConfirming = false;
        return !isInDoubt ? null : numberAndItem == null ? List.of() : terms.itemsOf(numberAndItem);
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
    public boolean outlastsClose() {
        return isConfirming && place.mayHaveSent();
    }

    @Override
    public MusterException giveUp(String why, long now) {
        List<Object> items = endConfirm();
        MusterException failure = super.giveUp(why, now);
        return items == null || items.isEmpty() ? failure : Take.carrying(items, failure);
    }

    @Override
    public boolean abandon(long now) {
        List<Object> items = endConfirm();
        if (items != null) {
            untold.keepForCloser(place, items);
        }
        giveBackAllBut(NO_LEASE, now);
        place.leave(Place.Use.IN_DOUBT, now);
        return true;
    }
}
