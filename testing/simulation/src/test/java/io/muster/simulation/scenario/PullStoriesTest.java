package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.CALLS_COMBINED;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_PULLED;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_RESENT;
import static io.muster.node.status.PathEvent.COMBINED_CALLS_SENT;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.cluster.SimulatedNetwork.oneWay;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** D and E hold no replica. */
@AlsoOnLimitedLinks
class PullStoriesTest extends PileStory {
    private final Machine d = cluster.machineOf(3);
    private final Machine e = cluster.machineOf(4);

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 3).queuedBytes(QUEUED_BYTES);
    }

    @Test
    void aPileStaysOpenUntilItIsPulled() {
        List<SimulatedClient> workers = workers(5, this::clientOnlyOf, d);
        Cut pull = network.hold(oneWay(a, d));
        List<Answer> merges = new ArrayList<>();
        for (SimulatedClient worker : workers) {
            merges.add(worker.call(BULK_MERGE));
            world.runFor(10 * MILLISECOND);
        }
        assertThat(counted(COMBINED_CALLS_SENT)).isZero();
        pull.heal();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_SENT)).isOne();
        assertReturns(send(TOTAL), bulk(5));
    }

    @Test
    void mergesThatComeWhileATotalIsOnItsWayShareTheNext() {
        List<SimulatedClient> workers = workers(5, this::clientOnlyOf, d);
        Cut total = network.hold(totalsFrom(d));
        List<Answer> merges = new ArrayList<>();
        for (SimulatedClient worker : workers) {
            merges.add(worker.call(BULK_MERGE));
            world.runFor(10 * MILLISECOND);
        }
        total.heal();

        within(50 * MILLISECOND, () -> merges.stream().allMatch(Answer::isGiven));
        assertThat(counted(COMBINED_CALLS_SENT)).isEqualTo(2);
        assertReturns(send(TOTAL), bulk(5));
    }

    @Test
    void aCopyWaitsForThePileThatHasItsOriginal() {
        List<SimulatedClient> workers = workers(3, this::clientOf, d);
        Cut total = network.hold(totalsFrom(d));
        List<Answer> merges = callAll(workers, BULK_MERGE);
        world.runFor(10 * MILLISECOND);
        workers.getFirst().socket().sever();
        within(SECOND, () -> counted(CALLS_COMBINED) == 4);
        world.runFor(500 * MILLISECOND);
        total.heal();

        assertAllSucceed(merges);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertThat(counted(COMBINED_CALLS_SENT)).isOne();
        assertReturns(send(TOTAL), bulk(3));
    }

    @Test
    void aTotalWithAStaleMemberIsRefusedWholeAndOnlyTheOtherHomesIsSentAgain() {
        List<SimulatedClient> workers = List.of(clientNamed("stale", d), clientNamed("near", d), clientNamed("far", e));
        workers.forEach(worker -> valueOf(worker.muster().callAsync("counter", "begun", "add", 1)));
        Cut offers =
                network.hold(packet -> packet.to().equals(a) && packet.from().id() > c.id());
        List<Answer> merges = together(
                () -> workers.stream().map(PullStoriesTest::mergeAsNamed).toList());
        SimulatedClient rerun = clientNamed("stale", b);
        valueOf(rerun.muster().callAsync("counter", "begun", "add", 1));
        assertAllSucceed(List.of(mergeAsNamed(rerun)));
        offers.heal();

        assertAllSucceed(merges.subList(1, 3));
        assertThat(counted(MEMBERS_SENT_BACK)).isOne();
        assertThat(counted(COMBINED_CALLS_RESENT)).isOne();
        assertThat(valueOf(rerun.muster().map("named").getLongsAsync("sums"))).isEqualTo(bulk(3).elements());
    }

    private static Answer mergeAsNamed(SimulatedClient worker) {
        return worker.follow(worker.muster().map("named").mergeAsync("sums", bulk(1).elements()));
    }

    @Test
    void aTotalThatTakesManySecondsOnItsLinkIsSentOnce() {
        List<SimulatedClient> workers = workers(2, this::clientOnlyOf, d, e);
        Vector large =
                Vector.of(new SplittableRandom(1).longs(BYTES / 2, 0, 1L << 50).toArray());
        network.limitBulk(BYTES / 2);

        List<Answer> merges = callAll(workers, ModelRequest.of("map", TOTAL.name(), "merge", "sums", large));
        assertNoAnswerFor(8 * SECOND, merges.toArray(Answer[]::new));
        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(2);
        assertThat(timesReached(Moment.COMBINED_NOT_NEW)).isZero();
    }

    @Test
    void aTotalThatIsLostWithoutAWordIsPulledAgain() {
        List<SimulatedClient> workers = workers(2, this::clientOnlyOf, d);
        Cut lost = network.drop(totalsFrom(d));
        List<Answer> merges = callAll(workers, BULK_MERGE);
        world.runFor(50 * MILLISECOND);
        lost.heal();

        within(300 * MILLISECOND, () -> merges.stream().allMatch(Answer::isGiven));
        assertThat(counted(COMBINED_CALLS_RESENT)).isOne();
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertReturns(send(TOTAL), bulk(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewPrimaryPullsOnlyTheTotalsThatHaveNotRun(boolean hadRun) {
        List<Answer> merges = callAll(workers(2, this::clientOnlyOf, d), BULK_MERGE);
        Cut total = network.hold(totalsFrom(d));
        within(SECOND, () -> total.heldPackets() > 0);
        network.drop(hadRun ? oneWay(a, d) : oneWay(d, a));
        total.heal();
        world.runFor(50 * MILLISECOND);
        a.crash();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_RESENT)).isEqualTo(hadRun ? 0 : 1);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertReturns(send(TOTAL), bulk(2));
    }

    @Test
    void aHomeThatFallsSilentAfterItsOfferHoldsUpOnlyItsOwnBatch() {
        List<SimulatedClient> workers = workers(1, this::clientOnlyOf, d, e);
        SimulatedClient later = workers(1, this::clientOnlyOf, b).getFirst();
        Cut offers = network.hold(oneWay(d, a).or(oneWay(e, a)));
        List<Answer> merges = callAll(workers, BULK_MERGE);
        world.runFor(10 * MILLISECOND);
        Runnable resume = d.pause();
        offers.heal();
        world.runFor(10 * MILLISECOND);

        within(50 * MILLISECOND, later.call(BULK_MERGE)::isGiven);
        within(3 * SECOND, merges.getLast()::isGiven);
        resume.run();
        assertAllSucceed(merges);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertReturns(send(TOTAL), bulk(3));
    }

    @Test
    void totalsArePulledRoundABrokenLink() {
        List<SimulatedClient> workers = workers(2, this::clientOnlyOf, d);
        network.drop(between(a, d));

        List<Answer> merges = callAll(workers, BULK_MERGE);
        within(SECOND, () -> merges.stream().allMatch(Answer::isGiven));
        assertReturns(clientOnlyOf(a).call(TOTAL), bulk(2));
    }

    @Test
    void aPrimaryWhoseLogStandsStillPullsNoMore() {
        List<SimulatedClient> workers = workers(10, this::clientOnlyOf, d);
        Cut uncommitted = network.hold(oneWay(a, b).or(oneWay(a, c)).and(packet -> packet.lane() != Lane.CONTROL));
        List<Answer> merges = new ArrayList<>();
        for (SimulatedClient worker : workers) {
            merges.add(worker.call(mergeInto("key " + merges.size())));
            world.runFor(20 * MILLISECOND);
        }
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(2);
        uncommitted.heal();

        assertAllSucceed(merges);
        assertThat(counted(COMBINED_CALLS_PULLED)).isEqualTo(10);
    }

    @Test
    void aTotalWhoseGroupSplitsWhileItIsPulledCountsOnce() {
        List<Answer> merges = callAll(workers(2, this::clientOnlyOf, d), BULK_MERGE);
        Cut total = network.hold(totalsFrom(d));
        within(SECOND, () -> total.heldPackets() > 0);
        a.running()
                .execute(() -> a.running().node().replicas().stream()
                        .filter(replica -> replica.id() == GROUP)
                        .toList()
                        .forEach(replica -> replica.split(Slots.COUNT / 2)));
        within(100 * MILLISECOND, () -> a.replica(Slots.COUNT / 2).isPresent());
        total.heal();

        assertAllSucceed(merges);
        assertThat(counted(MEMBERS_SENT_BACK)).isZero();
        assertReturns(send(TOTAL), bulk(2));
    }
}
