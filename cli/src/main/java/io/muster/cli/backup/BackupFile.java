package io.muster.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.cli.common.CommandFailure;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.SnapshotSummary;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: a magic line, the format's number (which is its cluster's version), a label, and then frames. A frame is a group's id, a length, a
 * slice of that group's snapshot, and a CRC-32C of the whole file so far. The last frame is empty and has no group.
 */
final class BackupFile {
    private static final byte[] MAGIC = "Muster backup\n".getBytes(UTF_8);

    private static final int OLDEST_FORMAT = 1;
    private static final int NO_GROUP = -1;
    private static final int MAX_SLICE_BYTES = 1 << 20;

    /** What a whole file holds. The label tells it from every other backup. */
    record Summary(String label, int format, long objects, Map<Long, Integer> largestItems) {
        int largestItemBytes() {
            return largestItems.values().stream().reduce(0, Math::max);
        }

        int largestItemBytesOf(long generation) {
            return largestItems.getOrDefault(generation, 0);
        }
    }

    private BackupFile() {}

    /** Writes a file that takes its name only once it is whole and synced. Thread-safe. */
    static final class Writer implements Closeable {
        private final Path file;
        private final Path partial;
        private final FileChannel channel;
        private final CRC32C checksum = new CRC32C();
        private final DataOutputStream out;

        Writer(Path file, Label label, int format) throws IOException {
            if (Files.isSymbolicLink(file) && !Files.exists(file)) {
                throw CommandFailure.refused(file + " is a link to " + Files.readSymbolicLink(file)
                        + ", which does not exist. If its volume is mounted, name that file instead");
            }
            // A rename would replace a link, and leave the file behind it old.
            this.file = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
            partial = Files.createTempFile(
                    Objects.requireNonNull(this.file.getParent()).toRealPath(), file.getFileName() + ".", ".partial");
            partial.toFile().deleteOnExit(); // Ctrl-C skips close().
            channel = FileChannel.open(partial, StandardOpenOption.WRITE);
            out = new DataOutputStream(
                    new CheckedOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)), checksum));
            out.write(MAGIC);
            out.writeInt(format);
            out.writeUTF(label.toString());
        }

        synchronized void write(int group, byte[] slice) throws IOException {
            out.writeInt(group);
            out.writeInt(slice.length);
            out.write(slice);
            out.writeInt((int) checksum.getValue());
        }

        /** Reads the file back before it replaces an older one. */
        Summary finish() throws IOException {
            write(NO_GROUP, new byte[0]);
            out.flush();
            channel.force(true);
            Summary summary = check(partial, partial.toString());
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            try (FileChannel folder = FileChannel.open(file.getParent())) {
                folder.force(true);
            }
            return summary;
        }

        @Override
        public void close() throws IOException {
            channel.close();
            Files.deleteIfExists(partial);
        }
    }

    record Head(String label, int format) {}

    /** Null if the file does not begin as a backup does. */
    static @Nullable Head headOf(Path file) throws IOException {
        try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
            if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
                return null;
            }
            int format = in.readInt();
            return new Head(new String(in.readNBytes(in.readUnsignedShort()), UTF_8), format);
        } catch (EOFException _) {
            return null;
        }
    }

    static Summary check(Path file, String name) throws IOException {
        return read(file, name, _ -> _ -> {});
    }

    /**
     * Hands each group's chunks to a reader of its own, and none before its frame's checksum has been checked. Throws {@link CommandFailure} at any damage,
     * which calls the file by {@code name}.
     */
    static Summary read(Path file, String name, IntFunction<Consumer<byte[]>> readerOfGroup) throws IOException {
        CRC32C checksum = new CRC32C();
        try (FileChannel channel = FileChannel.open(file)) {
            DataInputStream in = new DataInputStream(
                    new CheckedInputStream(new BufferedInputStream(Channels.newInputStream(channel)), checksum));
            if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
                throw CommandFailure.refused(name + " is not a Muster backup");
            }
            int format = in.readInt();
            if (format < OLDEST_FORMAT || format > Versions.CURRENT) {
                throw CommandFailure.refused(
                        name + " has format " + format + ", but this build reads formats up to " + Versions.CURRENT);
            }
            byte[] label = in.readNBytes(in.readUnsignedShort());
            long position = (long) MAGIC.length + Integer.BYTES + Short.BYTES + label.length;
            List<SnapshotSummary> groups = readFrames(in, checksum, channel, position, readerOfGroup);
            Map<Long, Integer> largestItems = groups.stream()
                    .flatMap(group -> group.largestItems().entrySet().stream())
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
            if (groups.stream().anyMatch(group -> group.version() > Math.max(format, Versions.VERSION_6))) {
                throw CommandFailure.noAnswer("the cluster's version was raised while " + name + " was written");
            }
            return new Summary(new String(label, UTF_8), format, countObjects(groups), largestItems);
        } catch (EOFException e) {
            throw CommandFailure.refused(name + " is damaged: it is cut short");
        } catch (MalformedException e) {
            throw CommandFailure.refused(name + " is damaged: " + e.getMessage());
        }
    }

    private static List<SnapshotSummary> readFrames(
            DataInputStream in,
            CRC32C checksum,
            FileChannel file,
            long firstFrameAt,
            IntFunction<Consumer<byte[]>> readerOfGroup)
            throws IOException {
        record Snapshot(SnapshotSummary summary, Consumer<byte[]> reader, ChunkSlices slices) {}
        Map<Integer, Snapshot> snapshots = new TreeMap<>();
        for (long position = firstFrameAt; ; ) {
            int group = in.readInt();
            int length = in.readInt();
            require(length >= 0 && length <= MAX_SLICE_BYTES, "a frame's length is out of range");
            byte[] slice = new byte[length];
            in.readFully(slice);
            require((int) checksum.getValue() == in.readInt(), "a checksum does not match");
            if (group == NO_GROUP) {
                require(in.read() < 0, "it goes on after its end");
                return snapshots.values().stream().map(Snapshot::summary).toList();
            }

            Snapshot snapshot = snapshots.computeIfAbsent(
                    group, _ -> new Snapshot(new SnapshotSummary(), readerOfGroup.apply(group), new ChunkSlices(file)));
            byte[] chunk = snapshot.slices.add(slice, position + 2 * Integer.BYTES);
            position += 3L * Integer.BYTES + length;
            if (chunk != null) {
                snapshot.summary.add(chunk);
                snapshot.reader.accept(chunk);
            }
        }
    }

    private static long countObjects(List<SnapshotSummary> snapshots) {
        int covered = 0;
        for (SnapshotSummary snapshot : snapshots) {
            require(snapshot.hasEnded() && snapshot.start() == covered, "a group is missing");
            covered = snapshot.end();
        }
        require(covered > Slots.DIRECTORY, "a group is missing");
        return snapshots.stream().mapToLong(SnapshotSummary::objects).sum();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
