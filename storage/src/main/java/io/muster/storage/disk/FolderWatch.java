package io.muster.storage.disk;

import static io.muster.storage.disk.ChangeNotices.NO_SUBSCRIPTION;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Notices when somebody else deletes, replaces or writes over a file of a folder that is in use. Open files go on taking
 * writes whatever is done to them, so a sync proves nothing until every file that holds data is known to be as the store
 * left it. Any thread may call it.
 *
 * <p>A file is looked at only when the system says that it may have changed. Asking for the times of a file that is being
 * written would make each of its syncs write its inode too (Linux 6.13 and later), so such a file is <em>followed</em>
 * instead: any notice of a write that comes outside the store's own writes is somebody else's.
 */
final class FolderWatch implements AutoCloseable {
    /** Not the time of the last change of status: a new owner, mode or hard link does no harm. */
    private record Stamp(Object key, long size, FileTime modified) {
        boolean hasKeyAndSizeOf(Stamp other) {
            return key.equals(other.key) && size == other.size;
        }

        Stamp grownTo(long end) {
            return end > size ? new Stamp(key, end, modified) : this;
        }
    }

    /** A file, and how the store left it. */
    final class Watched {
        private Path path;
        private Stamp stamp;
        private boolean beingWritten;
        private int subscription = NO_SUBSCRIPTION;
        /** While this is set, the stamp's time is out of date. */
        private boolean followed;

        private boolean writtenByAnother;
        private boolean doubted;

        private Watched(Path path) throws IOException {
            this.path = path;
            this.stamp = stampOf(path);
        }

        private void check() throws IOException {
            if (!beingWritten) {
                Stamp now = stampOf(path);
                if (writtenByAnother || !(followed ? now.hasKeyAndSizeOf(stamp) : now.equals(stamp))) {
                    throw tampered(path);
                }
                doubted &= followed; // Its next sync also reads it back.
            }
        }

        private boolean isVouchedFor() {
            return subscription != NO_SUBSCRIPTION && !doubted;
        }

        private void subscribe() {
            if (notices != null && subscription == NO_SUBSCRIPTION) {
                subscription = notices.subscribe(path);
                if (subscription != NO_SUBSCRIPTION) {
                    subscribers.put(subscription, this);
                }
            }
        }

        private void unsubscribe() {
            if (notices != null && subscription != NO_SUBSCRIPTION) {
                notices.cancel(subscription);
                subscribers.remove(subscription);
                subscription = NO_SUBSCRIPTION;
            }
        }

        private void onNotice(boolean written) {
            if (!written || !beingWritten) {
                doubted = true;
                writtenByAnother |= written && followed;
            }
        }
    }

    private final Path folder;
    private final Watched lock;
    private final Map<String, Watched> dataFiles = new HashMap<>();
    private final Map<Integer, Watched> subscribers = new HashMap<>();
    private @Nullable ChangeNotices notices;

    /** Without notices, every sync looks at every file. */
    FolderWatch(Path lock, @Nullable ChangeNotices notices) throws IOException {
        this.folder = Objects.requireNonNull(lock.getParent());
        this.lock = new Watched(lock);
        this.notices = notices;
    }

    /** For a file that has just been opened. */
    synchronized Watched watch(String name) throws IOException {
        Watched file = dataFiles.get(name);
        if (file == null) {
            file = new Watched(folder.resolve(name));
            if (FileNames.holdsData(name)) {
                dataFiles.put(name, file);
            }
        }
        file.check();
        return file;
    }

    /** Comes before the store itself deletes, shortens or renames the file. */
    synchronized void unwatch(String name) {
        Watched file = dataFiles.remove(name);
        if (file != null) {
            file.unsubscribe();
        }
    }

    /** For a file that is open, and that the store has renamed. */
    synchronized void onRenamed(Watched file, String name) {
        file.path = folder.resolve(name);
        if (FileNames.holdsData(name)) {
            dataFiles.put(name, file);
        }
    }

    /** The store's own write would hide an earlier one by somebody else. */
    synchronized void beforeWrite(Watched file) throws IOException {
        takeNotices();
        if (!file.followed) {
            file.subscribe();
            file.check();
            file.followed = file.subscription != NO_SUBSCRIPTION;
        }
        file.beingWritten = true;
    }

    synchronized void afterWrite(Watched file, long end) throws IOException {
        takeNotices();
        file.stamp = file.stamp.grownTo(end);
        if (!file.followed) {
            restamp(file);
        }
        file.beingWritten = false;
    }

    synchronized void onClosed(Watched file) throws IOException {
        if (!dataFiles.containsValue(file)) {
            file.unsubscribe();
            return;
        }
        if (file.followed) {
            restamp(file);
            takeNotices();
            file.followed = false;
        }
        file.subscribe();
        file.check();
    }

    private void restamp(Watched file) throws IOException {
        Stamp now = stampOf(file.path);
        if (!now.hasKeyAndSizeOf(file.stamp)) {
            throw tampered(file.path);
        }
        file.stamp = now;
    }

    /** Nothing writes to the lock file, so a new time on it means that a copy was laid over the folder. */
    synchronized void checkFolder() throws IOException {
        lock.check();
    }

    /** Returns whether the synced file is beyond doubt. If not, the caller reads its latest writes back. */
    synchronized boolean checkAfterSync(Watched synced) throws IOException {
        takeNotices();
        checkFolder();
        for (Watched file : dataFiles.values()) {
            if (file != synced && !file.isVouchedFor()) {
                file.check();
            }
        }
        if (synced.isVouchedFor()) {
            return true;
        }
        synced.check();
        synced.doubted = false;
        return false;
    }

    /** Also finds what no notice tells of, such as a write from another machine. */
    synchronized void checkAll() throws IOException {
        checkFolder();
        for (Watched file : dataFiles.values()) {
            file.doubted = true;
            file.check();
        }
    }

    private void takeNotices() {
        if (notices != null) {
            notices.take(this::onNotice);
        }
    }

    private void onNotice(int subscription, boolean written) {
        Watched file = subscribers.get(subscription);
        if (subscription == NO_SUBSCRIPTION) {
            subscribers.values().forEach(each -> each.onNotice(false));
        } else if (file != null) {
            file.onNotice(written);
        }
    }

    synchronized IOException tampered(Watched file) {
        return tampered(file.path);
    }

    @Override
    public synchronized void close() {
        if (notices != null) {
            notices.close();
            notices = null;
        }
    }

    private Stamp stampOf(Path file) throws IOException {
        try {
            var found = Files.readAttributes(file, BasicFileAttributes.class);
            Object key = Objects.requireNonNullElseGet(found.fileKey(), found::creationTime);
            return new Stamp(key, found.size(), found.lastModifiedTime());
        } catch (NoSuchFileException _) {
            throw tampered(file);
        }
    }

    private IOException tampered(Path file) {
        return new IOException("the data folder " + folder + " was emptied, moved or replaced while the node ran: "
                + "something else has deleted or changed its file " + file.getFileName());
    }
}
