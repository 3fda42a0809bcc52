package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A named call finds no room in its group, and is too large to wait in its relay, as in seed 210000393. */
class SlowRefusalTest extends Story {
    private static final int QUOTA_BYTES = 1 << 20;

    private final SimulatedClient worker;

    SlowRefusalTest() {
        CompletableFuture<Namespace> made = clientOf(a).muster().namespaces().createAsync("run", null, QUOTA_BYTES);
        within(10 * SECOND, made::isDone);
        worker = cluster.connectAs("ada", made.join());
        assertThat(set("filler", QUOTA_BYTES + 10_000)).isEqualTo(Status.OK);
        world.runFor(10 * SECOND);
    }

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).queuedBytes(512);
    }

    @Test
    void aCallThatIsLoggedQuicklyHearsItsRefusal() {
        assertThat(set("model", 200_000)).isEqualTo(Status.NO_ROOM);
    }

    @Test
    void soDoesOneWhosePiecesTakeSecondsToLog() {
        cluster.members().forEach(machine -> machine.drive().slowBy(100 * MILLISECOND));

        assertThat(set("model", 200_000)).isEqualTo(Status.NO_ROOM);
    }

    /** A rerun first looks for its call's record, and that miss is not recorded either. */
    @Test
    void aRerunsSlowCallHearsThatItIsNew() {
        valueOf(cluster.connectAs("bob", null).muster().counter("trees").getAsync());
        Muster rerun = cluster.connectAs("bob", null).muster();
        valueOf(rerun.counter("trees").getAsync());
        cluster.members().forEach(machine -> machine.drive().slowBy(100 * MILLISECOND));

        CompletableFuture<?> set = rerun.value("model").setAsync(new byte[200_000]);

        within(3 * MINUTE, set::isDone);
        assertThat(set).isCompleted();
    }

    private Status set(String name, int bytes) {
        Answer answer = worker.follow(worker.muster().callAsync("value", name, "set", new byte[bytes]));
        within(MINUTE, answer::isGiven);
        return answer.result().status();
    }
}
