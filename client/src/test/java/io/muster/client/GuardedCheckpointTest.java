package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run that has had a result saves a checkpoint. */
class GuardedCheckpointTest {
    private static final EraRange USED = new EraRange(0, 50, new Era(0, 2, 11));

    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void eachCopyIsGuardedUntilTheGuardHasPassed() {
        CompletableFuture<?> saved = checkpoint();

        reconnect(sent("expect-eras", "store"));
        Received guard = sent("expect-eras", "store");
        guard.answer(true);
        assertThat(saved).isNotDone();
        reconnect(guard);
        sent("store").answer(true);
        assertThat(saved).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalThatNamesNoErasIsNoCheckAndSaysNothingOfEarlierCopies(boolean wasSentBefore) {
        CompletableFuture<?> saved = checkpoint();
        if (wasSentBefore) {
            reconnect(sent("expect-eras", "store"));
        }

        sent("expect-eras", "store").refuse(Status.DENIED);
        sent("check-eras").refuse(Status.DENIED);

        if (wasSentBefore) {
            assertUnknown(saved, Status.DENIED);
        } else {
            assertDidNotHappen(saved, Status.DENIED);
        }
    }

    private CompletableFuture<?> checkpoint() {
        Muster worker = ScriptedCluster.threeNodes().clientName("ada").build(cluster);
        worker.counter("trees").addAndGetAsync(1);
        Received add = cluster.next();
        add.connection()
                .deliver(NodeFrames.frame(
                        Frames.REACHED, out -> USED.write(out.varint(1)).varint(9)));
        add.answer(1);
        return worker.checkpointAsync(new byte[1]);
    }

    private void reconnect(Received last) {
        last.connection().breakOff();
        cluster.run(100);
    }

    /** Returns the first of the calls. */
    private Received sent(String... methods) {
        List<Received> calls = cluster.takeAll();
        assertThat(calls).map(each -> each.call().view().method().toString()).containsExactly(methods);
        return calls.get(0);
    }
}
