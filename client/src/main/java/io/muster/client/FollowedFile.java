package io.muster.client;

import io.muster.protocol.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a small file says now. While it is missing, empty or unusable, that is what it last said. Thread-safe. */
final class FollowedFile<T> implements Supplier<T> {
    private final Path file;
    private final Function<String, T> parser;
    private String text;
    private T value;

    /** The parser throws {@link IllegalArgumentException} for a text that it cannot use. */
    FollowedFile(Path file, Function<String, T> parser) throws IOException {
        this.file = file;
        this.parser = parser;
        text = read(file);
        value = parser.apply(text);
    }

    @Override
    public synchronized T get() {
        try {
            String now = read(file);
            if (!now.isEmpty() && !now.equals(text)) {
                value = parser.apply(now);
                text = now;
            }
        } catch (IOException | IllegalArgumentException beingReplaced) {
            // The next connection looks again.
        }
        return value;
    }

    private static String read(Path file) throws IOException {
        return TextFile.read(file).strip();
    }
}
