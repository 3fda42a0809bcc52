package io.muster.storage.disk;

import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.Machine;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LineageTest {
    private final Machine machine = new Machine(1, 4096);
    private final MemoryDisk disk = machine.disk;
    private final Set<Long> seen = new HashSet<>();

    @BeforeEach
    void startAndWrite() {
        assertNewLineage();
        machine.commit(0, 1, "one");
    }

    private void assertNewLineage() {
        machine.restartProcess();
        assertThat(machine.store.lineage()).isNotZero().isNotIn(seen);
        seen.add(machine.store.lineage());
    }

    private void assertSameLineage() {
        long before = machine.store.lineage();
        machine.restartProcess();
        assertThat(machine.store.lineage()).isEqualTo(before);
    }

    @Test
    void restartsOfTheProcessKeepItEvenWithNothingWritten() {
        assertSameLineage();
        assertSameLineage();
        assertSameLineage();
    }

    @Test
    void aRebootEndsIt() {
        disk.losePower();
        assertNewLineage();
        assertSameLineage();
    }

    @Test
    void aWipedFolderEndsIt() {
        disk.wipe();
        assertNewLineage();
    }

    @Test
    void anOldCopyEndsItAndCountsAsALossOfData() {
        var old = disk.copy();
        machine.commit(0, 2, "two");
        disk.restore(old);
        assertNewLineage();
        var contents = machine.restartProcess();
        assertThat(contents.damaged()).isTrue();
        assertThat(entries(contents, 0)).containsExactly("one");
    }

    @Test
    void aCopyOfTheLatestStateKeepsIt() {
        disk.restore(disk.copy());
        assertSameLineage();
    }

    @Test
    void aLongerCopyFromADivergedHistoryEndsIt() {
        var fork = disk.copy();
        for (int index = 2; index < 300; index++) {
            machine.commit(0, index, "long branch");
        }
        var longer = disk.copy();
        disk.restore(fork);
        assertNewLineage();
        machine.commit(0, 2, "short branch");
        disk.restore(longer);
        assertNewLineage();
    }

    @Test
    void aFolderRolledBackStartedAndRolledForwardDoesNotGetItBack() {
        var old = disk.copy();
        machine.commit(0, 2, "two");
        var latest = disk.copy();
        disk.restore(old);
        assertNewLineage();
        disk.restore(latest);
        assertNewLineage();
    }

    @Test
    void aFolderThatRanElsewhereMeanwhileEndsIt() {
        var elsewhere = new Machine(2, 4096);
        elsewhere.disk.restore(disk.copy());
        elsewhere.start();
        elsewhere.commit(0, 2, "two");
        disk.restore(elsewhere.disk.copy());
        assertNewLineage();
    }

    @Test
    void aCrashBetweenTheSyncAndTheMarkKeepsItAndTheNextStartRaisesTheMark() {
        var before = disk.copy();
        disk.haltAfter(2);
        machine.commit(0, 2, "two");
        assertThat(machine.store.synced()).isEqualTo(1);
        assertSameLineage();
        assertThat(entries(machine.restartProcess(), 0)).containsExactly("one", "two");

        disk.restore(before);
        assertNewLineage();
    }

    @Test
    void damageEndsIt() {
        disk.flipBit(FileNames.segment(1), 8L * machine.find(FileNames.segment(1), "one"));
        assertNewLineage();
    }

    @Test
    void aMissingSnapshotEndsIt() throws IOException {
        machine.snapshot(0, 1, "snapshot");
        disk.delete(machine.files("snapshot-").getFirst());
        assertNewLineage();
    }

    @Test
    void aGarbledMarkProvesNothing() throws IOException {
        for (int at = 0; at < disk.readMark().length; at++) {
            byte[] mark = disk.readMark();
            mark[at] ^= 1;
            disk.writeMark(mark);
            assertNewLineage();
        }
        assertThat(seen).hasSizeGreaterThan(20);
    }
}
