package io.muster.server.text;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers of bytes as people type and read them. */
public final class SizeText {
    private static final String PREFIXES = "KMGT";
    private static final Pattern FORM =
            Pattern.compile("(\\d{1,18}(?:\\.\\d+)?) ?(?:([KMGT])(|iB|B)|B?)", Pattern.CASE_INSENSITIVE);

    private SizeText() {}

    /** MB is a million bytes. MiB is 2^20, and so is a bare M, as in the JVM's flags. */
    public static OptionalLong parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return OptionalLong.empty();
        }
        BigDecimal bytes = new BigDecimal(parts.group(1));
        if (parts.group(2) != null) {
            int power = 1 + PREFIXES.indexOf(parts.group(2).toUpperCase(Locale.ROOT));
            bytes = bytes.multiply(BigDecimal.valueOf(parts.group(3).equalsIgnoreCase("B") ? 1000 : 1024)
                    .pow(power));
        }
        return OptionalLong.of(bytes.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue());
    }

    public static String format(long bytes) {
        int power = Math.min((63 - Long.numberOfLeadingZeros(Math.max(1, bytes))) / 10, PREFIXES.length());
        return power == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %ciB", bytes / Math.pow(1024, power), PREFIXES.charAt(power - 1));
    }
}
