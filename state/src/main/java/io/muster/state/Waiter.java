package io.muster.state;

import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parked call. Its return addresses are not replicated state: a retry adds one, and an image holds none. */
final class Waiter extends Alarm {
    private static final int MAX_ADDRESSES = 8;

    private record Address(int origin, long tag) {}

    /** Null for an unrecorded call. */
    @Nullable
    Client client;

    final long sequence;

    // A late copy must not take the place of a live one, and a named worker may run twice at once.
    private final List<Address> addresses = new ArrayList<>(1);

    Waiter(Waits waits, long number, long time, @Nullable Client client, long sequence) {
        super(waits, number, time);
        this.client = client;
        this.sequence = sequence;
    }

    /** Adds a return address. If that pushes the oldest out, it is told to ask again, in case it is still alive. */
    void attach(int origin, long tag, Replies replies) {
        Address address = new Address(origin, tag);
        if (addresses.contains(address)) {
            return;
        }
        if (addresses.size() == MAX_ADDRESSES) {
            Address oldest = addresses.removeFirst();
            replies.send(oldest.origin, oldest.tag, Status.LATER.result("many copies of this call are waiting"));
        }
        addresses.add(address);
    }

    void answer(byte[] result, Replies replies) {
        for (Address address : addresses) {
            replies.send(address.origin, address.tag, result);
        }
    }
}
