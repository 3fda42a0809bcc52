package io.muster.server.monitor;

import io.muster.client.Muster;
import io.muster.placement.map.GroupPlacement;
import io.muster.protocol.Operation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Calls a {@code $range} method on every group that owns some slots. The groups' own answers say where each ends. */
public record Ranges(Muster muster) {
    /** One group's answer, which covers the slots from {@code start}. */
    public record Answer(int start, Map<?, ?> fields) implements Fields {
        public int end() {
            return (int) number("end");
        }
    }

    /** The answers that came, which are whole if every group gave one. */
    record Partial(List<Answer> answers, boolean isWhole) {}

    /** Asks these groups at once, and any that have split off them since. It never fails. */
    CompletableFuture<Partial> readWhatAnswers(List<GroupPlacement> groups, String method) {
        List<CompletableFuture<List<Answer>>> walks = groups.stream()
                .map(group ->
                        walk(group.id(), group.end(), slot -> muster.readAsync(Operation.RANGE_TYPE, slot, method)))
                .toList();
        return CompletableFuture.allOf(walks.toArray(CompletableFuture<?>[]::new))
                .handle((_, failure) -> new Partial(
                        walks.stream()
                                .filter(walk -> !walk.isCompletedExceptionally())
                                .flatMap(walk -> walk.join().stream())
                                .toList(),
                        failure == null));
    }

    public List<Answer> read(int start, int end, String method) {
        return walk(start, end, slot -> muster.readAsync(Operation.RANGE_TYPE, slot, method))
                .join();
    }

    public CompletableFuture<List<Answer>> changeAsync(int start, int end, String method, Object... arguments) {
        return walk(start, end, slot -> muster.callAsync(Operation.RANGE_TYPE, slot, method, arguments));
    }

    /** Changes these groups at once, and any that have split off them since. */
    public List<Answer> change(List<Answer> groups, String method, Object... arguments) {
        List<CompletableFuture<List<Answer>>> walks = groups.stream()
                .map(group -> changeAsync(group.start(), group.end(), method, arguments))
                .toList();
        CompletableFuture.allOf(walks.toArray(CompletableFuture<?>[]::new))
                .join(); // Even if one fails, all have ended.
        return walks.stream().flatMap(walk -> walk.join().stream()).toList();
    }

    private static CompletableFuture<List<Answer>> walk(
            int start, int end, Function<String, CompletableFuture<?>> call) {
        if (start >= end) {
            return CompletableFuture.completedFuture(List.of());
        }
        return call.apply(Integer.toString(start)).thenCompose(result -> {
            Answer first = new Answer(start, (Map<?, ?>) result);
            return walk(first.end(), end, call)
                    .thenApply(rest ->
                            Stream.concat(Stream.of(first), rest.stream()).toList());
        });
    }
}
