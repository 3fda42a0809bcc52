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
import io.muster.simulation.oldlogs.OldEntries;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An earlier release has left one replica different, and nothing on the disks says which of them gave the answers. */
class InheritedDifferenceTest extends TrialStory {
    private static final String DIFFERING_KEY = "  in map 'm', key 'k' holds [50] in the first, and [0] in the second";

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

        Salvaged salvaged = salvageAll();

        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.DISPUTED);
    }

    @Test
    void norIfTheLogOfTheOneThatDiffersIsShorter() {
        letAKeyDifferOn(c);
        c.crash();
        byte[] call =
                OldEntries.entry(5, OldEntries.envelope(OldEntries.operation("counter", "later", "add", 1), 1, 0));
        List.of(a, b).forEach(machine -> stopAndAppend(machine, List.of(call)));

        Salvaged salvaged = salvageAll();

        assertThat(salvaged.verdictOn("m")).isEqualTo(Verdict.DISPUTED);
        assertThat(salvaged.findings.remarks()).hasSize(2).endsWith(DIFFERING_KEY);
    }

    @Test
    void norIfTheOthersSnapshotsArePastItsEnd() {
        letAKeyDifferOn(c);
        c.crash();
        add(100);
        world.runFor(SECOND / 2);
        stopEarlierRelease(cluster.members());

        Salvaged salvaged = salvageAll();

        assertThat(salvaged.verdictOn("m")).isNotEqualTo(Verdict.WHOLE);
        assertThat(salvaged.findings.remarks())
                .contains(DIFFERING_KEY)
                .anyMatch(line -> line.contains("no log entry in common"));
    }

    @Test
    void theRefusalLeadsToASalvageThatNamesTheKeys() {
        letAKeyDifferOn(c);
        upgradeAll();
        untilRefusedFor("the replicas of group 0 differ");

        assertThat(problemOn(a)).contains("`muster salvage` on all their folders, which names");
        assertThat(salvageAll().findings.remarks()).hasSize(2).endsWith(DIFFERING_KEY);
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

    private Salvaged salvageAll() {
        return new Salvaged(cluster.members().stream()
                .map(machine -> machine.drive().disk().copy())
                .toList());
    }

    private void letAKeyDifferOn(Machine odd) {
        for (Machine machine : cluster.members()) {
            long[] value = {machine.equals(odd) ? 0 : 50};
            applyPrivately(machine, "map", "m", "merge-all", Map.of("k", value, "same", new long[] {1}), "min");
        }
        add(100);
        world.runFor(SECOND / 2);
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
