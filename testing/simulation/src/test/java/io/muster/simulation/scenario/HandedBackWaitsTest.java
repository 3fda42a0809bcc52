package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.ClientSocket;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployed wait for an even count is too long for its relay to keep, so its client uploads it again and again. */
class HandedBackWaitsTest extends Story {
    private static final int ARGUMENT_BYTES = 20_000;
    private static final ModelRequest TURN = ModelRequest.of("turn", TAG + "t", "add");
    private static final ModelRequest TAKE = ModelRequest.of("turn", TAG + "t", "take", "x".repeat(ARGUMENT_BYTES));

    private final Set<ClientSocket> slowed = new LinkedHashSet<>();
    private SimulatedClient client;
    private Answer take;

    @Override
    Setup setup() {
        return super.setup().queuedBytes(8192);
    }

    @BeforeEach
    void beginToWait() {
        Map<String, ?> methods = Map.of("turn", Map.of("add", "changes", "take", "waits"));
        cluster.operator().changeEveryGroup("deploy", List.of(1, new byte[1], methods), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        assertReturns(send(TURN), 1);
        client = cluster.connect(
                "ada",
                cluster.builder().clientName("ada").addresses(b.address()).pinned(),
                null);
        take = client.call(TAKE, client.muster(), "ada#1");
        assertNoAnswerFor(3 * SECOND, take);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itKeepsItsPlaceDuringASlowUpload(boolean failsOver) {
        slowDownFor(6 * SECOND);
        if (failsOver) {
            a.crash();
        }
        slowDownFor(9 * SECOND);

        assertTurnsGive(2, 4);
        assertReturns(take, 3);
    }

    @Test
    void itsClientKeepsItsConnectionDuringASlowUpload() {
        slowDownFor(15 * SECOND);
        assertThat(slowed).hasSize(1);
    }

    @Test
    void itsResultGoesToARerunOnceItsClientIsKilled() {
        client.kill();
        world.runFor(50 * MILLISECOND);
        assertThatARerunGetsItsResult();
    }

    @Test
    void soItDoesIfTheUploadStops() {
        slowDownFor(6 * SECOND);
        slowed.forEach(socket -> socket.stallCalls(MINUTE));
        client.process().pause();
        world.runFor(3500 * MILLISECOND);
        assertThatARerunGetsItsResult();
    }

    /** An upload takes 20 s, on any further connection too. */
    private void slowDownFor(long duration) {
        for (long passed = 0; passed < duration; passed += MILLISECOND / 10) {
            client.openSockets().stream().filter(slowed::add).forEach(socket -> socket.limitCalls(ARGUMENT_BYTES / 20));
            world.runFor(MILLISECOND / 10);
        }
    }

    private void assertTurnsGive(int first, int second) {
        assertReturns(clientOf(c).call(TURN), first);
        assertReturns(clientOf(c).call(TURN), second);
    }

    private void assertThatARerunGetsItsResult() {
        assertTurnsGive(2, 4);
        SimulatedClient rerun = clientNamed("ada", c);
        assertReturns(rerun.call(TAKE, rerun.muster(), "ada#1"), 3);
        assertReturns(send(TURN), 5);
    }
}
