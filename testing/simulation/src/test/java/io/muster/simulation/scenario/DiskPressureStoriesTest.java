package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Operation;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Bulk writes beside what keeps a node from freeing its disk. */
class DiskPressureStoriesTest extends Story {
    private static final int VALUE_BYTES = 200_000;
    private static final long MEBIBYTE = 1 << 20;

    private final Random random = new Random(1);
    private long backups;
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

        long longestLog = 0;
        for (int i = 0; i < 900; i++) {
            world.runFor(10 * MILLISECOND);
            longestLog = Math.max(longestLog, primary().running().store().logBytes());
        }

        assertThat(longestLog).isBetween(8 * MEBIBYTE, 32 * MEBIBYTE);
    }

    @Test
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
    void aBackupThatWentThroughTheDiskHoldsEveryValueAsItWas() {
        SimulatedClient writer = cluster.connect("writer", null);
        for (int i = 0; i < 30; i++) {
            assertThat(resultOf(write(writer, 30)).isOk()).isTrue();
        }
        SimulatedClient backup = openBackup();
        keepWriting(writer, 30);

        within(5 * SECOND, this::hasSpool);

        String fetched = fetchAll(backup);
        assertThat(fetched.length() / VALUE_BYTES).isEqualTo(30);
        Random again = new Random(1);
        for (int i = 0; i < 30; i++) {
            assertThat(fetched.indexOf(new String(nextValue(again), ISO_8859_1)))
                    .isNotNegative();
        }
        within(SECOND, () -> !hasSpool());
    }

    @Test
    void smallCallsBesideASlowBackupDoNotFillALowDiskWithPadding() {
        SimulatedClient writer = cluster.connect("writer", null);
        for (int i = 0; i < 15; i++) {
            assertThat(resultOf(write(writer, 15)).isOk()).isTrue();
        }
        world.runFor(5 * SECOND);
        Machine source = primary();
        source.drive().disk().spoilWholeBlocksOf(4096);
        source.drive().disk().setCapacity(source.drive().disk().usedBytes() + 7 * MEBIBYTE);
        SimulatedClient backup = openBackup();

        for (int i = 0; i < 30; i++) {
            fetch(backup, 0);
            add(100);
            assertThat(source.drive().disk().freeBytes()).isGreaterThan(MEBIBYTE / 4);
        }
    }

    @Test
    void nodesThatShareADiskRefuseDataBeforeItIsFull() {
        List<Machine> nodes = List.of(a, b, c);
        nodes.forEach(node -> node.drive().disk().fillToTheBrim());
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
        return openBackup();
    }

    private boolean hasSpool() {
        return primary().drive().disk().list().stream().anyMatch(name -> name.startsWith("spool-"));
    }

    private Object fetch(SimulatedClient backup, int taken) {
        return valueOf(backup.muster()
                .readAsync(Operation.NODE_TYPE, "node", "backup-fetch", GROUP, backups, taken)
                .exceptionally(refusal -> refusal));
    }

    private String fetchAll(SimulatedClient backup) {
        List<String> all = new ArrayList<>();
        while (fetch(backup, all.size()) instanceof List<?> slices) {
            slices.forEach(slice -> all.add(new String((byte[]) slice, ISO_8859_1)));
        }
        return String.join("", all);
    }

    private static byte[] nextValue(Random random) {
        byte[] bytes = new byte[VALUE_BYTES];
        random.nextBytes(bytes);
        return bytes;
    }

    private SimulatedClient openBackup() {
        AtomicBoolean isPaused = new AtomicBoolean();
        cluster.operator().changeEveryGroup("pause", List.of(++backups), () -> isPaused.set(true));
        within(SECOND, isPaused::get);
        SimulatedClient backup = clientOnlyOf(primary());
        Answer opened =
                backup.follow(backup.muster().readAsync(Operation.NODE_TYPE, "node", "backup-open", GROUP, backups));
        assertThat(resultOf(opened).isOk()).isTrue();
        cluster.operator().changeEveryGroup("resume", List.of(backups), () -> {});
        return backup;
    }

    private Answer write(SimulatedClient writer, int values) {
        byte[] value = nextValue(random);
        return writer.follow(writer.muster().callAsync("value", TAG + writes++ % values, "set", (Object) value));
    }

    private void keepWriting(SimulatedClient writer, int values) {
        write(writer, values).then(result -> {
            isRefused = !result.isOk();
            if (!isRefused) {
                world.after(10 * MILLISECOND, () -> keepWriting(writer, values));
            }
        });
    }
}
