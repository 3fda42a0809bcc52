package io.muster.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;

/** A command's arguments and output are UTF-8 whatever the caller's locale, for which the launcher replaces that. */
public final class StandardText {
    /** The launcher's note of the {@code LC_ALL} that it replaced. */
    private static final String CALLERS_LOCALE = "muster.callersLocale";

    /** What the JVM makes of bytes that it cannot decode, so that different arguments would be equal. */
    private static final char UNDECODED = '\uFFFD';

    private StandardText() {}

    public static void writeUtf8() {
        System.setOut(new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8));
        System.setErr(new MaskedStream(new FileOutputStream(FileDescriptor.err)));
    }

    public static boolean isGarbled(String argument) {
        return argument.indexOf(UNDECODED) >= 0;
    }

    /** For a user's own program. */
    public static void restoreLocale(ProcessBuilder program) {
        String callers = System.getProperty(CALLERS_LOCALE);
        if (callers != null) {
            program.environment().compute("LC_ALL", (_, _) -> callers.isEmpty() ? null : callers);
        }
    }
}
