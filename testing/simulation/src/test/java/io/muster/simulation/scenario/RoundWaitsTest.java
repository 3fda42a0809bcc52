package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.JunctionSettings;
import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import io.muster.state.core.Slots;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The longest round, in simulated time, of a worker on each of 16 nodes while one node or link fails. */
class RoundWaitsTest {
    private static final int NODES = 16;
    private static final int MAPS = 32;
    private static final Vector HISTOGRAM =
            Vector.of(new SplittableRandom(1).longs(4096, -1L << 50, 1L << 50).toArray());

    @Nested
    class OnDirectLinks extends Rounds {
        @Override
        Setup setup() {
            return new Setup(NODES);
        }
    }

    @Nested
    class ThroughJunctions extends Rounds {
        @Override
        Setup setup() {
            return new Setup(NODES).junctions(new JunctionSettings(2, 2, 0));
        }
    }

    abstract static class Rounds extends Story {
        private final SplittableRandom random = new SplittableRandom(1);
        private final Machine victim = cluster.machineOf(cluster.health()
                .primaryOf(
                        cluster.newestMap().groupOwning(Slots.ofName("map-0")).id()));
        private long openedAt;
        private long longestRound;

        @BeforeEach
        void startWorkers() {
            world.runFor(6 * SECOND); // A primary that has been punctual for this long is given up sooner.
            openedAt = world.now();
            cluster.machines().forEach(home -> work(clientOf(home), 0));
            world.runFor(300 * MILLISECOND);
        }

        @Test
        void powerLoss() {
            victim.cutPower();
            assertNoRoundTakes(700);
        }

        @Test
        void aNodeThatOnlyItsClientsCanReach() {
            network.drop(around(victim));
            assertNoRoundTakes(700);
        }

        @Test
        void oneStalledConnection() {
            Machine neighbour = cluster.machineOf(victim.id() ^ 1);
            network.hold(between(victim, neighbour).and(packet -> packet.lane() == Lane.DATA));
            assertNoRoundTakes(700);
        }

        /** Machines come back one by one, so routers begin with guesses, and primaries are handed back under load. */
        @ParameterizedTest
        @ValueSource(ints = {0, 40, 300})
        void theRoundsAfterAPowerCutOfAll(int millisApart) {
            cluster.machines().forEach(Machine::cutPower);
            world.runFor(2 * SECOND);
            for (Machine machine : cluster.machines()) {
                machine.start();
                world.runFor(millisApart * MILLISECOND);
            }
            long restartedAt = world.now();
            within(30 * SECOND, () -> openedAt > restartedAt);
            longestRound = 0;
            world.runFor(5 * SECOND);
            assertNoRoundTakes(700);
        }

        private void work(SimulatedClient worker, int round) {
            List<ModelRequest> steps = List.of(
                    ADD,
                    ModelRequest.of("map", "map-" + random.nextInt(MAPS), "merge", "r" + round, HISTOGRAM),
                    ModelRequest.of("map", "map-" + random.nextInt(MAPS), "merge", "r" + round, HISTOGRAM),
                    ModelRequest.of("barrier", "step", "await", NODES),
                    ModelRequest.of("map", "map-0", "get", "r" + round));
            step(worker, steps, () -> {
                longestRound = Math.max(longestRound, world.now() - openedAt);
                openedAt = world.now();
                worker.process().after(100 * MILLISECOND, () -> work(worker, round + 1));
            });
        }

        private void step(SimulatedClient worker, List<ModelRequest> left, Runnable then) {
            if (left.isEmpty()) {
                then.run();
            } else {
                worker.call(left.getFirst()).then(result -> {
                    assertThat(result.isOk()).as("%s", result).isTrue();
                    step(worker, left.subList(1, left.size()), then);
                });
            }
        }

        /** Beside the 100 ms for which the workers compute. */
        private void assertNoRoundTakes(long millis) {
            world.runFor(3 * SECOND);
            assertThat(Math.max(longestRound, world.now() - openedAt) / MILLISECOND - 100)
                    .isLessThan(millis);
        }
    }
}
