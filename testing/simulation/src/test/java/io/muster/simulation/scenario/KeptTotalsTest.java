package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.simulation.cluster.Setup;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The totals that an allreduce keeps leave room for its next round. */
class KeptTotalsTest extends Story {
    private static final int MIB = 1 << 20;

    @Override
    Setup setup() {
        return new Setup(1).groups(1, 1).stateBytes(130 * MIB);
    }

    @Test
    void withinAQuota() {
        Muster admin = clientOnlyOf(a).muster();
        Namespace run = valueOf(admin.namespaces().createAsync("night"));
        valueOf(admin.namespaces().setQuotaAsync(run, 2 * MIB));

        assertRoundsEnd(
                cluster.connect("worker", cluster.builder().namespace(run), null)
                        .muster(),
                60,
                MIB / 16);
    }

    @Test
    @ExpectedToFail(
            value = "a long call needs 5.3 times its size beside the two totals that are always kept",
            withExceptions = AssertionError.class)
    void ifANodeTookTheFirstRound() {
        Muster worker = clientOnlyOf(a).muster();
        assertRoundsEnd(worker, 4, 18 * MIB);
    }

    private void assertRoundsEnd(Muster worker, int rounds, int bytes) {
        long[] vector =
                new Random(1).longs(bytes / Long.BYTES, 1L << 40, 1L << 50).toArray();
        for (int round = 0; round < rounds; round++) {
            for (int party = 0; party < 2; party++) {
                var call = worker.callAsync("allreduce", "gradient", "contribute", 2, party, round, "sum", vector);
                assertThat(valueOf(call.exceptionally(refusal -> refusal)))
                        .as("round %d", round)
                        .isNull();
            }
            world.runFor(50 * MILLISECOND);
        }
    }
}
