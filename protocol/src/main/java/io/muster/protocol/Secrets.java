package io.muster.protocol;

import java.util.regex.Pattern;

/** Keeps tokens out of errors, which often quote what they were given. */
public final class Secrets {
    /** Any part of a run token's signature that is long enough to matter, or most of any other token. */
    private static final Pattern TOKEN =
            Pattern.compile("(run\\.[\\w-]+\\.|(?<![0-9a-f])[0-9a-f]{6}(?=[0-9a-f]{58}))([0-9a-f]{32,})");

    private Secrets() {}

    /** A token looks like a SHA-256 digest, so six digits stay, by which a digest can still be told. */
    public static String hiddenIn(String text) {
        return TOKEN.matcher(text)
                .replaceAll(found -> found.group(1) + "*".repeat(found.group(2).length()));
    }
}
