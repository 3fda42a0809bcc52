package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.SHARED_RESULTS_MISSED;
import static io.muster.node.status.PathEvent.SHARED_RESULTS_PULLED;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes lead a group each, and hold values of which one fills a home's room for results. */
class LongResultStoriesTest extends CombiningStory {
    private static final int NODES = 6;
    private static final int VALUES = 4 * NODES;
    private static final int BYTES = 200 << 10;

    @Override
    Setup setup() {
        return new Setup(NODES).groups(NODES, 3).queuedBytes(128 << 10);
    }

    @BeforeEach
    void store() {
        SimulatedClient writer = clientOnlyOf(a);
        for (int i = 0; i < VALUES; i++) {
            valueOf(writer.muster().callAsync("value", nameOf(i), "set", (Object) bytesOf(i)));
        }
    }

    @Test
    void aHomeGetsOneAtATimeHoweverManyPrimariesHaveOneForIt() {
        Cut slow = network.hold(
                packet -> packet.to().equals(a) && packet.bytes() != null && packet.bytes().length > BYTES);
        var reads = read(a, IntStream.range(0, NODES));
        world.runFor(100 * MILLISECOND);
        assertThat(counted(SHARED_RESULTS_PULLED)).isEqualTo(1);

        slow.heal();
        IntStream.range(0, NODES).forEach(i -> assertThat(valueOf(reads.get(i))).isEqualTo(bytesOf(i)));
        assertThat(counted(SHARED_RESULTS_MISSED)).isZero();
    }

    @Test
    void distantHomesDoNotCrowdOutEachOthersResults() {
        network.delay(_ -> 20 * MILLISECOND);
        network.uplinks().limit(20 << 20);
        List<CompletableFuture<Object>> reads = new ArrayList<>();
        for (int home = 0; home < VALUES / NODES; home++) {
            reads.addAll(read(cluster.machineOf(home), IntStream.of(home * NODES + NODES - 1)));
        }
        within(5 * SECOND, () -> reads.stream().allMatch(CompletableFuture::isDone));
        assertThat(reads).allMatch(read -> ((byte[]) read.resultNow()).length == BYTES);
        assertThat(counted(SHARED_RESULTS_MISSED)).isZero();
    }

    @Test
    void aPrimaryKeepsOneForAHomeThatIsSlowToPullAndPutsOffTheNext() {
        Machine primary = cluster.machineOf(cluster.health()
                .primaryOf(
                        cluster.newestMap().groupOwning(Slots.ofName(nameOf(0))).id()));
        Machine home = primary.equals(a) ? b : a;
        Cut unheard = network.hold(oneWay(primary, home).and(packet -> packet.lane() == Lane.BULK));
        var first = read(home, IntStream.of(0)).getFirst();
        world.runFor(20 * MILLISECOND);
        long putOff = home.running().status().pressure().heldBackCalls();
        var second = read(home, IntStream.of(NODES)).getFirst();
        world.runFor(20 * MILLISECOND);
        assertThat(home.running().status().pressure().heldBackCalls()).isGreaterThan(putOff);

        unheard.heal();
        assertThat(valueOf(first)).isEqualTo(bytesOf(0));
        assertThat(valueOf(second)).isEqualTo(bytesOf(NODES));
    }

    private List<CompletableFuture<Object>> read(Machine home, IntStream values) {
        SimulatedClient reader = clientOnlyOf(home);
        return values.mapToObj(i -> reader.muster().value(nameOf(i)).getAsync()).toList();
    }

    private static String nameOf(int value) {
        int slots = Slots.COUNT / NODES;
        return tagIn(value % NODES * slots + NODES, (value % NODES + 1) * slots) + value;
    }

    private static byte[] bytesOf(int value) {
        byte[] bytes = new byte[BYTES];
        new SplittableRandom(value).nextBytes(bytes);
        return bytes;
    }
}
