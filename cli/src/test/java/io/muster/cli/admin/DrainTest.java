package io.muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.cli.common.ClusterView;
import io.muster.client.Muster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DrainTest {
    private static final ClusterView STEADY = FourNodes.view(4, true, List.of());
    private static final ClusterView ELECTING = FourNodes.view(4, false, List.of());

    @Test
    void aDrainDuringAnElectionIsJudgedAfterIt() {
        assertRefusal(ELECTING, STEADY, "would hold about");
    }

    @Test
    void aDrainDuringAPauseIsJudgedAfterIt() {
        assertRefusal(FourNodes.view(2, true, List.of()), STEADY, "would hold about");
    }

    @Test
    void aGroupThatStaysWithoutAPrimaryRefusesTheDrain() {
        assertRefusal(ELECTING, ELECTING, "cannot serve");
    }

    private static void assertRefusal(ClusterView first, ClusterView later, String reason) {
        Drain drain = new Drain(FourNodes.LAST, Muster::builder, _ -> later);
        assertThatThrownBy(() -> drain.begin(first)).hasMessageContainingAll("not safe", reason);
    }
}
