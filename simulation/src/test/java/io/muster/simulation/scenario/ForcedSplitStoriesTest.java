package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Time.MILLISECOND;
import static io.muster.simulation.kernel.Time.MINUTE;
import static io.muster.simulation.kernel.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.PeerNetwork;
import io.muster.state.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForcedSplitStoriesTest extends ForceStory {
    ForcedSplitStoriesTest() {
        super(1);
    }

    /** Two forced groups, one split off the other, both cede the same slot. */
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

    /** A returns with the marker of a child that had moved away from it, and whose stand-in was forced meanwhile. */
    @Test
    void d5_aNodeThatTheLostChildHadLeftIsRefilled() {
        grow(1).forEach(Machine::cutPower);
        strike();
        forceAll();

        a.start();
        untilHealthy();
    }

    @Test
    void d5_itsMarkerDoesNotDeleteTheForcedGroup() {
        grow(3).forEach(Machine::cutPower);
        strike();
        forceAll();
        addToEach();
        assertThat(COUNTERS.stream().map(this::read)).containsOnly(2L);

        a.start();
        for (Machine machine : List.of(b, c)) {
            world.runFor(3 * SECOND);
            machine.crash();
            world.runFor(3 * SECOND);
            machine.start();
        }
        world.runFor(3 * SECOND);

        assertThat(cluster.newestMap().groups())
                .filteredOn(group -> cluster.health().holdersOf(group.id()).isEmpty())
                .as("groups with no replica left")
                .isEmpty();
        assertThat(COUNTERS.stream().map(this::read)).containsOnly(2L);
    }

    @Test
    void d5_aSecondForceKeepsWhatWasWrittenToARangeThatTheFirstTookBack() {
        undoSplits(1);
        assertThat(COUNTERS.stream().map(this::read)).containsOnly(2L);

        List.of(b, c).forEach(Machine::cutPower);
        List.of(a, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        forceAll();

        assertThat(COUNTERS.stream().map(this::read)).as("C held them all").containsOnly(2L);
    }

    @Test
    void d5_aJoinThatWaitedForTheDirectoryGetsAnIdOfItsOwn() {
        Machine d = grow(1).getFirst();
        strike();
        Machine replacement = cluster.operator().join();
        world.runFor(SECOND);
        force(Slots.DIRECTORY);
        within(MINUTE, cluster.operator()::isIdle);

        assertThat(replacement.id()).isGreaterThan(d.id());
    }

    /** A new primary's heartbeats name no position until it has an answer. */
    @Test
    void d5_aForcedStandInOutlastsALateAcknowledgement() {
        grow(1).forEach(Machine::cutPower);
        strike();
        force(GROUP);
        world.runFor(SECOND);
        int child = groupOfObjects();
        force(child);
        world.runUntil(() -> leads(b, child) || leads(c, child), MINUTE);
        Machine backup = leads(b, child) ? c : b;
        PeerNetwork.Cut cut = network.hold(packet -> packet.from().equals(backup));
        world.runFor(60 * MILLISECOND);
        cut.heal();

        assertThat(read(TAG)).isEqualTo(1);
    }

    @Test
    void d5_anUndoneChildThatIsForcedFirstGivesWay() {
        undoSplits(1);
        List.of(b, c).forEach(Machine::cutPower);
        List.of(a, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        int child = a.replicas().get(1).group();
        for (int survey = 0; survey < 4; survey++) {
            force(child);
            world.runFor(500 * MILLISECOND);
        }
        for (int survey = 0; survey < 10; survey++) {
            forceStuckGroups();
            world.runFor(500 * MILLISECOND);
        }

        assertThat(COUNTERS.stream().map(this::read)).as("C held them all").containsOnly(2L);
    }

    /** The owner's primary is soon on A, and never hears from a replica on its own node. */
    @Test
    void d5_anUndoneGrandchildDoesNotLingerUntilItIsForced() {
        undoSplits(5);
        a.start();
        world.runFor(20 * SECOND);
        forceAll();
        addToEach();
        grow(1);

        assertThat(COUNTERS.stream().map(this::read)).containsOnly(3L);
    }

    /** Only A and a newcomer, which are left off, know of the splits. Every counter then holds 2. */
    private void undoSplits(int splits) {
        cluster.operator().join();
        within(MINUTE, () -> a.replicas().size() > 1 + splits);
        world.runFor(50 * MILLISECOND);
        cluster.members().forEach(Machine::cutPower);
        startBAndCOnOldDisks();
        List.of(GROUP, Slots.DIRECTORY).forEach(this::force);
        addToEach();
    }

    private static boolean leads(Machine machine, int group) {
        return machine.replica(group)
                .filter(replica -> replica.primary() == machine.id())
                .isPresent();
    }
}
