package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.PeerNetwork.oneWay;
import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.PeerNetwork.Weather;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.Request;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Forces a group at random instants, in foul weather and among restarts. Run more seeds with -Dseeds. */
class RandomForcedRecoveryTest {
    @ParameterizedTest
    @MethodSource("seeds")
    void d5_aForcedRecoveryKeepsAllThatTheRunningReplicasHold(long seed) {
        Disaster disaster = new Disaster(seed);
        disaster.letReplicasFallBehind();
        long held = disaster.loseNodesAndDisks();
        disaster.forceAmongFaults();
        disaster.forceUntilServing();
        long kept = disaster.call(Story.GET);
        assertThat(kept).isBetween(held, disaster.added);

        long addedSince = disaster.add();
        disaster.bringEveryoneBack();
        assertThat(disaster.call(Story.GET)).isEqualTo(kept + addedSince);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void d5_ofTwoForcesWithNoDiskInCommonTheLaterWins(long seed) {
        Disaster disaster = new Disaster(seed);
        disaster.letReplicasFallBehind();
        disaster.loseOneNode();
        disaster.forceUntilServing();
        disaster.add();

        long held = disaster.goBackToTheLostNode();
        disaster.forceAmongFaults();
        disaster.forceUntilServing();
        long kept = disaster.call(Story.GET);
        assertThat(kept).isBetween(held, disaster.added);

        long addedSince = disaster.add();
        disaster.bringEveryoneBack();
        assertThat(disaster.call(Story.GET)).isEqualTo(kept + addedSince);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 100));
    }

    private static final class Disaster {
        private final World world;
        private final Dice dice;
        private final Cluster cluster;
        private final List<Machine> running;
        private final Map<Machine, Long> heldBy = new HashMap<>();
        private long added;

        Disaster(long seed) {
            world = new World(seed, System.getProperty("trace") == null ? null : System.out::println);
            dice = world.newDice();
            int nodes = dice.oneOf(3, 3, 5);
            cluster = new Cluster(world, new Setup(nodes).groups(1, nodes).logBytes(dice.oneOf(1 << 10, 1 << 20)));
            running = new ArrayList<>(cluster.members());
            untilHealthy();
        }

        /** Some machines stop early, and some are put back to a copy of their disk. */
        void letReplicasFallBehind() {
            List<Machine> up = new ArrayList<>(running);
            List<Runnable> restores = new ArrayList<>();
            for (int stage = 0; stage < 4; stage++) {
                added += add();
                world.runFor(1500 * MILLISECOND);
                up.forEach(machine -> heldBy.put(machine, added));
                Machine machine = dice.pick(up);
                long heldNow = added;
                MemoryDisk.Copy copy = machine.drive().disk().copy();
                if (dice.chance(0.3)) {
                    restores.add(() -> {
                        machine.drive().disk().restore(copy);
                        heldBy.put(machine, heldNow);
                    });
                } else if (2 * (up.size() - 1) > running.size()) {
                    machine.crash();
                    up.remove(machine);
                }
            }
            up.forEach(Machine::crash);
            restores.forEach(Runnable::run);
        }

        /** Returns the most calls that a running replica holds. */
        long loseNodesAndDisks() {
            for (int gone = dice.between(0, running.size() / 2); gone > 0; gone--) {
                running.remove(dice.pick(running));
            }
            Machine survivor = dice.pick(running);
            for (Machine machine : running) {
                if (!machine.equals(survivor) && dice.chance(0.4)) {
                    machine.drive().disk().wipe();
                    heldBy.put(machine, 0L);
                } else if (dice.chance(0.6)) {
                    machine.cutPower();
                }
            }
            cluster.network()
                    .setWeather(new Weather(
                            dice.nextDouble(0.6), dice.nextDouble(0.02), dice.nextDouble(0.1), dice.nextDouble(0.4)));
            running.forEach(Machine::start);
            world.runFor(dice.spread(100 * MILLISECOND, 3 * SECOND));
            return running.stream().mapToLong(heldBy::get).max().orElseThrow();
        }

        void loseOneNode() {
            running.remove(dice.pick(running));
            running.forEach(Machine::cutPower);
            running.forEach(Machine::start);
            world.runFor(3 * SECOND);
        }

        /** One machine takes the first force away with it, and the rest forget it. Returns what the lost node holds. */
        long goBackToTheLostNode() {
            List<Machine> lost = new ArrayList<>(cluster.members());
            lost.removeAll(running);
            running.forEach(Machine::crash);
            world.runFor(SECOND); // Or a packet still on its way could tell the lost node of the first force.
            running.remove(dice.pick(running));
            running.forEach(machine -> machine.drive().disk().wipe());
            running.addAll(lost);
            running.forEach(Machine::start);
            world.runFor(10 * SECOND);
            return heldBy.get(lost.getFirst());
        }

        void forceAmongFaults() {
            for (int step = dice.between(3, 20); step > 0; step--) {
                Machine machine = dice.pick(running);
                switch (dice.nextInt(6)) {
                    case 0 -> restart(machine, machine::crash);
                    case 1 -> restart(machine, machine::cutPower);
                    case 2 ->
                        world.after(
                                dice.spread(50 * MILLISECOND, 4 * SECOND),
                                cluster.network().drop(oneWay(machine, dice.pick(running)))::heal);
                    default -> force(machine);
                }
                world.runFor(dice.spread(MILLISECOND, 2 * SECOND));
            }
            cluster.network().setWeather(Weather.FAIR);
            world.runFor(6 * SECOND);
        }

        /** A restart ends a force. With the faults over, one more on each machine must be enough. */
        void forceUntilServing() {
            running.forEach(this::force);
            world.pollUntil(() -> cluster.health().stuckGroups().isEmpty(), 50 * MILLISECOND, 10 * SECOND);
            assertThat(cluster.health().stuckGroups()).isEmpty();
        }

        void bringEveryoneBack() {
            cluster.members().forEach(Machine::start);
            untilHealthy();
            cluster.compareReplicas();
        }

        long add() {
            SimulatedClient client = cluster.connect("client", null);
            int times = dice.between(1, 15);
            for (int i = 0; i < times; i++) {
                numberIn(client.call(Story.ADD));
            }
            return times;
        }

        long call(Request request) {
            return numberIn(cluster.connect("client", null).call(request));
        }

        private long numberIn(Answer answer) {
            world.runUntil(answer::isGiven, MINUTE);
            return answer.result().number();
        }

        private void force(Machine machine) {
            for (int group : cluster.newestMap().groupIds()) {
                Answer answer = cluster.operator().forceRecovery(machine, group);
                assertThat(world.runUntil(answer::isGiven, MINUTE)).isTrue();
            }
        }

        private void restart(Machine machine, Runnable stop) {
            stop.run();
            machine.start();
        }

        private void untilHealthy() {
            world.pollUntil(() -> cluster.health().isHealthy(), 50 * MILLISECOND, 2 * MINUTE);
            assertThat(cluster.health().problems()).isEmpty();
        }
    }
}
