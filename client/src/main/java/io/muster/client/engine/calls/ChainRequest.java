package io.muster.client.engine.calls;

import io.muster.client.engine.calls.Request.Kind;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The one request that the engine gets for a chain. It ends its links' futures, in order, before its own. */
final class ChainRequest<T> extends Request<T> {

    /** What the caller makes of the links' results. */
    private final CompletableFuture<T> result;

    ChainRequest(Owner owner, CallOptions options, Kind kind, Chain chain, CompletableFuture<T> result) {
        // To join a link, or a future that is derived from one, would count as reading it.
        super(
                owner,
                options,
                kind,
                ignored -> completedFuture(0).thenCompose(any -> result).join());
        this.result = result;
        body = chain;
        for (int i = 0; i < chain.count(); i++) {
            chain.link(i).whole = this;
        }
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
    public void deliver() {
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
        Chain chain = (Chain) body;
        for (int i = 0; i < chain.count(); i++) {
            Request<?> link = chain.link(i);
            if (chain.isDone(i)) {

                link.deliver();
            } else {
                link.failWithdrawn(Objects.requireNonNull(chainFailure));
            }
        }
    }
}
