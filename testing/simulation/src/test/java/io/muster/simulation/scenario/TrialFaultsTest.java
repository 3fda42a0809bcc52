package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Versions;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A busy cluster is killed and upgraded, while nodes crash, lose power and have their disks fail. -Dseeds=N runs more. */
class TrialFaultsTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostAndTheUpgradeEndsOnceTheFaultsDo(long seed) {
        new Run(seed).play();
    }

    private static final class Run extends TrialStory {
        private static final int COUNTERS = 8;

        private final Dice dice = world.newDice();

        Run(long seed) {
            super(seed);
        }

        @Override
        Setup setup() {
            return new Setup(world.newDice().oneOf(3, 3, 4, 6))
                    .groups(4, 3)
                    .logBytes(LOG_BYTES)
                    .beginAtVersion(Versions.VERSION_6);
        }

        void play() {
            if (dice.nextBoolean()) {
                until(cluster.operator().join(), Moment.STARTED); // So that groups are moving and splitting.
            }
            work();
            upgradeAll();
            strike();
            if (dice.nextBoolean()) {
                goBackIfNoneHasCommitted();
            }
            cluster.members().forEach(this::restart);
            untilCommitted();
            for (int i = 0; i < COUNTERS; i++) {
                assertThat(call(ModelRequest.of("counter", "c" + i, "get")).isOk())
                        .isTrue();
            }
            everyPromiseWasKept();
        }

        private void work() {
            SimulatedClient client = cluster.connect("worker", null);
            for (int left = dice.between(20, 150); left > 0; left--) {
                client.call(anAdd());
                world.runFor(dice.nextLong(20 * MILLISECOND));
            }
        }

        private ModelRequest anAdd() {
            return ModelRequest.of("counter", "c" + dice.nextInt(COUNTERS), "add", 1);
        }

        private void strike() {
            for (int left = dice.between(1, 8); left > 0; left--) {
                send(anAdd());
                // Half of the faults wait for the verdict, which spreads in an instant.
                boolean waits = dice.nextBoolean();
                world.runUntil(() -> waits && problemOn(a).isEmpty(), dice.nextLong(3 * SECOND));
                Machine victim = dice.pick(cluster.members());
                switch (dice.nextInt(4)) {
                    case 0 -> victim.crash();
                    case 1 -> victim.cutPower();
                    case 2 -> cluster.members().forEach(Machine::cutPower);
                    default -> victim.drive().disk().haltAfter(dice.nextInt(40));
                }
                world.runFor(dice.spread(MILLISECOND, SECOND));
                cluster.members().forEach(Machine::start);
            }
        }

        private void goBackIfNoneHasCommitted() {
            cluster.members().forEach(Machine::cutPower);
            if (cluster.members().stream().allMatch(TrialStory::isEarlierReleases)) {
                goBack(cluster.members());
                untilHealthy();
                work();
                upgradeAll();
                strike();
            }
        }
    }
}
