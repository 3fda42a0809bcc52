package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskLossesTest {
    private final World world = new World(1, null);
    private final Cluster cluster = new Cluster(world, new Setup(3).groups(1, 3));
    private final DiskLosses losses = new DiskLosses(cluster, world.newDice());

    /** Seed 400062075. */
    @Test
    void aDrainedNodeMayLeaveJustBeforeTheClusterIsFoundedAgain() {
        Machine fourth = join();
        cluster.operator().drain(fourth);
        await(() -> !fourth.isMember());
        assertThat(losses.claimAll(List.of(fourth))).isTrue();

        cluster.foundAgain();

        await(() -> losses.harmed().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWasNeverRemovedMustKeepAProcess(boolean foundedAgain) {
        Machine fourth = join();
        assertThat(losses.claimAll(List.of(fourth))).isTrue();
        cluster.copyToNewMachine(fourth).abandon();
        fourth.abandon();
        if (foundedAgain) {
            cluster.foundAgain();
        }

        assertThatThrownBy(() -> world.runFor(SECOND)).hasMessage("both processes of node 3 gave way");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskIsHarmedBesideAnUnprovenCopyWhichIsAnExcuseOnlyUntilTheClusterIsHealthy(boolean isHealthy) {
        await(() -> cluster.health().isHealthy());
        assertThat(call("add", 1)).isEqualTo(ModelResult.ok(1));
        Machine original = cluster.machineOf(2);
        original.abandon();
        Machine copy = cluster.copyToNewMachine(original);
        copy.start();
        assertThat(world.runUntil(
                        () -> copy.runsOnUnprovenCopy() && cluster.health().isHealthy() == isHealthy, MINUTE))
                .isTrue();

        Machine second = cluster.machineOf(0);
        assertThat(losses.claimAll(List.of(second))).isTrue();
        assertThat(losses.harmed()).isEqualTo(isHealthy ? List.of(0) : List.of(0, 2));
        second.crash();
        second.drive().disk().wipe();
        second.start();

        if (isHealthy) {
            await(() -> losses.harmed().isEmpty() && cluster.health().isHealthy() && !copy.runsOnUnprovenCopy());
            assertThat(call("get")).isEqualTo(ModelResult.ok(1));
        } else {
            Answer read = cluster.connect("client", null).call(ModelRequest.of("counter", "trees", "get"));
            world.runUntil(read::isGiven, 10 * SECOND);
        }
        cluster.history().check();
        cluster.compareReplicas();
    }

    private ModelResult call(String method, Object... arguments) {
        Answer answer = cluster.connect("client", null).call(ModelRequest.of("counter", "trees", method, arguments));
        await(answer::isGiven);
        return answer.result();
    }

    private Machine join() {
        await(() -> cluster.health().isHealthy());
        cluster.operator().join();
        await(() -> cluster.operator().isIdle() && cluster.health().isHealthy());
        return cluster.machineOf(3);
    }

    private void await(BooleanSupplier goal) {
        assertThat(world.pollUntil(goal, 10 * MILLISECOND, MINUTE)).isTrue();
    }
}
