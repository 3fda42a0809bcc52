package io.muster.storage.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file in memory, so that a change costs no system call and is kept however the process ends. */
final class MappedFile {
    private static final Logger LOG = LoggerFactory.getLogger(MappedFile.class);

    private MappedFile() {}

    /** Falls back on plain memory, since nothing that is kept there is worth failing a start for. */
    static ByteBuffer open(Path path, int length) {
        byte[] bytes = read(path, length);
        try {
            Files.deleteIfExists(path); // It may have a bad sector, or be linked into a copy of the folder.
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                file.write(
                        bytes); // Takes its block now: a full disk would otherwise end the process at the first change.
                return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, length);
            }
        } catch (IOException e) {
            LOG.warn("Cannot keep {}: {}", path, e.toString());
            return ByteBuffer.wrap(bytes);
        }
    }

    private static byte[] read(Path path, int length) {
        try {
            return Files.size(path) == length ? Files.readAllBytes(path) : new byte[length];
        } catch (IOException _) {
            return new byte[length];
        }
    }
}
