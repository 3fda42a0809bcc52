package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.state.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two forced groups, one split off the other, both cede the same slot. */
class RivalStandInsTest extends ForceStory {
    @Test
    void d5_aRunningChildThatIsOrderedToSplitKeepsItsData() {
        Machine d = grow(1).getFirst();
        addToEach();
        List<String> onD = COUNTERS.stream()
                .filter(counter -> cluster.newestMap()
                        .groupOwning(Slots.ofName(counter))
                        .target()
                        .contains(d.id()))
                .toList();

        strike();
        force(Slots.DIRECTORY);
        world.runFor(2 * SECOND);
        cluster.operator().join(); // The replacement for A, which orders every group to split.
        world.runFor(3 * SECOND);
        assertThat(cluster.newestMap().group(GROUP).splitAt()).isPositive();
        forceAll();

        assertThat(onD.stream().map(this::read)).isNotEmpty().containsOnly(2L);
    }

    @Test
    void d5_copiesOfTwoAgesMakeOneState() {
        Machine d = grow(1).getFirst();
        addToEach();
        MemoryDisk.Copy oldDiskOfD = d.drive().disk().copy();
        grow(1).forEach(Machine::cutPower);
        d.cutPower();
        d.drive().disk().restore(oldDiskOfD);

        strike();
        d.start();
        world.runFor(3 * SECOND);
        forceAll();

        cluster.compareReplicas();
    }
}
