package io.muster.tools.faults;

import io.muster.storage.disk.FileDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** A node's data folder, and what can befall it. All but the ballast is for while the node is down. */
final class NodeDisk {
    /** Places in every kind of file: its preamble's salt, and the first frame, which is a checkpoint or a header. */
    static final int SALT_AT = 8;

    static final int FIRST_PAYLOAD_AT = 40;

    private static final int FRAME_CHECKSUM_AT = 12;
    private static final int BALLAST_BLOCK_BYTES = 4096;

    private final Path folder;
    private final Path backup;
    private boolean mounted;

    NodeDisk(Path folder) {
        this.folder = folder;
        backup = folder.resolveSibling("backup");
    }

    /** Makes the folder a small file system of its own, which takes root. */
    void mount(int mebibytes) throws IOException {
        Files.createDirectories(folder);
        Processes.Outcome outcome = Processes.run(
                List.of("mount", "-t", "tmpfs", "-o", "size=" + mebibytes + "m", "tmpfs", folder.toString()));
        if (outcome.status() != 0) {
            throw new Skipped("a small disk could not be mounted: "
                    + outcome.output().lines().findFirst().orElse(""));
        }
        mounted = true;
    }

    void wipe() throws IOException {
        PathUtils.cleanDirectory(folder);
    }

    /** What a reboot does: the node can no longer prove that this disk is current. */
    void clearMark() throws IOException {
        FileDisk.removeMark(folder);
    }

    void backUp() throws IOException {
        PathUtils.copyDirectory(folder, backup);
    }

    void restoreBackup() throws IOException {
        wipe();
        PathUtils.copyDirectory(backup, folder);
        PathUtils.deleteDirectory(backup);
    }

    /** Flips a bit early in each file of a kind, where what it holds was surely acknowledged. */
    void flipBits(String prefix) throws IOException {
        for (Path path : files(prefix)) {
            flipBit(path, Math.min(Files.size(path) / 2, 20_000));
        }
    }

    void flipBitsAt(String prefix, long position) throws IOException {
        for (Path path : files(prefix)) {
            flipBit(path, position);
        }
    }

    /** A log file may be longer than its log. Each of its frames starts with the salt that its preamble gives. */
    void flipBitInLastBatch() throws IOException {
        Path newest = Collections.max(files("log-"));
        String bytes = Files.readString(newest, StandardCharsets.ISO_8859_1);
        flipBit(newest, bytes.lastIndexOf(bytes.substring(SALT_AT, SALT_AT + Long.BYTES)) + FRAME_CHECKSUM_AT);
    }

    void deleteAll(String prefix) throws IOException {
        for (Path path : files(prefix)) {
            Files.delete(path);
        }
    }

    void cutNewestLogShort() throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(files("log-").getLast().toFile(), "rw")) {
            file.setLength(Math.min(file.length() / 2, 20_000));
        }
    }

    /** Oldest first. */
    List<Path> files(String prefix) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(path -> path.getFileName().toString().startsWith(prefix))
                    .sorted(Comparator.comparingLong(path -> path.toFile().lastModified()))
                    .toList();
        }
    }

    /** Takes up all the room that a mounted disk has left, as another program might. */
    void addBallast() throws IOException {
        if (!mounted) {
            throw new IllegalStateException("only a disk that was mounted for the purpose may be filled");
        }
        try (OutputStream ballast = Files.newOutputStream(folder.resolve("ballast"))) {
            byte[] block = new byte[BALLAST_BLOCK_BYTES];
            while (true) {
                ballast.write(block);
            }
        } catch (IOException e) {
            if (!Files.exists(folder.resolve("ballast"))) {
                throw e;
            }
        }
    }

    void dropBallast() throws IOException {
        Files.delete(folder.resolve("ballast"));
    }

    void discard() throws IOException {
        if (Files.exists(folder)) {
            clearMark();
            if (mounted) {
                Processes.run(List.of("umount", "--lazy", folder.toString()));
            }
            PathUtils.deleteDirectory(folder);
        }
    }

    private static void flipBit(Path path, long position) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(position);
            int original = file.read();
            file.seek(position);
            file.write(original ^ 0x10);
        }
    }
}
