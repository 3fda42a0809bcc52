package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Counts what a round costs, so that none of it grows unnoticed. Its time is simulated, and so is a count of hops. */
class RoundCostTest extends RoundStory {
    private static final long HOP = 4 * MILLISECOND;
    private static final int ROUNDS = 4;

    private final List<Muster> workers = new ArrayList<>();

    private record Cost(long entries, long logBytes, long answersToLists, long nanos) {
        Cost perRoundSince(Cost before) {
            return new Cost(
                    (entries - before.entries) / ROUNDS,
                    (logBytes - before.logBytes) / ROUNDS,
                    (answersToLists - before.answersToLists) / ROUNDS,
                    (nanos - before.nanos) / ROUNDS);
        }
    }

    @Override
    Setup setup() {
        return super.setup().networkLatency(HOP).logBytes(64 << 20);
    }

    @Test
    void moreWorkersAddFewLogBytesAndNoHops() {
        Cost few = costOfRound(60);
        Cost many = costOfRound(360);
        assertThat((many.logBytes - few.logBytes) / 300)
                .as("log bytes for each worker")
                .isBetween(1L, 70L);
        assertThat(many.entries).as("log entries").isBetween(1L, 17L);
        assertThat(many.answersToLists)
                .as("answers to the 1,080 arrivals, claims and reads")
                .isBetween(1L, 20L);
        // A hop takes from a half to one and a half times its mean, and each stage waits for its slowest.
        assertThat(many.nanos / HOP).as("mean hops").isLessThan(19);
    }

    private Cost costOfRound(int parties) {
        while (workers.size() < parties) {
            workers.add(clientNamed("worker-" + workers.size(), cluster.machineOf(workers.size() % 3))
                    .muster());
        }
        makeRounds(2);
        Cost before = costSoFar();
        makeRounds(ROUNDS);
        return costSoFar().perRoundSince(before);
    }

    private void makeRounds(int count) {
        for (int made = 0; made < count; made++) {
            workers.stream()
                    .map(worker -> round(worker, workers.size(), histogramOf(workers.indexOf(worker))))
                    .toList()
                    .forEach(round -> assertThat(world.runUntil(round::isDone, 1000 * HOP)
                                    && round.resultNow().total() > 0)
                            .isTrue());
        }
    }

    /** On one node, which has a replica of every group. */
    private Cost costSoFar() {
        return new Cost(
                timesReached(Moment.ENTRY_LOGGED) / 3,
                Objects.requireNonNull(a.running()).status().logBytesWritten(),
                world.tally().of("answer to a list"),
                world.now());
    }
}
