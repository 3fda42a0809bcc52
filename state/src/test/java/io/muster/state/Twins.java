package io.muster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.Footprint;
import io.muster.protocol.CallView;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.records.Envelope;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Two replicas that are given the same entries, and must never differ. One is reloaded from a snapshot after each, on a
 * heap with other regions. The size of a region is global, so its tests must run alone.
 */
public final class Twins {
    private static final int SMALLEST_REGION = 1 << 20;
    private static final int LARGEST_REGION = 32 << 20;

    public final Replica steady;
    public Room room = Room.UNLIMITED;

    private final Replica reloaded;

    public Twins(GroupStates states) {
        steady = new Replica(states);
        reloaded = new Replica(states);
    }

    /** Returns the call's answer so far. */
    public Object call(CallView call) {
        long[] tag = {0};
        append(replica -> tag[0] = replica.send(call));
        return steady.answer(tag[0]);
    }

    /** Only a primary runs a read, which must leave no trace. */
    public void readAtOne(CallView read) {
        steady.state.read(new Envelope(read, 0, 0), Replies.NONE);
    }

    public void append(Consumer<Replica> entry) {
        apply(steady, entry);
        Footprint.setRegionBytes(LARGEST_REGION);
        try {
            apply(reloaded, entry);
            reloaded.reload();
        } finally {
            Footprint.setRegionBytes(SMALLEST_REGION);
        }
        // A snapshot has no return addresses, so only the first replica answers calls that have waited.
        reloaded.inbox.results.forEach((tag, result) -> assertThat(Arrays.equals(result, steady.inbox.results.get(tag)))
                .as(() -> "call " + tag + " gives " + steady.answer(tag) + ", but " + reloaded.answer(tag)
                        + " after a reload")
                .isTrue());
        reloaded.inbox.results.clear();
        assertThat(reloaded.state.view().charges().total())
                .isEqualTo(steady.state.view().charges().total());
        assertThat(reloaded.state.view().millisUntilDue())
                .isEqualTo(steady.state.view().millisUntilDue());
        assertThat(reloaded.digest()).as("the digest").isEqualTo(steady.digest());
    }

    private void apply(Replica replica, Consumer<Replica> entry) {
        replica.full = room.isFull();
        replica.state.allow(room);
        entry.accept(replica);
    }
}
