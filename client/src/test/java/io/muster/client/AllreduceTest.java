package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Limits;
import org.junit.jupiter.api.Test;

class AllreduceTest {
    @Test
    void aContributionThatCannotBeEncodedIsReportedToItsRound() {
        ScriptedCluster cluster = new ScriptedCluster();
        Muster muster = threeNodes().build(cluster);

        muster.allreduce("sums", 3).reduceAsync(2, 7, new long[Limits.MAX_VECTOR_LENGTH + 1]);

        var call = cluster.next().call();
        assertThat(call.view().method()).hasToString("fail");
        assertThat(call.arguments()).startsWith(3L, 2L, 7L);
        assertThat(call.arguments().get(3)).asString().contains("over the limit");
    }
}
