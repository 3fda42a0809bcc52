package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.protocol.TurnCalls;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Named clients that are cloned from a snapshot, with their turn and with clocks that show no gap. */
class CloneStoriesTest extends TaskStory {
    @Test
    void aCloneThatDiffersFromAnOriginalThatRanOnIsRefused() {
        SimulatedClient original = original();
        assertThatOnlyTheFirstChoosesTheWay(original, cloneOfOriginal('b'));
    }

    @Test
    void anOriginalThatDiffersFromACloneThatOvertookItIsRefused() {
        SimulatedClient original = original();
        assertThatOnlyTheFirstChoosesTheWay(cloneOfOriginal('b'), original);
    }

    @Test
    void aCloneThatDiffersFromAnotherIsRefused() {
        original().kill();
        assertThatOnlyTheFirstChoosesTheWay(cloneOfOriginal('b'), cloneOfOriginal('c'));
    }

    @Test
    void workersThatSpreadFromOneAddressKeepTheirFirstTurns() {
        List<String> frames = new ArrayList<>();
        List<SimulatedClient> workers = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            SimulatedClient worker = cluster.connect(
                    "w" + i, cluster.builder().clientName("w" + i).addresses(a.address()), null);
            worker.afterSending(frame -> frames.add(new String(frame, ISO_8859_1)));
            add(worker, "before");
            workers.add(worker);
        }
        world.runFor(SECOND);

        assertThat(workers).allMatch(worker -> add(worker, "after").isOk());
        assertThat(workers)
                .flatMap(SimulatedClient::openSockets)
                .map(ClientSocket::machine)
                .hasSize(12)
                .contains(a, b, c);
        assertThat(frames).noneMatch(frame -> frame.contains(TurnCalls.TAKE_OVER));
    }

    private void assertThatOnlyTheFirstChoosesTheWay(SimulatedClient first, SimulatedClient second) {
        assertThat(add(first, ON_A)).isEqualTo(ModelResult.ok(1L));
        assertThat(add(second, ON_B).status()).isEqualTo(Status.DIVERGED);
        assertThat(add(second, ON_A)).isEqualTo(ModelResult.ok(1L));
    }

    private SimulatedClient original() {
        SimulatedClient original = clientNamed("ada", a);
        assertThat(add(original, "start")).isEqualTo(ModelResult.ok(1L));
        return original;
    }

    /** Its {@code begin} is for another name, so it too has the first turn. It wakes to a dead connection. */
    private SimulatedClient cloneOfOriginal(char otherInitial) {
        SimulatedClient clone = clientNamed("ada", a);
        clone.afterSending(frame -> {
            String text = new String(frame, ISO_8859_1);
            if (text.contains(TurnCalls.BEGIN)) {
                frame[text.indexOf("ada")] = (byte) otherInitial;
            }
        });
        assertThat(add(clone, "start")).isEqualTo(ModelResult.ok(1L));
        clone.openSockets().forEach(ClientSocket::sever);
        return clone;
    }

    private ModelResult add(SimulatedClient run, String counter) {
        return resultOf(run.follow(run.muster().counter(counter).incrementAndGetAsync()));
    }
}
