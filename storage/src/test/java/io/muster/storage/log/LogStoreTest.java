package io.muster.storage.log;

import static io.muster.storage.Machine.bytes;
import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.Payload;
import io.muster.storage.Machine;
import io.muster.storage.Model;
import io.muster.storage.Store;
import io.muster.storage.Store.Contents;
import io.muster.storage.Store.SnapshotWriter;
import io.muster.storage.disk.FileNames;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogStoreTest {
    private final Machine machine = new Machine(1, 1000);
    private Store store;

    @BeforeEach
    void start() {
        machine.start();
        store = machine.store;
    }

    @Test
    void flushesThatWaitForTheWriterShareOneWriteAndOneSync() {
        for (int group = 0; group < 5; group++) {
            store.append(group, 1, 1, Payload.of(bytes("entry")));
            store.flush();
        }
        assertThat(store.synced()).isZero();
        assertThat(store.unsyncedBytes()).isPositive();

        machine.disk.haltAfter(3); // The write, the sync and the mark.
        machine.settle();
        assertThat(machine.failures).isEmpty();
        assertThat(store.synced()).isEqualTo(store.written());
        assertThat(store.unsyncedBytes()).isZero();
    }

    /** Seed 1100031539. */
    @Test
    void soDoThoseThatWouldFillManySegments() {
        machine.commit(0, 1, "first");
        for (int index = 2; index <= 100; index++) {
            store.append(0, index, 1, Payload.of(new byte[500]));
            store.flush();
        }
        machine.settle();
        assertThat(machine.files("log-")).hasSize(2);

        machine.commit(0, 101, "caught up");
        assertThat(machine.files("log-")).hasSize(3);
        assertThat(entries(machine.reboot(), 0)).hasSize(101);
    }

    @Test
    void aQuietGroupKeepsItsEntriesAndVoteWhileTheLogStaysSmall() {
        store.saveRecord(0, bytes("vote"));
        machine.commit(0, 1, "quiet");
        for (int index = 1; index <= 3000; index++) {
            machine.commit(1, index, "busy");
            if (store.logBytes() > 5000) {
                for (int group : store.groupsPinningLog()) {
                    machine.snapshot(group, group == 0 ? 1 : index, "snapshot " + group);
                }
            }
            assertThat(machine.disk.usedBytes()).isLessThan(15_000);
        }
        machine.commit(0, 2, "awake");

        Contents contents = machine.reboot();
        assertThat(contents.records().get(0)).isEqualTo(bytes("vote"));
        assertThat(entries(contents, 0)).containsExactly("awake");
        assertThat(Model.of(contents).snapshots().get(0)).isEqualTo(Model.hex(bytes("snapshot 0")) + "|");
    }

    @Test
    void recordsAloneKeepNoOldSegment() {
        for (int term = 0; term < 500; term++) {
            store.saveRecord(0, bytes("term " + term));
            machine.settle();
        }
        assertThat(machine.files("log-")).hasSize(1).doesNotContain(FileNames.segment(1));
        assertThat(machine.reboot().records().get(0)).isEqualTo(bytes("term 499"));
    }

    @Test
    void aSegmentGoesWithTheLastGroupThatPinsIt() {
        machine.commit(5, 1, "a");
        machine.commit(2, 1, "b");
        machine.roll();
        machine.commit(3, 1, "c");
        assertThat(store.groupsPinningLog()).containsExactly(2, 5);

        machine.snapshot(5, 1, "snapshot");
        assertThat(store.groupsPinningLog()).containsExactly(2);
        assertThat(machine.files("log-")).hasSize(2);

        store.erase(2);
        machine.settle();
        assertThat(store.groupsPinningLog()).containsExactly(3);
        assertThat(machine.files("log-")).containsExactly(FileNames.segment(2));
    }

    @Test
    void whatARecycledSegmentHeldBeforeIsNeverReadAsNew() {
        for (int index = 1; index <= 10; index++) {
            machine.commit(0, index, "stale");
        }
        store.erase(0);
        machine.roll();
        machine.commit(1, 1, "fresh");
        machine.roll();
        machine.commit(1, 2, "fresh");
        assertThat(machine.find(FileNames.segment(3), "stale")).isPositive();

        Contents contents = machine.reboot();
        assertThat(contents.damaged()).isFalse();
        assertThat(entries(contents, 0)).isEmpty();
        assertThat(entries(contents, 1)).containsExactly("fresh", "fresh");
    }

    @Test
    void sparesAreGivenUpWhenSpaceRunsLowAndAnIdleStoreSeesSpaceComeBack() {
        store.saveRecord(0, bytes("vote"));
        machine.roll();
        assertThat(machine.files("spare-")).hasSize(1);

        machine.disk.setCapacity(3000);
        assertThat(freeBytesAfterTwoTicks()).isEqualTo(machine.disk.freeBytes());
        assertThat(machine.files("spare-")).isEmpty();

        machine.disk.setCapacity(1_000_000);
        assertThat(freeBytesAfterTwoTicks()).isGreaterThan(900_000);
    }

    private long freeBytesAfterTwoTicks() {
        for (int tick = 0; tick < 2; tick++) {
            store.freeBytes();
            machine.settle();
        }
        return store.freeBytes();
    }

    @Test
    void anAbandonedSnapshotLetsGoOfWhatWaitsForTheDisk() {
        SnapshotWriter abandoned = store.beginSnapshot(0);
        abandoned.write(new byte[300]);
        abandoned.abandon();
        assertThat(abandoned.backlogBytes()).isZero();
    }

    @Test
    void snapshotsThatAreAbandonedReplacedOrNeverAdoptedAreDeleted() throws IOException {
        machine.disk.open("notes.txt").close();
        SnapshotWriter abandoned = store.beginSnapshot(0);
        abandoned.write(new byte[300]);
        assertThat(abandoned.backlogBytes()).isEqualTo(300);
        machine.settle();
        assertThat(abandoned.backlogBytes()).isZero();
        abandoned.abandon();
        machine.snapshot(0, 1, "replaced");
        machine.snapshot(0, 2, "current");
        assertThat(machine.files("snapshot-")).hasSize(1);
        assertThat(store.snapshotBytes(0))
                .isEqualTo(machine.disk
                        .copy()
                        .files()
                        .get(machine.files("snapshot-").getFirst())
                        .length);

        machine.finishedSnapshot(1, "orphan");
        machine.restartProcess();
        assertThat(machine.files("snapshot-")).singleElement().asString().startsWith("snapshot-0-");
        assertThat(machine.disk.list()).contains("notes.txt");
    }

    @Test
    void aGapInALogAndAnUnfinishedSnapshotAreRefused() {
        store.append(0, 7, 1, Payload.of(bytes("any first index will do")));
        assertThatThrownBy(() -> store.append(0, 9, 1, Payload.of(bytes("gap"))))
                .hasMessageContaining("no gaps");
        assertThatThrownBy(() -> store.adopt(0, store.beginSnapshot(0), 7, true))
                .hasMessageContaining("finished");
    }
}
