package io.muster.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.Secrets;
import java.io.OutputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** Standard error, and so a node's log. Every line that is logged, and each of a stack trace, passes {@link #print(String)}. */
final class MaskedStream extends PrintStream {
    MaskedStream(OutputStream out) {
        super(out, true, UTF_8);
    }

    @Override
    public void print(@Nullable String text) {
        super.print(Secrets.hiddenIn(String.valueOf(text)));
    }

    /** One write for each line, so that those of several processes do not mix. */
    @Override
    public void println(@Nullable String line) {
        print(line + System.lineSeparator());
    }

    @Override
    public void println(@Nullable Object line) {
        println(String.valueOf(line));
    }
}
