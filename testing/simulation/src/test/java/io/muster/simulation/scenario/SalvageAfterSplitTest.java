package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.simulation.cluster.Setup;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A parent that has not been saved since its split replays it, and so yields its child as that was at birth. */
class SalvageAfterSplitTest extends TrialStory {
    private int child;

    @Override
    Setup setup() {
        return super.setup().logBytes(1 << 20);
    }

    @BeforeEach
    void splitAndGoOn() {
        add(1);
        a.running().node().replicas().iterator().next().split(Slots.COUNT / 2);
        within(MINUTE, () -> groupOfObjects() != GROUP);
        untilHealthy();
        add(5);
        world.runFor(SECOND / 2);
        child = groupOfObjects();
    }

    @Test
    void theChildIsNotComparedWithThat() {
        stopEarlierRelease(cluster.members());

        Salvaged salvaged = new Salvaged(folders());

        assertThat(salvaged.findings.remarks()).isEmpty();
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.WHOLE);
        assertThat(salvaged.counter(ADD.name())).isEqualTo(6);
    }

    @Test
    void norDoesThatEarnTheAllClearForAChildWhoseSnapshotsAreLost() {
        List<MemoryDisk.Copy> folders = folders();
        folders.forEach(folder -> folder.files().keySet().removeIf(name -> name.startsWith("snapshot-" + child + "-")));

        Salvaged salvaged = new Salvaged(folders);

        assertThat(salvaged.counter(ADD.name())).isEqualTo(1);
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
    }

    private List<MemoryDisk.Copy> folders() {
        return cluster.members().stream()
                .map(machine -> machine.drive().disk().copy())
                .toList();
    }
}
