package io.muster.client.engine;

import io.muster.client.engine.Request.Kind;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The one request that the engine gets for a chain. It ends its links' futures, in order, before its own. */
final class ChainRequest<T> extends Request<T> {
    /** The engine never sees these. */
    private final List<Request<?>> links;

    /** What the caller makes of the links' results. */
    private final CompletableFuture<T> result;

    ChainRequest(
            Owner owner,
            CallOptions options,
            Kind kind,
            List<Request<?>> links,
            Chain chain,
            CompletableFuture<T> result) {
        super(owner, options, kind, ignored -> result.join());
        this.links = links;
        this.result = result;
        payload = chain;
    }

    @Override
    boolean failWithdrawn(Throwable cause) {
        deliverLinks(cause);
        return super.failWithdrawn(cause);
    }

    @Override
    boolean completeWithdrawn(T value) {
        deliverLinks(new CancellationException());
        return super.completeWithdrawn(value);
    }

    @Override
    void deliver() {
        deliverLinks(failure);
        if (failure == null && !result.isDone()) {
            // Even a plain thenApply can be under way on another thread: one that was waiting for that link.
            result.whenComplete((made, thrown) -> super.deliver());
        } else {
            super.deliver();
        }
    }

    /** Links without a result fail as the chain does. */
    private void deliverLinks(@Nullable Throwable chainFailure) {
        Chain chain = (Chain) payload;
        for (int i = 0; i < links.size(); i++) {
            Request<?> link = links.get(i);
            if (chain.isDone(i)) {
                link.value = chain.takeValue(i);
                link.deliver();
            } else {
                link.failWithdrawn(Objects.requireNonNull(chainFailure));
            }
        }
    }
}
