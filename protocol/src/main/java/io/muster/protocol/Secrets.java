package io.muster.protocol;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;

/** The one mask that keeps tokens out of errors, logs and records, which often quote what they were given. */
public final class Secrets {
    /** Any part of a run token's signature that is long enough to matter, or most of any other token. */
    private static final Pattern TOKEN =
            Pattern.compile("(run\\.[\\w-]+\\.|(?<![0-9a-f])[0-9a-f]{6}(?=[0-9a-f]{58}))([0-9a-f]{32,})");

    private static final Pattern HIDDEN_BY_FORM = Pattern.compile("(run\\.[\\w-]+\\.)?[0-9a-f]{64}");

    /** No node takes a shorter token, and a short word would be found everywhere. */
    private static final int SHORTEST_TOKEN = 16;

    /** The tokens of other forms that this process has held. The longest come first, since one may hold another. */
    private static final Set<String> KNOWN = new ConcurrentSkipListSet<>(
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));

    private Secrets() {}

    /** Has the token hidden from now on, whatever its form, and returns it. */
    public static String remember(String token) {
        if (token.length() >= SHORTEST_TOKEN && !HIDDEN_BY_FORM.matcher(token).matches()) {
            KNOWN.add(token);
        }
        return token;
    }

    /** A token looks like a SHA-256 digest, so six digits stay, by which a digest can still be told. */
    public static String hiddenIn(String text) {
        String rest = text;
        for (String token : KNOWN) {
            rest = rest.replace(token, "*".repeat(token.length()));
        }
        return TOKEN.matcher(rest)
                .replaceAll(found -> found.group(1) + "*".repeat(found.group(2).length()));
    }
}
