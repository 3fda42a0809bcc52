package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.NodeStatus;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.model.ModelRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that cannot start the JVM for deployed code fails no call. */
class CodeOutageTest extends Story {
    private static final ModelRequest TURN = ModelRequest.of("turn", TAG + "t", "add");
    private static final ModelRequest LOOK = ModelRequest.of("turn", TAG + "t", "get");

    @BeforeEach
    void deploy() {
        Map<String, ?> methods = Map.of("turn", Map.of("add", "changes", "get", "reads"));
        cluster.operator().changeEveryGroup("deploy", List.of(1, new byte[1], methods), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
    }

    @Test
    void anotherPrimaryRunsItsCallsAndReadsUntilItRecovers() {
        a.setCanRunCode(false);
        assertReturns(send(LOOK), 0);
        assertReturns(send(TURN), 1);
        world.runFor(20 * SECOND);
        assertThat(primary()).isNotEqualTo(a);
        assertThat(NodeStatus.warningsOf(
                        List.of(NodeStatus.decode(a.running().status().encode()))))
                .singleElement()
                .asString()
                .contains("node 0 cannot run deployed types, as its JDK is gone");

        a.setCanRunCode(true);
        untilHealthy();
        assertThat(primary()).isEqualTo(a);
        assertReturns(send(TURN), 2);
    }

    @Test
    void ifNoNodeCanRunCodeItsCallsWaitAndTheRestGoOnThroughAFailover() {
        cluster.members().forEach(machine -> machine.setCanRunCode(false));
        Answer turn = send(TURN);
        assertNoAnswerFor(5 * SECOND, turn);
        primary().crash();
        assertReturns(send(ADD), 1);

        cluster.members().forEach(machine -> machine.setCanRunCode(true));
        assertReturns(turn, 1);
    }
}
