package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class OversizedRestoreIT extends LocalClusterFixture {
    private static final int MEBIBYTES = 200;

    /** Whatever it loads takes the room of other runs, whose calls get FULL until it is dropped. */
    @Test
    @ExpectedToFail(value = "nothing forecasts a namespace's room", withExceptions = AssertionError.class)
    void aNamespaceThatCannotFitIsRefusedBeforeItIsLoaded() throws Exception {
        Path backup = scratch.resolve("large.backup");
        LocalCluster roomy = start(1, new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xmx1g"));
        shell.run("namespace create night").succeeds();
        try (Muster night = roomy.client().namespace("night").connect()) {
            byte[] noise = new byte[1 << 20];
            for (int value = 0; value < MEBIBYTES; value++) {
                new SplittableRandom(value).nextBytes(noise);
                night.value("rows-" + value).set(noise);
            }
        }
        shell.run("backup", backup).succeeds();
        roomy.delete();
        LocalCluster small = start(1, new Shell(scratch).with("MUSTER_JAVA_OPTS", "-Xmx256m"));

        assertThat(shell.run("restore --namespace night", backup).status()).isOne();

        assertThat(small.view().statuses().values())
                .singleElement()
                .satisfies(node -> assertThat(node.logBytesWritten()).isLessThan(8 << 20));
    }
}
