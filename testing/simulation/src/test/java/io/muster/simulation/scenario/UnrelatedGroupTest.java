package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Setup;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two nodes of six are down, and with them some groups. Workers call a counter whose own group serves. */
class UnrelatedGroupTest extends Story {
    private static final int WORKERS = 32;
    private static final int COUNTERS = 24;

    private String sound = "";

    @Override
    Setup setup() {
        return new Setup(6).groups(6, 3);
    }

    @BeforeEach
    void loseSomeGroups() {
        for (int i = 0; i < COUNTERS; i++) {
            valueOf(cluster.connectAs("worker of c" + i, null)
                    .muster()
                    .counter("c" + i)
                    .getAsync());
        }
        cluster.members().stream()
                .filter(machine -> machine.replica(GROUP).isPresent())
                .limit(2)
                .toList()
                .forEach(machine -> machine.crash());

        Muster unnamed = cluster.connect("client", null).muster();
        var probes = IntStream.range(0, COUNTERS)
                .mapToObj(i -> unnamed.counter("c" + i).incrementAndGetAsync().thenApply(_ -> "c" + i))
                .toList();
        world.runFor(10 * SECOND);
        assertThat(probes).anyMatch(probe -> !probe.isDone());
        sound = probes.stream()
                .filter(CompletableFuture::isDone)
                .findFirst()
                .orElseThrow()
                .join();
    }

    @Test
    @ExpectedToFail("a step first claims its key in the group of its worker's name")
    void stepsAreAnswered() {
        var steps = IntStream.range(0, WORKERS)
                .mapToObj(i -> cluster.connectAs("worker-" + i, null).muster().step("first"))
                .map(step -> step.counter(sound).incrementAndGetAsync())
                .toList();
        world.runFor(10 * SECOND);

        assertThat(steps).allSatisfy(step -> assertThat(step).isCompleted());
    }

    @Test
    void aRerunMakesNoCallInPlaceOfOneWhoseRecordIsOutOfReach() {
        Muster unnamed = cluster.connect("reader", null).muster();
        long before = valueOf(unnamed.counter(sound).getAsync());
        for (int i = 0; i < COUNTERS; i++) {
            var _ = cluster.connectAs("worker of c" + i, null)
                    .muster()
                    .counter(sound)
                    .incrementAndGetAsync();
        }
        world.runFor(10 * SECOND);

        assertThat(valueOf(unnamed.counter(sound).getAsync())).isEqualTo(before);
    }

    @Test
    @ExpectedToFail("a takeover raises the turn in every group")
    void aRerunMakesNewCalls() {
        Muster rerun = cluster.connectAs("worker of " + sound, null).muster();
        var call = rerun.counter(sound)
                .getAsync()
                .thenCompose(_ -> rerun.counter(sound).incrementAndGetAsync());
        world.runFor(10 * SECOND);

        assertThat(call).isCompleted();
    }
}
