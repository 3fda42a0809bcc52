package io.muster.server.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a node has seen removed, so that an old file which is copied back revives none. They are kept in the
 * data folder, since the credentials' folder may be read-only, and is what gets copied.
 */
final class WithdrawnTokens {
    /** A token may come back within this time, since a file that is caught half written lacks good ones. */
    static final Duration GRACE = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(WithdrawnTokens.class);

    private static final String IN_USE = "in use";

    private final Path file;
    private final InstantSource clock;
    private final Map<String, Long> millisByDigest = new TreeMap<>();
    private Set<String> inUse = new TreeSet<>();
    private boolean isSaving;

    WithdrawnTokens(Path dataFolder, InstantSource clock) throws IOException {
        this.clock = clock;
        file = dataFolder.resolve("withdrawn-tokens");
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            if (line.matches("\\w{64} \\d{1,18}")) {
                long millis = Long.parseLong(line.substring(65));
                // A time to come was noted by a clock that has been set back, so nothing says how long ago that was.
                millisByDigest.put(line.substring(0, 64), millis > clock.millis() ? 0 : millis);
            } else if (line.matches("\\w{64} " + IN_USE)) {
                inUse.add(line.substring(0, 64));
            }
        }
    }

    /** The system's time at the node's start, plus what has passed since, whatever is done to that clock meanwhile. */
    static InstantSource steadyClock() {
        Instant start = Instant.now();
        long startNanos = System.nanoTime();
        return () -> start.plusNanos(System.nanoTime() - startNanos);
    }

    /** Withdraws those that were in use at the last reading, which may have been before the node's restart. */
    synchronized void onRead(Map<String, List<String>> tokensByFileName) throws GeneralSecurityException {
        Set<String> present = new TreeSet<>();
        for (Map.Entry<String, List<String>> file : tokensByFileName.entrySet()) {
            for (String token : file.getValue()) {
                present.add(keyOf(file.getKey(), token));
            }
        }
        if (!present.equals(inUse)) {
            inUse.forEach(digest -> millisByDigest.putIfAbsent(digest, clock.millis()));
            millisByDigest.keySet().removeAll(present);
            inUse = present;
            if (isSaving) {
                save();
            }
        }
    }

    /** Until then the folder may be missing, or another process's. */
    synchronized void beginSaving() {
        isSaving = true;
        save();
    }

    synchronized void requireNoneIn(String fileName, List<String> tokens) throws GeneralSecurityException {
        for (int i = 0; i < tokens.size(); i++) {
            Long millis = millisByDigest.get(keyOf(fileName, tokens.get(i)));
            if (millis != null && Math.abs(clock.millis() - millis) > GRACE.toMillis()) {
                throw new GeneralSecurityException(("token %d of %s was withdrawn, so the file may be an old copy:"
                                + " remove it, or to accept it delete %s and restart the node")
                        .formatted(i + 1, fileName, file));
            }
        }
    }

    /** A withdrawal must take effect even on a full disk. */
    private void save() {
        StringBuilder text = new StringBuilder();
        millisByDigest.forEach((digest, millis) -> text.append(digest + " " + millis + "\n"));
        inUse.forEach(digest -> text.append(digest + " " + IN_USE + "\n"));
        try {
            Path next = Files.writeString(file.resolveSibling(file.getFileName() + ".new"), text);
            sync(next);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            sync(file.toAbsolutePath().resolveSibling("."));
        } catch (IOException e) {
            LOG.warn("The node will forget its withdrawn tokens when it restarts: {}", e.toString());
        }
    }

    private static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /** By file, so that an operator's token which is given to the workers stays withdrawn as an operator's. */
    private static String keyOf(String fileName, String token) throws GeneralSecurityException {
        return Tokens.digestOf(fileName + " " + token);
    }
}
