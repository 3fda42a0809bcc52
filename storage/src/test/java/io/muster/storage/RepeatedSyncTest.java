package io.muster.storage;

import static io.muster.storage.Machine.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.Store.SnapshotWriter;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.DiskFullException;
import io.muster.storage.disk.FileNames;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A frame has been synced, but the disk has no room for the copy of a node's record in it, so that step is repeated. */
class RepeatedSyncTest {
    private final Machine machine = new Machine(1, 1 << 20);
    private final List<Object> deleted = new ArrayList<>();
    private boolean isFull;

    private final Disk disk = (Disk) Proxy.newProxyInstance(
            Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                if (method.getName().equals("deleteGently")) {
                    deleted.add(arguments[0]);
                } else if (isFull && method.getName().equals("open") && arguments[0].equals(FileNames.NEXT_IDENTITY)) {
                    throw new DiskFullException("No space left on device");
                }
                return method.invoke(machine.disk, arguments);
            });

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFramesObsoleteFileIsDeletedOnceAndWithoutWaitingForRoom(boolean flushesApart) {
        machine.startOn(disk);
        machine.snapshot(0, 1, "old");
        String obsolete = machine.files("snapshot-").getFirst();
        SnapshotWriter next = machine.finishedSnapshot(0, "new");

        isFull = true;
        machine.store.adopt(0, next, 2, true);
        if (flushesApart) {
            machine.store.flush();
        }
        machine.store.saveRecord(Store.LAST_COPIED_KEY, bytes("identity"));
        tryThreeTimes();
        assertThat(machine.store.synced()).isLessThan(machine.store.written());
        assertThat(deleted).containsExactly(obsolete);

        isFull = false;
        tryThreeTimes();
        assertThat(machine.store.synced()).isEqualTo(machine.store.written());
        assertThat(deleted).containsExactly(obsolete);
        assertThat(machine.failures).isEmpty();
    }

    private void tryThreeTimes() {
        for (int tick = 0; tick < 3; tick++) {
            machine.store.freeBytes();
            machine.settle();
        }
    }
}
