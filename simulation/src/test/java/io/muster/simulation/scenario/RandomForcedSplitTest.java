package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static java.util.Objects.requireNonNull;

import io.muster.placement.ClusterHealth.StuckGroup;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.PeerNetwork.Weather;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.kernel.Dice;
import io.muster.state.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Forces groups whose running copies are older than a split, under traffic. Choose seeds with -Dseeds and -DfirstSeed. */
@ParameterizedClass
@MethodSource("seeds")
class RandomForcedSplitTest extends ForceStory {
    private static final long STEP = 100;
    private static final long SECOND_STEP = 1_000_000;
    private static final long SEED_WITH_ROUTES_TO_UNDONE_GROUPS = 187;

    private final Dice dice = world.newDice();
    private final Map<Machine, List<MemoryDisk.Copy>> oldDisks = new HashMap<>();

    /** What every counter holds before the disaster. */
    private long value = 1;

    RandomForcedSplitTest(long seed) {
        super(seed);
    }

    static LongStream seeds() {
        LongStream chosen = LongStream.iterate(Long.getLong("firstSeed", 1), seed -> seed + 1)
                .limit(Long.getLong("seeds", 20));
        return LongStream.concat(chosen, LongStream.of(SEED_WITH_ROUTES_TO_UNDONE_GROUPS));
    }

    @Override
    Setup setup() {
        return super.setup().logBytes(world.newDice().oneOf(1 << 10, 1 << 20));
    }

    @Test
    void d5_aForceLeavesTheRangeOfARunningChildAlone() {
        IntStream.range(0, dice.between(1, 3)).forEach(_ -> cluster.operator().join());
        within(MINUTE, () -> a.replicas().size() > 2);
        world.runFor(dice.spread(10 * MILLISECOND, 20 * SECOND));
        if (dice.chance(0.3)) {
            untilHealthy();
        }
        raiseEach();
        List<String> safe =
                COUNTERS.stream().filter(this::hasSettledOnANewcomer).toList();

        world.runFor(dice.oneOf(0, 1) * SECOND);
        strike();
        CounterTraffic traffic = startTraffic();
        safe.forEach(counter -> traffic.requireAtLeast(counter, value));
        IntStream.range(0, dice.between(0, 3)).forEach(_ -> forceAmongFaults());
        forceAll();
        traffic.assertHeldCountersAreServed();
        bringEveryoneBack(traffic);
    }

    @Test
    void d5_aChildThatNoRunningNodeKnewOfGivesWay() {
        cluster.operator().join();
        within(MINUTE, () -> a.replicas().size() > 2);
        world.runFor(dice.spread(MILLISECOND, 200 * MILLISECOND));

        cluster.members().forEach(Machine::cutPower);
        world.runFor(SECOND);
        startBAndCOnOldDisks();
        CounterTraffic traffic = startTraffic();
        List.of(GROUP, Slots.DIRECTORY).forEach(this::force);
        traffic.assertEveryCounterIsServed();
        bringEveryoneBack(traffic);
    }

    @Test
    void d5_aGroupLostAsItSplitsServesItsWholeRangeOnceForced() {
        cluster.operator().join();
        world.runUntil(() -> cluster.newestMap().group(GROUP).splitAt() > 0, MINUTE);
        within(0, () -> cluster.newestMap().group(GROUP).splitAt() > 0);
        world.runFor(dice.spread(5 * MILLISECOND, 150 * MILLISECOND) + dice.oneOf(0, 1) * SECOND);

        strike();
        CounterTraffic traffic = startTraffic();
        forceAll();
        traffic.assertEveryCounterIsServed();
        bringEveryoneBack(traffic);
    }

    @Test
    void d5_disksOfSeveralAgesKeepTheNewestThatTheyHold() {
        growAndCopyDisks();
        strikeAtRandom();
        CounterTraffic traffic = startTraffic();
        int replacementJoins = isEveryNodeKnown() ? dice.nextInt(4) : -1;
        joinIf(replacementJoins == 0);
        if (dice.chance(0.5)) {
            forceOneByOne();
        }
        IntStream.range(0, dice.between(0, 1)).forEach(_ -> forceAmongFaults());
        forceAll();
        joinIf(replacementJoins == 1);
        restartSome();
        forceAll();
        traffic.assertHeldCountersAreServed();

        if (dice.chance(0.3)) {
            traffic = forceAgainWithoutAnother(traffic);
        }
        cluster.members().forEach(Machine::start);
        runWithOneOwnerOfEachSlot(dice.spread(MILLISECOND, 3 * SECOND));
        restartSome();
        bringEveryoneBack(traffic);
    }

    private void raiseEach() {
        COUNTERS.forEach(this::addTo);
        value++;
    }

    private boolean hasSettledOnANewcomer(String counter) {
        int slot = Slots.ofName(counter);
        return cluster.health().isHealthy()
                && cluster.newestMap().groupOwning(slot).target().stream().anyMatch(node -> node > c.id());
    }

    private void growAndCopyDisks() {
        copyDisks();
        for (int joins = dice.between(1, 2); joins > 0; joins--) {
            cluster.operator().join();
            within(MINUTE, cluster.operator()::isIdle);
            world.runFor(dice.spread(10 * MILLISECOND, 5 * SECOND));
            if (dice.chance(0.5)) {
                untilHealthy();
            }
            raiseEach();
            copyDisks();
        }
        world.runFor(dice.spread(10 * MILLISECOND, 3 * SECOND));
        raiseEach();
    }

    private void copyDisks() {
        cluster.members()
                .forEach(machine -> oldDisks.computeIfAbsent(machine, _ -> new ArrayList<>())
                        .add(machine.drive().disk().copy()));
    }

    /**
     * A is gone, and one newcomer at most. Two other nodes lose their disks. Three of either kind could be a whole group,
     * which would go on by itself with no force.
     */
    private void strikeAtRandom() {
        List<Machine> newcomers =
                new ArrayList<>(cluster.members().stream().skip(3).toList());
        Collections.shuffle(newcomers, dice);
        List<Machine> absent = dice.chance(0.5) ? List.of(a) : List.of(a, newcomers.removeFirst());
        List<Machine> struck = newcomers.isEmpty() || dice.chance(0.7)
                ? List.of(b, c)
                : List.of(dice.pick(List.of(b, c)), newcomers.getFirst());
        absent.forEach(Machine::cutPower);
        for (Machine machine : struck) {
            machine.cutPower();
            if (machine.equals(b) && dice.chance(0.5)) {
                machine.drive().disk().wipe();
            } else {
                machine.drive().disk().restore(dice.pick(requireNonNull(oldDisks.get(machine))));
            }
        }
        world.runFor(SECOND);
        struck.forEach(Machine::start);
        world.runFor(3 * SECOND);
    }

    /** If not, a newcomer could get the id of an absent node. */
    private boolean isEveryNodeKnown() {
        return isKnownToARunningNode(cluster.members().getLast());
    }

    private void joinIf(boolean now) {
        if (now) {
            cluster.operator().join();
            runWithOneOwnerOfEachSlot(dice.spread(MILLISECOND, 3 * SECOND));
        }
    }

    private CounterTraffic startTraffic() {
        return new CounterTraffic(this, STEP, COUNTERS.stream().collect(Collectors.toMap(name -> name, _ -> value)));
    }

    /** A comes back as another founder goes. */
    private CounterTraffic forceAgainWithoutAnother(CounterTraffic first) {
        Map<String, Long> greatest = first.abandon();
        List.of(b, c).forEach(Machine::cutPower);
        List.of(a, dice.pick(List.of(b, c))).forEach(Machine::start);
        world.runFor(3 * SECOND);
        CounterTraffic traffic = new CounterTraffic(this, SECOND_STEP, greatest);
        forceAll();
        return traffic;
    }

    private void forceOneByOne() {
        for (int turns = dice.between(2, 8); turns > 0; turns--) {
            List<StuckGroup> stuck = cluster.health().stuckGroups();
            if (!stuck.isEmpty()) {
                force(dice.pick(stuck).group());
                runWithOneOwnerOfEachSlot(dice.spread(50 * MILLISECOND, SECOND));
            }
        }
    }

    private void forceAmongFaults() {
        network.setWeather(new Weather(dice.nextDouble(0.3), 0, dice.nextDouble(0.1), dice.nextDouble(0.4)));
        forceStuckGroups();
        runWithOneOwnerOfEachSlot(dice.spread(MILLISECOND, SECOND));
        reboot(dice.pick(List.of(b, c)));
        network.setWeather(Weather.FAIR);
        runWithOneOwnerOfEachSlot(3 * SECOND);
    }

    private void restartSome() {
        List<Machine> machines = new ArrayList<>(running());
        Collections.shuffle(machines, dice);
        machines.stream().limit(dice.between(0, machines.size())).forEach(this::reboot);
        runWithOneOwnerOfEachSlot(SECOND);
    }

    private void reboot(Machine machine) {
        dice.pick(List.<Runnable>of(machine::crash, machine::cutPower)).run();
        machine.start();
    }

    private List<Machine> running() {
        return cluster.members().stream()
                .filter(machine -> machine.running() != null)
                .toList();
    }

    private void bringEveryoneBack(CounterTraffic traffic) {
        cluster.members().forEach(Machine::start);
        runWithOneOwnerOfEachSlot(10 * SECOND);
        forceAll();
        untilHealthy();
        traffic.assertEveryAddCountedOnce();
    }
}
