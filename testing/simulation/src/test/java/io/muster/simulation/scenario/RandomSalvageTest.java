package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.salvage.SalvageFailure;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.fault.Fault;
import io.muster.simulation.fault.Nemesis;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Salvages the disks of a cluster that grows under random faults, as they are at random instants. More with -Dseeds=N. */
class RandomSalvageTest {
    private static final int INSTANTS = 4;

    /** These can leave a folder short of what its node acknowledged, with no sign of it. */
    private static final List<Fault> SHORTEN_A_FOLDER =
            List.of(Fault.OLD_DISK, Fault.DEPOSED_PRIMARY, Fault.FLIPPED_BITS, Fault.RETURN_OF_A_DRAINED_NODE);

    private Cluster cluster;
    private Dice dice;

    /** Adds 1 to its own counter, a call at a time. */
    private final class Adder {
        final String counter;
        final SimulatedClient client = cluster.connect("adder", null);
        long sent;
        long acknowledged;

        Adder(int number) {
            counter = "c" + number;
            add();
        }

        private void add() {
            sent++;
            client.call(ModelRequest.of("counter", counter, "add", 1)).then(result -> {
                acknowledged = result.isOk() ? result.number() : acknowledged;
                client.process().after(dice.nextLong(60 * MILLISECOND), this::add);
            });
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsMadeUpAndNothingIsLostWithoutAWarning(long seed) {
        World world = new World(seed, null);
        dice = world.newDice();
        cluster = new Cluster(world, Setup.draw(dice));
        world.runFor(SECOND);
        List<Adder> adders = IntStream.range(0, 8).mapToObj(Adder::new).toList();
        world.runFor(SECOND);
        world.after(dice.nextLong(SECOND), cluster.operator()::join);
        new Nemesis(cluster);
        for (int i = 0; i < INSTANTS; i++) {
            world.runFor(dice.nextLong(2 * SECOND));
            List<Machine> all = cluster.machines();
            check(adders, all, !wereTwoDisksHarmed());
            check(adders, all.stream().filter(_ -> dice.chance(0.6)).toList(), false);
        }
    }

    /** Only then may an acknowledged call be in none of the folders. */
    private boolean wereTwoDisksHarmed() {
        return cluster.world().tally().of("two disks harmed at once") > 0;
    }

    /** The copy that was left out may be the one that its node last ran on. */
    private boolean omitsACopy(List<Machine> machines) {
        return machines.stream()
                .anyMatch(machine -> machine.id() >= 0 && !machines.containsAll(cluster.machinesOf(machine.id())));
    }

    private boolean hasHad(List<Fault> faults) {
        return faults.stream().anyMatch(fault -> cluster.world().tally().of(fault.description()) > 0);
    }

    /** With their marks, most of a group's folders vouch for it. Without, it takes all. */
    private void check(List<Adder> adders, List<Machine> machines, boolean areAll) {
        List<MemoryDisk.Copy> folders = new ArrayList<>();
        IdentityHashMap<MemoryDisk.Copy, byte[]> marks = new IdentityHashMap<>();
        for (Machine machine : machines) {
            folders.add(machine.drive().disk().copy());
            marks.put(folders.getLast(), machine.drive().disk().readMark());
        }
        check(adders, machines, areAll, () -> new Salvaged(folders));
        check(adders, machines, areAll, () -> new Salvaged(folders, marks));
    }

    private void check(List<Adder> adders, List<Machine> machines, boolean areAll, Supplier<Salvaged> salvage) {
        Salvaged salvaged;
        try {
            salvaged = salvage.get();
        } catch (SalvageFailure e) {
            assertThat(e).hasMessageStartingWith("no folder holds any data");
            assertThat(areAll && adders.stream().anyMatch(adder -> adder.acknowledged > 0))
                    .isFalse();
            return;
        }
        boolean mayBeOld = hasHad(SHORTEN_A_FOLDER) || wereTwoDisksHarmed() || omitsACopy(machines);
        for (Adder adder : adders) {
            Verdict verdict = salvaged.verdictOn(adder.counter);
            boolean hasAll = areAll || (verdict == Verdict.WHOLE && !mayBeOld);
            assertThat(salvaged.counter(adder.counter))
                    .as("%s in %s", adder.counter, salvaged.findings)
                    .isBetween(hasAll ? adder.acknowledged : 0, verdict == Verdict.NO_COPY ? 0 : adder.sent);
        }
    }
}
