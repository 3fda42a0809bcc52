package io.muster.state.compat;

import static io.muster.state.Caller.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.Footprint;
import io.muster.protocol.CallView;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.core.Room;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Entries of version 1 put off calls by a fixed budget, and must do so again when they are replayed. The counts are those of 0.1.0. */
class LegacyEntryBudgetTest {
    private static final int MIB = 1 << 20;
    private static final SparseLongs ONE_MIB = new SparseLongs(MIB / Long.BYTES, new int[] {0}, new long[] {1});

    private final Replica group = new Replica();

    @Test
    void smallCallsThatUnpackAreSpreadOverEntriesAndRunOnce() {
        List<CallView> merges = calls(i -> named("w" + i, 1).call("map", "m", "merge", "k" + i, ONE_MIB));

        assertThat(inOneEntry(group, merges))
                .contains(Status.LATER)
                .filteredOn(Status.OK::equals)
                .hasSize(32);
        assertThat(group.state.view().bytes()).isLessThan(40 * Footprint.ofArray(MIB));

        IntStream.range(0, 2).forEach(_ -> inOneEntry(group, merges));
        assertThat(inOneEntry(group, merges)).doesNotContain(Status.LATER);
        assertThat(group.call(Caller.reader().call("map", "m", "size"))).isEqualTo(100L);
    }

    @Test
    void soAreSmallCallsWithLargeResultsAlikeOnARestoredReplica() {
        group.state.allow(Room.OF_VERSION_1);
        group.send(named("w", 1).call("map", "m", "merge", "k", ONE_MIB));
        group.send(named("w", 2).call("map", "m", "put", "large", new byte[MIB]));
        Replica restored = group.restored();
        List<CallView> calls = calls(i -> i % 2 == 0
                ? named("w" + i, 1).call("map", "m", "merge", "k", ONE_MIB)
                : named("w" + i, 1).call("map", "m", "all"));

        assertThat(inOneEntry(group, calls))
                .contains(Status.LATER)
                .filteredOn(Status.OK::equals)
                .hasSize(58);
        inOneEntry(restored, calls);

        assertThat(group.state.view().bytes()).isLessThan(40 * Footprint.ofArray(MIB));
        assertThat(restored.digest()).isEqualTo(group.digest());
    }

    @Test
    void readersOfOneResultAreNotHeldUp() {
        group.send(named("w", 1).call("map", "m", "put", "k", new byte[MIB]));

        assertThat(inOneEntry(group, calls(i -> named("w" + i, 1).call("map", "m", "get", "k"))))
                .doesNotContain(Status.LATER);
    }

    private static List<CallView> calls(IntFunction<CallView> call) {
        return IntStream.range(0, 100).mapToObj(call).toList();
    }

    private static List<Status> inOneEntry(Replica replica, List<CallView> calls) {
        replica.state.allow(Room.OF_VERSION_1);
        replica.pass(1);
        return calls.stream()
                .map(call -> Status.of(replica.inbox.results.get(replica.send(call))[0]))
                .toList();
    }
}
