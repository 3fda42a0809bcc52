package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.client.MusterException;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a caller asked for, and its future. Cancelling it, or failing it as {@link #orTimeout} does, has the effect of
 * a missed deadline.
 */
public final class Request<T> extends CompletableFuture<T> {
    /** How a request is recorded, timed and resumed. */
    public enum Kind {
        CHANGE,
        /** Recorded only for a named client. */
        READ,
        UNRECORDED,
        /** Has no deadline by default, and is resumed by an equal request after its caller gave up. */
        WAIT,
        /** A wait that keeps the default deadline. */
        BOUNDED_WAIT,
        CHECKPOINT,
        RESUME,
        /** Sends nothing, and succeeds when it could have been sent. */
        READY;

        /** The kind of a generic call. */
        public static Kind of(String type, String method) {
            if (type.equals(Operation.NODE_TYPE)) {
                return UNRECORDED;
            }
            return switch (method) {
                case "await", "take", "acquire" -> BOUNDED_WAIT;
                default -> CHANGE;
            };
        }

        boolean waits() {
            return this == WAIT || this == BOUNDED_WAIT;
        }

        boolean canBeChained() {
            return this == CHANGE || this == READ || waits();
        }
    }

    final CallOptions options;
    final Kind kind;
    private final Engine engine;
    private final Function<Object, T> convert;
    private @Nullable Supplier<T> atWaitLimit;

    /** For a checkpoint, only its state: the rest depends on the number that it gets. */
    byte[] operation = new byte[0];

    boolean system;

    /** In place of the operation. */
    @Nullable
    Chain chain;

    /** A chain's own requests, which the engine never sees. */
    private List<Request<?>> links = List.of();

    /** What a chain's caller makes of its calls' results. */
    private @Nullable CompletableFuture<T> chainResult;

    /** The results that a chain had when it ended. */
    List<@Nullable Object> linkResults = List.of();

    /** Whether it is in a chain that has yet to be sent. */
    boolean collected;

    @Nullable
    String clusterId;

    // Guarded by the engine.
    @Nullable
    Call call;

    @Nullable
    CompletableFuture<?> room;

    long deadline;

    @Nullable
    Object value;

    @Nullable
    RuntimeException failure;

    private Request(Engine engine, CallOptions options, Kind kind, Function<Object, T> convert) {
        this.engine = engine;
        this.options = options;
        this.kind = kind;
        this.convert = convert;
    }

    public Request(
            Engine engine,
            CallOptions options,
            Kind kind,
            Function<Object, T> convert,
            String type,
            String name,
            String method,
            @Nullable Object... arguments) {
        this(engine, options, kind, convert);
        try {
            operation = Operations.encode(type, name, method, arguments);
            system = type.charAt(0) == Operation.SYSTEM_PREFIX;
        } catch (DidNotHappenException e) {
            failure = e;
        }
    }

    public static <T> Request<T> ready(Engine engine, CallOptions options, Function<Object, T> convert) {
        return new Request<>(engine, options, Kind.READY, convert);
    }

    public static <T> Request<T> checkpoint(
            Engine engine, CallOptions options, byte[] state, Function<Object, T> convert) {
        Request<T> request = new Request<>(engine, options, Kind.CHECKPOINT, convert);
        request.operation = state.clone();
        return request;
    }

    public static Request<Optional<byte[]>> resume(Engine engine, CallOptions options) {
        return new Request<>(
                engine,
                options,
                Kind.RESUME,
                saved -> Optional.ofNullable((List<?>) saved).map(pair -> (byte[]) pair.get(1)));
    }

    static <T> Request<T> chain(
            Engine engine,
            CallOptions options,
            Kind kind,
            List<Request<?>> links,
            Chain chain,
            CompletableFuture<T> result) {
        Request<T> request = new Request<>(engine, options, kind, ignored -> result.join());
        request.links = links;
        request.chainResult = result;
        request.chain = chain;
        return request;
    }

    /** Gives a result, in place of a failure, for when the wait limit passes. */
    public Request<T> atWaitLimit(@Nullable Supplier<T> result) {
        atWaitLimit = result;
        return this;
    }

    /** Refuses the request if the client turns out to be bound to another cluster. */
    public Request<T> onlyIn(String clusterId) {
        this.clusterId = clusterId;
        return this;
    }

    @Override
    public T join() {
        checkMayWait();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkMayWait();
        return super.get();
    }

    private void checkMayWait() {
        if (collected) {
            throw new IllegalStateException("a chain's calls have no results until the whole chain has been sent");
        }
        if (!isDone()) {
            engine.checkMayBlock();
        }
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return completeExceptionally(new CancellationException()) || isCancelled();
    }

    /** Too late once the engine has an outcome: that outcome may have used up a number, so it must be delivered. */
    @Override
    public boolean completeExceptionally(Throwable cause) {
        if (!engine.withdraw(this)) {
            return false;
        }
        deliverLinks(cause);
        return super.completeExceptionally(cause);
    }

    void failAsLink(Throwable cause) {
        collected = false;
        super.completeExceptionally(cause);
    }

    /** Runs the caller's callbacks, so the engine's lock must not be held. */
    void deliver() {
        deliverLinks(failure);
        if (failure == null && chainResult != null && !chainResult.isDone()) {
            // Even a plain thenApply can be under way on another thread: one that was waiting for that link.
            chainResult.whenComplete((result, thrown) -> deliverOwn());
        } else {
            deliverOwn();
        }
    }

    @SuppressWarnings("NullAway") // Each converter knows whether its method can return null.
    private void deliverOwn() {
        if (failure == null) {
            try {
                complete(convert.apply(value));
            } catch (RuntimeException e) { // Such as a value of another type than the method promises.
                super.completeExceptionally(e);
            }
        } else if (atWaitLimit != null && failure instanceof MusterException e && e.status() == Status.WAIT_LIMIT) {
            complete(atWaitLimit.get());
        } else {
            super.completeExceptionally(failure);
        }
    }

    /** In order, and before the chain's own future. Calls without a result fail as the chain does. */
    private void deliverLinks(@Nullable Throwable chainFailure) {
        for (int i = 0; i < links.size(); i++) {
            Request<?> link = links.get(i);
            if (i < linkResults.size()) {
                link.value = linkResults.get(i);
                link.deliver();
            } else {
                link.failAsLink(Objects.requireNonNull(chainFailure));
            }
        }
    }
}
