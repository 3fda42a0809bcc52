package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Operation;
import io.muster.simulation.cluster.Machine;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary's replica has numbered one waiter more than its peers, as an earlier release's upgrade could leave it. */
class InheritedDifferenceTest extends TaskStory {
    /** The stories plant a difference between replicas, which that check would report. */
    @Override
    void everyPromiseWasKept() {}

    @Test
    void aTasksWriteFromAfterTheUpgradeOutlivesTheOutvotedPrimary() {
        upgradeWithDifference();
        mergeInTask();
        untilOutvotedAndRefilled();
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    @ExpectedToFail("the others never made the write, whose ticket they did not know, and they are the majority")
    void soDoesOneThatWasMadeBeforeTheNumbersWereAligned() {
        parkPrivately();
        mergeInTask();
        untilOutvotedAndRefilled();
        assertThat(sum()).isEqualTo(7L);
    }

    private void upgradeWithDifference() {
        cluster.members().forEach(Machine::crash);
        cluster.members().forEach(machine -> machine.markUpgradedFrom(3));
        a.start();
        within(MINUTE, () -> a.running() != null);
        parkPrivately();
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
        within(3 * MINUTE, () -> !a.running().status().outvotedCopies().isEmpty());
        untilHealthy();
    }

    private void parkPrivately() {
        ByteWriter out = new ByteWriter();
        byte[] client = "bug".getBytes(StandardCharsets.UTF_8);
        CallHeader.named(out, 0, CallHeader.DEFAULT_NAMESPACE, CallHeader.NO_WAIT_LIMIT, client, 1, 0);
        Operation.begin(out, "value", SUM + "-other", "await");
        int slot = Slots.ofName(SUM);
        GroupState state = a.running().node().replicas().stream()
                .map(replica -> replica.state())
                .filter(each -> each.start() <= slot && slot < each.end())
                .findFirst()
                .orElseThrow();
        state.apply(new Envelope(new CallView().wrap(out.array(), 0, out.size()), 0, 0), false, Replies.NONE);
        assertThat(state.view().waiterCount()).isEqualTo(1);
    }
}
