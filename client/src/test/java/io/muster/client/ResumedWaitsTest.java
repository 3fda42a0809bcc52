package io.muster.client;

import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Status;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResumedWaitsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Muster muster = threeNodes().build(cluster);

    @Test
    void aLongerLimitOutlastsTheFirstRequests() {
        var first = muster.queue("jobs").pollAsync(Duration.ofSeconds(3));
        Received sent = cluster.next();
        first.cancel(false);
        var second = muster.queue("jobs").pollAsync(Duration.ofSeconds(8));
        cluster.run(3000);
        sent.refuse(Status.WAIT_LIMIT);

        assertThat(second).isNotDone();
        assertThat(cluster.next().call().view().waitLimitMillis()).isEqualTo(5000);
    }

    @Test
    void aLimitEndsAWaitThatHadNone() {
        var first = muster.barrier("step", 2).awaitAsync();
        Received sent = cluster.next();
        first.cancel(false);
        var second = muster.barrier("step", 2).awaitAsync(Duration.ofSeconds(1));
        cluster.run(1200);

        Received last = cluster.next();
        assertThat(last.call().identity()).isEqualTo(sent.call().identity());
        assertThat(last.call().view().waitLimitMillis()).isZero();
        last.refuse(Status.WAIT_LIMIT);
        ScriptedCluster.assertDidNotHappen(second, Status.WAIT_LIMIT);
    }

    @Test
    void aNamedArrivalThatCannotBeSentAgainMayStillCount() {
        Barrier step = muster.withDeadline(Duration.ofSeconds(1)).barrier("step", 2);
        step.awaitAsync("ada", 0);
        Received sent = cluster.next();
        cluster.run(1000);
        cluster.down.addAll(cluster.listed);
        sent.connection().breakOff();

        var repeat = step.awaitAsync("ada", 0);
        var other = step.awaitAsync("bob", 0);
        cluster.run(1000);
        assertUnknown(repeat, Status.NO_ANSWER);
        ScriptedCluster.assertDidNotHappen(other, Status.NOT_SENT);
    }
}
