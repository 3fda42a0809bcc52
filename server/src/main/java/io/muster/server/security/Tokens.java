package io.muster.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The tokens that give one role. There may be several, so that a new one can come into use before the old one goes. */
final class Tokens {
    static final String WORKERS_FILE = "worker.tokens";
    static final String OPERATORS_FILE = "operator.tokens";

    private static final int RANDOM_BYTES = 32;
    private static final int MIN_LENGTH = 16;
    private static final int MAX_LENGTH = 1000;
    private static final Pattern COMMENT = Pattern.compile("(^|\\s+)(#|//|;).*", Pattern.DOTALL);

    /** Base64 may start with a sign. Prose, rulers, headings and comments in other styles do not match. */
    private static final Pattern TOKEN = Pattern.compile("(?!--)[+/_-]{0,2}\\p{Alnum}\\p{Graph}*");

    private final List<String> tokens;

    /** Changes when a link is turned to a finished file, as for a mounted secret. Any other file may still be growing. */
    private final Path realPath;

    private Tokens(List<String> tokens, Path realPath) {
        this.tokens = tokens;
        this.realPath = realPath;
    }

    static String generate() {
        byte[] bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    static Tokens read(Path file) throws IOException, GeneralSecurityException {
        return read(file, null);
    }

    /**
     * An error names the line and never quotes it, since it may hold a token.
     *
     * @param inUse what the file held before, if it has changed under a running node and so may be half written
     */
    static Tokens read(Path file, @Nullable Tokens inUse) throws IOException, GeneralSecurityException {
        String text = TextFile.read(file);
        Path realPath = file.toRealPath();
        List<String> lines = withoutComments(text);
        List<String> tokens = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            String token = lines.get(i);
            if (token.isEmpty()) {
                continue;
            }
            if (!isToken(token)) {
                throw new GeneralSecurityException(
                        ("line %d of %s is neither a comment, which starts with #, nor a token:"
                                        + " %d to %d ASCII characters without spaces, as from `openssl rand -hex 32`")
                                .formatted(i + 1, file.getFileName(), MIN_LENGTH, MAX_LENGTH));
            }
            boolean mayBeCut = i == lines.size() - 1 && text.endsWith(token) && token.length() < 2 * RANDOM_BYTES;
            if (mayBeCut && inUse != null && inUse.realPath.equals(realPath) && !inUse.tokens.contains(token)) {
                throw halfWritten(file);
            }
            tokens.add(token);
        }
        if (tokens.isEmpty()) {
            throw new GeneralSecurityException(file.getFileName() + " must hold tokens, one on each line");
        }
        return new Tokens(tokens, realPath);
    }

    static List<String> withoutComments(String text) {
        return text.lines()
                .map(line -> COMMENT.matcher(line.strip()).replaceFirst(""))
                .toList();
    }

    static boolean isToken(String word) {
        return word.length() >= MIN_LENGTH
                && word.length() <= MAX_LENGTH
                && TOKEN.matcher(word).matches();
    }

    static GeneralSecurityException halfWritten(Path file) {
        return new GeneralSecurityException(
                "the last line of " + file.getFileName() + " may be half written: end it with a line break");
    }

    static String digestOf(String text) throws GeneralSecurityException {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    }

    List<String> all() {
        return tokens;
    }

    String first() {
        return tokens.getFirst();
    }
}
