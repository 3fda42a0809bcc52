package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.protocol.Frames;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A round of bulk, whose totals leave key by key. In its third round, each home's last worker announces its keys and
 * freezes.
 */
class AgendaStoriesTest extends RoundStory {
    /** Each worker's key in the first map. Workers are dealt to the three homes in turn. */
    private static final List<String> KEYS = List.of(
            "rare", "rare", "rare", "lonely", "alone", "single", "busy", "busy", "busy", "busy", "busy", "busy");

    private static final int FIRST_FROZEN = 9;
    private static final double[] ONES =
            DoubleStream.generate(() -> 1).limit(Frames.BULK_BYTES / 16).toArray();

    private final List<SimulatedClient> workers = new ArrayList<>();
    private final List<CompletableFuture<?>> rounds = new ArrayList<>();

    @BeforeEach
    void beginAThirdRound() {
        for (int worker = 0; worker < KEYS.size(); worker++) {
            workers.add(clientNamed("worker-" + worker, cluster.machineOf(worker % 3)));
        }
        for (int round = 0; round < 2; round++) {
            world.runFor(5000 * MILLISECOND); // After a long round, a cohort is waited for longest.
            begin(0, KEYS.size());
            rounds.forEach(this::valueOf);
        }
        rounds.clear();
        begin(FIRST_FROZEN, KEYS.size());
        frozen().forEach(worker -> worker.process().pause());
        world.runFor(5 * MILLISECOND);
        begin(0, FIRST_FROZEN);
    }

    @Test
    void aKeyThatEveryHomeHasFinishedIsLoggedOnceWhileTheRoundGoesOn() {
        long added = counted(PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY);
        world.runFor(60 * MILLISECOND);

        assertThat(counted(PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY)).isEqualTo(added + 2);
        assertThat(Stream.of("rare", "lonely", "busy").map(this::roundsIn)).containsExactly(3.0, 2.0, 2.0);
        assertThatTheRoundEnds();
    }

    @Test
    void aTotalThatWaitsForOtherHomesGoesOnceItsCohortIsGivenUpOn() {
        world.runFor(500 * MILLISECOND);

        assertThat(roundsIn("lonely")).isEqualTo(3);
        assertThatTheRoundEnds();
    }

    @Test
    void aTotalThatWaitsForOtherHomesGoesOnceAMemberDies() {
        int lonely = KEYS.indexOf("lonely");
        world.runFor(30 * MILLISECOND);
        workers.get(lonely).kill();
        rounds.remove(KEYS.size() - FIRST_FROZEN + lonely);
        world.runFor(100 * MILLISECOND);
        assertThat(roundsIn("lonely")).isEqualTo(3);

        workers.set(lonely, clientNamed("worker-" + lonely, cluster.machineOf(1)));
        for (int round = 0; round < 2; round++) {
            valueOf(roundOf(lonely));
        }
        begin(lonely, lonely + 1);
        assertThatTheRoundEnds();
    }

    static Stream<Arguments> nodesAndTimes() {
        return IntStream.range(0, 3)
                .boxed()
                .flatMap(node -> IntStream.of(1, 2, 3, 5, 40).mapToObj(millis -> Arguments.of(node, millis)));
    }

    @ParameterizedTest
    @MethodSource("nodesAndTimes")
    void aNodeDiesWhileTotalsGoAhead(int node, int millis) {
        Machine victim = cluster.machineOf(node);
        world.runFor(millis * MILLISECOND);
        victim.cutPower();
        world.runFor(100 * MILLISECOND);

        assertThatTheRoundEnds();
    }

    private void assertThatTheRoundEnds() {
        frozen().forEach(worker -> worker.process().resume());
        rounds.forEach(this::valueOf);
        assertThat(KEYS.stream().distinct().map(this::roundsIn)).containsOnly(3.0);
        assertThat(sumOf(SECOND_MAP, "all")).isEqualTo(3 * KEYS.size());
    }

    private List<SimulatedClient> frozen() {
        return workers.subList(FIRST_FROZEN, KEYS.size());
    }

    private void begin(int from, int to) {
        IntStream.range(from, to).mapToObj(this::roundOf).forEach(rounds::add);
    }

    private CompletableFuture<?> roundOf(int worker) {
        return workers.get(worker).muster().chainAsync(next -> {
            next.sideBySide(() -> {
                next.map(FIRST_MAP).mergeAsync(KEYS.get(worker), ONES);
                next.map(SECOND_MAP).mergeAsync("all", ONES);
            });
            return next.barrier(BARRIER, KEYS.size()).awaitAsync();
        });
    }

    private double roundsIn(String key) {
        return sumOf(FIRST_MAP, key) / KEYS.stream().filter(key::equals).count();
    }

    private double sumOf(String map, String key) {
        double[] sums =
                valueOf(cluster.connect("reader", null).muster().map(map).getDoublesAsync(key));
        assertThat(DoubleStream.of(sums).distinct()).hasSize(1);
        return sums[0];
    }
}
