package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.ext.Extensions;
import io.muster.node.salvage.Salvage;
import io.muster.objects.BuiltInTypes;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.state.GroupStates;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Slips during an upgrade from version 0.1.0, whose folders have no epochs. */
class UpgradeStoriesTest extends Story {
    @Test
    void twoFoldersOfAnUpgradeThatWasGivenUpDoNotOverruleTheCurrentThird() {
        List<Machine> current = giveUpAnUpgradeOn(a, b);
        c.start();
        Stream.of(a, b).forEach(Machine::comeOutOfRetirement);
        Answer read = clientOnlyOf(c).call(GET);
        assertNoAnswerFor(10 * SECOND, read);
        assertThat(List.of(a, b)).noneMatch(Machine::isMember);

        current.forEach(Machine::start);
        assertReturns(read, 5);
    }

    @Test
    void oneSuchFolderCondemnsNoOther() {
        List<Machine> current = giveUpAnUpgradeOn(a);
        a.comeOutOfRetirement();
        world.runFor(3 * SECOND);
        Stream.of(b, c).forEach(Machine::start);
        within(10 * SECOND, () -> !a.isMember());

        current.forEach(Machine::start);
        assertReturns(send(GET), 5);
    }

    @Test
    void salvageRefusesFoldersOfBothAttempts() {
        giveUpAnUpgradeOn(a);
        cluster.members().forEach(Machine::start);
        untilHealthy();
        cluster.members().forEach(Machine::crash);
        var folders = Map.of("first", a.drive().disk(), "second", b.drive().disk());
        assertThatThrownBy(() -> new Salvage(
                        folders,
                        new GroupStates(
                                BuiltInTypes.all(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS, Extensions.forReplay())))
                .hasMessageStartingWith("first is from an upgrade after which");
    }

    @Test
    void aStartOnEmptyFoldersDoesNotCondemnTheRealOnes() {
        add(5);
        stopForUpgrade();
        MemoryDisk.Copy realA = a.drive().disk().copy();
        MemoryDisk.Copy realB = b.drive().disk().copy();
        Stream.of(a, b).forEach(this::wipe);
        cluster.members().forEach(Machine::start);
        world.runFor(10 * SECOND);
        assertThat(List.of(a, b)).allMatch(machine -> machine.running() != null);

        Stream.of(a, b).forEach(Machine::crash);
        a.drive().disk().restore(realA);
        b.drive().disk().restore(realB);
        Stream.of(a, b).forEach(Machine::upgrade);
        Stream.of(a, b).forEach(Machine::start);
        assertReturns(send(GET), 5);
    }

    /** These machines keep the first attempt's folders. Returns those that went on in their place, stopped like all. */
    private List<Machine> giveUpAnUpgradeOn(Machine... keepers) {
        stopForUpgrade();
        cluster.members().forEach(Machine::start);
        untilHealthy();
        world.runFor(2 * SECOND);
        cluster.members().forEach(Machine::crash);
        Stream.of(keepers).forEach(Machine::abandon);
        List<Machine> current =
                Stream.of(keepers).map(cluster::copyToNewMachine).toList();
        cluster.members().forEach(Machine::start);
        current.forEach(cluster.operator()::trustDisk); // Version 0.1.0 had no doubts about copies.
        add(5);
        untilHealthy();
        stopForUpgrade();
        return current;
    }

    private void stopForUpgrade() {
        cluster.members().forEach(Machine::crash);
        cluster.members().forEach(Machine::upgrade);
    }
}
