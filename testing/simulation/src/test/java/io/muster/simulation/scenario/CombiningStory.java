package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathEvent;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Vector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Rounds in which workers merge the same signed vector at the same instant. */
abstract class CombiningStory extends Story {
    static final ModelRequest MERGE = ModelRequest.of("map", TAG + "stats", "merge", "sums", times(1));
    static final ModelRequest TOTAL = ModelRequest.of("map", TAG + "stats", "get", "sums");

    static Vector times(long merges) {
        return Vector.of(
                LongStream.range(-256, 256).map(i -> i * 1_000_003 * merges).toArray());
    }

    List<SimulatedClient> workers(int each, Function<Machine, SimulatedClient> connect, Machine... homes) {
        List<SimulatedClient> workers = Stream.of(homes)
                .flatMap(home -> Stream.generate(() -> connect.apply(home)).limit(each))
                .toList();
        workers.forEach(worker -> resultOf(worker.call(GET)));
        return workers;
    }

    List<Answer> callAll(List<SimulatedClient> workers, ModelRequest request) {
        return together(
                () -> workers.stream().map(worker -> worker.call(request)).toList());
    }

    /** The nodes stand still until all the calls have reached them. */
    List<Answer> together(Supplier<List<Answer>> calls) {
        List<Runnable> resumptions = cluster.machines().stream()
                .filter(machine -> machine.running() != null)
                .map(Machine::pause)
                .toList();
        List<Answer> answers = calls.get();
        world.runFor(2 * MILLISECOND);
        resumptions.forEach(Runnable::run);
        return answers;
    }

    void assertAllSucceed(List<Answer> answers) {
        assertThat(answers.stream().map(this::resultOf)).allMatch(result -> result.isOk());
    }

    @Override
    <T> T valueOf(CompletableFuture<T> future) {
        within(5000 * MILLISECOND, future::isDone);
        return future.resultNow();
    }

    /** By the nodes that are running. */
    long counted(PathEvent event) {
        return cluster.machines().stream()
                .map(Machine::running)
                .filter(Objects::nonNull)
                .mapToLong(node -> node.status().count(event))
                .sum();
    }
}
