package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Operation;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bulk writes beside what keeps a node from freeing its disk. */
class DiskPressureStoriesTest extends Story {
    private static final int VALUE_BYTES = 200_000;
    private static final long MEBIBYTE = 1 << 20;

    private final Random random = new Random(1);
    private int writes;
    private boolean isRefused;

    @Override
    Setup setup() {
        return new Setup(3)
                .groups(1, 3)
                .logBytes(16 * MEBIBYTE)
                .segmentBytes(MEBIBYTE)
                .diskReserveBytes(4 * MEBIBYTE);
    }

    @Test
    void aBackupThatStopsFetchingDoesNotLetTheLogOutgrowItsLimit() {
        openBackupBesideWriter();

        world.runFor(9 * SECOND);

        assertThat(primary().running().status().logBytes()).isBetween(8 * MEBIBYTE, 32 * MEBIBYTE);
    }

    @Test
    @ExpectedToFail("a backup's open snapshot keeps the log from being freed")
    void writersKeepAQuarterOfTheirPaceBesideASlowBackup() {
        SimulatedClient backup = openBackupBesideWriter();
        int usual = writes;
        for (int second = 0; second < 8; second++) {
            resultOf(backup.follow(
                    backup.muster().readAsync(Operation.NODE_TYPE, "node", "backup-fetch", GROUP, 1, second)));
            writes = 0;
            world.runFor(SECOND);
        }

        assertThat(writes).isGreaterThan(usual / 4);
    }

    @Test
    @ExpectedToFail("each node counts on all the free space for its own snapshots")
    void nodesThatShareADiskRefuseDataBeforeItIsFull() {
        List<Machine> nodes = List.of(a, b, c);
        shareDisk(nodes, 150 * MEBIBYTE);
        keepWriting(cluster.connect("writer", null), Integer.MAX_VALUE);

        world.runUntil(() -> isRefused, 20 * SECOND);
        world.runFor(10 * SECOND);

        assertThat(nodes).allMatch(node -> node.running() != null);
    }

    private void shareDisk(List<Machine> nodes, long bytes) {
        long free = bytes
                - nodes.stream()
                        .mapToLong(node -> node.drive().disk().usedBytes())
                        .sum();
        assertThat(free).as("the shared disk's free bytes").isPositive();
        nodes.forEach(
                node -> node.drive().disk().setCapacity(node.drive().disk().usedBytes() + free));
        world.after(MILLISECOND, () -> shareDisk(nodes, bytes));
    }

    private SimulatedClient openBackupBesideWriter() {
        keepWriting(cluster.connect("writer", null), 30);
        world.runFor(SECOND);
        AtomicBoolean isPaused = new AtomicBoolean();
        cluster.operator().changeEveryGroup("pause", List.of(1L), () -> isPaused.set(true));
        within(SECOND, isPaused::get);
        SimulatedClient backup = clientOnlyOf(primary());
        Answer opened = backup.follow(backup.muster().readAsync(Operation.NODE_TYPE, "node", "backup-open", GROUP, 1));
        assertThat(resultOf(opened).isOk()).isTrue();
        cluster.operator().changeEveryGroup("resume", List.of(1L), () -> {});
        return backup;
    }

    private void keepWriting(SimulatedClient writer, int values) {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        writer.follow(writer.muster().callAsync("value", TAG + writes++ % values, "set", (Object) value))
                .then(result -> {
                    isRefused = !result.isOk();
                    if (!isRefused) {
                        world.after(10 * MILLISECOND, () -> keepWriting(writer, values));
                    }
                });
    }
}
