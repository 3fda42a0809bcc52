package io.muster.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/** The tokens that give one role. There may be several, so that a new one can come into use before the old one goes. */
final class Tokens {
    static final String WORKERS_FILE = "worker.tokens";
    static final String OPERATORS_FILE = "operator.tokens";

    private static final int RANDOM_BYTES = 32;
    private static final int MIN_LENGTH = 16;
    private static final int MAX_LENGTH = 1000;

    private final List<String> tokens;

    private Tokens(List<String> tokens) {
        this.tokens = tokens;
    }

    static String generate() {
        byte[] bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    static Tokens read(Path file) throws IOException, GeneralSecurityException {
        List<String> tokens = Files.readAllLines(file).stream()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (tokens.isEmpty() || tokens.stream().anyMatch(t -> t.length() < MIN_LENGTH || t.length() > MAX_LENGTH)) {
            throw new GeneralSecurityException("%s must hold tokens of %d to %d characters, one on each line"
                    .formatted(file.getFileName(), MIN_LENGTH, MAX_LENGTH));
        }
        return new Tokens(tokens);
    }

    /** Its time depends on the length of the offer, and not on how much of it is right. */
    boolean contain(String offer) {
        byte[] offered = offer.getBytes(UTF_8);
        boolean found = false;
        for (String token : tokens) {
            found |= MessageDigest.isEqual(offered, token.getBytes(UTF_8));
        }
        return found;
    }

    boolean overlap(Tokens others) {
        return tokens.stream().anyMatch(others::contain);
    }

    String first() {
        return tokens.getFirst();
    }
}
