package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverfullNodesTest extends Story {
    private final AtomicLong limit;

    OverfullNodesTest() {
        limit = new AtomicLong(8 << 20);
        super();
    }

    @Override
    Setup setup() {
        return new Setup(3).groups(1, 3).logBytes(256 << 10).node(node -> node.withStateLimit(limit::get));
    }

    @ParameterizedTest
    @CsvSource({"queue, poll, OK", "value, await, FULL"})
    void everyCallOfABurstIsAnswered(String type, String method, Status expected) {
        SimulatedClient client = clientOfOverfullNodes();
        long before = bytesOn(a);

        List<Answer> answers = IntStream.range(0, 1000)
                .mapToObj(_ -> client.follow(client.muster().callAsync(type, type, method)))
                .toList();

        assertThat(answers).map(answer -> resultOf(answer).status()).containsOnly(expected);
        assertThat(bytesOn(a)).isLessThan(before + 20_000);
    }

    @Test
    void soIsEveryMergeThatIsCombined() {
        SimulatedClient client = clientOfOverfullNodes();

        List<Answer> answers = IntStream.range(0, 1000)
                .mapToObj(i ->
                        client.follow(client.muster().callAsync("map", "sums", "merge", "k" + i / 10, new double[100])))
                .toList();

        assertThat(answers).map(answer -> resultOf(answer).status()).containsOnly(Status.FULL);
    }

    private SimulatedClient clientOfOverfullNodes() {
        SimulatedClient client = cluster.connect("client", null);
        for (int i = 0; i < 10; i++) {
            resultOf(client.follow(client.muster().callAsync("value", "data" + i, "set", new byte[100_000])));
        }
        resultOf(client.follow(client.muster().callAsync("queue", "queue", "put", 1)));
        limit.set(bytesOn(a) / 2);
        world.runFor(SECOND);
        return client;
    }
}
