package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.RunningNode;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** One node answers its clients, but cannot do their work. */
class UnfitNodeStoriesTest extends Story {
    private static final ModelRequest LARGE =
            ModelRequest.of("value", TAG + "model", "set", (Object) new byte[64 << 10]);

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3);
    }

    @Test
    void aCutOffNodeWhoseClockJumpsGivesOutNoStampsThatTheOthersRefuse() {
        Cut cut = network.drop(around(c));
        world.runFor(2 * SECOND);
        c.stepWallClock(2 * 24 * 60 * MINUTE);
        world.runFor(2 * SECOND);
        assertReturns(clientOf(c).call(ADD), 1L);
        cut.heal();
    }

    /** Seed 80053373. No node has written down that the entry was committed, so none replays it at its start. */
    @Test
    void nodesWhoseClocksWentBackRoundARestartTakeUpTheTimeInTheirLog() {
        long jump = 2 * 24 * 60 * MINUTE;
        long logged = timeOn(a) + jump / MILLISECOND;
        cluster.members().forEach(machine -> machine.stepWallClock(jump));
        assertThat(world.pollUntil(() -> timeOn(a) >= logged, 50 * MILLISECOND, 5 * SECOND))
                .isTrue();
        add(1);
        cluster.members().forEach(Machine::cutPower);
        world.runFor(SECOND); // Packets on their way would tell the time too.
        cluster.members().forEach(machine -> machine.stepWallClock(-jump));
        cluster.members().forEach(Machine::start);
        within(SECOND, () -> cluster.members().stream().allMatch(machine -> machine.running() != null));
        assertThat(cluster.members()).allMatch(machine -> timeOn(machine) < logged);

        assertReturns(send(ADD), 2);
        assertThat(timeOn(primary())).isGreaterThanOrEqualTo(logged);
    }

    private static long timeOn(Machine machine) {
        RunningNode running = Objects.requireNonNull(machine.running());
        return running.node().newRelay(running::execute).clusterTime();
    }

    @Test
    void aPrimaryThatCannotSendLargePacketsGivesWay() {
        assertThat(isLargeCallAnsweredWithoutBulkLinksOf(a, clientOnlyOf(b))).isTrue();
    }

    @Test
    void theClientsOfSuchANodeMoveOn() {
        assertThat(isLargeCallAnsweredWithoutBulkLinksOf(c, clientOf(c))).isTrue();
    }

    private boolean isLargeCallAnsweredWithoutBulkLinksOf(Machine machine, SimulatedClient client) {
        resultOf(client.call(ADD));
        Cut cut = network.drop(around(machine).and(packet -> packet.lane() == Lane.BULK));
        Answer answer = client.call(LARGE);
        boolean answered =
                world.runUntil(answer::isGiven, 20 * SECOND) && answer.result().isOk();
        cut.heal();
        return answered;
    }
}
