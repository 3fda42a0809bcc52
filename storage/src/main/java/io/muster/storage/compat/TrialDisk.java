package io.muster.storage.compat;

import static io.muster.protocol.Invariants.invariant;

import io.muster.protocol.Payload;
import io.muster.storage.disk.Disk;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.Framing;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Shows a store an earlier release's folder, and keeps all its changes in {@link TrialFiles} until they are committed. From
 * then on it is the folder itself. Its start note stays in memory, so that a start which fails can cost the earlier release no
 * group. Any thread may use it.
 */
final class TrialDisk implements Disk {
    private final Disk folder;
    private final TrialFiles files;

    /** The earlier release's files that the store still sees. */
    private final Set<String> old = ConcurrentHashMap.newKeySet();

    /** The commit renames files that other threads are writing, so it has the folder to itself. */
    private final ReadWriteLock names = new ReentrantReadWriteLock();

    private volatile boolean committed;
    private volatile byte[] mark;

    TrialDisk(Disk folder) throws IOException {
        this.folder = folder;
        files = new TrialFiles(folder);
        folder.list().stream().filter(name -> !name.startsWith(TrialFiles.ANY)).forEach(old::add);
        for (String prefix : List.of(files.written(), files.deleted(), files.setAside())) {
            files.after(prefix).forEach(old::remove);
        }
        // The mark stays the earlier release's, so it says nothing of what a trial has written.
        boolean resumes = files.after(files.written()).stream().anyMatch(FileNames::isSegment);
        mark = resumes ? new byte[0] : folder.readMark();
    }

    void commit() throws IOException {
        try (Held _ = hold(names.writeLock())) {
            // Each release's mark would make the other's log look like an old copy, so a crash in between leaves none.
            folder.writeMark(new byte[1]);
            files.commit();
            folder.writeMark(mark);
            old.clear();
            committed = true;
        }
    }

    /** The commit renames one segment, which every earlier release must refuse. */
    @Override
    public int leastLogFormat() {
        return Framing.VERSION;
    }

    private String realName(String name) {
        return committed || old.contains(name) ? name : files.written() + name;
    }

    @Override
    public List<String> list() throws IOException {
        try (Held _ = share()) {
            return committed
                    ? folder.list()
                    : Stream.concat(old.stream(), files.after(files.written()).stream())
                            .sorted()
                            .toList();
        }
    }

    /** The store changes no bytes of a file in an earlier format. */
    @Override
    public Handle open(String name) throws IOException {
        try (Held _ = share()) {
            return new SharedHandle(folder.open(realName(name)));
        }
    }

    /** An old segment that is to be written over is deleted instead, and the store then makes a new spare. */
    @Override
    public void rename(String from, String to) throws IOException {
        try (Held _ = share()) {
            old.remove(to);
            if (old.contains(from)) {
                boolean setsAside = to.equals(FileNames.setAside(from));
                invariant(setsAside || FileNames.isScratch(to), "an old file is only set aside or freed");
                folder.open((setsAside ? files.setAside() : files.deleted()) + from)
                        .close();
                old.remove(from);
            } else {
                folder.rename(realName(from), realName(to));
            }
        }
    }

    @Override
    public void delete(String name) throws IOException {
        try (Held _ = share()) {
            if (old.contains(name)) {
                folder.open(files.deleted() + name).close();
                old.remove(name);
            } else {
                folder.delete(realName(name));
            }
        }
    }

    @Override
    public void deleteGently(String name, BooleanSupplier mayRest) throws IOException {
        if (committed) {
            folder.deleteGently(name, mayRest);
        } else {
            delete(name);
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        folder.syncDirectory();
    }

    @Override
    public long freeBytes() throws IOException {
        return folder.freeBytes();
    }

    @Override
    public long holdRoom(long bytes) throws IOException {
        return folder.holdRoom(bytes);
    }

    @Override
    public int blockBytes() {
        return folder.blockBytes();
    }

    @Override
    public long createdAt() {
        return folder.createdAt();
    }

    @Override
    public long createdAt(String name) throws IOException {
        try (Held _ = share()) {
            return folder.createdAt(realName(name));
        }
    }

    @Override
    public byte[] readMark() {
        return mark;
    }

    @Override
    public void writeMark(byte[] latest) throws IOException {
        try (Held _ = share()) {
            mark = latest;
            if (committed) {
                folder.writeMark(latest);
            }
        }
    }

    private Held share() {
        return hold(names.readLock());
    }

    private static Held hold(Lock lock) {
        lock.lock();
        return lock::unlock;
    }

    private interface Held extends AutoCloseable {
        @Override
        void close();
    }

    private final class SharedHandle implements Handle {
        private final Handle file;

        SharedHandle(Handle file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            file.read(position, into, offset, length);
        }

        @Override
        public void write(long position, Payload bytes) throws IOException {
            try (Held _ = share()) {
                file.write(position, bytes);
            }
        }

        @Override
        public void sync() throws IOException {
            try (Held _ = share()) {
                file.sync();
            }
        }

        @Override
        public void close() throws IOException {
            try (Held _ = share()) {
                file.close();
            }
        }
    }
}
