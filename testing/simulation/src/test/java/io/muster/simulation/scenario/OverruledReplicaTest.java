package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.node.status.NodeStatus;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.storage.disk.FileNames;
import io.muster.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B goes back to a snapshot, and is wrongly vouched for beside two that lag. Only A and C still have the calls. */
class OverruledReplicaTest extends Story {
    private static final String OTHER = TAG + "other";

    @Override
    Setup setup() {
        return new Setup(5).groups(1, 5).keepFiveReplicas().logBytes(LOG_BYTES);
    }

    @Test
    void statusSaysThatTheOthersRefuseTheFolderThatCounts() {
        goOnWithoutTheCalls(1);

        List.of(a, c).forEach(Machine::start);
        world.runFor(10 * SECOND);

        assertThat(NodeStatus.warningsOf(List.of(b.running().status())))
                .anyMatch(warning -> warning.contains("histories may differ") && warning.contains("folder of node 0"));
        assertThat(b.running().status().hasSeenReplicasDiffer()).isTrue();
        assertThat(new Salvaged(List.of(a.drive().disk().copy())).counter(ADD.name()))
                .isEqualTo(3);
    }

    /** A listens to a primary other than B, which sends it entries or else a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2000})
    void aReplicaThatKnowsBetterIsKeptBeforeItIsRefilled(int laterCalls) {
        goOnWithoutTheCalls(laterCalls);
        Stream.of(3, 4).map(cluster::machineOf).forEach(machine -> {
            restart(machine); // It then has only the end of its log.
            world.runFor(3 * SECOND);
        });
        b.running().execute(() -> b.running().node().replicas().forEach(held -> held.handOver(3)));
        world.runFor(SECOND);

        a.start();
        world.runFor(20 * SECOND);

        NodeStatus status = a.running().status();
        assertThat(status.hasSeenReplicasDiffer()).isTrue();
        String kept = status.outvotedCopies().stream()
                .filter(file -> FileNames.outvotedGroup(file) == GROUP)
                .findAny()
                .orElseThrow();
        assertThat(new Salvaged(List.of(a.drive().disk().copy()), kept).counter(ADD.name()))
                .isEqualTo(3);
    }

    private void goOnWithoutTheCalls(int laterCalls) {
        Machine d = cluster.machineOf(3);
        Cut lagging = network.drop(around(d, cluster.machineOf(4)));
        MemoryDisk.Copy old = b.drive().disk().copy();
        for (int added = 1; added <= 3; added++) {
            assertReturns(clientOnlyOf(a).call(ADD), added);
        }
        world.runFor(2 * SECOND);
        List.of(a, b, c).forEach(Machine::cutPower);
        b.drive().disk().restoreSnapshot(old);
        cluster.forgetReplicas();
        lagging.heal();
        b.start();
        world.runFor(3 * SECOND);
        assertThat(cluster.operator().trustDisk(b)).isTrue();
        Muster client = clientOnlyOf(d).muster();
        for (int left = laterCalls; left > 0; left--) {
            valueOf(client.counter(OTHER).incrementAndGetAsync());
        }
    }

    /** The replicas differ on purpose. */
    @Override
    @AfterEach
    void everyPromiseWasKept() {
        cluster.history().check();
    }
}
