package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.Polling;
import io.muster.cli.local.NodeProcess;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/** Puts recorded data folders to use. */
final class ReleasedFolders {
    private ReleasedFolders() {}

    static void unpack(Path archive, Path into) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, Path.of(into.toString() + file));
            }
        }
    }

    static Map<Path, Integer> hashesOf(Path folder) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(file -> !file.getFileName().toString().startsWith("trial-"))
                    .toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    /** Otherwise another build's run of the same folder on this machine would make this one an old copy. */
    static void giveOwnMark(NodeProcess node) throws IOException {
        Files.writeString(node.data().resolve("mark"), UUID.randomUUID().toString());
    }

    /** Later formats know that their files have been copied. */
    static void vouchIfAsked(Shell shell, String addresses) {
        BooleanSupplier serves = () -> Assertions.assertDoesNotThrow(
                () -> shell.run("status --wait 1s --cluster", addresses).status() == 0
                        || shell.run("trust-disk --all --cluster", addresses).status() == 0);
        assertThat(Polling.await(Duration.ofMinutes(1), Duration.ofMillis(200), serves))
                .isTrue();
    }
}
