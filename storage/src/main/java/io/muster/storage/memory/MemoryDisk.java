package io.muster.storage.memory;

import static java.util.Objects.requireNonNull;

import io.muster.storage.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A disk in memory that fails on demand, as its random source decides. For one thread. Whoever crashes it must also
 * drop the tasks of the store that was using it.
 */
public final class MemoryDisk implements Disk {
    /** A copy of the folder's files. The mark is no part of it, but its name is. */
    public record Copy(
            NavigableMap<String, byte[]> files, Object markName, long createdAt, Map<String, Long> fileTimes) {}

    private final RandomGenerator random;
    private final NavigableMap<String, MemoryFile> files = new TreeMap<>();
    private final NavigableMap<String, MemoryFile> durableFiles = new TreeMap<>();
    private final List<Consumer<Map<String, MemoryFile>>> unsyncedNames = new ArrayList<>();
    private final Map<Object, byte[]> marks = new HashMap<>();
    private Object markName = new Object();
    private ByteBuffer startNote = ByteBuffer.allocate(START_NOTE_BYTES);
    private long capacityBytes = 1L << 40;
    private long stepsLeft = Long.MAX_VALUE;
    private boolean failsNextWrite;
    private boolean failsNextSync;
    private int crashes;
    private long createdAt;
    private long filesMade;

    public MemoryDisk(RandomGenerator random) {
        this.random = random;
    }

    /** The process dies: open files close and planned failures are called off. The page cache and the mark stay. */
    public void crashProcess() {
        crashes++;
        stepsLeft = Long.MAX_VALUE;
        failsNextWrite = false;
        failsNextSync = false;
    }

    /** The machine dies: the mark is cleared, and any part of what was not synced is lost. */
    public void losePower() {
        crashProcess();
        clearMark();
        deleteStartNote();
        unsyncedNames.removeIf(_ -> random.nextBoolean());
        persistNames();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.losePower(random));
    }

    public void clearMark() {
        marks.clear();
    }

    /** The folder as a reader would see it now. */
    public Copy copy() {
        var copied = new TreeMap<String, byte[]>();
        files.forEach((name, file) -> copied.put(name, file.contents()));
        return new Copy(copied, markName, createdAt, fileTimes());
    }

    /** Like {@link #restore}, but from a snapshot of the whole disk, so that even the files' times are as they were. */
    public void restoreSnapshot(Copy copy) {
        restore(copy, copy.fileTimes());
        createdAt = copy.createdAt();
    }

    /**
     * Like {@link #restore}, but as {@code rsync --delete} does it: files that equal their copies are left alone.
     *
     * @param overwrites whether the others are written over, and so keep their times too, or are replaced
     */
    public void restoreInPlace(Copy copy, boolean overwrites) {
        long folderTime = createdAt;
        Map<String, Long> kept = fileTimes();
        kept.keySet()
                .removeIf(name -> !overwrites
                        && !Arrays.equals(
                                requireNonNull(files.get(name)).contents(),
                                copy.files().get(name)));
        restore(copy, kept);
        createdAt = folderTime;
    }

    /** Ends the process and puts a copy in the folder's place. The mark stays. */
    public void restore(Copy copy) {
        restore(copy, Map.of());
    }

    private void restore(Copy copy, Map<String, Long> keptTimes) {
        wipe();
        copy.files()
                .forEach((name, contents) ->
                        files.put(name, new MemoryFile(contents, keptTimes.getOrDefault(name, ++filesMade))));
        durableFiles.putAll(files);
        markName = copy.markName();
    }

    private Map<String, Long> fileTimes() {
        Map<String, Long> times = new TreeMap<>();
        files.forEach((name, file) -> times.put(name, file.createdAt));
        return times;
    }

    /** Ends the process and empties the folder. The mark stays, for any copy that comes back. */
    public void wipe() {
        markName = new Object();
        deleteStartNote();
        createdAt = random.nextLong();
        crashProcess();
        files.clear();
        durableFiles.clear();
        unsyncedNames.clear();
    }

    public void flipBit(String name, long bit) {
        MemoryFile file = files.get(name);
        if (file == null || bit / Byte.SIZE >= file.size()) {
            throw new IllegalArgumentException("there is no bit " + bit + " in " + name);
        }
        file.flipBit(bit);
    }

    /** Reads of this byte fail from now on, as those of a bad sector do. */
    public void makeUnreadable(String name, long position) {
        requireNonNull(files.get(name)).unreadableAt = position;
    }

    /** Flips one bit of one file, if there is any. It may be a bit that the store no longer needs. */
    public void flipRandomBit() {
        var targets = files.values().stream().filter(file -> file.size() > 0).toList();
        if (!targets.isEmpty()) {
            MemoryFile file = targets.get(random.nextInt(targets.size()));
            file.flipBit(random.nextLong((long) file.size() * Byte.SIZE));
        }
    }

    /** The next write stops part of the way, and fails. */
    public void failNextWrite() {
        failsNextWrite = true;
    }

    /** The next sync of a file fails, and its bytes never reach the disk although they can still be read. */
    public void failNextSync() {
        failsNextSync = true;
    }

    /** Allows this many more changes and fails all later ones, so that a crash can fall between any two. */
    public void haltAfter(long steps) {
        stepsLeft = steps;
    }

    /** A write that would take the files past this size fails. */
    public void setCapacity(long bytes) {
        capacityBytes = bytes;
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(MemoryFile::size).sum();
    }

    @Override
    public long createdAt() {
        return createdAt;
    }

    @Override
    public long createdAt(String name) throws IOException {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file.createdAt;
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public Handle open(String name) throws IOException {
        MemoryFile found = files.get(name);
        if (found != null) {
            return new MemoryHandle(found);
        }
        var created = new MemoryFile(new byte[0], ++filesMade);
        changeNames(names -> names.put(name, created));
        return new MemoryHandle(created);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        MemoryFile file = files.get(from);
        if (file == null) {
            throw new NoSuchFileException(from);
        }
        changeNames(names -> {
            names.values().remove(file);
            names.put(to, file);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        changeNames(names -> names.remove(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        step();
        persistNames();
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    @Override
    public byte[] readMark() {
        return marks.getOrDefault(markName, new byte[0]).clone();
    }

    @Override
    public void writeMark(byte[] bytes) throws IOException {
        step();
        marks.put(markName, bytes.clone());
    }

    @Override
    public ByteBuffer startNote() {
        return startNote;
    }

    public void deleteStartNote() {
        startNote = ByteBuffer.allocate(START_NOTE_BYTES);
    }

    private void changeNames(Consumer<Map<String, MemoryFile>> change) throws IOException {
        step();
        change.accept(files);
        unsyncedNames.add(change);
    }

    private void persistNames() {
        unsyncedNames.forEach(change -> change.accept(durableFiles));
        unsyncedNames.clear();
    }

    private void step() throws IOException {
        if (stepsLeft-- <= 0) {
            throw new IOException("the simulated disk has halted");
        }
    }

    private final class MemoryHandle implements Handle {
        private final MemoryFile file;
        private final int crashesWhenOpened = crashes;
        private boolean closed;

        MemoryHandle(MemoryFile file) {
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            requireOpen();
            if (position + length > file.size()) {
                throw new EOFException();
            }
            if (position <= file.unreadableAt && file.unreadableAt < position + length) {
                throw new IOException("Input/output error");
            }
            file.read((int) position, into, offset, length);
        }

        @Override
        public void write(long position, byte[] bytes, int length) throws IOException {
            requireOpen();
            step();
            long growth = position + length - file.size();
            if (growth > 0 && growth > freeBytes()) {
                throw new IOException("No space left on device");
            }
            if (failsNextWrite) {
                failsNextWrite = false;
                file.write((int) position, bytes, random.nextInt(length + 1));
                throw new IOException("a simulated write failed");
            }
            file.write((int) position, bytes, length);
        }

        @Override
        public void sync() throws IOException {
            requireOpen();
            step();
            if (failsNextSync) {
                failsNextSync = false;
                file.forgetUnsynced();
                throw new IOException("a simulated sync failed");
            }
            file.sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void requireOpen() throws IOException {
            if (closed || crashes != crashesWhenOpened) {
                throw new IOException("the file is closed");
            }
        }
    }
}
