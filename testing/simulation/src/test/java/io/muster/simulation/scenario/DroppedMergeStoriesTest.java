package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.oldlogs.OldEntries.operation;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.node.status.NodeStatus;
import io.muster.simulation.oldlogs.OldEntries;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The folders have entries of 0.5.0, which dropped a min of zeros. The operator is told of the key. */
class DroppedMergeStoriesTest extends TrialStory {
    private static final String NAMED = "in map 'm', key 'k' holds [50, 50], and with every merge would hold [0, 0]";

    /** The stories write entries that no client asked for. */
    @Override
    void everyPromiseWasKept() {}

    @Test
    void anUpgradeOfEqualReplicasIsCommitted() {
        cluster.members().forEach(machine -> stopAndAppend(machine, zerosAfter("merge")));
        upgradeAll();
        assertThat(world.runUntil(() -> !warnings().isEmpty(), MINUTE)).isTrue();
        assertThat(cluster.members()).as("named before any commit").allMatch(TrialStory::isEarlierReleases);
        untilCommitted();

        assertThat(warnings()).singleElement().asString().contains(NAMED);
    }

    @Test
    void oneInWhichAReplicaMadeTheMergeIsRefused() {
        cluster.members().forEach(machine -> stopAndAppend(machine, zerosAfter(machine == c ? "merge" : "put")));
        upgradeAll();
        untilRefusedFor("the replicas of group 0 differ");

        assertThat(warnings()).singleElement().asString().contains(NAMED);
    }

    @Test
    void aSalvageGivesNoAllClear() {
        cluster.members().forEach(machine -> stopAndAppend(machine, zerosAfter("merge")));
        Salvaged salvaged = new Salvaged(cluster.members().stream()
                .map(machine -> machine.drive().disk().copy())
                .toList());

        assertThat(salvaged.findings.remarks()).singleElement().asString().contains(NAMED);
        assertThat(salvaged.verdictOn("m")).isEqualTo(Verdict.UNSURE);
    }

    private static List<byte[]> zerosAfter(String method) {
        Object[] zeros = {Map.of("k", new long[2], "long", new double[100]), "min"};
        return List.of(
                OldEntries.entry(5, OldEntries.envelope(operation("map", "m", method, "k", new long[] {50, 50}), 1, 0)),
                OldEntries.entry(5, OldEntries.combined(2, zeros, zeros)));
    }

    private List<String> warnings() {
        return NodeStatus.warningsOf(cluster.members().stream()
                .map(machine -> machine.running().status())
                .toList());
    }
}
