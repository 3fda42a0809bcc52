package io.muster.server.security;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Something read from files, and read again when they change. Files that cannot be used leave the last good value in
 * place. One thread polls, and any may look.
 */
final class Reloaded<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);

    private final String what;
    private final List<Path> files;
    private final Loader<T> loader;
    private List<ByteBuffer> loadedContents;
    private List<ByteBuffer> polledContents;
    private volatile T value;
    private volatile @Nullable String problem;

    interface Loader<T> {
        T load(@Nullable T inUse) throws IOException, GeneralSecurityException;
    }

    Reloaded(String what, List<Path> files, Loader<T> loader) throws IOException, GeneralSecurityException {
        this.what = what;
        this.files = files;
        this.loader = loader;
        loadedContents = contents(files);
        polledContents = loadedContents;
        value = loader.load(null);
    }

    T get() {
        return value;
    }

    /** Why the files on disk are not the ones in use, or null. */
    @Nullable
    String problem() {
        return problem;
    }

    /**
     * Contents are compared, since mounted secrets change by links and copies may keep their times. They must be the
     * same at two polls in a row, so that a file that is being written is not taken for a whole one.
     */
    void poll() {
        try {
            List<ByteBuffer> before = polledContents;
            polledContents = contents(files);
            if (polledContents.equals(loadedContents)) {
                problem = null;
            } else if (polledContents.equals(before)) {
                value = loader.load(value);
                loadedContents = polledContents;
                problem = null;
                LOG.info("Reloaded the node's {}", what);
            }
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            String cause = e instanceof GeneralSecurityException ? e.getMessage() : e.toString();
            String found = "cannot reload its " + what + ", and goes on as before: " + cause;
            if (!found.equals(problem)) {
                LOG.warn("The node {}", found);
            }
            problem = found;
        }
    }

    /** Whether a file may be missing is for the loader to say. */
    private static List<ByteBuffer> contents(List<Path> files) throws IOException {
        List<ByteBuffer> contents = new ArrayList<>();
        for (Path file : files) {
            contents.add(ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]));
        }
        return contents;
    }
}
