package io.muster.cli.common;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Numbers of bytes as people type and read them. */
public final class Sizes implements ITypeConverter<Long> {
    private static final String PREFIXES = "KMGT";
    private static final Pattern FORM =
            Pattern.compile("(\\d{1,18}(?:\\.\\d+)?) ?(?:([KMGT])(|iB|B)|B?)", Pattern.CASE_INSENSITIVE);

    /** MB is a million bytes. MiB is 2^20, and so is a bare M, as in the JVM's flags. */
    @Override
    public Long convert(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new TypeConversionException("'" + text + "' is not a size such as 500MiB or 2GB");
        }
        BigDecimal bytes = new BigDecimal(parts.group(1));
        if (parts.group(2) != null) {
            int power = 1 + PREFIXES.indexOf(parts.group(2).toUpperCase(Locale.ROOT));
            bytes = bytes.multiply(BigDecimal.valueOf(parts.group(3).equalsIgnoreCase("B") ? 1000 : 1024)
                    .pow(power));
        }
        return bytes.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
    }

    public static String format(long bytes) {
        int power = Math.min((63 - Long.numberOfLeadingZeros(Math.max(1, bytes))) / 10, PREFIXES.length());
        return power == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %ciB", bytes / Math.pow(1024, power), PREFIXES.charAt(power - 1));
    }
}
