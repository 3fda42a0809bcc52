package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A square of six by six, with the primary in its first corner: too few nodes to need junctions at all times. */
class BusyJunctionStoriesTest extends Story {
    private static final int WIDTH = 6;

    private final Machine junction = cluster.machineOf(3 * WIDTH);
    private final Machine home = cluster.machineOf(3 * WIDTH + 4);
    private final SimulatedClient client = clientOnlyOf(home);
    private int callsEvery10Millis;
    private long worstWait;

    @Override
    Setup setup() {
        return new Setup(WIDTH * WIDTH).groups(1, 3);
    }

    @BeforeEach
    void awaitTheHome() {
        resultOf(client.call(GET));
    }

    @Test
    void callsTakeTheJunctionOnlyWhileTheirNodeIsBusy() {
        keepCalling(20);
        assertThat(firstHops()).containsExactly(a);
        callsEvery10Millis = 30;
        assertThat(firstHops()).containsExactly(junction);
        callsEvery10Millis = 20;
        assertThat(firstHops()).containsExactly(junction);
        callsEvery10Millis = 10;
        assertThat(firstHops()).containsExactly(a);
    }

    @Test
    void aSteadyTrickleToOnePrimaryTakesTheJunction() {
        trickle();
        assertThat(firstHops()).containsExactly(junction);
    }

    private void trickle() {
        client.call(GET);
        client.process().after(MILLISECOND, this::trickle);
    }

    @Test
    void callsGoDirectlyWhenTheJunctionDies() {
        keepCalling(30);
        assertThat(firstHops()).containsExactly(junction);
        junction.cutPower();

        assertThat(firstHops()).contains(a).doesNotContain(cluster.machineOf(4));
        assertThat(worstWait / MILLISECOND).isLessThan(600);
    }

    @Test
    void callsGoDirectlyWhenTheJunctionCannotReachThePrimary() {
        keepCalling(30);
        assertThat(firstHops()).containsExactly(junction);
        network.drop(between(junction, a));

        assertThat(firstHops()).containsExactly(a);
        assertThat(worstWait / MILLISECOND).isLessThan(600);
    }

    @Test
    void aTotalThatWasLostAtTheJunctionIsSentAgainThoughItsNodeIsNoLongerBusy() {
        keepCalling(30);
        assertThat(firstHops()).containsExactly(junction);
        Cut stall = network.drop(between(home, junction).and(packet -> packet.lane() == Lane.BULK));
        Vector large = Vector.of(LongStream.range(0, 8192).map(i -> i << 40).toArray());
        Answer merge = client.call(ModelRequest.of("map", TAG + "stats", "merge", "sums", large));
        callsEvery10Millis = 0;
        assertNoAnswerFor(800 * MILLISECOND, merge);
        stall.heal();
        network.tellClosed(junction, home);

        within(200 * MILLISECOND, merge::isGiven);
    }

    /** Where the home sends its calls, once it has had a second to settle. */
    private Set<Machine> firstHops() {
        world.runFor(SECOND);
        Set<Machine> hops = new HashSet<>();
        Cut watch = network.drop(packet -> {
            if (packet.from().equals(home) && packet.lane() == Lane.DATA) {
                hops.add(packet.to());
            }
            return false;
        });
        world.runFor(200 * MILLISECOND);
        watch.heal();
        return hops;
    }

    private void keepCalling(int calls) {
        callsEvery10Millis = calls;
        long began = world.now();
        client.socket().stallCalls(MILLISECOND); // So that they come in one packet, and only their number counts.
        IntStream.range(0, calls)
                .forEach(_ -> client.call(GET).then(_ -> worstWait = Math.max(worstWait, world.now() - began)));
        client.process().after(10 * MILLISECOND, () -> keepCalling(callsEvery10Millis));
    }
}
