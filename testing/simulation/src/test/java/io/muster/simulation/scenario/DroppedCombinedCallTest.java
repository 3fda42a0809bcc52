package io.muster.simulation.scenario;

import static io.muster.node.status.PathEvent.MEMBERS_PROBED;
import static io.muster.node.status.PathEvent.MEMBERS_SENT_BACK;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home with no room to keep a combined call through an outage lets it go. */
class DroppedCombinedCallTest extends PileStory {
    @Override
    Setup setup() {
        return new Setup(4).groups(1, 3).queuedBytes(BYTES / 32);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsMemberFindsOutByAProbeWhetherItRan(boolean hadRun) {
        Machine home = cluster.machineOf(3);
        List<SimulatedClient> workers = workers(1, this::clientOnlyOf, home);
        List<Answer> merges = callAll(workers, BULK_MERGE);
        Cut total = network.hold(totalsFrom(home));
        within(SECOND, () -> total.heldPackets() > 0);
        Cut outage = network.drop(packet -> home.equals(hadRun ? packet.to() : packet.from()));
        total.heal();
        world.runFor(3 * SECOND);
        outage.heal();

        assertAllSucceed(merges);
        assertThat(counted(MEMBERS_PROBED)).isPositive();
        assertThat(counted(MEMBERS_SENT_BACK)).isEqualTo(hadRun ? 0 : 1);
        assertReturns(send(TOTAL), bulk(1));
    }
}
