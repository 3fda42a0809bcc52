package io.muster.storage;

import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.Store.Contents;
import io.muster.storage.log.SalvageReader;
import io.muster.storage.memory.EarlierRelease;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drive that, at a power cut, spoils the whole of a block that it was writing to. */
class SpoiledBlocksTest {
    private static final int BLOCK_BYTES = 128;
    private static final int SEGMENT_BYTES = 2000;

    @ParameterizedTest
    @ValueSource(longs = {1L << 40, 300 << 20})
    void aPowerCutAtAnyStepKeepsAllThatWasSynced(long diskBytes) {
        for (int seed = 0; seed < 1000; seed++) {
            Machine machine = started(seed);
            machine.disk.setCapacity(diskBytes);
            machine.disk.haltAfter(seed % 100);
            var workload = new Workload(machine, new Model()).run(200);

            Contents contents = machine.reboot();

            assertThat(Model.of(contents)).isIn(workload.allowedStates());
            assertThat(contents.damaged()).isFalse();
        }
    }

    @Test
    void soDoesOneDuringTheStartAfterACrash() {
        cutThePowerDuringAStartAfter(MemoryDisk::crashProcess);
    }

    @Test
    void andOneDuringTheStartAfterAReboot() {
        cutThePowerDuringAStartAfter(MemoryDisk::losePower);
    }

    @Test
    void andAnyRowOfStartsThatAreCutShort() {
        for (int seed = 0; seed < 1000; seed++) {
            Machine machine = started(seed);
            machine.commit(0, 1, "kept");
            machine.disk.losePower();
            for (int start = 0; start < 5; start++) {
                CrashTest.startHalfway(machine);
                if (machine.random.nextBoolean()) {
                    machine.disk.losePower();
                } else {
                    machine.disk.crashProcess();
                }
            }

            assertThat(entries(machine.reboot(), 0)).containsExactly("kept");
        }
    }

    @Test
    void salvageReadsWhatTheNextStartWould() throws IOException {
        for (int seed = 0; seed < 1000; seed++) {
            Machine machine = started(seed);
            machine.commit(0, 1, "kept");
            machine.disk.losePower();
            CrashTest.startHalfway(machine);
            machine.disk.losePower();

            SalvageReader remains = new SalvageReader(machine.disk);

            assertThat(entries(remains.latestWholeState().load(), 0)).containsExactly("kept");
            assertThat(entries(remains.fragments().getLast().load(), 0)).containsExactly("kept");
        }
    }

    @Test
    void aPowerCutDuringAnUpgradeCostsNeitherReleaseAnything() {
        for (int seed = 0; seed < 1000; seed++) {
            var machine = new Machine(seed, SEGMENT_BYTES);
            machine.start();
            machine.commit(0, 1, "kept");
            machine.commit(0, 2, "in the same block");
            machine.disk.losePower();
            EarlierRelease.leave(machine.disk);
            machine.disk.spoilWholeBlocksOf(BLOCK_BYTES);
            for (int start = 0; start < 2; start++) {
                CrashTest.startHalfway(machine);
                machine.disk.losePower();
            }

            Contents contents = seed % 2 == 0 ? machine.start() : machine.startOn(machine.disk);

            assertThat(entries(contents, 0)).containsExactly("kept", "in the same block");
            assertThat(contents.damaged()).isFalse();
        }
    }

    @Test
    void paddingCountsTowardsTheSizesOfTheLogAndItsSegments() {
        Machine machine = started(1);
        for (int index = 1; index <= 100; index++) {
            machine.commit(0, index, "x");
        }

        assertThat(machine.files("log-")).hasSizeGreaterThanOrEqualTo(100 * BLOCK_BYTES / SEGMENT_BYTES);
        assertThat(machine.store.logBytes()).isGreaterThan(80 * BLOCK_BYTES);
        machine.reboot();
        assertThat(machine.store.logBytes()).isGreaterThan(80 * BLOCK_BYTES);
    }

    private static void cutThePowerDuringAStartAfter(Consumer<MemoryDisk> fault) {
        for (int seed = 0; seed < 200; seed++) {
            Machine machine = started(seed);
            machine.commit(0, 1, "kept");
            fault.accept(machine.disk);
            CrashTest.startHalfway(machine);

            assertThat(entries(machine.reboot(), 0)).containsExactly("kept");
        }
    }

    private static Machine started(long seed) {
        var machine = new Machine(seed, SEGMENT_BYTES);
        machine.disk.spoilWholeBlocksOf(BLOCK_BYTES);
        machine.start();
        return machine;
    }
}
