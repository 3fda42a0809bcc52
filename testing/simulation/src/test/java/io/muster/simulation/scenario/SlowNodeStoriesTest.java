package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.node.status.NodeStatus;
import io.muster.placement.map.Member.Aside;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes under a light load, of which one limps. */
class SlowNodeStoriesTest extends Story {
    private final Dice dice = world.newDice();
    private List<SimulatedClient> fleet = List.of();

    @Override
    Setup setup() {
        return new Setup(6);
    }

    @BeforeEach
    void warmUp() {
        fleet = IntStream.range(0, 120)
                .mapToObj(_ -> cluster.connect("worker", null))
                .toList();
        IntStream.range(0, fleet.size()).forEach(i -> world.after(i * 8L * MILLISECOND, () -> keepCalling(i)));
        world.runFor(11 * SECOND);
    }

    @Test
    void aDelayedNodeGivesUpItsWorkAndTakesItBackOnceItIsSound() {
        network.delay(packet -> packet.from().equals(a) ? 30 * MILLISECOND : 0);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
        assertThat(cluster.newestMap().servingAddresses()).hasSize(5).doesNotContain(a.address());
        untilHealthy();

        network.delay(_ -> 0);
        within(20 * SECOND, () -> primariesOn(a) > 0 && clientsOn(a) > 10);
        assertThat(cluster.newestMap().describeAside()).isEmpty();
    }

    @Test
    void aNodeThatLosesPacketsGivesWay() {
        network.delay(packet -> SimulatedNetwork.around(a).test(packet) && dice.chance(0.03) ? 200 * MILLISECOND : 0);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
    }

    @Test
    void soDoesOneAmongNodesThatAreAllALittleLateAtTimes() {
        network.delay(packet -> (dice.chance(0.06) ? 15 * MILLISECOND : 0)
                + (SimulatedNetwork.around(a).test(packet) && dice.chance(0.02) ? 200 * MILLISECOND : 0));
        untilItHasGivenWay(Aside.SLOW_NETWORK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneWhoseLossesNoTimingShows(boolean isInward) {
        network.resend(packet -> dice.chance((isInward ? packet.to() : packet.from()).equals(a) ? 0.05 : 0.001));
        untilItHasGivenWay(Aside.SLOW_NETWORK);

        network.resend(_ -> false);
        within(20 * SECOND, () -> primariesOn(a) > 0);
    }

    @Test
    void butNotForLossesOnOneLinkOrOnAllOrForAMoment() {
        network.resend(packet -> SimulatedNetwork.between(a, b).test(packet) && dice.chance(0.1));
        assertNobodyStandsAside();
        network.resend(_ -> dice.chance(0.03));
        assertNobodyStandsAside();
        long mendedAt = world.now() + 6 * SECOND;
        network.resend(packet -> SimulatedNetwork.around(a).test(packet)
                && world.now() > mendedAt - 500 * MILLISECOND
                && world.now() < mendedAt);
        assertNobodyStandsAside();
    }

    /** As behind a queue that is fair to each connection, the few bytes of the control lane pass at once. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeWhoseThinLinkHoldsUpOnlyDataGivesWay(boolean isInward) {
        for (int i = 0; i < fleet.size(); i++) {
            fleet.get(i).call(ModelRequest.of("value", "v" + i, "set", "x".repeat(40 << 10)));
        }
        world.runFor(SECOND);
        network.delay(packet -> (isInward ? packet.to() : packet.from()).equals(a) && packet.lane() != Lane.CONTROL
                ? 80 * MILLISECOND
                : 0);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
    }

    @Test
    void aSlowDiskIsNamedUnlessAllAreSlow() {
        a.drive().slowBy(60 * MILLISECOND);
        within(3 * SECOND, () -> !warnings().isEmpty());
        assertThat(warnings()).singleElement().asString().startsWith("node 0 syncs much more slowly");

        cluster.members().forEach(machine -> machine.drive().slowBy(60 * MILLISECOND));
        world.runFor(5 * SECOND);
        assertThat(world.pollUntil(() -> !warnings().isEmpty(), 100 * MILLISECOND, 5 * SECOND))
                .isFalse();
    }

    @Test
    void aStarvedNodeGivesWayButOneLongPauseMovesNothing() {
        world.after(3 * SECOND, a.pause());
        assertNobodyStandsAside();

        for (int i = 0; i < 40; i++) {
            world.after(i * 200L * MILLISECOND, () -> world.after(150 * MILLISECOND, a.pause()));
        }
        untilItHasGivenWay(Aside.SLOW_PROCESS);
    }

    @Test
    void nothingMovesForOneSlowLinkOrWhenAllAreSlow() {
        network.delay(packet -> SimulatedNetwork.between(a, b).test(packet) ? 60 * MILLISECOND : 0);
        assertNobodyStandsAside();
        network.delay(_ -> dice.nextLong(60 * MILLISECOND));
        assertNobodyStandsAside();
        network.delay(_ -> dice.chance(0.01) ? 100 * MILLISECOND : 0);
        assertNobodyStandsAside();
    }

    @Test
    void aSmallLagMovesNothingUnlessItLasts() {
        for (Machine machine : cluster.members()) {
            jitter(machine);
            assertThat(changesOfPlaceIn(4)).isZero();
        }
        jitter(a);
        within(30 * SECOND, () -> isAside(a));
    }

    @Test
    void ofTwoSlowNodesOnlyOneStandsAside() {
        network.delay(packet -> List.of(a, b).contains(packet.from()) ? 60 * MILLISECOND : 0);
        world.runFor(8 * SECOND);
        assertThat(cluster.newestMap().describeAside()).hasSize(1);
    }

    @Test
    void aFarSlowerNodeTakesThePlaceOfAMildlySlowOneAndKeepsIt() {
        delay(0, 25);
        within(5 * SECOND, () -> isAside(b));
        delay(100, 25);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
        assertThat(isAside(b)).isFalse();
        assertThat(changesOfPlaceIn(60)).isZero();

        delay(0, 25);
        within(10 * SECOND, () -> isAside(b) && !isAside(a));
    }

    @Test
    void aNodeThatWasOnceVerySlowHoldsItsPlaceOnlyByWhatItIsNow() {
        delay(0, 150);
        within(5 * SECOND, () -> isAside(b));
        delay(0, 25);
        assertThat(changesOfPlaceIn(30)).isZero();
        delay(100, 25);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
    }

    @Test
    void nodesThatAreSomewhatSlowerByTurnsDoNotChangePlaces() {
        delay(0, 60);
        within(5 * SECOND, () -> isAside(b));
        for (int turn = 0; turn < 3; turn++) {
            delay(90, 60);
            assertThat(changesOfPlaceIn(10)).isZero();
            delay(60, 90);
            assertThat(changesOfPlaceIn(10)).isZero();
        }
    }

    @Test
    void aNodeThatIsFarSlowerOnlyWithWorkIsGivenItEverMoreRarely() {
        network.delay(packet -> MILLISECOND
                * (packet.from().equals(a)
                        ? (isAside(a) ? 20 : 180)
                        : packet.from().equals(b) ? 70 : 0));
        assertThat(changesOfPlaceIn(150)).isBetween(3, 6);
        assertThat(changesOfPlaceIn(120)).isZero();
        assertThat(isAside(a)).isTrue();
    }

    /** As in an overload, where the weaker machines are late only while they have work. */
    @Test
    void weakNodesThatOutnumberThePlacesDoNotTakeTurns() {
        network.delay(
                packet -> List.of(a, b).contains(packet.from()) && !isAside(packet.from()) ? 25 * MILLISECOND : 0);
        assertThat(changesOfPlaceIn(40)).isLessThanOrEqualTo(1);

        network.delay(_ -> 0);
        within(20 * SECOND, () -> !isAside(a) && !isAside(b));
    }

    @Test
    void butAMendedNodeLeavesItsPlaceToOneThatIsAsSlowAsItWas() {
        delay(30, 0);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
        delay(30, 30);
        assertThat(changesOfPlaceIn(10)).isZero();

        delay(0, 30);
        within(10 * SECOND, () -> isAside(b) && !isAside(a));
    }

    /** Busy hosts are late in spells, whether they have work or not. Each one's first spell looks like a fault that is mended. */
    @ParameterizedTest
    @ValueSource(ints = {15, 30})
    void hostsThatAreWeakInSpellsDoNotGoOnTakingTurns(int lagMillis) {
        long began = world.now();
        List<Machine> weak = List.of(a, b, c);
        network.delay(packet -> weak.indexOf(packet.from()) == (world.now() - began) / (12 * SECOND) % weak.size()
                ? lagMillis * MILLISECOND
                : 0);
        assertThat(changesOfPlaceIn(12)).isOne();
        for (int host = 0; host < weak.size(); host++) {
            assertThat(changesOfPlaceIn(12))
                    .as("one leaves the place, and one takes it")
                    .isLessThanOrEqualTo(2);
        }
        assertThat(cluster.newestMap().describeAside()).hasSize(1);
        assertThat(changesOfPlaceIn(72)).isZero();

        network.delay(_ -> 0);
        assertThat(world.pollUntil(() -> cluster.newestMap().describeAside().isEmpty(), SECOND, 60 * SECOND))
                .isTrue();
    }

    @Test
    void theEndOfAMildSpellFreesNoPlaceForAnother() {
        delay(15, 0);
        within(15 * SECOND, () -> isAside(a));
        delay(15, 15);
        world.runFor(12 * SECOND);
        delay(0, 15);
        assertThat(changesOfPlaceIn(20)).isZero();
    }

    @Test
    void aHolderKeepsItsPlaceWhileItsLagFades() {
        network.delay(packet -> MILLISECOND
                * (packet.from().equals(a) && !isAside(a) ? 70 : packet.from().equals(b) ? 25 : 0));
        within(5 * SECOND, () -> isAside(a));
        assertThat(changesOfPlaceIn(40)).isZero();
    }

    @Test
    void butALossyNodeTakesThePlaceOfAMildlySlowOneAndKeepsIt() {
        delay(0, 15);
        within(15 * SECOND, () -> isAside(b));
        network.resend(packet -> dice.chance(packet.from().equals(a) ? 0.05 : 0.001));
        untilItHasGivenWay(Aside.SLOW_NETWORK);
        assertThat(changesOfPlaceIn(30)).isZero();

        network.resend(_ -> false);
        within(20 * SECOND, () -> isAside(b) && !isAside(a));
    }

    @Test
    void aHolderThatRestartsTakesWorkAtOnceAndGivesWayAgainIfItIsStillSlow() {
        delay(30, 0);
        untilItHasGivenWay(Aside.SLOW_NETWORK);
        a.crash();
        world.runFor(SECOND);
        a.start();
        within(2 * SECOND, () -> !isAside(a));
        within(4 * SECOND, () -> primariesOn(a) > 0);
        within(12 * SECOND, () -> isAside(a) && primariesOn(a) == 0);
    }

    @Test
    void runningClientsSpreadOntoANewNode() {
        Machine newcomer = cluster.operator().join();
        world.runFor(30 * SECOND);
        assertThat(clientsOn(newcomer)).isBetween(7L, 25L);
    }

    @Test
    void andBackOntoOneThatHasRestarted() {
        a.crash();
        within(3 * SECOND, () -> clientsOn(a) == 0);
        world.runFor(2 * SECOND);
        a.start();
        world.runFor(8 * SECOND);
        assertThat(clientsOn(a)).isBetween(9L, 30L);
    }

    private void delay(long millisFromA, long millisFromB) {
        network.delay(packet -> MILLISECOND
                * (packet.from().equals(a) ? millisFromA : packet.from().equals(b) ? millisFromB : 0));
    }

    private void jitter(Machine machine) {
        network.delay(packet -> packet.from().equals(machine) && dice.chance(0.3) ? 20 * MILLISECOND : 0);
    }

    private boolean isAside(Machine machine) {
        return cluster.newestMap().isAside(machine.id());
    }

    private int changesOfPlaceIn(int seconds) {
        int changes = 0;
        for (int i = 0; i < 10 * seconds; i++) {
            List<String> before = cluster.newestMap().describeAside();
            world.runFor(100 * MILLISECOND);
            changes += cluster.newestMap().describeAside().equals(before) ? 0 : 1;
        }
        return changes;
    }

    private List<String> warnings() {
        return NodeStatus.warningsOf(cluster.members().stream()
                .map(machine -> machine.running().status())
                .toList());
    }

    private void keepCalling(int worker) {
        SimulatedClient client = fleet.get(worker);
        client.call(ModelRequest.of("counter", "c" + worker, "add", 1))
                .then(_ -> client.process().after(SECOND, () -> keepCalling(worker)));
    }

    private void untilItHasGivenWay(Aside why) {
        assertThat(primariesOn(a)).isPositive();
        within(5 * SECOND, () -> primariesOn(a) == 0 && clientsOn(a) == 0);
        assertThat(cluster.newestMap().asideOf(a.id())).isEqualTo(why);
    }

    private void assertNobodyStandsAside() {
        world.pollUntil(() -> !cluster.newestMap().describeAside().isEmpty(), 50 * MILLISECOND, 12 * SECOND);
        assertThat(cluster.newestMap().describeAside()).isEmpty();
    }

    private static long primariesOn(Machine machine) {
        return machine.replicas().stream()
                .filter(replica -> replica.primary() == machine.id())
                .count();
    }

    private long clientsOn(Machine machine) {
        return fleet.stream()
                .flatMap(client -> client.openSockets().stream())
                .filter(socket -> socket.machine().equals(machine))
                .count();
    }
}
