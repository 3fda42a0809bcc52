package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.entry.Commands;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import io.muster.state.core.Room;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Named workers of release 0.4.0 are run again after an upgrade. */
class OldWorkerStoriesTest extends TrialStory {
    private static final int POSITIONAL = 34;
    private static final long SAVED_FLOORS_BEGIN = 1L << 62;

    private final List<byte[]> log = new ArrayList<>();

    @Test
    void oneWhoseCheckpointCoversItsCallsGoesOnAndIsNotListed() {
        addAndSave();

        upgrade();

        assertThat(notices()).containsOnly("");
        assertThat(addAsRerun()).isEqualTo(ModelResult.ok(2));
    }

    @Test
    void oneWhoseChainBrokeIsListedAndRefused() {
        logAdd(1, 1, 1);
        logAdd(1, 4, 3); // The chain's calls that never began have left a gap.

        upgrade();

        assertListedAndRefused(2);
    }

    @Test
    void soIsOneThatHasOnlyReadSinceItsCheckpoint() {
        addAndSave();
        logCall(header(3, 3, 0).varint(1).i64(7), "counter", TAG + "trees", "get");

        upgrade();

        assertListedAndRefused(1);
    }

    private void assertListedAndRefused(int count) {
        assertThat(notices()).allMatch(notice -> notice.endsWith("EXPIRED if they run again: 'ada'"));
        assertThat(addAsRerun().status()).isEqualTo(Status.EXPIRED);
        assertThat(count()).isEqualTo(ModelResult.ok(count));
    }

    private List<String> notices() {
        return cluster.members().stream()
                .map(machine -> machine.running().status().upgrade().notice())
                .toList();
    }

    private ModelResult addAsRerun() {
        SimulatedClient ada = cluster.connectAs("ada", null);
        return resultOf(ada.follow(ada.muster()
                .resumeAsync()
                .thenCompose(_ -> ada.muster().callAsync("counter", TAG + "trees", "add", 1))));
    }

    private ModelResult count() {
        SimulatedClient reader = cluster.connect("reader", null);
        return resultOf(reader.follow(reader.muster().readAsync("counter", TAG + "trees", "get")));
    }

    private void upgrade() {
        cluster.members().forEach(machine -> stopAndAppend(machine, log));
        upgradeAll();
        untilCommitted();
    }

    private void addAndSave() {
        logAdd(1, 1, 1);
        logCall(
                header(1, 2, 1).varint(0),
                "checkpoint",
                "$checkpoint/ada",
                "save",
                SAVED_FLOORS_BEGIN + 3,
                new byte[1]);
    }

    private void logAdd(long floor, long sequence, long count) {
        logCall(header(floor, sequence, count).varint(0), "counter", TAG + "trees", "add", 1);
    }

    /** An envelope as far as the count of its position. */
    private static ByteWriter header(long floor, long sequence, long count) {
        ByteWriter out = new ByteWriter().i32(0).i32(0).i64(0).i64(sequence);
        return out.u8(POSITIONAL)
                .varint(0)
                .varint(0)
                .text("ada")
                .varint(sequence)
                .varint(sequence - floor)
                .varint(count);
    }

    private void logCall(ByteWriter call, String type, String name, String method, Object... arguments) {
        Operation.begin(call, type, name, method);
        List.of(arguments).forEach(argument -> Values.write(call, argument));
        Envelopes.end(call, 0);
        ByteWriter entry =
                new ByteWriter().u8(Commands.CALLS).varint(1).varint(0).u8(4);
        log.add(new Room(1 << 20, 1 << 20, 1 << 20, false)
                .write(entry)
                .raw(call.toArray())
                .toArray());
    }
}
