package io.muster.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.Payload;
import io.muster.storage.Store.Contents;
import io.muster.storage.Store.LoggedEntry;
import io.muster.storage.Store.SnapshotWriter;
import io.muster.storage.compat.FolderTrial;
import io.muster.storage.compat.FolderUpgrade;
import io.muster.storage.disk.Disk;
import io.muster.storage.log.LogStore;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A store on a simulated disk, whose background tasks run in random order and only when the test says so. */
public final class Machine {
    public final SplittableRandom random;
    public final MemoryDisk disk;
    public final List<IOException> failures = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private final StoreSettings settings;
    public LogStore store;
    FolderTrial trial;

    public Machine(long seed, long segmentBytes) {
        random = new SplittableRandom(seed);
        disk = new MemoryDisk(random);
        settings = new StoreSettings(segmentBytes, 2, 100);
    }

    public static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    public static List<String> entries(Contents contents, int group) {
        return entriesOf(contents, group).stream()
                .map(entry -> new String(entry.bytes().toArray(), UTF_8))
                .toList();
    }

    public static List<LoggedEntry> entriesOf(Contents contents, int group) {
        List<LoggedEntry> entries = new ArrayList<>();
        contents.readEntries(entry -> {
            if (entry.group() == group) {
                entries.add(entry);
            }
        });
        return entries;
    }

    public Contents start() {
        try {
            var upgrade = new FolderUpgrade(disk, random, failures::add);
            trial = upgrade;
            return startOn(upgrade.disk());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Contents startOn(Disk folder) {
        tasks.clear();
        failures.clear();
        store = new LogStore(
                folder,
                settings,
                new StoreThreads(tasks::add, tasks::add, tasks::add, tasks::add, failures::add),
                random);
        return store.load();
    }

    public Contents restartProcess() {
        disk.crashProcess();
        return start();
    }

    public Contents reboot() {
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

    public void settle() {
        store.flush();
        while (!tasks.isEmpty()) {
            runTask();
        }
    }

    public void commit(int group, long index, String entry) {
        store.append(group, index, 1, Payload.of(bytes(entry)));
        settle();
    }

    public SnapshotWriter finishedSnapshot(int group, String contents) {
        SnapshotWriter snapshot = store.beginSnapshot(group);
        snapshot.write(bytes(contents));
        snapshot.finish();
        settle();
        return snapshot;
    }

    public void snapshot(int group, long index, String contents) {
        store.adopt(group, finishedSnapshot(group, contents), index, true);
        settle();
    }

    public void roll() {
        store.rollLog();
        settle();
    }

    public List<String> files(String prefix) {
        return disk.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    /** Where some text first occurs in a file. */
    public int find(String name, String text) {
        return new String(disk.copy().files().get(name), ISO_8859_1).indexOf(text);
    }
}
