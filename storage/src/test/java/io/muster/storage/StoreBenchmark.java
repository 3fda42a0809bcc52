package io.muster.storage;

import io.muster.protocol.Payload;
import io.muster.storage.disk.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;

/** Times commits, a stream of writes and a load, in a new folder under the one given. See docs/storage.md. */
final class StoreBenchmark {
    private static final int GROUPS = 8;
    private static final long STREAM_BYTES = 500_000_000;
    private static final long MAX_UNSYNCED_BYTES = 16 << 20;

    private StoreBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Files.createTempDirectory(Path.of(arguments[0]), "store");
        for (int entryBytes : new int[] {300, 8 << 10, 64 << 10, 1 << 20, 4 << 20}) {
            timeCommits(folder, entryBytes);
        }
        for (int entryBytes : new int[] {300, 64 << 10}) {
            timeStreamAndLoad(folder, entryBytes);
        }
    }

    private static void timeCommits(Path folder, int entryBytes) throws Exception {
        byte[] entry = randomEntry(entryBytes);
        var micros = new long[Math.min(3000, (512 << 20) / entryBytes)];
        try (var run = new RealStore(folder, StoreSettings.defaults())) {
            for (int i = 0; i < micros.length; i++) {
                long start = System.nanoTime();
                run.store.erase(0);
                run.store.append(0, i + 1, 1, Payload.of(entry));
                run.sync();
                micros[i] = (System.nanoTime() - start) / 1000;
            }
        }
        Arrays.sort(micros);
        System.out.printf(
                "commit of %d B: p50 %d us, p99 %d us%n",
                entryBytes, micros[micros.length / 2], micros[micros.length * 99 / 100]);
        delete(folder);
    }

    private static void timeStreamAndLoad(Path folder, int entryBytes) throws Exception {
        byte[] entry = randomEntry(entryBytes);
        long rounds = STREAM_BYTES / GROUPS / entryBytes;
        long start = System.nanoTime();
        try (var run = new RealStore(folder, StoreSettings.defaults())) {
            for (long index = 1; index <= rounds; index++) {
                for (int group = 0; group < GROUPS; group++) {
                    run.store.append(group, index, 1, Payload.of(entry));
                }
                run.store.flush();
                run.await(() -> run.store.unsyncedBytes() < MAX_UNSYNCED_BYTES);
            }
            run.sync();
        }
        long written = System.nanoTime();
        try (var run = new RealStore(folder, StoreSettings.defaults())) {
            System.out.printf(
                    "500 MB in entries of %d B: written in %d ms, loaded in %d ms%n",
                    entryBytes, (written - start) / 1_000_000, (System.nanoTime() - written) / 1_000_000);
            for (int group = 0; group < GROUPS; group++) {
                if (Machine.entriesOf(run.contents, group).stream()
                                .filter(found -> Arrays.equals(found.bytes().toArray(), entry))
                                .count()
                        != rounds) {
                    throw new AssertionError("group " + group + " lost entries");
                }
            }
        }
        delete(folder);
    }

    private static byte[] randomEntry(int bytes) {
        var entry = new byte[bytes];
        new SplittableRandom().nextBytes(entry);
        return entry;
    }

    private static void delete(Path folder) throws Exception {
        FileDisk.removeMark(folder);
        try (var files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
