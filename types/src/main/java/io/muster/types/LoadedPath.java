package io.muster.types;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A jar or folder that this JVM has loaded classes from. Another release may be unpacked over it while the JVM runs. */
final class LoadedPath {
    private static final Path OPEN_FILES = Path.of("/proc/self/fd");

    private final @Nullable Object loaded;
    private Path path;
    private @Nullable Object expected;

    LoadedPath(Path path) {
        this.path = path;
        loaded = keyOf(path);
        expected = loaded;
    }

    /** Where another JVM finds the same classes. If the jar has been replaced, that is a copy of the one that is open here. */
    Path find() throws IOException {
        if (Objects.equals(keyOf(path), expected)) {
            return path;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(OPEN_FILES)) {
            for (Path open : files) {
                if (Objects.equals(keyOf(open), loaded)) {
                    Path copy = Files.createTempFile("muster", ".jar");
                    copy.toFile().deleteOnExit();
                    try (var out = Files.newOutputStream(copy)) {
                        Files.copy(open, out);
                    }
                    path = copy;
                    expected = keyOf(copy);
                    return copy;
                }
            }
        }
        throw new IOException(path + " has been replaced");
    }

    private static @Nullable Object keyOf(Path file) {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        } catch (IOException _) {
            return null; // It is gone, or was a descriptor that has just been closed.
        }
    }
}
