package io.muster.simulation.cluster;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Payload;
import io.muster.simulation.kernel.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaAuditTest {
    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(world, new Setup(3).groups(1, 3));
    private final ReplicaAudit audit = new ReplicaAudit(world);

    @Test
    void aCopiedFolderThatLogsAnEntryAgainMustSyncIt() {
        assertThat(world.pollUntil(() -> cluster.health().isHealthy(), 50 * MILLISECOND, MINUTE))
                .isTrue();
        Machine original = cluster.machineOf(0);
        Machine heir = cluster.machineOf(1);
        ReplicaReport primary = original.replica(0).orElseThrow();
        world.runFor(50 * MILLISECOND);
        var entry = new ReplicaAudit.EntryId(0, primary.appliedIndex(), primary.term());
        audit.appended(entry, copyOn(original, true));
        audit.onFolderCopied(original, heir);
        audit.applying(primary, List.of());

        audit.appended(entry, copyOn(heir, false));

        assertThatThrownBy(() -> audit.applying(primary, List.of())).hasMessageContaining("of only 1 of");
    }

    private static ReplicaAudit.Copy copyOn(Machine machine, boolean isSynced) {
        return new ReplicaAudit.Copy(machine, Payload.EMPTY, Payload.EMPTY.hashCode(), () -> isSynced);
    }
}
