package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.SHARED_RESULTS_MISSED;
import static io.muster.node.status.PathEvent.SHARED_RESULTS_PULLED;
import static io.muster.node.status.PathEvent.SHARED_RESULTS_REUSED;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Large results and large log entries on the links between nodes. D holds no replica. */
class BulkStoriesTest extends CombiningStory {
    private static final int BYTES = 64 << 10;

    private final Machine d = cluster.machineOf(3);

    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3);
    }

    @Test
    void aResultThatManyReadCrossesTheLinkOnce() {
        List<SimulatedClient> readers = workers(6, this::clientOnlyOf, d);
        for (int version = 0; version < 2; version++) {
            call(put(version));
            List<Packet> packets = watch(oneWay(a, d));
            for (SimulatedClient reader : readers) {
                assertReturns(reader.call(TOTAL), large(version));
            }
            assertThat(packets.stream()
                            .mapToInt(packet -> packet.bytes().length)
                            .sum())
                    .isBetween(BYTES, BYTES * 5 / 4);
        }
        assertThat(counted(SHARED_RESULTS_REUSED)).isEqualTo(2L * (readers.size() - 1));
    }

    @Test
    void aNodeThatMissedTheResultGetsItAgain() {
        List<SimulatedClient> readers = workers(2, this::clientOnlyOf, d);
        call(put(0));
        assertReturns(readers.getFirst().call(TOTAL), large(0));
        call(put(1));
        Cut lost = network.drop(oneWay(a, d).and(BulkStoriesTest::isBulk));
        Answer first = readers.getFirst().call(TOTAL);
        assertNoAnswerFor(20 * MILLISECOND, first);
        lost.heal();

        assertReturns(readers.getLast().call(TOTAL), large(1));
        assertReturns(first, large(1));
        assertThat(counted(SHARED_RESULTS_PULLED)).isPositive();
    }

    @Test
    void aReadIsMadeAgainIfItsResultIsGoneWhenItIsPulled() {
        List<SimulatedClient> readers = workers(2, this::clientOnlyOf, d);
        call(put(0));
        Cut lost = network.drop(oneWay(a, d).and(BulkStoriesTest::isBulk));
        Answer first = readers.getFirst().call(TOTAL);
        assertNoAnswerFor(20 * MILLISECOND, first);
        lost.heal();
        Cut late = network.hold(oneWay(a, d).and(packet -> packet.lane() != Lane.CONTROL));
        Answer second = readers.getLast().call(TOTAL);
        world.runFor(20 * MILLISECOND);
        resultOf(clientOnlyOf(a).call(put(1)));
        world.runFor(400 * MILLISECOND);
        late.heal();

        assertReturns(second, large(1));
        assertReturns(first, large(1));
        world.runFor(20 * MILLISECOND);
        assertThat(counted(SHARED_RESULTS_MISSED)).isPositive();
    }

    @Test
    void aSmallCallPassesBulkThatWaitsForItsTurnInTheLog() {
        List<SimulatedClient> writers = workers(60, this::clientOnlyOf, a, d);
        world.runFor(SECOND); // Less bulk is let in just after small calls.
        Cut uncommitted = network.hold(oneWay(a, b).or(oneWay(a, c)).and(packet -> packet.lane() != Lane.CONTROL));
        var bulk = writers.stream()
                .map(writer -> writer.muster().callAsync("queue", "q", "put", (Object) new byte[BYTES]))
                .toList();
        world.runFor(20 * MILLISECOND);
        var small = clientOnlyOf(a).muster().callAsync("queue", "q", "put", 1);
        world.runFor(20 * MILLISECOND);
        uncommitted.heal();

        long place = (Long) valueOf(small);
        assertThat(bulk.stream().filter(put -> (Long) valueOf(put) > place)).hasSizeGreaterThan(writers.size() / 3);
    }

    @Test
    void smallEntriesFollowALargeOneOnItsLaneUntilItHasArrived() {
        world.runFor(SECOND); // The directory's own entries take the same link.
        SimulatedClient client = clientOnlyOf(a);
        resultOf(client.call(ADD));
        Cut slow = network.hold(oneWay(a, b).and(BulkStoriesTest::isBulk));
        resultOf(client.call(put(0)));
        int held = slow.heldPackets();
        assertThat(held).isPositive();
        List<Packet> overtaking = watch(oneWay(a, b).and(packet -> packet.lane() == Lane.DATA));
        resultOf(client.call(ADD));
        world.runFor(10 * MILLISECOND);
        assertThat(slow.heldPackets()).isGreaterThan(held);
        assertThat(overtaking).isEmpty();
        slow.heal();
        world.runFor(20 * MILLISECOND);

        List<Packet> packets = watch(oneWay(a, b));
        resultOf(client.call(ADD));
        world.runFor(10 * MILLISECOND);
        assertThat(packets).extracting(Packet::lane).contains(Lane.DATA).doesNotContain(Lane.BULK);
    }

    @Test
    void aLoneCallersShortBulkTakesTheDataLaneUntilAnotherCallerComes() {
        world.runFor(SECOND); // The directory's own entries take the same link.
        SimulatedClient lone = clientOnlyOf(a);
        SimulatedClient other = clientOnlyOf(d);
        resultOf(other.call(ADD));
        for (int version = 0; version < 20; version++) {
            resultOf(lone.call(put(version)));
        }
        List<Packet> packets = watch(oneWay(a, b).and(packet -> packet.bytes().length >= BYTES));
        resultOf(lone.call(put(0)));
        resultOf(other.call(ADD));
        resultOf(lone.call(put(1)));
        world.runFor(10 * MILLISECOND);

        assertThat(packets).extracting(Packet::lane).containsExactly(Lane.DATA, Lane.BULK);
    }

    private List<Packet> watch(Predicate<Packet> watched) {
        List<Packet> packets = new ArrayList<>();
        network.drop(packet -> watched.test(packet) && !packets.add(packet));
        return packets;
    }

    private static ModelRequest put(int version) {
        return ModelRequest.of("map", TOTAL.name(), "put", "sums", large(version));
    }

    private static Vector large(int version) {
        return Vector.of(new SplittableRandom(version).longs(BYTES / Long.BYTES).toArray());
    }

    private static boolean isBulk(Packet packet) {
        return packet.lane() == Lane.BULK;
    }
}
