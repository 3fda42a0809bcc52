package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.simulation.cluster.Setup;
import org.junit.jupiter.api.Test;

/** One run sends long values through the primary A, one after another, beside thousands of small calls a second. */
class BulkFloodStoriesTest extends Story {
    private static final int MANY = 20;

    private final Namespace flood = run("flood");
    private final Namespace night = run("night");
    private int clients;
    private final Muster flooder = clientOf(flood);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @Test
    void itMakesWayForAnotherRunsSmallCallsAfterAFewMegabytes() {
        long alone = timeOfLongValues(MANY) / MANY;
        keepCallingIn(night);
        assertThat(timeOfLongValues(3) / 3).isLessThan(2 * alone);
        assertThat(timeOfLongValues(MANY) / MANY).isGreaterThan(2 * alone);
    }

    @Test
    void butNotForItsOwn() {
        long alone = timeOfLongValues(MANY);
        keepCallingIn(flood);
        assertThat(timeOfLongValues(MANY)).isLessThan(2 * alone);
    }

    @Test
    void norForARunThatSendsLongValuesToo() {
        valueOf(clientOf(night).map("own").setAsync("key", new byte[1 << 20]));
        long alone = timeOfLongValues(MANY);
        keepCallingIn(night);
        assertThat(timeOfLongValues(MANY)).isLessThan(2 * alone);
    }

    private long timeOfLongValues(int count) {
        long began = world.now();
        for (int i = 0; i < count; i++) {
            valueOf(flooder.map("long").setAsync("key", new byte[1 << 20]));
        }
        return world.now() - began;
    }

    /** With more calls under way, a client would count as a flood itself. */
    private void keepCallingIn(Namespace run) {
        for (int i = 0; i < 3; i++) {
            Muster client = clientOf(run);
            for (int call = 0; call < 25; call++) {
                callForEver(client);
            }
        }
        world.runFor(400 * MILLISECOND);
    }

    private static void callForEver(Muster client) {
        var _ = client.counter("trees").incrementAndGetAsync().thenRun(() -> callForEver(client));
    }

    private Namespace run(String name) {
        return valueOf(clientOnlyOf(a).muster().namespaces().createAsync(name));
    }

    private Muster clientOf(Namespace run) {
        var builder = cluster.builder().namespace(run).addresses(a.address()).pinned();
        return cluster.connect("worker-" + clients++, builder, null).muster();
    }
}
