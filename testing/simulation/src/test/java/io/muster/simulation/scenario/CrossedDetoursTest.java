package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.between;
import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.Lane;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** B reaches the primary by way of C, and a moment later C reaches it by way of B. Both read one long result. */
class CrossedDetoursTest extends Story {
    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(128 << 10);
    }

    @Test
    void twoHomesThatAreEachOthersJunctionBothGetTheResult() {
        byte[] bytes = new byte[4 << 20];
        new SplittableRandom(1).nextBytes(bytes);
        valueOf(clientOnlyOf(a).muster().callAsync("value", "model", "set", (Object) bytes));
        world.runFor(5 * SECOND);

        Cut replies = network.hold(packet -> packet.from().equals(a) && packet.lane() == Lane.BULK);
        var reads = List.of(readByDetour(b), readByDetour(c));
        Set<Machine> reached = new HashSet<>(); // The first reply to reach each is the one that it passes on.
        Cut repeats = network.hold(
                packet -> packet.from().equals(a) && packet.lane() == Lane.BULK && !reached.add(packet.to()));
        replies.heal();
        world.runFor(5 * MILLISECOND);
        repeats.heal();
        reads.forEach(read -> assertThat(valueOf(read)).isEqualTo(bytes));
    }

    private CompletableFuture<Object> readByDetour(Machine home) {
        Cut direct = network.drop(between(a, home).and(packet -> packet.lane() == Lane.DATA));
        CompletableFuture<Object> read =
                clientOnlyOf(home).muster().value("model").getAsync();
        world.runFor(500 * MILLISECOND);
        direct.heal();
        return read;
    }
}
