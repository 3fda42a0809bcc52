package io.muster.storage.disk;

import static io.muster.storage.Machine.bytes;
import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.CrashTest;
import io.muster.storage.Machine;
import io.muster.storage.Model;
import io.muster.storage.Store.Contents;
import io.muster.storage.Store.SnapshotCondition;
import io.muster.storage.Workload;
import io.muster.storage.log.SalvageReader;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class DamageTest {
    private static final String FIRST = FileNames.segment(1);

    private static Machine withThreeEntries() {
        var machine = new Machine(1, 1000);
        machine.start();
        machine.store.saveRecord(-1, bytes("node 7"));
        machine.commit(0, 1, "one");
        machine.commit(0, 2, "two");
        machine.commit(0, 3, "three");
        return machine;
    }

    @Test
    void aLastFrameCutShortAnywhereIsNotDamage() {
        Machine machine = withThreeEntries();
        MemoryDisk.Copy copy = machine.disk.copy();
        byte[] whole = copy.files().get(FIRST);
        int from = machine.find(FIRST, "two") + 3;
        int to = machine.find(FIRST, "three") + 5;
        assertThat(to).isGreaterThan(from);
        for (int cut = from; cut < to; cut++) {
            copy.files().put(FIRST, Arrays.copyOf(whole, cut));
            machine.disk.restore(copy);
            Contents contents = machine.reboot();
            assertThat(contents.damaged()).isFalse();
            assertThat(entries(contents, 0)).containsExactly("one", "two");
        }
    }

    @Test
    void aLaterFrameProvesThatAnEarlierOneWasDamaged() {
        Machine machine = withThreeEntries();
        machine.disk.flipBit(FIRST, 8L * machine.find(FIRST, "two"));

        Contents contents = machine.reboot();
        assertThat(contents.damaged()).isTrue();
        assertThat(entries(contents, 0)).containsExactly("one");
    }

    @Test
    void everyFlippedBitOfTheLogIsNoticedAndTheNodeStillKnowsWhoItIs() {
        int logBytes = withThreeEntries().find(FIRST, "three") + 5;
        assertThat(logBytes).isGreaterThan(100);
        for (long bit = 0; bit < 8L * logBytes; bit++) {
            Machine machine = withThreeEntries();
            machine.disk.flipBit(FIRST, bit);
            Contents contents = machine.restartProcess();
            assertThat(contents.damaged()).as("bit %d", bit).isTrue();
            assertThat(contents.records().get(-1)).isEqualTo(bytes("node 7"));
            assertThat(entries(contents, 0)).isIn(List.of(), List.of("one"), List.of("one", "two"));
        }
    }

    @Test
    void damageIsRememberedUntilALaterWriteIsDurable() {
        Machine machine = withThreeEntries();
        machine.disk.flipBit(FIRST, 8L * machine.find(FIRST, "two"));
        assertThat(machine.reboot().damaged()).isTrue();
        assertThat(machine.reboot().damaged()).isTrue();
        machine.store.saveRecord(0, bytes("never flushed"));
        assertThat(machine.restartProcess().damaged()).isTrue();

        machine.commit(0, 2, "again");
        Contents contents = machine.reboot();
        assertThat(contents.damaged()).isFalse();
        assertThat(entries(contents, 0)).containsExactly("one", "again");
    }

    @Test
    void aMissingSegmentIsDamageWhereverItWas() throws IOException {
        var expected = List.of(List.of(), List.of("one", "two", "three"), List.of("one", "two", "three", "four"));
        for (int missing = 1; missing <= 3; missing++) {
            Machine machine = withThreeEntries();
            machine.roll();
            machine.commit(0, 4, "four");
            machine.roll();
            machine.commit(0, 5, "five");
            machine.disk.delete(FileNames.segment(missing));

            Contents contents = machine.restartProcess();
            assertThat(contents.damaged()).isTrue();
            assertThat(entries(contents, 0)).isEqualTo(expected.get(missing - 1));
            assertThat(contents.records()).containsOnlyKeys(-1);
            assertThat(machine.files("damaged-"))
                    .as("what could not be used is kept")
                    .hasSize(3 - missing);
        }
    }

    @Test
    void losingTheFileThatNamesTheNewestSegmentLosesNothingButMakesTheFolderACopy() throws IOException {
        Machine machine = withThreeEntries();
        long createdAt = machine.store.folderCreatedAt();
        machine.restartProcess();
        assertThat(machine.store.folderCreatedAt()).isEqualTo(createdAt);
        machine.disk.delete(machine.files("newest-").getFirst());

        Contents contents = machine.restartProcess();

        assertThat(contents.damaged()).isFalse();
        assertThat(entries(contents, 0)).containsExactly("one", "two", "three");
        assertThat(machine.store.folderCreatedAt()).isNotEqualTo(createdAt);
    }

    @Test
    void aCopyFromBeforeARollIsToldApartEvenIfPowerFailsJustAfterIt() {
        for (long seed = 0; seed < 20; seed++) {
            Machine machine = new Machine(seed, 1 << 20);
            machine.start();
            machine.commit(0, 1, "one");
            long createdAt = machine.store.folderCreatedAt();
            MemoryDisk.Copy copy = machine.disk.copy();
            machine.roll();
            machine.disk.losePower();
            machine.disk.restoreInPlace(copy, true);

            machine.start();
            assertThat(machine.store.folderCreatedAt()).isNotEqualTo(createdAt);
        }
    }

    @Test
    void losingEveryLogFileIsDamageButAnEmptyFolderIsNot() throws IOException {
        Machine machine = withThreeEntries();
        machine.disk.delete(FIRST);
        Contents contents = machine.restartProcess();
        assertThat(contents.damaged()).isTrue();
        assertThat(contents.records()).containsOnlyKeys(-1);

        machine.disk.wipe();
        assertThat(machine.start().damaged()).isFalse();
    }

    @Test
    void aSnapshotCutBetweenChunksHarmsOnlyItsOwnGroup() {
        Machine machine = withThreeEntries();
        machine.snapshot(0, 2, "snapshot of 0");
        machine.snapshot(1, 9, "snapshot of 1");
        MemoryDisk.Copy copy = machine.disk.copy();
        copy.files()
                .compute(
                        machine.files("snapshot-1").getFirst(),
                        (_, whole) -> Arrays.copyOf(whole, Framing.PREAMBLE_BYTES));
        machine.disk.restore(copy);

        Contents contents = machine.start();
        assertThat(contents.damaged()).isFalse();
        assertThat(contents.readSnapshot(0, _ -> {})).isEqualTo(SnapshotCondition.WHOLE);
        assertThat(contents.readSnapshot(1, _ -> {})).isEqualTo(SnapshotCondition.DAMAGED);
    }

    private static Machine withEntriesOfSeveralPages() {
        var machine = new Machine(1, 1 << 20);
        machine.start();
        machine.commit(0, 1, "one");
        machine.commit(0, 2, "x".repeat(10_000));
        machine.commit(0, 3, "y".repeat(10_000) + "end");
        return machine;
    }

    @Test
    void aSectorThatCannotBeReadIsDamageEvenInTheLastFrameAndWithoutAMark() throws IOException {
        Machine machine = withEntriesOfSeveralPages();
        machine.disk.makeUnreadable(FIRST, machine.find(FIRST, "end"));
        machine.disk.clearMark();
        assertThat(new SalvageReader(machine.disk).damage()).contains(FIRST);

        Contents contents = machine.restartProcess();
        assertThat(contents.damaged()).isTrue();
        assertThat(entries(contents, 0)).hasSize(2);
        machine.commit(0, 3, "again");
        assertThat(entries(machine.restartProcess(), 0)).hasSize(3);
    }

    @Test
    void aSectorThatCannotBeReadBeyondTheMarkDoesNoHarm() {
        Machine machine = withEntriesOfSeveralPages();
        machine.disk.makeUnreadable(FIRST, 100_000);
        Contents contents = machine.restartProcess();
        assertThat(contents.damaged()).isFalse();
        assertThat(entries(contents, 0)).hasSize(3);
    }

    @Test
    void aSnapshotThatCannotBeReadIsDamaged() {
        Machine machine = withThreeEntries();
        machine.snapshot(0, 2, "z".repeat(10_000));
        machine.disk.makeUnreadable(machine.files("snapshot-0").getFirst(), 5000);
        assertThat(machine.restartProcess().readSnapshot(0, _ -> {})).isEqualTo(SnapshotCondition.DAMAGED);
    }

    @Test
    void salvageTrustsNoLogThatHasLostItsEnd() throws IOException {
        Machine machine = withThreeEntries();
        assertThat(new SalvageReader(machine.disk).damage()).isNull();
        MemoryDisk.Copy copy = machine.disk.copy();
        byte[] log = copy.files().get(FIRST);
        int inLastFrame = machine.find(FIRST, "three");
        int beforeLastFrame = machine.find(FIRST, "two") + 3;

        copy.files().put(FIRST, Arrays.copyOf(log, beforeLastFrame));
        machine.disk.restore(copy);
        assertThat(new SalvageReader(machine.disk).damage()).contains("ends short");

        Arrays.fill(log, inLastFrame, log.length, (byte) 0);
        copy.files().put(FIRST, log);
        machine.disk.restore(copy);
        assertThat(new SalvageReader(machine.disk).damage()).contains("is damaged");
        machine.disk.clearMark();
        assertThat(new SalvageReader(machine.disk).damage()).contains("may have been acknowledged");
    }

    @Test
    void noLaterDamageOrCrashLosesWhatWasSetAside() throws IOException {
        for (int steps = 0; steps < 30; steps++) {
            Machine machine = withThreeEntries();
            machine.roll();
            machine.commit(0, 4, "four");
            machine.disk.delete(FIRST);
            machine.disk.crashProcess();
            machine.disk.haltAfter(steps);
            try {
                machine.start();
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining("halted");
            }
            machine.reboot();
            for (int damages = 0; damages < 3; damages++) {
                machine.roll();
                machine.disk.delete(machine.files("log-").getLast());
                assertThat(machine.restartProcess().damaged()).isTrue();
            }
            assertThat(machine.find("damaged-" + FileNames.segment(2), "four")).isPositive();
        }
    }

    @Property(tries = 1500, seed = "1", shrinking = ShrinkingMode.OFF)
    void anyHarmToAnyFileLeavesATrueEarlierStateThatCanBeWrittenAgain(@ForAll long seed) {
        var machine = new Machine(seed, 300);
        machine.start();
        long lineage = machine.store.lineage();
        var workload = new Workload(machine, new Model()).run(200);
        Model latest = workload.settle();
        harmAFile(machine);
        if (machine.random.nextBoolean()) {
            CrashTest.startHalfway(machine);
        }

        Contents contents = machine.restartProcess();
        Model found = Model.of(contents);
        assertThat(workload.everyState()).anyMatch(found::isRemnantOf);
        if (machine.store.lineage() == lineage) {
            assertThat(contents.damaged()).isFalse();
            assertThat(found.isRemnantOf(latest)).isTrue();
        }
        if (contents.damaged()) {
            assertThat(found.records().headMap(0).keySet())
                    .isEqualTo(latest.records().headMap(0).keySet());
        }

        Model next = new Workload(machine, found).run(100).settle();
        Contents after = machine.reboot();
        assertThat(after.damaged()).isFalse();
        assertThat(Model.of(after)).isEqualTo(next);
    }

    private static void harmAFile(Machine machine) {
        var random = machine.random;
        MemoryDisk.Copy copy = machine.disk.copy();
        String name = machine.disk.list().get(random.nextInt(copy.files().size()));
        byte[] file = copy.files().get(name);
        int at = random.nextInt(Math.max(1, file.length));
        switch (file.length == 0 ? 0 : random.nextInt(4)) { // An empty file can only be lost.
            case 0 -> copy.files().remove(name);
            case 1 -> copy.files().put(name, Arrays.copyOf(file, at));
            case 2 -> Arrays.fill(file, at, Math.min(file.length, at + 64), (byte) random.nextInt(-1, 1));
            default -> file[at] ^= (byte) (1 << random.nextInt(8));
        }
        machine.disk.restore(copy);
    }
}
