package io.muster.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartNoteTest {
    @Test
    void itOutlivesTheProcessButNotTheBoot(@TempDir Path folder) throws IOException {
        Path file = folder.resolve(FileNames.START_NOTE);
        Path bootId = Files.writeString(folder.resolve("boot_id"), new UUID(0, 1) + "\n");
        StartNote.open(file, bootId).putLong(8, 42);
        assertThat(StartNote.open(file, bootId).getLong(8)).isEqualTo(42);

        Files.writeString(bootId, new UUID(0, 2) + "\n");
        assertThat(StartNote.open(file, bootId).getLong(8)).isZero();
    }

    @Test
    void whatAnEarlierCallerWritesIsKeptToo(@TempDir Path folder) throws IOException {
        try (var disk = new FileDisk(folder)) {
            ByteBuffer first = disk.startNote();
            disk.startNote().put(0, (byte) 1);
            first.put(1, (byte) 2);
        }

        try (var disk = new FileDisk(folder)) {
            assertThat(disk.startNote().slice(0, 2)).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2}));
        } finally {
            FileDisk.removeMark(folder);
        }
    }

    @Test
    void itIsKeptWhereBootsHaveNoId(@TempDir Path folder) {
        Path file = folder.resolve(FileNames.START_NOTE);
        StartNote.open(file, folder.resolve("absent")).putLong(8, 42);
        assertThat(StartNote.open(file, folder.resolve("absent")).getLong(8)).isEqualTo(42);
    }
}
