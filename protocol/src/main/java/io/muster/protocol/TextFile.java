package io.muster.protocol;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that a person may have saved from an editor: settings, tokens, keys and certificates. */
public final class TextFile {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private TextFile() {}

    /** Files that were joined have a byte-order mark at the start of each. */
    public static String read(Path file) throws IOException {
        try {
            return Files.readString(file).replace(BYTE_ORDER_MARK, "");
        } catch (CharacterCodingException e) {
            throw new IOException(file + " is not UTF-8 text", e);
        }
    }
}
