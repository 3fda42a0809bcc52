package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class LateAddressIT {
    /** From the range for documentation, so this machine cannot listen there. */
    private static final String ADDRESS = "192.0.2.1:7400";

    /** The shipped unit does not restart a node that exits with 2. */
    @Test
    @ExpectedToFail(
            value = "an address that the machine lacks is taken for a mistake",
            withExceptions = AssertionError.class)
    void aNodeWhoseOwnAddressHasYetToComeIsStartedAgain(@TempDir Path scratch) throws Exception {
        Shell shell = new Shell(scratch);
        Path data = scratch.resolve("data");
        shell.run("init --cluster-id late --address " + ADDRESS + " --members " + ADDRESS + " --data", data)
                .succeeds();

        Shell.Result result = shell.run("node --insecure --listen " + ADDRESS + " --data", data);

        assertThat(result.status()).as(result.err()).isOne();
    }
}
