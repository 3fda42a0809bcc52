package io.muster.state.namespace;

import io.muster.protocol.Status;
import io.muster.state.core.Replies;
import io.muster.state.records.CallCrowd;
import io.muster.state.records.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A parked call. Its return addresses are not replicated state: a retry adds one, and a snapshot holds none. */
public final class Waiter extends Alarm {
    private static final int MAX_ADDRESSES = 8;

    /** Null for an unrecorded call. */
    public @Nullable Client client;

    public final long sequence;
    boolean hasEnded;

    /** The calls that it stands for, itself first, under consecutive numbers. Whoever wants one of them alone disperses them. */
    @Nullable
    CallCrowd crowd;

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

    public Waiter(Waits waits, long firstNumber, long time, CallCrowd crowd) {
        this(waits, firstNumber, time, crowd.clientOf(0), crowd.sequenceOf(0));
        this.crowd = crowd;
    }

    /** Adds a return address. If that pushes the oldest out, it is told to ask again, in case it is still alive. */
    public void attach(int origin, long tag, Replies replies) {

        replies.parked(origin, tag, 1);
        int count = 0;
        for (Address address = newest; address != null; address = address.older, count++) {
            if (address.origin == origin && address.tag == tag) {
                return;
            }
        }
        Address added = new Address(origin, tag, newest);
        newest = count < MAX_ADDRESSES ? added : added.withoutOldest(replies);
    }

    public int size() {
        return crowd == null ? 1 : crowd.size();
    }

    public @Nullable CallCrowd crowd() {
        return crowd;
    }

    /** A waiter for each of its calls, which is new unless it has only one. */
    List<Waiter> each() {
        CallCrowd all = crowd;
        if (all == null) {
            return List.of(this);
        }
        List<Waiter> each = new ArrayList<>();
        all.forEachRange((origin, firstTag, count, firstMember) -> {
            for (int member = firstMember; member < firstMember + count; member++) {
                each.add(new Waiter(waits, number + member, time, all.clientOf(member), all.sequenceOf(member)));
                each.getLast().newest = new Address(origin, firstTag + member - firstMember, null);
            }
        });
        return each;
    }

    public void answer(byte[] result, Replies replies) {
        if (crowd != null) {
            crowd.answer(result, replies);
        }
        for (Address address = newest; address != null; address = address.older) {
            replies.send(address.origin, address.tag, result);
        }
    }
}
