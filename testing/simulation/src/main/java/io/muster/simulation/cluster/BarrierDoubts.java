package io.muster.simulation.cluster;

import io.muster.client.DidNotHappenException;
import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import io.muster.simulation.model.ModelRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One unnamed client's calls on a barrier. It may refuse an anonymous arrival only if another has had no outcome
 * since it last deleted the barrier. Such an arrival must have no effect, and any other refusal is passed on.
 */
final class BarrierDoubts {
    private final Runnable onRefusal;
    private int doubts;
    private int doubtsEnded;

    BarrierDoubts(Runnable onRefusal) {
        this.onRefusal = onRefusal;
    }

    CompletableFuture<@Nullable Object> follow(
            ModelRequest request, Supplier<CompletableFuture<@Nullable Object>> call) {
        String method = request.isNamedArrival() ? "" : request.method();
        boolean arrives = method.equals("await") || method.equals("arrive");
        int doubtsBefore = doubts;
        CompletableFuture<@Nullable Object> answer;
        try {
            answer = call.get();
        } catch (IllegalStateException e) {
            answer = CompletableFuture.failedFuture(e);
        }
        var _ = answer.whenComplete((_, failure) -> {
            if (failure == null && method.equals("delete")) {
                doubtsEnded = Math.max(doubtsEnded, doubtsBefore);
            } else if (failure instanceof OutcomeUnknownException && arrives) {
                doubts++;
            }
        });
        return answer.exceptionallyCompose(failure -> {
            if (failure instanceof IllegalStateException && arrives && doubts > doubtsEnded) {
                onRefusal.run();
                return CompletableFuture.failedFuture(new DidNotHappenException(Status.NOT_SENT, failure.toString()));
            }
            return CompletableFuture.failedFuture(failure);
        });
    }
}
