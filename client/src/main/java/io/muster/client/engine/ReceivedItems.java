package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The items that a named client's callers have received, and have yet to confirm under the identities of those requests. */
final class ReceivedItems {
    private static final Result NOT_CONFIRMED_BEFORE =
            new Result(Status.LEASE_LOST, "an earlier run of this client released or lost the item");
    private static final Result TWINS_ITEM = new Result(
            Status.LEASE_LOST,
            "another run of this client has received something else here, so the item goes back to its queue");

    private final NamedClient client;
    private final OwnLeases leases;
    private final OpenRequests open;
    private final Map<LeaseName, Item> items = new HashMap<>(0);
    /** Those of takes that were cancelled in their confirms. No error has reached their callers. */
    private final Map<Place, Object> untold = new LinkedHashMap<>(0);

    static final class Item {
        private final LeaseTerms terms;
        private final CallOptions identity;
        /** The earlier run's record that it is from, if any. It then has no lease. */
        private final @Nullable List<?> recorded;

        private final UnconfirmedItem record;
        private final Runnable oweRecord;
        /** False once its confirm has begun. It is still known after that, until the confirm has an outcome. */
        private boolean isHeld = true;

        Item(LeaseTerms terms, CallOptions identity, Place place, @Nullable List<?> recorded, UnconfirmedItem record) {
            this.terms = terms;
            this.identity = identity;
            this.recorded = recorded;
            this.record = record;
            oweRecord = place.ifUnconfirmed(record);
        }
    }

    ReceivedItems(NamedClient client, OwnLeases leases, OpenRequests open) {
        this.client = client;
        this.leases = leases;
        this.open = open;
    }

    void add(long number, Item received) {
        // A receive at the place of a confirm that had no outcome takes that one's part.
        items.values().removeIf(item -> !item.isHeld && item.identity.hasIdentityOf(received.identity));
        Item same = items.put(new LeaseName(LeaseCalls.QUEUE, received.terms.object(), number), received);
        if (same != null) {
            letGo(same);
        }
        client.beginItem(received.identity);
    }

    /** A chosen number promises that a repeat gets the same answer, which only the number of an item's receive can keep. */
    void requireNoOtherNumber(Request<?> request, LeaseName lease) {
        Item item = items.get(lease);
        long number = request.options.sequence();
        if (number != 0 && (item == null || item.identity.sequence() != number)) {
            throw new DidNotHappenException(
                    Status.BAD_ARGUMENT, request.describe() + " is never replayed, so it takes no sequence number");
        }
    }

    /** What a renew or a release gets, if the item is from a record. How often a run renews depends on its clock, so all succeed. */
    @Nullable
    Result replayedAnswer(LeaseName lease, MethodEffect effect) {
        Item item = items.get(lease);
        if (item == null || item.recorded == null) {
            return null;
        }
        return effect == MethodEffect.RELEASE && UnconfirmedItem.isRecordOfLoss(item.recorded)
                ? NOT_CONFIRMED_BEFORE
                : Result.of(true, 0);
    }

    /** Returns the record that is now owed, if there is one. */
    @Nullable
    UnconfirmedItem release(LeaseName lease) {
        Item item = items.remove(lease);
        if (item == null) {
            return null;
        }
        letGo(item);
        item.oweRecord.run();
        return item.record;
    }

    Handler confirm(Request<?> request, LeaseName lease) {
        Item item = items.get(lease);
        if (item == null) {
            throw new DidNotHappenException(
                    Status.LEASE_LOST,
                    "a named client confirms only what it has received itself, and it holds no item " + lease.number()
                            + " of queue '" + lease.object() + "'");
        }
        return new Confirm(request, lease, item, client.placeOf(request, item.terms.namedConfirm(), item.identity));
    }

    /** The closer gets the item, unless the place has had an outcome by then. */
    void keepForCloser(Place place, Object item) {
        untold.keySet().removeIf(Place::isSettled);
        untold.put(place, item);
    }

    /** What the closer must be told. */
    @Nullable
    MusterException failure() {
        untold.keySet().removeIf(Place::isSettled);
        return untold.isEmpty()
                ? null
                : new OutcomeUnknownException(
                        Status.NO_ANSWER,
                        "the client is closed, but takes that were cancelled and never repeated may have removed items. "
                                + "The error holds them",
                        List.copyOf(untold.values()));
    }

    private void letGo(Item item) {
        if (item.isHeld) {
            item.isHeld = false;
            client.endItem(item.identity);
        }
    }

    /** Its lease is renewed until it ends, since it may have to queue. */
    private final class Confirm extends NamedCall {
        private final LeaseName lease;
        private final Item item;

        Confirm(Request<?> request, LeaseName lease, Item item, Place place) {
            super(request, place, open);
            this.lease = lease;
            this.item = item;
        }

        @Override
        public void start(long now) {
            place.send(item.terms.namedConfirm(lease.number()), this, now);
        }

        @Override
        void begin(long now) {
            super.begin(now);
            letGo(item);
        }

        @Override
        boolean abandon(long now) {
            endLease(true, now);
            return super.abandon(now);
        }

        @Override
        public void answered(Result result, long now) {
            if (!result.isInDoubt()) {
                items.remove(lease, item);
            }
            List<?> own = result.value() instanceof List<?> recorded
                            && recorded.get(0).equals(lease.number())
                    ? recorded
                    : null;
            if (own == null && (result.isOk() || result.status() == Status.DELETED)) {
                leases.release(lease, now);
                item.record.found = result;
                lose(TWINS_ITEM, now);
                return;
            }

            endLease(own == null && !result.showsEndOfLease(), now);
            if (result.status() == Status.LEASE_LOST || (own != null && UnconfirmedItem.isRecord(own))) {
                lose(result.isOk() ? NOT_CONFIRMED_BEFORE : result, now);
            } else {
                super.answered(result.isOk() ? Result.of(true, 0) : result, now);
            }
        }

        private void lose(Result why, long now) {
            item.record.markLost();
            item.oweRecord.run();
            super.answered(why, now);
        }

        /** A short one is left to expire, so that a repeat may still confirm it. */
        private void endLease(boolean mayRemain, long now) {
            if (mayRemain && leases.hasLongTerm(lease)) {
                leases.release(lease, now);
            }
            leases.forget(lease);
        }
    }
}
