package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.node.env.JunctionSettings;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A home dies between its offer and its total, and must not cost the others a pull's whole patience, let alone two.
 * Nine nodes stand in rows of three, so A reaches each other row through its first node.
 */
class DeadSourceStoriesTest extends PileStory {
    private final Machine junction = cluster.machineOf(3);
    private final Machine behind = cluster.machineOf(4);
    private final Machine elsewhere = cluster.machineOf(7);

    @Override
    Setup setup() {
        return new Setup(9).groups(1, 3).queuedBytes(QUEUED_BYTES).junctions(new JunctionSettings(2, 2, 0));
    }

    @Test
    void aJunctionSaysThatTheHomeBehindItHasDied() {
        assertOthersWaitAtMost(900, behind::crash, behind, elsewhere);
    }

    /** By the later news, the primary's way to the home has changed too, and that must not begin the wait again. */
    @ParameterizedTest
    @ValueSource(ints = {5, 150})
    void alsoIfItHearsOfTheDeathAfterItHasPassedThePullOn(int newsMillis) {
        Runnable death = () -> {
            world.after(newsMillis * MILLISECOND, network.hold(oneWay(behind, junction))::heal);
            behind.crash();
        };
        assertOthersWaitAtMost(newsMillis + 400, death, behind, elsewhere);
    }

    @Test
    void aSilentHomeThatItsJunctionHasGivenUpIsNotAwaitedAgain() {
        assertOthersWaitAtMost(2900, behind::cutPower, behind, junction);
    }

    private void assertOthersWaitAtMost(long millis, Runnable death, Machine victim, Machine survivor) {
        List<SimulatedClient> workers = workers(1, this::clientOf, victim, survivor);
        Cut offers = network.hold(oneWay(junction, a).or(oneWay(cluster.machineOf(6), a)));
        List<Answer> merges = callAll(workers, BULK_MERGE);
        world.runFor(10 * MILLISECOND);
        death.run();
        offers.heal();

        assertNoAnswerFor(100 * MILLISECOND, merges.getLast());
        within(millis * MILLISECOND, merges.getLast()::isGiven);
        assertAllSucceed(merges);
        assertReturns(clientOnlyOf(a).call(TOTAL), bulk(2));
    }
}
