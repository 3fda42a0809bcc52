package io.muster.storage;

import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.Store.Contents;
import io.muster.storage.log.SalvageReader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShelfTest {
    private final Machine machine = new Machine(1, 300);

    @Test
    void shelvedEntriesPinNoLogAndGoOnceASnapshotCoversThem() throws IOException {
        logTwoEntriesAndGoOn();
        assertThat(machine.files("log-")).hasSizeGreaterThan(1);

        shelve(Long.MAX_VALUE);

        assertThat(machine.files("log-")).hasSize(1);
        assertThat(entries(new SalvageReader(machine.disk).latestWholeState().load(), 0))
                .containsExactly("first", "second");
        assertThat(entries(machine.reboot(), 0)).containsExactly("first", "second");
        machine.snapshot(0, 2, "both");
        assertThat(machine.files("entries-")).isEmpty();
    }

    @Test
    void entriesStayInTheLogUntilThereIsRoomForThem() {
        logTwoEntriesAndGoOn();

        shelve(10);
        assertThat(machine.store.groupsPinningLog()).containsExactly(0);
        assertThat(machine.files("entries-")).isEmpty();

        shelve(1000);
        assertThat(machine.store.groupsPinningLog()).isEmpty();
    }

    @Test
    void aLostShelfIsDamage() throws IOException {
        logTwoEntriesAndGoOn();
        shelve(Long.MAX_VALUE);

        machine.disk.delete(machine.files("entries-").getFirst());

        assertThat(machine.restartProcess().damaged()).isTrue();
        assertThat(machine.restartProcess().damaged()).isTrue();
    }

    @Test
    void aRottenShelfIsDamageAndIsKept() throws IOException {
        logTwoEntriesAndGoOn();
        shelve(Long.MAX_VALUE);

        spoilSecondEntryIn(machine.files("entries-").getFirst());

        assertThat(machine.restartProcess().damaged()).isTrue();
        assertThat(machine.files("damaged-entries-")).hasSize(1);
    }

    @Test
    void aLogThatHasRottedSinceTheStartIsNotFreed() throws IOException {
        logTwoEntriesAndGoOn();
        List<String> log = machine.files("log-");
        spoilSecondEntryIn(log.getFirst());

        shelve(Long.MAX_VALUE);

        assertThat(machine.failures).singleElement().asString().contains("entry 2 of group 0");
        assertThat(machine.files("log-")).isEqualTo(log);
    }

    @Test
    void shelvingChangesNothingThatAStartFindsWhereverItIsCutShort() {
        int shelves = 0;
        for (int seed = 0; seed < 200; seed++) {
            var each = new Machine(seed, 300);
            Model expected = Model.of(each.start());
            for (int life = 0; life < 10; life++) {
                expected = new Workload(each, expected)
                        .run(each.random.nextInt(80))
                        .settle();
                each.disk.haltAfter(each.random.nextInt(20));
                each.store.shelve(each.random.nextInt(Model.GROUPS), Long.MAX_VALUE);
                each.settle();
                each.settle();
                assertThat(each.failures)
                        .allMatch(failure -> failure.getMessage().contains("halted"));

                Contents found = each.random.nextBoolean() ? each.reboot() : each.restartProcess();

                assertThat(found.damaged()).isFalse();
                assertThat(Model.of(found)).as("seed %d", seed).isEqualTo(expected);
                shelves += each.files("entries-").size();
            }
        }
        assertThat(shelves).isGreaterThan(100);
    }

    private void logTwoEntriesAndGoOn() {
        machine.start();
        machine.commit(0, 1, "first");
        machine.commit(0, 2, "second");
        machine.roll();
        machine.store.saveRecord(1, Machine.bytes("vote"));
        machine.settle();
    }

    private void shelve(long mostBytes) {
        machine.store.shelve(0, mostBytes);
        machine.settle();
        machine.settle(); // For the note in the log, which follows the file.
    }

    private void spoilSecondEntryIn(String name) throws IOException {
        machine.disk.open(name).write(machine.find(name, "second"), new byte[1], 1);
    }
}
