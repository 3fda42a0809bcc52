package io.muster.cli.common;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Durations as people type them. Every option of type {@link Duration} is read this way. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("(\\d{1,7}(?:\\.\\d+)?)(ms|s|m|h|d|)");

    private Durations() {}

    /** A bare number is seconds. */
    public static Duration parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 250ms, 5s, 10m, 6h or 2d");
        }
        Duration unit = switch (parts.group(2)) {
            case "ms" -> Duration.ofMillis(1);
            case "m" -> Duration.ofMinutes(1);
            case "h" -> Duration.ofHours(1);
            case "d" -> Duration.ofDays(1);
            default -> Duration.ofSeconds(1);
        };
        return Duration.ofMillis(Math.round(Double.parseDouble(parts.group(1)) * unit.toMillis()));
    }

    /** In its two largest units, rounded down. */
    public static String format(Duration time) {
        if (time.toHours() > 0) {
            return time.toDays() > 0
                    ? time.toDays() + "d " + time.toHoursPart() + "h"
                    : time.toHours() + "h " + time.toMinutesPart() + "m";
        }
        return (time.toMinutes() > 0 ? time.toMinutes() + "m " : "") + time.toSecondsPart() + "s";
    }
}
