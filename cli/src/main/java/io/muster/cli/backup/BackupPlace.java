package io.muster.cli.backup;

import io.muster.cli.common.CommandFailure;
import java.io.Closeable;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * The file that a command is given, or a standard stream if that is "-". A stream or a named pipe passes through a temporary file: so a
 * backup is checked whole before its first byte is used, and a slow uploader keeps no snapshot open on a node.
 */
final class BackupPlace implements Closeable {
    private static final Pattern URL = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*://.*");
    private static final String STREAM = "-";

    /** The launcher moves the user's standard output out of the way of what the JVM prints. */
    private static final FileDescriptor OUTPUT =
            Boolean.getBoolean("muster.outputIsDescriptor0") ? FileDescriptor.in : FileDescriptor.out;

    final Path file;
    private final String name;
    private final boolean isStream;

    private BackupPlace(String given, String stream, boolean isPipe) throws IOException {
        if (URL.matcher(given).matches()) {
            throw CommandFailure.refused(
                    given + " is a URL. Give - in its place, and use a pipe to or from the storage's own command");
        }
        boolean isStandard = given.equals(STREAM);
        isStream = isStandard || isPipe;
        if (isStandard && Stream.ofNullable(System.console()).anyMatch(Console::isTerminal)) {
            throw CommandFailure.refused(stream + " is a terminal: use a pipe, or give a file");
        }
        name = isStandard ? stream : given;
        file = isStream ? newTemporaryFile() : Path.of(given);
    }

    static BackupPlace toWrite(String given) throws IOException {
        return new BackupPlace(given, "standard output", false);
    }

    static BackupPlace toRead(String given) throws IOException {
        boolean isPipe = Files.exists(Path.of(given))
                && Files.readAttributes(Path.of(given), BasicFileAttributes.class)
                        .isOther();
        BackupPlace place = new BackupPlace(given, "standard input", isPipe);
        if (place.isStream) {
            try (InputStream in = given.equals(STREAM) ? System.in : new FileInputStream(given);
                    OutputStream copy = Files.newOutputStream(place.file)) {
                in.transferTo(copy);
            } catch (IOException e) {
                throw CommandFailure.refused("cannot copy " + place + " to " + place.file + ": " + e.getMessage());
            }
        }
        return place;
    }

    /** Only its owner can read it. Java by itself ignores TMPDIR. */
    static Path newTemporaryFile() throws IOException {
        String chosen = Objects.requireNonNullElse(System.getenv("TMPDIR"), "");
        Path file = Files.createTempFile(
                chosen.isEmpty() ? PathUtils.getTempDirectory() : Path.of(chosen), "muster-backup", null);
        file.toFile().deleteOnExit(); // Ctrl-C skips close().
        return file;
    }

    /** Passes on the finished backup. */
    void deliver() throws IOException {
        if (isStream) {
            // System.out would hide a broken pipe.
            try (OutputStream out = new FileOutputStream(OUTPUT)) {
                Files.copy(file, out);
            } catch (IOException e) {
                throw CommandFailure.refused("standard output did not take the whole backup: " + e.getMessage());
            }
        }
    }

    /** Where a command that writes the backup can talk to its user. */
    PrintStream messages() {
        return isStream ? System.err : System.out;
    }

    @Override
    public String toString() {
        return name;
    }

    @Override
    public void close() throws IOException {
        if (isStream) {
            Files.delete(file);
        }
    }
}
