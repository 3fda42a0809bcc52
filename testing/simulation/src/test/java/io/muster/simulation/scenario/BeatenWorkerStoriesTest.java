package io.muster.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.Operations;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Moment;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose attempt has lost, if only to its own earlier copy, goes on only once the winner's writes have been made. */
class BeatenWorkerStoriesTest extends WaveStory {
    /** Each takes a turn of its own. */
    private static final int SLOW_WRITES = 1500;

    @ParameterizedTest
    @ValueSource(ints = {8 << 20, 4000})
    void aWorkerWhoseHomeDiesAtItsCommitReadsItsWritesInItsNextTask(int partBytes) {
        SimulatedClient worker = clientOf(c);
        Answer run = worker.follow(tasksOf(worker, 2)
                .inPartsOf(partBytes)
                .runAsync(task -> worker.muster().counter(ON_B).getAsync().thenAccept(total -> {
                    IntStream.range(0, task.index() == 0 ? SLOW_WRITES : 0)
                            .forEach(write -> task.value(ON_A + write % 2).set(write));
                    task.call("counter", ON_B, "set", total + 1);
                })));
        until(a, Moment.BATCH_DECIDED);
        c.crash();

        assertAllSucceed(List.of(run));
        assertThat(read("counter", ON_B, "get").value()).isEqualTo(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"batch", "wave", "parts"})
    void aDuplicateHearsThatItHasLostOnlyAfterTheWinnersLastWrite(String way) {
        SimulatedClient loser = clientOnlyOf(b);
        winSlowlyEndingWith(merging(7).getFirst());
        Answer lost = switch (way) {
            case "batch" -> raw(loser, "finish", 2, 9, 0, merging(1));
            case "wave" -> raw(loser, "finish", 2, 9, 0, mergingWide(1));
            default -> raw(loser, "hold", 2, 9, 0, "w", 60_000, new long[] {100});
        };

        assertReturns(lost, !way.equals("parts"));
        assertThat(sum()).isEqualTo(7L);
    }

    @Test
    void aDuplicateIsNotToldThatItsTaskIsDoneIfTheWinnersWriteIsRefused() {
        SimulatedClient loser = clientOnlyOf(b);
        winSlowlyEndingWith(Operations.encode("value", ON_B, "no-such-method"));

        assertThat(resultOf(raw(loser, "finish", 2, 9, 0, merging(1))).status()).isEqualTo(Status.ABORTED);
    }

    private void winSlowlyEndingWith(byte[] last) {
        Stream<byte[]> slow = IntStream.range(0, SLOW_WRITES / 5)
                .mapToObj(write -> Operations.encode("value", ON_A + write % 2, "set", write));
        handOut(2);
        raw(
                clientOnlyOf(c),
                "finish",
                2,
                0,
                0,
                Stream.concat(slow, Stream.of(last)).toList());
        until(a, Moment.BATCH_DECIDED);
    }
}
