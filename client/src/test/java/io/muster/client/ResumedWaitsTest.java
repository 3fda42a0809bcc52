package io.muster.client;

import static io.muster.client.ScriptedCluster.assertUnknown;
import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
        Received copy = cluster.next();
        assertThat(copy.call().identity()).isEqualTo(sent.call().identity());
        assertThat(copy.call().view().extendsLimit()).isTrue();
        assertThat(copy.call().view().waitLimitMillis()).isEqualTo(8000);
        cluster.run(3000);
        sent.refuse(Status.WAIT_LIMIT);
        copy.refuse(Status.WITHDRAWN); // It came too late.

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
    void aLimitEndsAChainThatHadNoneOnceEachOfItsWaitsHasHadIt() {
        ScriptedCluster nodes = new ScriptedCluster();
        Muster ada = threeNodes().clientName("ada").build(nodes);
        Function<Muster, CompletableFuture<Object>> twoWaits = next -> {
            next.value("first").awaitAsync();
            return next.value("second").awaitAsync();
        };
        var first = ada.chainAsync(twoWaits);
        assertThat(nodes.takeAll()).hasSize(2);
        first.cancel(false);
        ada.withWaitLimit(Duration.ofSeconds(1)).chainAsync(twoWaits);
        nodes.run(2000);
        assertThat(nodes.takeAll()).hasSize(2);

        nodes.run(200);
        assertThat(nodes.next().call().view().waitLimitMillis()).isZero();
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

    @Test
    void aDeployedWaitThatChangedNothingIsNeverAnsweredFromBeforeItBegan() {
        var first = muster.awaitAsync("gate", "model", "awaitModel");
        Received old = cluster.next();
        first.cancel(false);
        var second = muster.awaitAsync("gate", "model", "awaitModel");
        byte[] watched =
                new ByteWriter().raw(Values.result("old")).u8(Values.TRUE).toArray();
        old.connection().deliver(NodeFrames.reply(old.call(), 0, watched));

        cluster.next().answer("new");
        assertThat(second).isCompletedWithValue("new");
    }

    @Test
    void closingEndsADeployedWaitAndHandsOverWhatItTook() {
        var take = muster.awaitAsync("jobs", "line", "take");
        cluster.next();
        take.cancel(false);
        muster.close();

        Received last = cluster.next();
        assertThat(last.call().view().waitLimitMillis()).isZero();
        last.answer("job");
        assertThat(((OutcomeUnknownException) cluster.reported.get(0)).items()).containsExactly("job");
    }
}
