package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A home closed its end of a link during a partition. The primary finds that out by losing a reply, and the home is not told. */
class HalfOpenLinkTest extends CombiningStory {
    private static final Vector LARGE =
            Vector.of(LongStream.range(0, 8192).map(i -> i << 40).toArray());

    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3);
    }

    @Test
    void aLargeTotalWhoseReplyWasLostDoesNotWaitForItsTimer() {
        Machine home = cluster.machineOf(3);
        SimulatedClient worker = clientOnlyOf(home);
        resultOf(worker.call(GET));
        Cut halfOpen = network.drop(oneWay(a, home).and(packet -> packet.lane() == Lane.DATA));
        Answer merge = worker.call(ModelRequest.of("map", TOTAL.name(), "merge", "sums", LARGE));
        assertNoAnswerFor(30 * MILLISECOND, merge);
        halfOpen.heal();
        network.tellClosed(home, a);

        within(400 * MILLISECOND, merge::isGiven);
        assertReturns(worker.call(TOTAL), LARGE);
    }
}
