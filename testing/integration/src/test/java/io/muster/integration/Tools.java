package io.muster.integration;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/** Programs that some tests need, and that a machine with only Maven and a JDK lacks. */
final class Tools {
    private Tools() {}

    /** Skips the rest of the test unless the command succeeds. Under CI nothing is skipped, so the test fails. */
    static void require(String... command) throws InterruptedException {
        assumeTrue(
                System.getenv("CI") != null || succeeds(command),
                "`" + String.join(" ", command) + "` fails here; .ci/run installs what it needs");
    }

    static boolean succeeds(String... command) throws InterruptedException {
        try {
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
            return process.waitFor() == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
