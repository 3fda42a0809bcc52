package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.replica.GroupReplica;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary's replica has numbered one waiter more than its peers, as an earlier release's upgrade could leave it. */
class InheritedDifferenceTest extends TaskStory {
    @Override
    Setup setup() {
        return super.setup().logBytes(LOG_BYTES);
    }

    /** The stories plant a difference between replicas, which that check would report. */
    @Override
    void everyPromiseWasKept() {}

    @Test
    void aTasksWriteFromAfterTheUpgradeOutlivesTheOutvotedPrimary() {
        upgradeWithDifference();
        mergeInTask();
        untilOutvotedAndRefilled();
        assertThat(a.running().status().outvotedCopies()).isNotEmpty();
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    void aWriteFromBeforeTheUpgradeWinsOverTheMajorityThatSkippedIt() {
        parkPrivately(a);
        mergeInTask();
        upgradeFromSnapshots();
        untilOutvotedAndRefilled();
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    void soItDoesIfItsReplicaIsNotTheOneThatIsMeantToLead() {
        parkPrivately(b);
        groupOn(a).handOver(b.id());
        within(MINUTE, () -> groupOn(b).isPrimary());
        mergeInTask();
        assertThat(groupOn(b).isPrimary()).isTrue();
        upgradeFromSnapshots();
        untilOutvotedAndRefilled();
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    @ExpectedToFail("nothing on the disks says which state gave the answers")
    void soDoesAnyOtherChangeThatOnlyThePrimaryMade() {
        applyPrivately(a, "map", SUM, "merge", "k", 7);
        assertThat(sum()).isEqualTo(7L);
        upgradeFromSnapshots();
        untilOutvotedAndRefilled();
        assertThat(sum()).isEqualTo(7L);
    }

    /** A planted difference outlives a stop only in a snapshot. */
    private void upgradeFromSnapshots() {
        add(100);
        world.runFor(SECOND / 2);
        cluster.members().forEach(Machine::crash);
        cluster.members().forEach(machine -> machine.markUpgradedFrom(3));
        cluster.members().forEach(Machine::start);
    }

    private void upgradeWithDifference() {
        cluster.members().forEach(Machine::crash);
        cluster.members().forEach(machine -> machine.markUpgradedFrom(3));
        a.start();
        within(MINUTE, () -> a.running() != null);
        parkPrivately(a);
        cluster.members().stream().filter(machine -> !machine.equals(a)).forEach(Machine::start);
        untilHealthy();
    }

    private void mergeInTask() {
        assertThat(resultOf(work(clientOf(a), 1, task -> task.map(SUM).merge("k", 7)))
                        .isOk())
                .isTrue();
        assertThat(sum()).isEqualTo(7L);
    }

    private void untilOutvotedAndRefilled() {
        within(
                3 * MINUTE,
                () -> cluster.members().stream()
                        .anyMatch(machine ->
                                !machine.running().status().outvotedCopies().isEmpty()));
        untilHealthy();
    }

    private static void parkPrivately(Machine machine) {
        applyPrivately(machine, "value", SUM + "-other", "await");
        assertThat(groupOn(machine).state().view().waiterCount()).isEqualTo(1);
    }

    private static void applyPrivately(Machine machine, String type, String name, String method, Object... arguments) {
        ByteWriter out = new ByteWriter();
        byte[] client = "bug".getBytes(StandardCharsets.UTF_8);
        CallHeader.named(out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, client, 1, 0);
        Operation.begin(out, type, name, method);
        List.of(arguments).forEach(argument -> Values.write(out, argument));
        groupOn(machine)
                .state()
                .apply(new Envelope(new CallView().wrap(out.array(), 0, out.size()), 0, 0), false, Replies.NONE);
    }

    private static GroupReplica groupOn(Machine machine) {
        return machine.running().node().replicas().stream()
                .filter(replica -> replica.id() == GROUP)
                .findFirst()
                .orElseThrow();
    }
}
