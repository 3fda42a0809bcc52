package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.kernel.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** C and a copy of it each begin with one partner. Under any faults, answers stay right, and the status shows a way out. */
class RandomStartedTwiceTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("runs", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostAndTheClusterMends(long seed) {
        new Slip(seed).play();
    }

    private static final class Slip extends Story {
        private final Dice dice = world.newDice();
        private final List<Cut> cuts = new ArrayList<>();

        Slip(long seed) {
            super(seed);
        }

        void play() {
            add(1);
            if (dice.chance(0.5)) {
                world.after(dice.nextLong(8 * SECOND), c.pause());
            } else {
                c.crash();
            }
            Machine copy = cluster.copyToNewMachine(c);
            List<Machine> all = List.of(a, b, c, copy);
            List.of(between(a, copy), between(b, c), between(c, copy)).forEach(link -> cuts.add(network.drop(link)));
            all.forEach(Machine::start);
            for (int step = 0; step < 8; step++) {
                clientOf(dice.pick(all)).call(ADD);
                world.runFor(dice.nextLong(3 * SECOND));
                clientOf(dice.pick(all)).call(GET);
                strike(dice.pick(all), dice.pick(all));
            }
            if (c.isMember()) {
                copy.abandon();
            }
            b.cutPower();
            cuts.forEach(Cut::heal);
            all.forEach(Machine::start);

            for (int look = 0; look < 3; look++) {
                world.runFor(5 * SECOND);
                List.of(a, b).forEach(cluster.operator()::trustDisk); // It is refused unless the status advises it.
            }
            untilHealthy();
            call(GET);
            everyPromiseWasKept();
        }

        private void strike(Machine machine, Machine other) {
            switch ((int) dice.nextLong(6)) {
                case 0 -> cuts.add(network.drop(between(machine, other)));
                case 1 -> dice.pick(cuts).heal();
                case 2 -> {
                    machine.cutPower();
                    machine.start();
                }
                default -> restart(machine);
            }
        }
    }
}
