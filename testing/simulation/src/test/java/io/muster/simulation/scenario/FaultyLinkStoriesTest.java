package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.node.status.FaultyLinks;
import io.muster.node.status.NodeStatus;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Links pass heartbeats, but not data. */
class FaultyLinkStoriesTest extends Story {
    private static final ModelRequest WRITE_LARGE =
            ModelRequest.of("value", TAG + "model", "set", "x".repeat(64 << 10));
    private static final ModelRequest WRITE_MIDDLING =
            ModelRequest.of("value", TAG + "leaf", "set", "x".repeat(4 << 10));
    private static final ModelRequest READ_LARGE = ModelRequest.of("value", TAG + "model", "get");

    enum Loss {
        LARGE_PACKETS,
        BULK_LANE,
        DATA_LANE;

        boolean takes(Packet packet) {
            return switch (this) {
                case LARGE_PACKETS -> packet.bytes() != null && packet.bytes().length > 1500;
                case BULK_LANE -> packet.lane() == Lane.BULK;
                case DATA_LANE -> packet.lane() == Lane.DATA;
            };
        }
    }

    enum Direction {
        OUT,
        IN,
        BOTH;

        Predicate<Packet> of(Machine machine) {
            return packet -> (this != IN && packet.from().equals(machine))
                    || (this != OUT && packet.to().equals(machine));
        }
    }

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @CartesianTest
    void aPrimaryGivesWayUntilItsLinksHeal(@CartesianTest.Enum Loss loss, @CartesianTest.Enum Direction direction) {
        SimulatedClient client = warm(clientOnlyOf(b));
        Cut cut = network.drop(direction.of(a).and(loss::takes));

        assertServes(client);
        within(10 * SECOND, () -> linksOf(a).equals(new FaultyLinks(List.of(b.id(), c.id()), true)));
        assertThat(NodeStatus.warningsOf(List.of(a.running().status())))
                .anyMatch(warning -> warning.startsWith("node 0 hears nodes 1, 2 but cannot exchange data"));
        assertNoElectionWhile(() -> world.runFor(20 * SECOND));
        assertThat(primary()).isNotEqualTo(a);

        healAndExpectHealth(cut);
        assertThat(primary()).isEqualTo(a);
        assertServes(clientOnlyOf(a));
    }

    @CartesianTest
    void aFollowerSendsItsClientsOn(@CartesianTest.Enum Loss loss, @CartesianTest.Enum Direction direction) {
        SimulatedClient client = warm(clientOf(c));
        Cut cut = network.drop(direction.of(c).and(loss::takes));

        assertNoElectionWhile(() -> assertServes(client));

        healAndExpectHealth(cut);
    }

    @CartesianTest
    void callsGoRoundOneFaultyLink(@CartesianTest.Enum Loss loss, @CartesianTest.Enum Direction direction) {
        SimulatedClient client = warm(clientOnlyOf(b));
        keepReading(clientOnlyOf(b)); // Its answers must not hide the fault.
        Cut cut = network.drop(between(a, b).and(direction.of(a)).and(loss::takes));

        assertNoElectionWhile(() -> {
            assertServes(client);
            world.runFor(10 * SECOND);
            assertServes(client);
        });
        assertThat(linksOf(a)).isEqualTo(new FaultyLinks(List.of(b.id()), false));
        assertThat(linksOf(b)).isEqualTo(new FaultyLinks(List.of(a.id()), false));

        healAndExpectHealth(cut);
    }

    @Test
    void aPrimaryGivesWayIfOneLinkIsFaultyAndTheOtherCut() {
        SimulatedClient client = warm(clientOnlyOf(b));
        Cut cut = network.drop(between(a, c).or(oneWay(a, b).and(Loss.LARGE_PACKETS::takes)));

        assertServes(client);

        healAndExpectHealth(cut);
    }

    @ParameterizedTest
    @EnumSource(names = {"LARGE_PACKETS", "BULK_LANE"})
    void whenAllAreUnfitAllCarryOn(Loss loss) {
        SimulatedClient client = warm(clientOnlyOf(b));
        Cut cut = network.drop(loss::takes);
        Answer large = client.call(WRITE_LARGE);

        assertNoElectionWhile(() -> assertSmallCallsStayPrompt(List.of(a, b, c)));
        assertThat(List.of(a, b, c))
                .allMatch(machine -> linksOf(machine).peers().size() == 2);

        healAndExpectHealth(cut);
        assertThat(resultOf(large).isOk()).isTrue();
    }

    @Test
    void soDoTheLastTwo() {
        SimulatedClient client = warm(clientOnlyOf(b));
        Cut cut = network.drop(around(c).or(Loss.LARGE_PACKETS::takes));
        Answer large = client.call(WRITE_LARGE);

        assertNoElectionWhile(() -> assertSmallCallsStayPrompt(List.of(a, b)));
        assertThat(linksOf(a).peers()).containsExactly(b.id());

        healAndExpectHealth(cut);
        assertThat(resultOf(large).isOk()).isTrue();
    }

    @Test
    void aSlowLinkIsNotFaulty() {
        SimulatedClient client = warm(clientOnlyOf(b));
        network.limitBulk(10 << 10);
        Answer large = client.call(WRITE_LARGE);

        assertNoElectionWhile(() -> assertNoLinkIsFaultyFor(30 * SECOND));
        assertThat(resultOf(large).isOk()).isTrue();
    }

    @Test
    void norIsOneToANodeThatIsCutOffAltogether() {
        SimulatedClient client = warm(clientOnlyOf(b));
        Cut cut = network.drop(around(c));
        world.runFor(SECOND);
        assertServes(client);

        assertNoLinkIsFaultyFor(10 * SECOND);
        cut.heal();
        assertNoLinkIsFaultyFor(10 * SECOND);
    }

    private SimulatedClient warm(SimulatedClient client) {
        assertServes(client);
        return client;
    }

    private void keepReading(SimulatedClient client) {
        client.call(GET).then(_ -> client.process().after(20 * MILLISECOND, () -> keepReading(client)));
    }

    private void assertServes(SimulatedClient client) {
        for (ModelRequest request : List.of(WRITE_MIDDLING, WRITE_LARGE, READ_LARGE, ADD)) {
            Answer answer = client.call(request);
            within(15 * SECOND, answer::isGiven);
            assertThat(answer.result().isOk()).isTrue();
        }
    }

    private void assertSmallCallsStayPrompt(List<Machine> homes) {
        List<SimulatedClient> clients = homes.stream().map(this::clientOf).toList();
        for (int i = 0; i < 200; i++) {
            List<Answer> answers =
                    clients.stream().map(client -> client.call(ADD)).toList();
            world.runFor(100 * MILLISECOND);
            assertThat(answers).allMatch(Answer::isGiven);
            assertThat(homes).noneMatch(home -> linksOf(home).givesWay());
        }
    }

    private void assertNoElectionWhile(Runnable story) {
        long term = replicaOn(b).term();
        story.run();
        assertThat(replicaOn(b).term()).isEqualTo(term);
    }

    private void assertNoLinkIsFaultyFor(long duration) {
        assertThat(world.pollUntil(this::isAnyLinkFaulty, 50 * MILLISECOND, duration))
                .isFalse();
    }

    private void healAndExpectHealth(Cut cut) {
        cut.heal();
        within(10 * SECOND, () -> !isAnyLinkFaulty());
        untilHealthy();
    }

    private boolean isAnyLinkFaulty() {
        return !cluster.members().stream().allMatch(machine -> linksOf(machine).equals(FaultyLinks.NONE));
    }

    private static FaultyLinks linksOf(Machine machine) {
        return machine.running().status().faultyLinks();
    }
}
