package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five replicas of each group, so that a primary can have both a stuck receiver and a sound one. */
class StuckReceiversTest extends Story {
    private static final String VALUE = "x".repeat(64 << 10);
    private static final int VALUES = 400;

    @Override
    Setup setup() {
        return new Setup(5).groups(2, 5).logBytes(64 << 10);
    }

    @Test
    void aPeerWhoseDiskHangsInARefillKeepsNoOtherPeerFromItsOwn() {
        Machine hung = cluster.machineOf(3);
        Machine sound = cluster.machineOf(4);
        hung.crash();
        sound.crash();
        SimulatedClient writer = clientOnlyOf(a);
        IntStream.range(0, VALUES)
                .forEach(i -> assertReturns(writer.call(ModelRequest.of("value", "v" + i, "set", VALUE)), null));
        hung.start();
        until(hung, Moment.SNAPSHOT_BEGUN);
        hung.drive().stall(60 * MINUTE);
        world.runFor(5 * SECOND);

        sound.start();

        within(
                20 * SECOND,
                () -> sound.replicas().stream()
                                .mapToLong(ReplicaReport::objects)
                                .sum()
                        >= VALUES);
        hung.drive().endStall();
        untilHealthy();
    }
}
