package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.kernel.Dice;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A folder that was left behind starts while one peer misses the true one, and a node reboots. No operator helps. */
class RandomLeftBehindTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("runs", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theTrueFolderGoesOnAndTheOtherStops(long seed) {
        new Slip(seed).play();
    }

    private static final class Slip extends Story {
        Slip(long seed) {
            super(seed);
        }

        void play() {
            Dice dice = world.newDice();
            b.abandon();
            Machine moved = cluster.copyToNewMachine(b);
            moved.start();
            untilHealthy();
            add(5);

            Cut link = network.drop(between(moved, c));
            b.comeOutOfRetirement();
            world.after(dice.nextLong(1500 * MILLISECOND, 4 * SECOND), link::heal);
            world.runFor(dice.nextLong(5 * SECOND));
            Machine rebooted = dice.pick(List.of(a, c));
            rebooted.cutPower();
            world.runFor(dice.nextLong(SECOND));
            rebooted.start();

            within(
                    MINUTE,
                    () -> cluster.members().size() == 3 && cluster.health().isHealthy());
            assertReturns(send(GET), 5);
            assertThat(moved.isMember()).isTrue();
            everyPromiseWasKept();
        }
    }
}
