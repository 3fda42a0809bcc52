package io.muster.simulation.cluster;

import io.muster.client.OutcomeUnknownException;
import io.muster.protocol.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client's anonymous arrivals at a barrier. The client may refuse to resume one only if it has released another from a
 * further round meanwhile. That arrival still counts, and so later ones may be refused too. Any other refusal is passed on.
 */
final class SharedBarrier {
    private final Runnable onRefusal;
    private int underWay;
    private @Nullable Object lastRound;
    private boolean isAmbiguous;

    SharedBarrier(Runnable onRefusal) {
        this.onRefusal = onRefusal;
    }

    CompletableFuture<@Nullable Object> follow(Supplier<CompletableFuture<@Nullable Object>> arrival) {
        lastRound = underWay++ == 0 ? null : lastRound;
        Object roundBefore = lastRound;
        return arrival.get()
                .whenComplete((round, _) -> {
                    underWay--;
                    lastRound = round == null ? lastRound : round;
                })
                .exceptionallyCompose(failure -> {
                    boolean isRefusal = failure.getCause() instanceof IllegalStateException;
                    isAmbiguous |= isRefusal && !Objects.equals(lastRound, roundBefore);
                    if (!isRefusal || !isAmbiguous) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    onRefusal.run();
                    return CompletableFuture.failedFuture(
                            new OutcomeUnknownException(Status.NO_ANSWER, "an earlier arrival still counts"));
                });
    }
}
