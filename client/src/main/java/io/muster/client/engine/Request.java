package io.muster.client.engine;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a caller asked for, and its future. Ending it from outside, as {@link #cancel}, {@link #orTimeout} and
 * {@link #completeOnTimeout} do, has the effect of a missed deadline.
 */
public sealed class Request<T> extends CompletableFuture<T> permits ChainRequest {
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

        /** The kind of a generic call. For a deployed type it is a guess. */
        public static Kind of(String type, String method) {
            if (type.equals(Operation.NODE_TYPE)) {
                return UNRECORDED;
            }
            if (!BuiltInMethods.isDeployed(type)) {
                return BuiltInMethods.isWait(type, method) ? BOUNDED_WAIT : CHANGE;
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
    final @Nullable TaskLoop loop = TaskLoop.current();
    final Thread thread = CallingThread.current();

    /** As {@link CallingThread#caller}. Only a named client tells them apart. */
    final Object caller;

    private final Engine engine;
    private final Function<Object, T> convert;
    private @Nullable Supplier<T> atWaitLimit;

    Kind kind;

    /** Whether {@link DeployedKinds} may know better. */
    boolean kindIsGuessed;

    long askedKindAt;

    Payload payload = SingleOperation.NONE;

    /** A checkpoint's. Its payload depends on the number that it gets. */
    byte @Nullable [] state;

    boolean system;

    /** Set if it does not follow from the client and the options. */
    Call.@Nullable Identity identity;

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
    long waitLimitAt = Time.NEVER;

    @Nullable
    Object value;

    @Nullable
    RuntimeException failure;

    Request(Engine engine, CallOptions options, Kind kind, Function<Object, T> convert) {
        this.engine = engine;
        this.options = options;
        this.kind = kind;
        this.convert = convert;
        caller = engine.clientNameBytes() > 0 ? CallingThread.caller() : CallingThread.SHARED;
    }

    public Request(
            Engine engine,
            CallOptions options,
            Kind kind,
            Function<Object, T> convert,
            boolean borrows,
            String type,
            String name,
            String method,
            @Nullable Object... arguments) {
        this(engine, options, kind, convert);
        try {
            payload = new SingleOperation(Operations.of(borrows, type, name, method, arguments));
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
        request.state = state.clone();
        return request;
    }

    public static Request<Optional<byte[]>> resume(Engine engine, CallOptions options) {
        return new Request<>(
                engine,
                options,
                Kind.RESUME,
                saved -> Optional.ofNullable((List<?>) saved).map(pair -> CarriedChains.stateIn(pair.get(1))));
    }

    /** For one whose kind came from {@link Kind#of}. */
    public Request<T> generic() {
        EncodedOperation operation = payload.current();
        kindIsGuessed = operation.effect != MethodEffect.DELETE && BuiltInMethods.isDeployed(operation.type);
        return this;
    }

    /** Whether its wait limit can matter. A named client never asks which deployed methods wait. */
    boolean mayWait() {
        return kind.waits() || kindIsGuessed;
    }

    /** Goes under a generated id even from a named client, whose rerun must not be told the same. */
    public Request<T> outsideProgramOrder() {
        identity = Call.Identity.GENERATED;
        return this;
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
        return engine.withdraw(this) && failWithdrawn(cause);
    }

    @Override
    public boolean complete(T result) {
        return engine.withdraw(this) && completeWithdrawn(result);
    }

    @Override
    public CompletableFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
        var unused = CompletableFuture.supplyAsync(supplier, executor)
                .handle((result, thrown) -> thrown == null ? complete(result) : completeExceptionally(thrown));
        return this;
    }

    @Override
    public void obtrudeValue(T result) {
        if (!complete(result)) {
            super.obtrudeValue(result);
        }
    }

    @Override
    public void obtrudeException(Throwable cause) {
        if (!completeExceptionally(Objects.requireNonNull(cause))) {
            super.obtrudeException(cause);
        }
    }

    boolean completeWithdrawn(T result) {
        return actingForCaller(() -> super.complete(result));
    }

    /** Fails a request that the engine does not hold. */
    boolean failWithdrawn(Throwable cause) {
        collected = false;
        return actingForCaller(() -> super.completeExceptionally(cause));
    }

    private boolean actingForCaller(BooleanSupplier completion) {
        Thread before = CallingThread.actFor(thread);
        try {
            return completion.getAsBoolean();
        } finally {
            CallingThread.actFor(before);
        }
    }

    /** Until it is submitted: why it cannot be encoded, or null if it can. */
    public @Nullable RuntimeException encodingFailure() {
        return failure;
    }

    /** Whether, under a generated id, it takes over an equal one that was given up. */
    boolean isResumable() {
        return kind.waits() || (kind == Kind.CHANGE && payload.current().effect == MethodEffect.POLL);
    }

    /** The requests whose operations it sends. */
    List<Request<?>> parts() {
        return List.of(this);
    }

    void detachFrom(Call ended) {
        call = null;
        ended.request = null;
    }

    /** Runs the caller's callbacks, so the engine's lock must not be held. */
    @SuppressWarnings("NullAway") // Each converter knows whether its method can return null.
    void deliver() {
        Object result = value;
        value = null; // A request that waited may be in the old generation, where it keeps this alive long after its
        // end.
        if (failure == null) {
            try {
                super.complete(convert.apply(result));
            } catch (RuntimeException e) { // Such as a value of another type than the method promises.
                super.completeExceptionally(e);
            }
        } else if (atWaitLimit != null
                && failure instanceof DidNotHappenException e
                && e.status() == Status.WAIT_LIMIT) {
            super.complete(atWaitLimit.get());
        } else {
            super.completeExceptionally(failure);
        }
    }
}
