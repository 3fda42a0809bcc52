package io.muster.client;

import io.muster.client.engine.Engine;
import io.muster.client.engine.calls.CallOptions;
import io.muster.client.engine.calls.ChainBuilder;
import io.muster.client.engine.calls.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands requests to a client's engine, or to a chain that is being made, and does all the blocking that the engine must not. */
record Caller(Engine engine, CallOptions options, @Nullable ChainBuilder chain, boolean lends) {
    Caller with(CallOptions changed) {
        return new Caller(engine, changed, chain, lends);
    }

    Caller lending() {
        return new Caller(engine, options, chain, true);
    }

    Caller withDeadline(Duration deadline) {
        return with(options.withDeadline(deadline));
    }

    Caller withWaitLimit(Duration limit) {
        return with(options.withWaitLimit(limit));
    }

    <T> Request<T> request(
            Request.Kind kind,
            Function<Object, T> convert,
            String type,
            String name,
            String method,
            @Nullable Object... arguments) {
        return new Request<>(engine, options, kind, convert, lends, type, name, method, arguments);
    }

    /** Blocks while the client's queue is full, if this thread may. */
    <T> CompletableFuture<T> submit(Request<T> request) {
        if (chain != null) {
            chain.add(request);
            return request;
        }
        CompletableFuture<?> room = engine.submit(request);
        if (room != null) {
            awaitOrGiveUp(room, request);
        }
        return request;
    }

    <T> CompletableFuture<T> submitChain(Function<Caller, CompletableFuture<T>> calls) {
        if (chain != null) {
            throw new IllegalStateException("a chain cannot be inside another");
        }
        ChainBuilder builder = new ChainBuilder(engine, engine.clientNameBytes(), options);
        Request<T> request;
        try {
            request = builder.build(calls.apply(new Caller(engine, options, builder, lends)));
        } catch (RuntimeException | Error e) {
            builder.abandon(e);
            throw e;
        }
        return submit(request);
    }

    void checkMayBlock() {
        if (chain != null) {
            throw new IllegalStateException("a chain's calls cannot block: use the method's Async twin");
        }
        engine.checkMayBlock();
    }

    <T> T block(Supplier<CompletableFuture<T>> call) {
        checkMayBlock();
        Request<T> request = (Request<T>) call.get();
        awaitOrGiveUp(request, request);
        try {
            return request.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof RuntimeException failure) {
                failure.fillInStackTrace(); // It was made on the I/O thread, whose stack tells the caller nothing.
                throw failure;
            }
            throw e;
        } finally {
            if (Thread.currentThread().isInterrupted()) { // An executor's task that was cancelled drops its result.
                request.mayGoUnread();
            }
        }
    }

    private void awaitOrGiveUp(CompletableFuture<?> event, Request<?> request) {
        try {
            event.get();
        } catch (InterruptedException e) {
            engine.giveUp(request, "the caller was interrupted");
            Thread.currentThread().interrupt();
        } catch (ExecutionException ignored) {
            // The request holds the failure.
        }
    }
}
