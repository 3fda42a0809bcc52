package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The items that a named client's callers have received, and have yet to confirm under the identities of those requests. */
final class ReceivedItems {
    private static final Result NOT_CONFIRMED_BEFORE =
            new Result(Status.LEASE_LOST, "an earlier run of this client released or lost the item");

    private final NamedClient client;
    private final OwnLeases leases;
    private final OpenRequests open;
    private final Map<Key, Item> items = new HashMap<>(0);

    private record Key(String queue, long number) {}

    private static final class Item {
        final LeaseTerms terms;
        final CallOptions identity;

        /** Whether it is from an earlier run's record, and so has no lease. */
        final boolean isReplayed;

        final Runnable ifUnconfirmed;

        /** False once its confirm has begun. It is still known after that, until the confirm has an outcome. */
        boolean isHeld = true;

        Item(LeaseTerms terms, CallOptions identity, boolean isReplayed, Runnable ifUnconfirmed) {
            this.ifUnconfirmed = ifUnconfirmed;
            this.terms = terms;
            this.identity = identity;
            this.isReplayed = isReplayed;
        }
    }

    ReceivedItems(NamedClient client, OwnLeases leases, OpenRequests open) {
        this.client = client;
        this.leases = leases;
        this.open = open;
    }

    void add(LeaseTerms terms, long number, boolean isReplayed, CallOptions identity, Runnable ifUnconfirmed) {
        // A receive at the place of a confirm that had no outcome takes that one's part.
        items.values().removeIf(item -> !item.isHeld && item.identity.hasIdentityOf(identity));
        Item same = items.put(new Key(terms.object(), number), new Item(terms, identity, isReplayed, ifUnconfirmed));
        if (same == null || !same.isHeld) {
            client.beginItem();
        }
    }

    /** Says whether the queue must be told. */
    boolean release(String queue, long number) {
        Item item = items.remove(new Key(queue, number));
        if (item != null) {
            letGo(item);
            item.ifUnconfirmed.run();
        }
        return item == null || !item.isReplayed;
    }

    Handler confirm(Request<?> request, String queue, long number) {
        Key key = new Key(queue, number);
        Item item = items.get(key);
        if (item == null) {
            throw new DidNotHappenException(
                    Status.LEASE_LOST,
                    "a named client confirms only what it has received itself, and it holds no item " + number
                            + " of queue '" + queue + "'");
        }
        return new Confirm(request, key, item, client.placeOf(request, item.terms.namedConfirm(), item.identity));
    }

    private void letGo(Item item) {
        if (item.isHeld) {
            item.isHeld = false;
            client.endItem();
        }
    }

    private final class Confirm extends NamedCall {
        private final Key key;
        private final Item item;

        Confirm(Request<?> request, Key key, Item item, Place place) {
            super(request, place, open);
            this.key = key;
            this.item = item;
        }

        @Override
        public void start(long now) {
            place.send(item.terms.namedConfirm(key.number), this, now);
        }

        @Override
        void begin(long now) {
            super.begin(now);
            leases.stopRenewing(LeaseCalls.QUEUE, key.queue, key.number);
            letGo(item);
        }

        @Override
        public void answered(Result result, long now) {
            if (!result.isInDoubt()) {
                items.remove(key, item);
            }
            List<?> own = result.value() instanceof List<?> recorded
                            && recorded.get(0).equals(key.number)
                    ? recorded
                    : null;
            if (result.status() == Status.LEASE_LOST || (own != null && UnconfirmedItem.isRecord(own))) {
                item.ifUnconfirmed.run();
                super.answered(result.isOk() ? NOT_CONFIRMED_BEFORE : result, now);
            } else if (!result.isOk()) {
                super.answered(result, now);
            } else if (own != null) {
                succeed(true);
                place.leaveAfter(result, now);
            } else {
                leases.release(LeaseCalls.QUEUE, key.queue, key.number, NOBODY, now);
                String message =
                        "another run of this client has received something else here, so the item goes back to its queue: receive again";
                end(new Result(Status.LEASE_LOST, message));
                place.leave(Place.Use.IN_DOUBT, now);
            }
        }
    }
}
