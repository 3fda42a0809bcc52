package io.muster.storage.disk;

import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.Machine;
import io.muster.storage.Store.Contents;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A frame that one start dropped stays dropped, whatever becomes of its bytes. */
@Tag("slow")
class DroppedFrameTest {
    private static final String FIRST = FileNames.segment(1);

    private static Machine withOneEntry(long seed) {
        var machine = new Machine(seed, 1000);
        machine.start();
        machine.commit(0, 1, "one");
        return machine;
    }

    private static void replaceFirstSegment(Machine machine, byte[] contents) {
        MemoryDisk.Copy copy = machine.disk.copy();
        copy.files().put(FIRST, contents);
        machine.disk.restore(copy);
    }

    private static byte[] firstSegment(Machine machine) {
        return machine.disk.copy().files().get(FIRST);
    }

    @Test
    void partOfASealCannotBringBackATornFrame() {
        for (int sealBytes = 0; sealBytes <= Framing.HEADER_BYTES; sealBytes++) {
            Machine machine = withOneEntry(1);
            int tornAt = machine.find(FIRST, "one") + 3;
            machine.commit(0, 2, "torn");
            byte[] torn = firstSegment(machine);
            Arrays.fill(torn, tornAt, tornAt + Long.BYTES, (byte) 0);
            replaceFirstSegment(machine, torn);
            assertThat(entries(machine.reboot(), 0)).containsExactly("one");
            machine.commit(1, 1, "later");
            long lineage = machine.store.lineage();

            // The seal starts with the very salt that the torn frame lacks.
            System.arraycopy(firstSegment(machine), tornAt, torn, tornAt, sealBytes);
            replaceFirstSegment(machine, torn);
            Contents contents = machine.start();
            assertThat(contents.damaged()).as("%d bytes of the seal", sealBytes).isFalse();
            assertThat(entries(contents, 0)).containsExactly("one");
            assertThat(entries(contents, 1)).containsExactly("later");
            assertThat(machine.store.lineage()).isEqualTo(lineage);
        }
    }

    @Test
    void aSecondPowerLossKeepsWhatTheFirstLeft() {
        for (int seed = 0; seed < 50_000; seed++) {
            Machine machine = withOneEntry(seed);
            machine.disk.haltAfter(1); // Between the write and its sync.
            machine.commit(0, 2, "2");
            List<String> found = entries(machine.reboot(), 0);

            Contents contents = machine.reboot();
            assertThat(contents.damaged()).as("seed %d", seed).isFalse();
            assertThat(entries(contents, 0)).isEqualTo(found);
        }
    }

    @Test
    void aDamagedFrameThatReadsWellAgainDoesNotUndoLaterWrites() {
        Machine machine = withOneEntry(1);
        machine.commit(0, 2, "two");
        machine.commit(0, 3, "three");
        long bit = 8L * machine.find(FIRST, "two");
        machine.disk.flipBit(FIRST, bit);
        assertThat(machine.reboot().damaged()).isTrue();
        machine.commit(0, 2, "again");

        machine.disk.flipBit(FIRST, bit);
        Contents contents = machine.reboot();
        assertThat(contents.damaged()).isFalse();
        assertThat(entries(contents, 0)).containsExactly("one", "again");
    }

    @Test
    void aSegmentFromAnotherHistoryCannotHideSyncedFramesAndKeepTheLineage() throws IOException {
        Machine machine = withOneEntry(1);
        long lineage = machine.store.lineage();
        var elsewhere = new Machine(2, 1000);
        elsewhere.disk.restore(machine.disk.copy());
        elsewhere.disk.writeMark(machine.disk.readMark());
        elsewhere.start();
        assertThat(elsewhere.store.lineage()).isEqualTo(lineage);
        machine.commit(0, 2, "two");

        replaceFirstSegment(elsewhere, firstSegment(machine));
        machine.disk.restore(elsewhere.disk.copy());
        machine.start();
        assertThat(machine.store.lineage()).isNotEqualTo(lineage);
    }
}
