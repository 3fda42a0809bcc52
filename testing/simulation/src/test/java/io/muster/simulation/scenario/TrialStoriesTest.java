package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.model.ModelRequest;
import io.muster.storage.memory.EarlierRelease;
import io.muster.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade is committed once every member is ready. Until then nothing is served, and the earlier release can go on. */
class TrialStoriesTest extends TrialStory {
    @Test
    void aMajorityServesNothingAndNamesTheAbsentMember() {
        add(5);
        Machine spare = joinNodeThatHoldsNothing();
        stopEarlierRelease(cluster.members());
        List.of(a, b, c).forEach(Machine::start);

        untilAllSay(List.of(a, b, c), "waits for " + spare.address() + " to run this release");
        Answer read = send(GET);
        assertNoAnswerFor(5 * SECOND, read, send(ModelRequest.of("counter", "other", "add", 1)));
        assertThat(cluster.members()).allMatch(TrialStory::isEarlierReleases);

        spare.start();
        assertReturns(read, 5);
        untilCommitted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCommitWaitsForRoomOnAFullDisk(boolean ofTheDecider) {
        add(5);
        Machine spare = joinNodeThatHoldsNothing();
        holdUpAnUpgradeFor(spare);
        world.runFor(10 * SECOND);
        Machine full = ofTheDecider ? a : b;
        spare.start();
        // Any earlier, and its log could not note that it has met the last member.
        world.runUntil(() -> !problemOn(a).contains("to run this release"), MINUTE);
        full.drive().disk().setCapacity(0);

        world.runFor(30 * SECOND);
        assertThat(problemOn(full)).contains("waits for room on the disk of " + full.address());
        assertThat(isEarlierReleases(full)).isTrue();
        assertThat(isEarlierReleases(c)).isFalse(); // The next member decides, if the first cannot.

        full.drive().disk().setCapacity(1L << 40);
        untilCommitted();
        assertReturns(send(GET), 5);
    }

    @Test
    void theFirstMemberIsNamedToo() {
        stopEarlierRelease(cluster.members());
        c.start();

        untilAllSay(List.of(c), "waits for " + a.address() + ", " + b.address() + " to");
    }

    @Test
    void theWaitTakesNoTimeFromTheGroupsClock() {
        Machine spare = joinNodeThatHoldsNothing();
        var waiter = cluster.connectAs("waiter", null);
        waiter.follow(waiter.muster().withWaitLimit(Duration.ofSeconds(20)).awaitAsync("value", "never", "await"));
        within(SECOND, () -> replicaOn(a).waiters() == 1);
        waiter.kill();
        holdUpAnUpgradeFor(spare);
        world.runFor(30 * SECOND);

        spare.start();
        assertReturns(send(ADD), 1);

        assertThat(cluster.members().stream().flatMap(machine -> machine.replicas().stream()))
                .anyMatch(replica -> replica.waiters() == 1);
    }

    @Test
    void theEarlierReleaseGoesOnAndTheNextUpgradeKeepsWhatItWrote() {
        add(5);
        holdUpAnUpgradeFor(joinNodeThatHoldsNothing());

        goBack(cluster.members());
        add(5);
        untilHealthy();
        upgradeAll();

        assertReturns(send(GET), 10);
        untilCommitted();
    }

    @Test
    void theEarlierReleaseDrainsAMemberThatIsGoneForGood() {
        add(5);
        Machine gone = joinNodeThatHoldsNothing();
        holdUpAnUpgradeFor(gone);
        gone.abandon();

        goBack(List.of(a, b, c));
        cluster.operator().drain(gone);
        within(2 * MINUTE, () -> cluster.hasRemoved(gone.id()));
        upgradeAll();

        assertReturns(send(GET), 5);
    }

    @Test
    void aTrialThatWasLeftOverCannotUndoWhatTheEarlierReleaseWroteElsewhere() {
        add(5);
        Machine spare = joinNodeThatHoldsNothing();
        holdUpAnUpgradeFor(spare);
        a.crash();
        goOnWithEarlierRelease(List.of(b, c));

        a.start();
        List.of(b, c, spare).forEach(Machine::start);
        untilAllSay(List.of(a), "has begun it afresh");
        assertNoAnswerFor(5 * SECOND, send(GET));
        cluster.members().forEach(Machine::crash);
        cluster.forgetReplicas();
        cluster.members().forEach(Machine::start);

        assertReturns(send(GET), 10);
    }

    @Test
    void aVerdictOutlivesAPowerCutAndIsObeyedWhileAMemberIsDown() {
        add(5);
        cutPowerAtTheVerdict();

        List.of(a, b).forEach(Machine::start);

        within(10 * SECOND, () -> problemOn(b).isEmpty());
        assertThat(isEarlierReleases(b)).isFalse();
        c.start();
        assertReturns(send(GET), 5);
        untilCommitted();
    }

    @Test
    void aVerdictDoesNotBindFoldersOnWhichTheEarlierReleaseHasRunSince() {
        add(5);
        cutPowerAtTheVerdict();
        goOnWithEarlierRelease(List.of(b, c));
        cluster.forgetReplicas(); // The two histories have used the same terms for different entries.

        cluster.members().forEach(Machine::start);

        within(10 * SECOND, () -> !b.isMember() && !c.isMember());
        assertThat(List.of(b, c)).allMatch(TrialStory::isEarlierReleases);
        assertNoAnswerFor(5 * SECOND, clientOnlyOf(a).call(GET));
        assertThat(Stream.of(a, b, c).map(TrialStoriesTest::counterIn))
                .as("neither history has taken anything from the other")
                .containsExactly(5L, 10L, 10L);
    }

    private static long counterIn(Machine machine) {
        return new Salvaged(List.of(machine.drive().disk().copy())).counter(ADD.name());
    }

    @Test
    void aSalvageDoesNotMixAnAbandonedUpgradeWithWhatWentOn() {
        add(5);
        MemoryDisk.Copy fromBefore = copyOfEarlierRelease(b);
        cutPowerAtTheVerdict();
        MemoryDisk.Copy abandoned = a.drive().disk().copy();
        assertThat(new Salvaged(List.of(abandoned, fromBefore, c.drive().disk().copy())).counter(ADD.name()))
                .isEqualTo(5);

        goOnWithEarlierRelease(List.of(b, c));

        assertThatThrownBy(() -> new Salvaged(List.of(b.drive().disk().copy(), abandoned)))
                .hasMessageContaining(
                        "folder 1 is from an upgrade after which the earlier release went on with folder 0");
    }

    private MemoryDisk.Copy copyOfEarlierRelease(Machine machine) {
        MemoryDisk copy = new MemoryDisk(new SplittableRandom(0));
        copy.restore(machine.drive().disk().copy());
        EarlierRelease.leave(copy);
        return copy.copy();
    }

    @Test
    void aCopyFromBeforeTheUpgradeStopsAndDisturbsNobody() {
        add(5);
        stopEarlierRelease(cluster.members());
        MemoryDisk.Copy copy = c.drive().disk().copy();
        cluster.members().forEach(Machine::start);
        add(5);
        untilCommitted();

        c.crash();
        c.drive().disk().restore(copy);
        c.start();

        within(10 * SECOND, () -> !c.isMember());
        assertReturns(send(GET), 10);
        c.drive().disk().wipe();
        c.comeOutOfRetirement();
        untilCommitted();
    }

    @Test
    void anEmptyFolderDoesNotStandInForAMember() {
        add(5);
        stopEarlierRelease(cluster.members());
        MemoryDisk.Copy real = c.drive().disk().copy();
        wipe(c);
        cluster.members().forEach(Machine::start);

        untilAllSay(List.of(a, b), "the data folders that release 0.4.0 left on " + c.address());
        List.of(a, b).forEach(cluster.operator()::trustDisk);
        assertNoAnswerFor(5 * SECOND, send(GET));
        assertThat(bytesOn(c)).isZero();

        c.crash();
        c.drive().disk().restoreSnapshot(real);
        c.start();
        assertReturns(send(GET), 5);
    }

    @Test
    void aReplicaThatWasFarBehindIsLevelledAndNotTakenForADifference() {
        c.crash();
        add(200);

        upgradeAll();

        assertReturns(send(GET), 200);
        untilCommitted();
    }

    @Test
    void nodesThatComeBackAtOtherAddressesAreUpgraded() {
        add(5);
        stopEarlierRelease(cluster.members());
        cluster.members().forEach(machine -> cluster.readdress(machine, "new-" + machine.id() + ":1"));

        cluster.members().forEach(Machine::start);

        assertReturns(send(GET), 5);
    }

    /** It is down from the moment of its join, so the others can elect and compare without it. */
    private Machine joinNodeThatHoldsNothing() {
        Machine spare = cluster.operator().join();
        until(spare, Moment.STARTED);
        spare.crash();
        world.runFor(SECOND);
        return spare;
    }

    private void holdUpAnUpgradeFor(Machine absent) {
        stopEarlierRelease(cluster.members());
        List.of(a, b, c).forEach(Machine::start);
        untilAllSay(List.of(a, b, c), absent.address());
        primary();
        world.runFor(2 * SECOND);
    }

    private void cutPowerAtTheVerdict() {
        upgradeAll();
        assertThat(world.runUntil(() -> problemOn(a).isEmpty(), MINUTE)).isTrue();
        cluster.members().forEach(Machine::cutPower);
        assertThat(cluster.members()).filteredOn(TrialStory::isEarlierReleases).containsExactly(b, c);
    }

    private void goOnWithEarlierRelease(List<Machine> machines) {
        goBack(machines);
        world.runFor(3 * SECOND);
        machines.forEach(cluster.operator()::trustDisk);
        add(5);
        stopEarlierRelease(machines);
    }
}
