package io.muster.state.namespace;

import io.muster.protocol.Status;
import io.muster.state.core.Replies;
import io.muster.state.records.Client;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A parked call. Its return addresses are not replicated state: a retry adds one, and a snapshot holds none. */
public final class Waiter extends Alarm {
    private static final int MAX_ADDRESSES = 8;

    /** Null for an unrecorded call. */
    public @Nullable Client client;

    public final long sequence;
    boolean hasEnded;

    // A late copy must not take the place of a live one, and a named worker may run twice at once.
    private @Nullable Address newest;

    private record Address(int origin, long tag, @Nullable Address older) {
        Address withoutOldest(Replies replies) {
            Address next = Objects.requireNonNull(older);
            if (next.older != null) {
                return new Address(origin, tag, next.withoutOldest(replies));
            }
            replies.send(next.origin, next.tag, Status.LATER.result("many copies of this call are waiting"));
            return new Address(origin, tag, null);
        }
    }

    public Waiter(Waits waits, long number, long time, @Nullable Client client, long sequence) {
        super(waits, number, time);
        this.client = client;
        this.sequence = sequence;
    }

    /** Adds a return address. If that pushes the oldest out, it is told to ask again, in case it is still alive. */
    public void attach(int origin, long tag, Replies replies) {

        replies.parked(origin, tag);
        int count = 0;
        for (Address address = newest; address != null; address = address.older, count++) {
            if (address.origin == origin && address.tag == tag) {
                return;
            }
        }
        Address added = new Address(origin, tag, newest);
        newest = count < MAX_ADDRESSES ? added : added.withoutOldest(replies);
    }

    public void answer(byte[] result, Replies replies) {
        for (Address address = newest; address != null; address = address.older) {
            replies.send(address.origin, address.tag, result);
        }
    }
}
