package io.muster.simulation.cluster;

import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One unnamed client's calls on a barrier, all from one thread. The client may refuse to resume an anonymous arrival only
 * if another of its parties may have passed that round. The arrival then still counts, so equal waits may be refused until
 * one is let through or the client deletes the barrier. Any other refusal is passed on.
 */
final class SharedBarrier {
    private final Runnable onRefusal;
    private final List<LeftOver> leftOver = new ArrayList<>();
    private final IdentityHashMap<Exchange, Long> firstSent = new IdentityHashMap<>();
    private long time;
    private long passedAt;
    private @Nullable Object lastRound;
    private int arrivesUnderWay;

    /** When an {@code arrive} last ended, until a later arrival has been released. */
    private long arrivedAt;

    private record LeftOver(List<?> arguments, long refusedAt, long firstSent) {}

    SharedBarrier(Runnable onRefusal) {
        this.onRefusal = onRefusal;
    }

    CompletableFuture<@Nullable Object> follow(Exchange attempt, Supplier<CompletableFuture<@Nullable Object>> call) {
        ModelRequest request = attempt.request();
        long began = ++time;
        arrivesUnderWay += request.method().equals("arrive") ? 1 : 0;
        CompletableFuture<@Nullable Object> answer =
                call.get().whenComplete((value, _) -> ended(request, began, value));
        if (!request.method().equals("await") || request.isNamedArrival()) {
            return answer;
        }
        boolean wasLetThrough = !answer.isCompletedExceptionally();
        LeftOver resumed = wasLetThrough ? leftOverLike(request) : null;
        if (resumed != null) {
            leftOver.remove(resumed);
            firstSent.put(attempt, resumed.firstSent);
        }
        return answer.exceptionallyCompose(failure -> {
            boolean mayBePassed = wasLetThrough && (passedAt > began || arrivesUnderWay > 0 || arrivedAt > 0);
            if (!(failure.getCause() instanceof IllegalStateException)
                    || !(mayBePassed || leftOverLike(request) != null)) {
                return CompletableFuture.failedFuture(failure);
            }
            if (wasLetThrough) {
                leftOver.add(new LeftOver(request.arguments(), ++time, firstSent(attempt)));
            }
            onRefusal.run();
            return CompletableFuture.failedFuture(
                    new OutcomeUnknownException(Status.NO_ANSWER, "an earlier arrival still counts"));
        });
    }

    /** A wait that is let through takes over an arrival that was left, and may get a release from before its own sending. */
    long firstSent(Exchange attempt) {
        return firstSent.getOrDefault(attempt, attempt.sent());
    }

    private void ended(ModelRequest request, long began, @Nullable Object value) {
        if (request.method().equals("arrive")) {
            arrivesUnderWay--;
            arrivedAt = ++time;
        } else if (value != null && request.method().equals("delete")) {
            leftOver.removeIf(arrival -> arrival.refusedAt < began);
        } else if (value != null && request.method().equals("await")) {
            boolean followsArrive = arrivedAt > 0 && began > arrivedAt && !request.isNamedArrival();
            if (followsArrive || began > passedAt || !value.equals(lastRound)) {
                passedAt = ++time;
            }
            lastRound = value;
            arrivedAt = followsArrive ? 0 : arrivedAt;
        }
    }

    private @Nullable LeftOver leftOverLike(ModelRequest request) {
        return leftOver.stream()
                .filter(arrival -> arrival.arguments.equals(request.arguments()))
                .findFirst()
                .orElse(null);
    }
}
