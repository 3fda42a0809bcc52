package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.replica.GroupReplica;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.protocol.Values;
import io.muster.simulation.cluster.Machine;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An earlier release has left one replica different, and nothing on the disks says which of them gave the answers. */
class InheritedDifferenceTest extends TrialStory {
    /** The stories plant a difference between replicas, which that check would report. */
    @Override
    void everyPromiseWasKept() {}

    @Test
    void aChangeThatOnlyThePrimaryMadeRefusesTheUpgradeAndIsKept() {
        upgradeAfter(a, "counter", TAG + "trees", "add", 7);

        untilRefusedFor("the replicas of group 0 differ");
        assertThat(problemOn(b)).contains("release 0.4.0", "Restore a backup");

        goBack(cluster.members());
        untilHealthy();
        assertReturns(send(GET), 107);
    }

    @Test
    void aSalvageOfSuchFoldersGivesNoAllClear() {
        applyPrivately(a, "counter", TAG + "trees", "add", 7);
        add(100);
        world.runFor(SECOND / 2);

        Salvaged salvaged = new Salvaged(cluster.members().stream()
                .map(machine -> machine.drive().disk().copy())
                .toList());

        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.DISPUTED);
    }

    @Test
    void soDoesAWaiterThatOnlyOneFollowerHasNumbered() {
        upgradeAfter(c, "value", "other", "await");

        untilRefusedFor("the replicas of group 0 differ");
    }

    @Test
    void aMajorityThatAgreesDoesNotOutvoteALatecomer() {
        upgradeAfter(c, "counter", TAG + "trees", "add", 7);
        within(MINUTE, () -> !replicaOn(a).recovering() && !replicaOn(b).recovering());
        Runnable resume = c.pause();
        world.runFor(5 * SECOND);

        resume.run();

        untilRefusedFor("the replicas of group 0 differ");
        assertThat(c.running().status().outvotedCopies()).isEmpty();
    }

    @Test
    void restartingNodesOneByOneDoesNotWearTheRefusalDown() {
        upgradeAfter(a, "counter", TAG + "trees", "add", 7);
        for (int restarts = 0; restarts < 7; restarts++) {
            untilRefusedFor("the replicas of group 0 differ");
            cluster.forgetReplicas();
            restart(cluster.machineOf(restarts % 3));
        }
    }

    /** A planted difference outlives a stop only in a snapshot. */
    private void upgradeAfter(Machine machine, String type, String name, String method, Object... arguments) {
        applyPrivately(machine, type, name, method, arguments);
        add(100);
        world.runFor(SECOND / 2);
        upgradeAll();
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
