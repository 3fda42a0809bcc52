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
    void ifANodeTookTheFirstRound() {
        Muster worker = clientOnlyOf(a).muster();
        assertRoundsEnd(worker, 4, 18 * MIB);
    }

    @Test
    void butOtherDataInTheirPlaceStillKeepsALongCallOut() {
        Muster worker = clientOnlyOf(a).muster();
        assertRoundsEnd(worker, 2, 18 * MIB);
        valueOf(worker.callAsync("allreduce", "gradient", "delete"));
        fill(worker, 48);

        assertThat(contribute(worker, 0, 0, vectorOf(18 * MIB))).asString().contains("short of room");
    }

    @Test
    @ExpectedToFail(
            value = "the two totals that are always kept bring the node to its limit",
            withExceptions = AssertionError.class)
    void evenOnANearlyFullNode() {
        Muster worker = clientOnlyOf(a).muster();
        fill(worker, 72);
        assertRoundsEnd(worker, 4, 15 * MIB);
    }

    private void fill(Muster worker, int mebibytes) {
        for (int key = 0; key < mebibytes / 4; key++) {
            valueOf(worker.callAsync("map", "filler", "set", "k" + key, new byte[4 * MIB]));
        }
        world.runFor(500 * MILLISECOND);
    }

    private static long[] vectorOf(int bytes) {
        return new Random(1).longs(bytes / Long.BYTES, 1L << 40, 1L << 50).toArray();
    }

    /** Returns the refusal, or null. */
    private Object contribute(Muster worker, int party, int round, long[] vector) {
        var call = worker.callAsync("allreduce", "gradient", "contribute", 2, party, round, "sum", vector);
        return valueOf(call.exceptionally(refusal -> refusal));
    }

    private void assertRoundsEnd(Muster worker, int rounds, int bytes) {
        long[] vector = vectorOf(bytes);
        for (int round = 0; round < rounds; round++) {
            for (int party = 0; party < 2; party++) {
                assertThat(contribute(worker, party, round, vector))
                        .as("round %d", round)
                        .isNull();
            }
            world.runFor(50 * MILLISECOND);
        }
    }
}
