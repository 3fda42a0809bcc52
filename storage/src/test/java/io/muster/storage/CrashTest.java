package io.muster.storage;

import static io.muster.storage.Machine.bytes;
import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.muster.protocol.Payload;
import io.muster.storage.Store.Contents;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
@net.jqwik.api.Tag("slow")
public class CrashTest {
    @Property(tries = 25, seed = "1", shrinking = ShrinkingMode.OFF)
    void aCrashAtEveryStepKeepsAllThatWasSynced(@ForAll long seed, @ForAll boolean losesPower) {
        int step = 0;
        for (boolean halted = true; halted; step++) {
            var machine = new Machine(seed, 300);
            machine.start();
            machine.disk.haltAfter(step);
            var workload = new Workload(machine, new Model()).run(200);
            halted = !machine.failures.isEmpty();

            Contents contents = losesPower ? machine.reboot() : machine.restartProcess();
            assertThat(contents.damaged()).isFalse();
            assertThat(Model.of(contents)).isIn(workload.allowedStates());
        }
        assertThat(step).isGreaterThan(20);
    }

    @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
    void whatOneStartFoundSurvivesFailuresAndCrashesDuringLaterStarts(@ForAll long seed) {
        var machine = new Machine(seed, 300);
        var found = Model.of(machine.start());
        for (int life = 0; life < 12; life++) {
            long lineage = machine.store.lineage();
            var workload = new Workload(machine, found).run(machine.random.nextInt(80));
            switch (machine.random.nextInt(4)) {
                case 0 -> machine.disk.failNextSync();
                case 1 -> machine.disk.failNextWrite();
                case 2 -> machine.disk.haltAfter(machine.random.nextInt(20));
                default -> {}
            }
            var allowed = workload.run(machine.random.nextInt(40)).allowedStates();

            boolean lostPower = crash(machine);
            if (machine.random.nextBoolean()) {
                startHalfway(machine);
                lostPower |= crash(machine);
            }
            Contents contents = machine.start();
            found = Model.of(contents);
            assertThat(contents.damaged()).isFalse();
            assertThat(found).isIn(allowed);
            assertThat(machine.store.lineage() != lineage).isEqualTo(lostPower);
            assertThat(machine.files("snapshot-")).hasSize(found.snapshots().size());
        }
    }

    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void aDiskThatIsFullNowAndThenLosesNoWrite(@ForAll long seed, @ForAll boolean settles) {
        var machine = new Machine(seed, 300);
        machine.start();
        machine.disk.fillToTheBrim();
        var workload = new Workload(machine, new Model());
        for (int i = 0; i < 60; i++) {
            machine.disk.setCapacity(machine.disk.usedBytes() + machine.random.nextInt(150));
            machine.store.freeBytes();
            workload.run(8);
        }
        machine.disk.setCapacity(1 << 20);
        machine.store.freeBytes();
        var allowed = settles ? List.of(workload.settle()) : workload.allowedStates();
        assertThat(machine.failures).isEmpty();

        Contents contents = machine.reboot();

        assertThat(contents.damaged()).isFalse();
        assertThat(Model.of(contents)).isIn(allowed);
    }

    @Test
    @ExpectedToFail(
            value = "a start writes before it frees anything, and no room is kept for that",
            withExceptions = AssertionError.class)
    void aStoreStartsOnADiskWithNoRoomAtAll() {
        var machine = new Machine(1, 300);
        machine.start();
        var workload = new Workload(machine, new Model());
        workload.run(20);
        Model expected = workload.settle();
        machine.disk.setCapacity(machine.disk.usedBytes());

        assertThatCode(() -> assertThat(Model.of(machine.reboot())).isEqualTo(expected))
                .doesNotThrowAnyException();
        assertThat(machine.failures).isEmpty();
    }

    private static boolean crash(Machine machine) {
        machine.disk.crashProcess();
        boolean losesPower = machine.random.nextBoolean();
        if (losesPower) {
            machine.disk.losePower();
        }
        return losesPower;
    }

    public static void startHalfway(Machine machine) {
        machine.disk.haltAfter(machine.random.nextInt(28));
        try {
            machine.start();
        } catch (UncheckedIOException e) {
            assertThat(e).hasMessageContaining("halted");
        }
    }

    @Test
    void aFailedSyncStopsTheStoreAndIsNeverRetried() {
        var machine = new Machine(1, 4096);
        machine.start();
        machine.commit(0, 1, "kept");
        machine.disk.failNextSync();
        machine.commit(0, 2, "doubtful");
        machine.commit(0, 3, "too late");

        assertThat(machine.failures).hasSize(1);
        assertThat(machine.store.synced()).isEqualTo(1);
        assertThat(entries(machine.reboot(), 0)).containsExactly("kept");
    }

    @Test
    void pagesLeftInTheCacheByAFailedSyncAreWrittenAgainBeforeTheyAreTrusted() {
        var machine = new Machine(1, 4096);
        machine.start();
        machine.disk.failNextSync();
        machine.commit(0, 1, "doubtful");

        assertThat(entries(machine.restartProcess(), 0)).containsExactly("doubtful");
        assertThat(entries(machine.reboot(), 0)).containsExactly("doubtful");
    }

    @Test
    void aFolderThatWasCopiedIntoPlaceIsSyncedBeforeItIsTrusted() throws IOException {
        var original = new Machine(1, 300);
        original.start();
        Model expected = new Workload(original, new Model()).run(300).settle();
        var machine = new Machine(2, 300);
        for (var copied : original.disk.copy().files().entrySet()) {
            machine.disk.open(copied.getKey()).write(0, copied.getValue(), copied.getValue().length);
        }

        machine.start();
        assertThat(Model.of(machine.reboot())).isEqualTo(expected).isNotEqualTo(new Model());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullDiskHoldsUpTheStoreAndLosesNothing(boolean roomComesBack) {
        var machine = new Machine(1, 4096);
        machine.start();
        machine.commit(0, 1, "kept");
        machine.disk.setCapacity(machine.disk.usedBytes() + 500);
        machine.store.append(0, 2, 1, Payload.of(bytes("x".repeat(5000))));
        machine.settle();

        assertThat(machine.failures).isEmpty();
        assertThat(machine.store.synced()).isEqualTo(1);
        if (roomComesBack) {
            machine.disk.setCapacity(1 << 20);
            machine.store.freeBytes();
            machine.settle();
        }
        assertThat(entries(machine.reboot(), 0))
                .isEqualTo(roomComesBack ? List.of("kept", "x".repeat(5000)) : List.of("kept"));
    }
}
