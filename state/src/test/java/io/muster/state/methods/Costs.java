package io.muster.state.methods;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.CallView;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.core.Room;
import java.util.List;

/**
 * What a group holds beyond an empty one, in bytes, by three measures.
 *
 * @param heap all that its state keeps alive
 * @param weight its own estimate of that, from which its node works out how much room to offer
 */
record Costs(long heap, long weight, long charged) {
    /** For what a group makes once, such as its first namespace and its cache of methods. */
    private static final int ONCE_BYTES = 4096;

    private static final long EMPTY_HEAP = heapOf(new Replica());

    static Costs of(Replica replica) {
        return new Costs(
                heapOf(replica) - EMPTY_HEAP,
                replica.state.view().bytes(),
                replica.state.view().charges().total());
    }

    private static long heapOf(Replica replica) {
        // The state still points to its last call, to that call's result and to where it sent that.
        replica.call(Caller.reader().call("value", "unset", "get"));
        replica.inbox.results.clear();
        return StrongHeap.bytesOf(replica.state);
    }

    /** The weight is an estimate, which may be up to a sixth too low. */
    void assertWeighed(Series series) {
        assertThat(heap)
                .as("the heap after %s, in %s", series, this)
                .isLessThanOrEqualTo(weight + weight / 5 + ONCE_BYTES);
    }

    /**
     * The heap that each of these calls has kept and not paid for, to within 3%. A call pays by its charge and by its place in the
     * log. It may also fill what the group's weight had counted ahead, as a merge does that unpacks a stored array.
     */
    long unpaidByEach(List<CallView> calls, Costs before) {
        long prepaid = calls.stream()
                .mapToLong(call -> Room.prepaidFor(call.end() - call.operationOffset()))
                .sum();
        long kept = heap - Math.max(before.heap, before.weight);
        long paid = charged - before.charged + prepaid;
        return (kept - paid - paid / 32 - ONCE_BYTES) / calls.size();
    }
}
