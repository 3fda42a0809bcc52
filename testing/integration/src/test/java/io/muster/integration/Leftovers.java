package io.muster.integration;

import io.muster.cli.local.LocalCluster;
import io.muster.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What outlives a test's folder: its clusters' processes, and its data folders' marks in shared memory. */
final class Leftovers {
    private Leftovers() {}

    /** The clusters and the lone nodes' data must be directly in {@code scratch}. */
    static void clear(Path scratch) throws IOException {
        List<Path> folders;
        try (Stream<Path> files = Files.list(scratch)) {
            folders = files.filter(Files::isDirectory).toList();
        }
        for (Path folder : folders) {
            if (LocalCluster.existsIn(folder)) {
                LocalCluster.open(folder).delete();
            } else {
                FileDisk.removeMark(folder);
            }
        }
    }
}
