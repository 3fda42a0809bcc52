package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Tasks;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C's relay lets in about two calls at a time, so a crowd's calls wait there for seconds. */
class RenewalsInLineTest extends TaskStory {
    private static final int CROWD = 100;
    private static final Duration LEASE = Duration.ofMillis(1500);

    private final List<SimulatedClient> crowd = new ArrayList<>();
    private int answersToCrowd;

    @Override
    Setup setup() {
        return super.setup().queuedBytes(512).networkLatency(20 * MILLISECOND);
    }

    @Test
    void aLiveWorkerKeepsItsTaskThoughOtherCallsWaitForLongerThanItsLease() {
        SimulatedClient worker = clientOnlyOf(c);
        Tasks tasks = worker.muster().tasks(SET, 1).withLease(LEASE).withMaxAttempts(1);
        List<CompletableFuture<Void>> bodies = new ArrayList<>();
        Answer run = worker.follow(tasks.runAsync(_ -> {
            bodies.add(new CompletableFuture<>());
            return bodies.getLast();
        }));
        within(10 * SECOND, () -> !bodies.isEmpty());

        gatherCrowd(RenewalsInLineTest::count);
        assertNoAnswerFor(LEASE.toNanos(), count(clientOnlyOf(c)));
        world.runFor(10 * SECOND);
        assertThat(((Map<?, ?>) read("tasks", SET, "status").value()).get("lapsed"))
                .isEqualTo(0L);

        crowd.forEach(SimulatedClient::kill);
        worker.process().after(0, () -> bodies.getFirst().complete(null));
        assertAllSucceed(List.of(run));
        assertThat(bodies).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"semaphore", "queue"})
    void theRenewalOfAPermitOrAnItemPassesTheLineToo(String type) {
        SimulatedClient holder = clientOnlyOf(c);
        resultOf(count(holder));
        gatherCrowd(RenewalsInLineTest::count);

        int before = answersToCrowd;
        ModelResult renewal = resultOf(holder.follow(holder.muster().callAsync(type, ON_A + type, "renew", 1)));
        assertThat(renewal.status()).isEqualTo(Status.LEASE_LOST);
        assertThat(answersToCrowd - before).isLessThan(CROWD / 10);
    }

    @Test
    void endlessRenewalsTakeOnlyEveryOtherTurn() {
        SimulatedClient other = clientOnlyOf(c);
        claim(other, 1, 0);
        gatherCrowd(renewer -> raw(renewer, "renew", 0, new long[] {0}));

        int before = answersToCrowd;
        Answer call = count(other);
        within(MINUTE, call::isGiven);
        assertThat(answersToCrowd - before).isBetween(CROWD / 2, 2 * CROWD + CROWD / 10);
    }

    private static Answer count(SimulatedClient client) {
        return client.follow(client.muster().callAsync("counter", ON_A + "crowd", "add", 1));
    }

    /** Each of its clients makes the call again as soon as it has an answer. */
    private void gatherCrowd(Function<SimulatedClient, Answer> call) {
        Stream.generate(() -> clientOnlyOf(c)).limit(CROWD).forEach(crowd::add);
        crowd.forEach(client -> repeat(client, call));
        within(MINUTE, () -> answersToCrowd >= CROWD);
    }

    private void repeat(SimulatedClient client, Function<SimulatedClient, Answer> call) {
        call.apply(client).then(result -> {
            assertThat(result.isOk()).as("%s", result).isTrue();
            answersToCrowd++;
            client.process().after(0, () -> repeat(client, call));
        });
    }
}
