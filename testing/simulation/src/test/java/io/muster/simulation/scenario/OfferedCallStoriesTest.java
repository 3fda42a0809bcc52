package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.CALLS_PULLED;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.cluster.SimulatedNetwork.Packet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Large calls that cannot be combined wait at their homes, D and E, until their primary pulls them. */
class OfferedCallStoriesTest extends CombiningStory {
    private static final int BYTES = 200 << 10;
    private static final int QUEUED_BYTES = 1 << 20;
    private static final int PULLED_AT_ONCE = 3;
    private static final byte[] ITEM = new byte[BYTES];

    static {
        new SplittableRandom(1).nextBytes(ITEM);
    }

    private final Machine d = cluster.machineOf(3);
    private final Machine e = cluster.machineOf(4);

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 3).queuedBytes(QUEUED_BYTES);
    }

    @Test
    void eachCrossesAFullLinkOnce() {
        List<SimulatedClient> writers = workers(6, this::clientOnlyOf, d, e);
        network.uplinks().limit(1 << 20);
        long sent = d.bytesSent() + e.bytesSent();

        List<Object> places = resultsOf(putByEach(writers));
        assertThat(places).doesNotHaveDuplicates().contains(12L);
        assertThat(d.bytesSent() + e.bytesSent() - sent).isLessThan(13L * BYTES);
        assertThat(counted(CALLS_PULLED)).isEqualTo(12);
        assertThat(valueOf(writers.getFirst().muster().awaitAsync("queue", "q", "take")))
                .isEqualTo(ITEM);
    }

    /** The link is the limit, but no pull takes so long that its home is rightly passed as slow. */
    @Test
    void promptHomesTakeTurns() {
        List<SimulatedClient> writers = workers(6, this::clientOnlyOf, d, e);
        network.uplinks().limit(16 << 20);

        List<Object> places = resultsOf(putByEach(writers));
        assertThat(places.subList(0, 6))
                .as("the homes take turns, after the three calls that found room at once")
                .filteredOn(place -> (Long) place > 3 && (Long) place <= 7)
                .hasSize(2);
        assertThat(places.subList(0, 6))
                .as("the first home is not favoured")
                .filteredOn(place -> (Long) place <= 6)
                .hasSizeLessThanOrEqualTo(3);
    }

    /** Each pull takes so long that its home is passed as slow. */
    @Test
    void neitherOfTwoEquallySlowHomesGetsFarAhead() {
        assertNeitherGetsFarAhead(ITEM);
    }

    /** With calls of this size, a home's line runs empty at the wrong moments. */
    @Test
    void norIfTheirLinesOftenRunEmpty() {
        byte[] item = new byte[205 << 10];
        new SplittableRandom(1).nextBytes(item);
        assertNeitherGetsFarAhead(item);
    }

    @Test
    void aHomeWhoseLineRanEmptyDoesNotGoFirstForOfferingFirst() {
        List<SimulatedClient> ahead = workers(2, this::clientOnlyOf, d);
        SimulatedClient behind = workers(1, this::clientOnlyOf, e).getFirst();
        List<SimulatedClient> fillers = workers(3, this::clientOnlyOf, a);
        valueOf(put(ahead.getFirst()));
        world.runFor(SECOND);
        Cut uncommitted = network.hold(oneWay(a, b).or(oneWay(a, c)).and(packet -> packet.lane() != Lane.CONTROL));
        var filling = putByEach(fillers);
        world.runFor(20 * MILLISECOND);
        byte[] pulledAlone = new byte[PULLED_AT_ONCE * BYTES];
        var early = put(ahead.getLast(), pulledAlone);
        world.runFor(20 * MILLISECOND);
        var late = put(behind, pulledAlone);
        world.runFor(20 * MILLISECOND);
        assertThat(counted(CALLS_PULLED)).as("both wait at their homes").isEqualTo(4);
        uncommitted.heal();

        resultsOf(filling);
        assertThat(resultsOf(List.of(late, early))).containsExactly(5L, 6L);
    }

    private void assertNeitherGetsFarAhead(byte[] item) {
        List<SimulatedClient> writers = workers(6, this::clientOnlyOf, d, e);
        network.uplinks().limit(1 << 20);
        SortedMap<Long, Machine> homeByPlace = new TreeMap<>();
        writers.forEach(writer -> keepPutting(writer, item, homeByPlace));
        within(MINUTE, () -> homeByPlace.size() >= 100);
        writers.forEach(SimulatedClient::kill);
        int lead = 0;
        for (Machine home : homeByPlace.values()) {
            lead += home.equals(d) ? 1 : -1;
            assertThat(lead).as("%s", homeByPlace).isBetween(-PULLED_AT_ONCE, PULLED_AT_ONCE);
        }
    }

    private static void keepPutting(SimulatedClient writer, byte[] item, Map<Long, Machine> homeByPlace) {
        writer.follow(put(writer, item)).then(place -> {
            homeByPlace.put(place.number(), writer.socket().machine());
            keepPutting(writer, item, homeByPlace);
        });
    }

    @Test
    void aGroupThatCannotCommitLeavesThemAtTheirHomesWhichThenTakeTurns() {
        List<SimulatedClient> early = workers(5, this::clientOnlyOf, d);
        List<SimulatedClient> late = workers(5, this::clientOnlyOf, e);
        SimulatedClient last = workers(1, this::clientOnlyOf, a).getFirst();
        Cut uncommitted = network.hold(oneWay(a, b).or(oneWay(a, c)).and(packet -> packet.lane() != Lane.CONTROL));
        var first = putByEach(early);
        world.runFor(20 * MILLISECOND);
        var second = putByEach(late);
        world.runFor(20 * MILLISECOND);
        var third = put(last);
        world.runFor(1500 * MILLISECOND);
        assertThat(counted(CALLS_PULLED)).isBetween(1L, (long) QUEUED_BYTES / BYTES);
        // After a small call they are pulled one at a time. Those that are pulled at once may arrive in any order.
        clientOnlyOf(d).call(ADD);
        world.runFor(5 * MILLISECOND);
        uncommitted.heal();

        assertThat(resultsOf(second)).contains(11L).doesNotContainAnyElementsOf(resultsOf(first));
        assertThat(resultsOf(first)).anyMatch(place -> (Long) place > 6);
        assertThat((Long) valueOf(third)).isLessThan(9);
        assertThat(counted(CALLS_PULLED)).isEqualTo(11);
    }

    @Test
    void aCallThatHasRunIsNotPulledByTheNextPrimary() {
        SimulatedClient writer = workers(1, this::clientOnlyOf, d).getFirst();
        var put = put(writer);
        assertThat(world.runUntil(() -> counted(CALLS_PULLED) == 1, SECOND)).isTrue();
        Cut unanswered = network.drop(oneWay(a, d));
        world.runFor(100 * MILLISECOND);
        assertThat(put).isNotDone();
        long sent = d.bytesSent();
        a.crash();

        assertThat(valueOf(put)).isEqualTo(1L);
        assertThat(d.bytesSent() - sent).isLessThan(BYTES / 2);
        unanswered.heal();
        a.start();
    }

    @Test
    void aCallThatWasOnItsWayToADeadPrimaryGoesToTheNext() {
        SimulatedClient writer = workers(1, this::clientOnlyOf, d).getFirst();
        Cut slow = network.hold(bulkFrom(d));
        var put = put(writer);
        within(SECOND, () -> slow.heldPackets() > 0);
        restart(a);
        slow.heal();

        assertThat(valueOf(put)).isEqualTo(1L);
        assertThat(valueOf(put(writer))).isEqualTo(2L);
    }

    @Test
    void aSlowHomeHoldsUpAnotherOnlyBriefly() {
        List<SimulatedClient> writers = workers(4, this::clientOnlyOf, d);
        SimulatedClient other = workers(1, this::clientOnlyOf, e).getFirst();
        world.runFor(SECOND); // Less is pulled at once just after small calls.
        Cut slow = network.hold(bulkFrom(d));
        var held = putByEach(writers);
        world.runFor(20 * MILLISECOND);

        within(300 * MILLISECOND, put(other)::isDone);
        slow.heal();
        assertThat(resultsOf(held)).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
    }

    @Test
    void theCallsOfAHomeThatDiesRunOnceThroughOthers() {
        List<SimulatedClient> writers = workers(4, this::clientOf, d);
        Cut slow = network.hold(bulkFrom(d));
        var puts = putByEach(writers);
        world.runFor(20 * MILLISECOND);
        d.crash();

        assertThat(resultsOf(puts)).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
        slow.heal();
        d.start();
        assertThat(valueOf(put(writers.getFirst()))).isEqualTo(5L);
    }

    @Test
    void aCallArrivesWholeWhileItsGroupHoldsARoundsPiles() {
        SimulatedClient writer = workers(1, this::clientOnlyOf, d).getFirst();
        long[] share = new SplittableRandom(2).longs(8 << 10, 0, 1L << 40).toArray();
        var early = writer.muster().awaitAsync("allreduce", "sums", "reduce", 2, 0, 0, "sum", share);
        world.runFor(50 * MILLISECOND);

        assertThat(valueOf(put(writer))).isEqualTo(1L);
        assertThat(valueOf(writer.muster().awaitAsync("queue", "q", "take"))).isEqualTo(ITEM);
        assertThat(valueOf(writer.muster().awaitAsync("allreduce", "sums", "reduce", 2, 1, 0, "sum", share)))
                .isEqualTo(valueOf(early));
    }

    private Predicate<Packet> bulkFrom(Machine home) {
        return oneWay(home, a).and(packet -> packet.lane() == Lane.BULK);
    }

    private List<Object> resultsOf(List<CompletableFuture<Object>> calls) {
        within(MINUTE, () -> calls.stream().allMatch(CompletableFuture::isDone));
        return calls.stream().map(CompletableFuture::resultNow).toList();
    }

    private static List<CompletableFuture<Object>> putByEach(List<SimulatedClient> writers) {
        return writers.stream().map(OfferedCallStoriesTest::put).toList();
    }

    private static CompletableFuture<Object> put(SimulatedClient writer) {
        return put(writer, ITEM);
    }

    private static CompletableFuture<Object> put(SimulatedClient writer, byte[] item) {
        return writer.muster().callAsync("queue", "q", "put", (Object) item);
    }
}
