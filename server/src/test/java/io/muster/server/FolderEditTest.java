package io.muster.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.log.LogStore;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FolderEditTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryDisk disk = new MemoryDisk(random);
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<IOException> failures = new ArrayList<>();

    @Test
    @Timeout(60)
    void aWriteThatMetAFullDiskIsMadeOnceThereIsRoom() throws IOException {
        byte[] record = new byte[100_000];
        random.nextBytes(record);
        LogStore store = open();
        store.load();
        runTasks();
        disk.setCapacity(disk.usedBytes());
        store.saveRecord(0, record);
        store.flush();
        runTasks();
        assertThat(store.isOutOfRoom()).isTrue();

        disk.setCapacity(1L << 40);
        FolderEdit.sync(store, tasks);

        disk.losePower();
        assertThat(open().load().records().get(0)).isEqualTo(record);
        assertThat(failures).isEmpty();
    }

    private LogStore open() {
        Executor later = tasks::add;
        return new LogStore(
                disk, StoreSettings.defaults(), new StoreThreads(later, later, later, later, failures::add), random);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
