package io.muster.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.storage.Store.Contents;
import io.muster.storage.Store.LoggedEntry;
import io.muster.storage.Store.SnapshotWriter;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A store on a simulated disk, whose background tasks run in random order and only when the test says so. */
final class Machine {
    final SplittableRandom random;
    final MemoryDisk disk;
    final List<IOException> failures = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private final StoreSettings settings;
    LogStore store;

    Machine(long seed, long segmentBytes) {
        random = new SplittableRandom(seed);
        disk = new MemoryDisk(random);
        settings = new StoreSettings(segmentBytes, 2, 100);
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    static List<String> entries(Contents contents, int group) {
        return entriesOf(contents, group).stream()
                .map(entry -> new String(entry.bytes(), UTF_8))
                .toList();
    }

    static List<LoggedEntry> entriesOf(Contents contents, int group) {
        List<LoggedEntry> entries = new ArrayList<>();
        contents.readEntries(entry -> {
            if (entry.group() == group) {
                entries.add(entry);
            }
        });
        return entries;
    }

    Contents start() {
        tasks.clear();
        failures.clear();
        store = new LogStore(
                disk,
                settings,
                new StoreThreads(tasks::add, tasks::add, tasks::add, tasks::add, failures::add),
                random);
        return store.load();
    }

    Contents restartProcess() {
        disk.crashProcess();
        return start();
    }

    Contents reboot() {
        disk.losePower();
        return start();
    }

    boolean runTask() {
        if (tasks.isEmpty()) {
            return false;
        }
        tasks.remove(random.nextInt(tasks.size())).run();
        return true;
    }

    void settle() {
        store.flush();
        while (!tasks.isEmpty()) {
            runTask();
        }
    }

    void commit(int group, long index, String entry) {
        store.append(group, index, 1, bytes(entry));
        settle();
    }

    SnapshotWriter finishedSnapshot(int group, String contents) {
        SnapshotWriter snapshot = store.beginSnapshot(group);
        snapshot.write(bytes(contents));
        snapshot.finish();
        settle();
        return snapshot;
    }

    void snapshot(int group, long index, String contents) {
        store.adopt(group, finishedSnapshot(group, contents), index, true);
        settle();
    }

    void roll() {
        store.rollLog();
        settle();
    }

    List<String> files(String prefix) {
        return disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    /** Where some text first occurs in a file. */
    int find(String name, String text) {
        return new String(disk.copy().files().get(name), ISO_8859_1).indexOf(text);
    }
}
