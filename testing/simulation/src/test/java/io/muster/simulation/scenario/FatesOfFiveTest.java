package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelResult;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A, B and C confirm a call that D and E miss, and each of the five then meets a fate. With at most two wrong folders, nobody
 * may answer as if the call had not been made. Run with -Dfates=all for the pairs that cannot outvote the call too.
 */
class FatesOfFiveTest extends Story {
    enum Fate {
        STAYS_UP,
        RESTARTS,
        REBOOTS,
        BOOTS_LATE,
        IS_CUT_OFF,
        EMPTY_FOLDER,
        OLD_FILES,
        OLD_SNAPSHOT,
        /** An old snapshot boots on another machine, while the node goes on among those that are cut off. */
        CLONED;

        boolean isWrong() {
            return compareTo(EMPTY_FOLDER) >= 0;
        }

        boolean endsCutOff() {
            return this == IS_CUT_OFF || this == CLONED;
        }
    }

    private static final int HOLDERS = 3;

    private final List<Machine> five = cluster.members();

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5).keepFiveReplicas();
    }

    /** B and C are alike, and so are D and E. */
    static Stream<List<Fate>> fates() {
        boolean all = "all".equals(System.getProperty("fates"));
        return Stream.of(Fate.values())
                .flatMap(ofA -> pairs().flatMap(
                                holders -> pairs().map(laggards -> Stream.of(List.of(ofA), holders, laggards)
                                        .flatMap(List::stream)
                                        .toList())))
                .filter(fates -> wrongAmong(fates) <= 2)
                .filter(fates -> all || (wrongAmong(fates.subList(1, HOLDERS)) == 2 && fates.get(3) == fates.get(4)));
    }

    private static Stream<List<Fate>> pairs() {
        return Stream.of(Fate.values())
                .flatMap(one -> Stream.of(Fate.values())
                        .filter(other -> other.compareTo(one) >= 0)
                        .map(other -> List.of(one, other)));
    }

    private static long wrongAmong(List<Fate> fates) {
        return fates.stream().filter(Fate::isWrong).count();
    }

    @ParameterizedTest
    @MethodSource("fates")
    void theCallIsNeverLost(List<Fate> fates) {
        add(1);
        Cut lagging = network.drop(around(five.get(3), five.get(4)));
        List<MemoryDisk.Copy> old =
                five.stream().map(machine -> machine.drive().disk().copy()).toList();
        assertReturns(clientOnlyOf(a).call(ADD), 2);

        Cut apart = network.drop(around(IntStream.range(0, five.size())
                .filter(node -> fates.get(node).endsCutOff())
                .mapToObj(five::get)
                .toArray(Machine[]::new)));
        List<Machine> machines = new ArrayList<>(five);
        IntStream.range(0, five.size())
                .forEach(node -> machines.addAll(meet(fates.get(node), five.get(node), old.get(node))));
        lagging.heal();
        List<Answer> reads = machines.stream()
                .map(machine -> clientOnlyOf(machine).call(GET))
                .toList();
        world.runFor(5 * SECOND);
        assertThat(reads)
                .filteredOn(Answer::isGiven)
                .allMatch(read -> read.result().equals(ModelResult.ok(2)));

        apart.heal();
        five.forEach(Machine::start);
        world.runFor(3 * SECOND);
        IntStream.range(0, five.size())
                .filter(node -> !fates.get(node).isWrong())
                .forEach(node -> cluster.operator().trustDisk(five.get(node)));
        assertReturns(send(GET), 2);
    }

    /** Returns the machines that this adds. */
    private List<Machine> meet(Fate fate, Machine machine, MemoryDisk.Copy old) {
        MemoryDisk disk = machine.drive().disk();
        switch (fate) {
            case STAYS_UP, IS_CUT_OFF -> {}
            case RESTARTS -> restart(machine);
            case REBOOTS -> reboot(machine, () -> {});
            case BOOTS_LATE -> machine.cutPower();
            case EMPTY_FOLDER -> reboot(machine, disk::wipe);
            case OLD_FILES -> reboot(machine, () -> disk.restore(old));
            case OLD_SNAPSHOT -> reboot(machine, () -> disk.restoreSnapshot(old));
            case CLONED -> {
                Machine clone = cluster.copyToNewMachine(machine);
                clone.drive().disk().restoreSnapshot(old);
                clone.start();
                return List.of(clone);
            }
        }
        return List.of();
    }

    private static void reboot(Machine machine, Runnable meanwhile) {
        machine.cutPower();
        meanwhile.run();
        machine.start();
    }
}
