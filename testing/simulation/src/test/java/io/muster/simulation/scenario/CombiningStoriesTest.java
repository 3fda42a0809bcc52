package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.CALLS_COMBINED;
import static io.muster.node.status.PathEvent.CALLS_KEPT_APART;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_ADDED_AT_PRIMARY;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_SENT;
import static io.muster.node.status.PathEvent.MEMBERS_PROBED;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Namespace;
import io.muster.node.env.Lane;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D and E hold no replica, so that calls and replies can be lost apart from the log. */
class CombiningStoriesTest extends CombiningStory {
    private static final int EACH = 6;

    private final Machine d = cluster.machineOf(3);
    private final Machine e = cluster.machineOf(4);

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 3).queuedBytes(64 << 20);
    }

    @Test
    void mergesAreCombinedAtHomeAndAgainAtThePrimary() {
        List<SimulatedClient> workers = workers(EACH, this::clientOnlyOf, d, e);
        Cut late = network.hold(oneWay(d, a).or(oneWay(e, a)));
        List<Answer> merges = callAll(workers, MERGE);
        world.runFor(20 * MILLISECOND);
        late.heal();

        assertAllSucceed(merges);
        assertReturns(send(TOTAL), times(2 * EACH));
        assertThat(counted(CALLS_COMBINED)).isEqualTo(2 * EACH);
        assertThat(counted(COMBINED_CALLS_SENT)).isEqualTo(2);
        assertThat(counted(COMBINED_CALLS_ADDED_AT_PRIMARY)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAFailoverCombinedCallsAreResentWhole(boolean hadRun) {
        List<SimulatedClient> workers = workers(EACH, this::clientOnlyOf, d);
        Cut lost = network.drop(hadRun ? oneWay(a, d) : oneWay(d, a));
        List<Answer> merges = callAll(workers, MERGE);
        world.runFor(50 * MILLISECOND);
        a.crash();
        lost.heal();

        assertAllSucceed(merges);
        assertThat(counted(CALLS_COMBINED)).isEqualTo(EACH);
        assertThat(counted(COMBINED_CALLS_RESENT)).isEqualTo(hadRun ? 0 : 1);
        assertThat(counted(MEMBERS_PROBED)).isZero();
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertAllSucceed(callAll(workers, MERGE));
        assertThat(counted(CALLS_KEPT_APART)).isZero();
        assertReturns(send(TOTAL), times(2 * EACH));
    }

    @Test
    void aClaimThatItsRelaySentTwiceDoesNotKeepTheNextMergeApart() {
        List<SimulatedClient> workers = workers(EACH, this::clientOnlyOf, d);
        Cut late = network.hold(oneWay(d, a).and(packet -> packet.lane() == Lane.DATA));
        List<Answer> claims = callAll(workers, ADD);
        world.runFor(1500 * MILLISECOND);
        Cut unheard = network.drop(oneWay(a, d));
        late.heal();
        world.runFor(50 * MILLISECOND);
        unheard.heal();
        assertAllSucceed(claims);

        assertAllSucceed(callAll(workers, MERGE));
        assertThat(counted(CALLS_KEPT_APART)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theClientsOfADeadHomeAreCombinedAtTheirNextOnes(boolean hadRun) {
        List<SimulatedClient> workers = workers(EACH, this::clientOf, d);
        network.drop(hadRun ? oneWay(a, d) : oneWay(d, a));
        List<Answer> merges = callAll(workers, MERGE);
        world.runFor(50 * MILLISECOND);
        d.crash();

        assertAllSucceed(merges);
        assertThat(counted(CALLS_COMBINED)).isEqualTo(EACH);
        assertAllSucceed(callAll(workers, MERGE));
        assertThat(counted(CALLS_KEPT_APART)).isZero();
        assertReturns(send(TOTAL), times(2 * EACH));
    }

    @Test
    void combinedCopiesOfCallsThatHaveRunNeedNoLog() {
        List<SimulatedClient> workers = workers(EACH, this::clientOf, d);
        network.drop(oneWay(a, d));
        List<Answer> merges = callAll(workers, MERGE);
        world.runFor(50 * MILLISECOND);
        long logged = a.replicas().getFirst().appliedIndex();
        d.crash();

        assertAllSucceed(merges);
        assertThat(a.replicas().getFirst().appliedIndex()).isEqualTo(logged);
        assertReturns(send(TOTAL), times(EACH));
    }

    @Test
    void aWorkerThatIsRunAgainSendsTheOthersBackOnceAndThenTravelsAlone() {
        SimulatedClient firstRun = named("worker-0");
        assertAllSucceed(List.of(merge(firstRun, 0, 0), merge(firstRun, 0, 1)));
        firstRun.kill();
        List<SimulatedClient> workers = IntStream.rangeClosed(0, EACH)
                .mapToObj(i -> named("worker-" + i))
                .toList();

        for (int round : List.of(0, 1)) {
            assertAllSucceed(together(() -> workers.stream()
                    .map(worker -> merge(worker, workers.indexOf(worker), round))
                    .toList()));
            assertThat(counted(MEMBERS_SENT_BACK)).isEqualTo(EACH);
        }
        assertThat(counted(CALLS_KEPT_APART)).isEqualTo(1);
        assertReturns(send(TOTAL), times(2 + 2 * EACH));
    }

    @Test
    void aCopyThatSpoiledASumIsNotSentAgain() {
        SimulatedClient firstRun = named("worker-0");
        assertAllSucceed(List.of(merge(firstRun, 0, 0)));
        firstRun.kill();
        SimulatedClient rerun = named("worker-0");
        SimulatedClient other = named("worker-1", e);

        Cut totals = network.hold(oneWay(d, a).or(oneWay(e, a)));
        List<Answer> merges = List.of(merge(rerun, 0, 0), merge(other, 1, 0));
        world.runFor(10 * MILLISECOND);
        Cut verdicts = network.hold(oneWay(a, d).or(oneWay(a, e)));
        totals.heal();
        world.runFor(10 * MILLISECOND);
        Cut secondCopies = network.hold(oneWay(d, a).or(oneWay(e, a)));
        verdicts.heal();
        world.runFor(70 * MILLISECOND);
        secondCopies.heal();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_ADDED_AT_PRIMARY)).isEqualTo(1);
        assertThat(counted(COMBINED_CALLS_RESENT)).isEqualTo(1);
        assertReturns(send(TOTAL), times(2));
    }

    @Test
    void exactlyTheMembersThatFitSucceed() {
        long[] nearlyFull = times(0).elements();
        nearlyFull[0] = Long.MIN_VALUE - times(2).elements()[0];
        call(ModelRequest.of("map", MERGE.name(), "put", "sums", Vector.of(nearlyFull)));

        List<Answer> merges = callAll(workers(EACH, this::clientOnlyOf, d), MERGE);
        assertThat(merges.stream().map(merge -> resultOf(merge).status()))
                .containsOnly(Status.OK, Status.OVERFLOW)
                .filteredOn(Status.OK::equals)
                .hasSize(2);
        assertThat(counted(MEMBERS_SENT_BACK)).isEqualTo(EACH);
        assertThat(counted(CALLS_KEPT_APART)).isEqualTo(EACH);
    }

    @Test
    void aMemberWhoseReplyWasLostIsNotToldThatItDidNotHappen() {
        List<Namespace> created = new ArrayList<>();
        cluster.operator().createNamespace("run", created::add);
        within(10 * SECOND, () -> !created.isEmpty());
        SimulatedClient worker = cluster.connect(
                "worker", cluster.builder().addresses(d.address()).pinned(), created.getFirst());
        resultOf(worker.call(GET));
        Cut unheard = network.drop(oneWay(a, d).and(packet -> packet.lane() == Lane.DATA));
        Answer merge = worker.call(MERGE);
        world.runFor(50 * MILLISECOND);
        assertReturns(
                cluster.connect(
                                "reader",
                                cluster.builder().addresses(a.address()).pinned(),
                                created.getFirst())
                        .call(TOTAL),
                times(1));
        boolean[] dropped = {false};
        cluster.operator().dropNamespace(created.getFirst(), () -> dropped[0] = true);
        within(30 * SECOND, () -> dropped[0]);
        unheard.heal();

        assertThat(resultOf(merge).status().outcome()).isEqualTo(Status.Outcome.UNKNOWN);
    }

    @Test
    void membersWhoseRepliesWereLostGetThemByProbes() {
        List<SimulatedClient> parties = workers(EACH, this::clientOnlyOf, d);
        List<Answer> totals = together(() -> IntStream.range(0, EACH)
                .mapToObj(party -> parties.get(party).call(reduce(party)))
                .toList());
        world.runFor(50 * MILLISECOND);
        Cut lost = network.drop(oneWay(a, d));
        assertReturns(clientOnlyOf(e).call(reduce(EACH)), times(EACH + 1));
        world.runFor(10 * MILLISECOND);
        lost.heal();

        totals.forEach(total -> assertReturns(total, times(EACH + 1)));
        assertThat(counted(MEMBERS_PROBED)).isEqualTo(EACH);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
    }

    @Test
    void parkedContributionsFindTheNextPrimaryByProbes() {
        List<SimulatedClient> parties = workers(EACH, this::clientOnlyOf, d);
        List<Answer> totals = together(() -> IntStream.range(0, EACH)
                .mapToObj(party -> parties.get(party).call(reduce(party)))
                .toList());
        world.runFor(50 * MILLISECOND);
        assertThat(world.tally().of("combined contributions parked")).isPositive();
        a.crash();
        assertNoAnswerFor(3 * SECOND, totals.toArray(Answer[]::new));

        assertReturns(send(reduce(EACH)), times(EACH + 1));
        totals.forEach(total -> assertReturns(total, times(EACH + 1)));
        assertThat(counted(MEMBERS_PROBED)).isGreaterThanOrEqualTo(EACH);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertThat(timesReached(Moment.COMBINED_NOT_NEW)).isZero();
    }

    /** Two sparse calls of 9 MB each would add up to 64 MiB of dense vectors. They are too large for the history's model. */
    @Test
    void callsWhoseDenseTotalWouldFitNoPacketAreAddedUpPacked() {
        int[] indices = IntStream.range(0, 190_000).map(i -> 11 * i).toArray();
        SparseLongs sparse = new SparseLongs(
                2 << 20,
                indices,
                IntStream.of(indices).mapToLong(i -> (1L << 60) + i).toArray());
        Map<String, SparseLongs> keys = Map.of("a", sparse, "b", sparse, "c", sparse, "d", sparse);
        int[] largestPacket = {0};
        network.drop(packet -> {
            largestPacket[0] = Math.max(largestPacket[0], packet.bytes() == null ? 0 : packet.bytes().length);
            return false;
        });
        List<SimulatedClient> workers = workers(2, this::clientOnlyOf, d);
        world.runFor(SECOND); // Less bulk is let in just after small calls.

        List<Answer> merges = together(() -> workers.stream()
                .map(worker -> worker.follow(worker.muster().callAsync("map", "wide", "merge-all", keys)))
                .toList());
        world.runFor(MILLISECOND / 10); // They have only asked for room, which is granted now.
        assertAllSucceed(together(() -> merges));
        assertThat(counted(COMBINED_CALLS_SENT)).isEqualTo(1);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertThat(largestPacket[0]).isLessThan(10_000_000);
        SimulatedClient reader = workers.getFirst();
        assertReturns(
                reader.follow(
                        reader.muster().readAsync("map", "wide", "get", "a").thenApply(total -> ((long[]) total)[11])),
                2 * ((1L << 60) + 11));
    }

    private static ModelRequest reduce(int party) {
        return ModelRequest.of("allreduce", TAG + "sum", "reduce", EACH + 1, party, 0, "sum", times(1));
    }

    private SimulatedClient named(String name) {
        return named(name, d);
    }

    private SimulatedClient named(String name, Machine home) {
        SimulatedClient run = cluster.connect(
                name, cluster.builder().addresses(home.address()).pinned().clientName(name), null);
        resultOf(run.follow(run.muster().ready()));
        return run;
    }

    private static Answer merge(SimulatedClient run, int worker, int round) {
        return run.call(MERGE, run.muster().step("round " + round), worker + "/" + round);
    }
}
