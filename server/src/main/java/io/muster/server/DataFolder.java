package io.muster.server;

import io.muster.node.identity.NodeIdentity;
import io.muster.server.net.Fatal;
import io.muster.server.net.StartFailure;
import io.muster.storage.Store;
import io.muster.storage.StoreSettings;
import io.muster.storage.StoreThreads;
import io.muster.storage.compat.FolderTrial;
import io.muster.storage.compat.FolderUpgrade;
import io.muster.storage.disk.FileDisk;
import io.muster.storage.disk.UnusableFolderException;
import io.muster.storage.log.LogStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's locked and loaded folder, and the threads that write to it. */
final class DataFolder implements AutoCloseable {
    private static final Pattern MISCONFIGURED = Pattern.compile(
            "Permission denied|Operation not permitted|(Not|Is) a directory|Read-only file system|File name too long");

    private final ExecutorService logWriter = Fatal.worker("log");
    private final ExecutorService snapshotWriter = Fatal.worker("snapshots");
    private final ExecutorService cleaner = Fatal.worker("cleaner");
    private final FileDisk disk;
    private final FolderUpgrade upgrade;
    private final Store store;
    private final Store.Contents contents;

    /** {@code caller} runs tasks on the thread that will use the store. */
    DataFolder(Path path, Executor caller) {
        try {
            disk = new FileDisk(path);
            StoreThreads threads = new StoreThreads(logWriter, snapshotWriter, cleaner, caller, Fatal::halt);
            upgrade = new FolderUpgrade(disk, new SecureRandom(), Fatal::halt);
            store = new LogStore(upgrade.disk(), StoreSettings.defaults(), threads, new SecureRandom());
            contents = store.load();
        } catch (IOException | UncheckedIOException e) {
            throw failure(
                    path,
                    e instanceof UncheckedIOException unchecked ? Objects.requireNonNull(unchecked.getCause()) : e);
        }
    }

    /** A folder that is locked, full or failing may be usable later. */
    static StartFailure failure(Path path, Exception cause) {
        if (cause instanceof FileSystemException || cause instanceof FileNotFoundException) {
            return new StartFailure("cannot use " + path + " as a data folder: " + cause, !isMisconfigured(cause));
        }
        return new StartFailure(
                "cannot use " + path + ": " + cause.getMessage(), !(cause instanceof UnusableFolderException));
    }

    /** Java gives some of these no class of their own, only the system's words. */
    private static boolean isMisconfigured(Exception cause) {
        return cause instanceof AccessDeniedException
                || cause instanceof FileAlreadyExistsException
                || cause instanceof NoSuchFileException
                || cause instanceof NotDirectoryException
                || MISCONFIGURED.matcher(String.valueOf(cause.getMessage())).find();
    }

    FolderTrial trial() {
        return upgrade;
    }

    /** A folder that an earlier release left blank is then like any other new one. */
    void endTrial() throws IOException {
        if (!contents.damaged()) {
            upgrade.commitWithoutVerdict();
        }
    }

    Store store() {
        return store;
    }

    Store.Contents contents() {
        return contents;
    }

    /** Null for a blank folder. */
    @Nullable
    NodeIdentity identity() {
        return NodeIdentity.load(contents);
    }

    @Override
    public void close() throws IOException {
        logWriter.close();
        snapshotWriter.close();
        cleaner.close();
        disk.close();
    }
}
