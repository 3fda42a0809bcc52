package io.muster.client.engine.calls;

import io.muster.client.DidNotHappenException;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a caller asked for, and its future. Ending it from outside, as {@link #cancel}, {@link #orTimeout} and
 * {@link #completeOnTimeout} do, has the effect of a missed deadline.
 */
public class Request<T> extends CompletableFuture<T> {
    /** The client that makes it. */
    public interface Owner {
        /** Gives the request up, but leaves its future to the caller. False if it already has an outcome. */
        boolean withdraw(Request<?> request);

        /** The request has not been given up, but its caller may never see its outcome. */
        void noteUnread(Request<?> request);

        /** Whether it still has the lease that it gave a caller. */
        default boolean holds(String queue, long lease) {
            return false;
        }

        /** Throws on a thread that cannot wait for a reply. */
        void checkMayBlock();
    }

    /** How a request is recorded and timed. */
    public enum Kind {
        CHANGE,
        /** Recorded only for a named client. */
        READ,
        UNRECORDED,
        /** Has no deadline by default. */
        WAIT,
        /** A wait that keeps the default deadline. */
        BOUNDED_WAIT,
        /** A generic call of a deployed method, which may be of any kind. */
        DEPLOYED,
        CHECKPOINT,
        RESUME,
        /** Sends nothing, and succeeds when it could have been sent. */
        READY;

        /** The kind of a generic call. */
        public static Kind of(String type, String method) {
            if (type.equals(Operation.NODE_TYPE)) {
                return UNRECORDED;
            }
            if (BuiltInMethods.isDeployed(type)) {
                return method.equals("delete") ? CHANGE : DEPLOYED;
            }
            return BuiltInMethods.isWait(type, method) ? BOUNDED_WAIT : CHANGE;
        }

        /** The kind of a generic read. A node refuses an unrecorded call of a method that does more. */
        public static Kind ofRead(String type, String method) {
            return MethodEffect.mayOnlyRead(type, method) ? READ : UNRECORDED;
        }

        public boolean waits() {
            return this == WAIT || this == BOUNDED_WAIT;
        }

        boolean canBeChained() {
            return this == CHANGE || this == READ || this == DEPLOYED || waits();
        }
    }

    public final CallOptions options;
    private final Function<Object, T> convert;
    private @Nullable Supplier<T> atWaitLimit;

    public final Kind kind;

    /** Changed if it is made on a spare connection. */
    public Owner owner;

    public CallBody body = Call.NOTHING;

    /** A checkpoint's. Its body depends on the number that it gets. */
    public byte @Nullable [] state;

    /** Whether it goes under a generated id even from a named client. */
    public boolean isAnonymous;

    /** Whether a client that closes sees it through, as it must if the call hands in what a worker holds. */
    public boolean outlastsClose;

    /** Whether it is in a chain that has yet to be sent. */
    boolean collected;

    public @Nullable String clusterId;

    /** Whether a caller has been given its outcome. */
    public volatile boolean isRead;

    /** Whether a future that was derived from it has ended without its outcome. */
    volatile boolean isCutOff;

    /** The derived future at which its caller last stopped waiting. */
    volatile @Nullable CompletableFuture<?> leftAt;

    /** The thread that made it, and the one that is running its callbacks. */
    public @Nullable Thread askedBy;

    public volatile @Nullable Thread deliveredBy;

    /** Set before it is delivered, if its caller then holds a queue's item. */
    public ReceivedItems.@Nullable Receipt receipt;

    /** The queue of an item that its caller holds through an unnamed client, and that a rerun need not get. */
    public @Nullable String holdsItemOf;

    /** The request that the engine gets for it, which for a chain's link is the chain's. */
    public Request<?> whole = this;

    // Guarded by the engine.
    /** Set while it has no outcome. */
    public @Nullable Handler handler;

    public @Nullable CompletableFuture<?> room;

    /** Whether it is numbered, and is under way or has used its number. An equal request would then be another call. */
    public boolean holdsNumber;

    public long waitLimitAt = Time.NEVER;

    @Nullable
    Object value;

    public @Nullable RuntimeException failure;

    public Request(Owner owner, CallOptions options, Kind kind, Function<Object, T> convert) {
        this.owner = owner;
        this.options = options;
        this.kind = kind;
        this.convert = convert;
    }

    public Request(
            Owner owner,
            CallOptions options,
            Kind kind,
            Function<Object, T> convert,
            boolean borrows,
            String type,
            String name,
            String method,
            @Nullable Object... arguments) {
        this(owner, options, kind, convert);
        try {
            body = Operations.of(borrows, type, name, method, arguments);
        } catch (DidNotHappenException e) {
            failure = e;
        }
    }

    public static <T> Request<T> ready(Owner owner, CallOptions options, Function<Object, T> convert) {
        return new Request<>(owner, options, Kind.READY, convert);
    }

    public static <T> Request<T> checkpoint(
            Owner owner, CallOptions options, byte[] state, Function<Object, T> convert) {
        Request<T> request = new Request<>(owner, options, Kind.CHECKPOINT, convert);
        request.state = state.clone();
        return request;
    }

    public static Request<Optional<byte[]>> resume(Owner owner, CallOptions options) {
        return new Request<>(owner, options, Kind.RESUME, saved -> Optional.ofNullable((byte[]) saved));
    }

    /** Goes under a generated id even from a named client, whose rerun must not be told the same. */
    public Request<T> anonymous() {
        isAnonymous = true;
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
        try {
            return super.join();
        } finally {
            noteRead();
        }
    }

    void noteRead() {
        isRead = true;
        if (receipt != null) {
            ReceivedItems.add(receipt);
        }
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new DerivedFuture<>(this);
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkMayWait();
        try {
            super.get();
        } catch (InterruptedException e) {
            owner.noteUnread(this);
            throw e;
        } catch (ExecutionException e) {
            isRead = true;
            throw e;
        }
        return join();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            super.get(timeout, unit);
        } catch (InterruptedException | TimeoutException e) {
            owner.noteUnread(this);
            throw e;
        } catch (ExecutionException e) {
            isRead = true;
            throw e;
        }
        return join();
    }

    @Override
    public T getNow(T ifAbsent) {
        return isDone() ? join() : ifAbsent;
    }

    /** For a blocking call whose thread has been interrupted, perhaps too late to give the request up. */
    public void mayGoUnread() {
        isRead = false;
        owner.noteUnread(this);
    }

    private void checkMayWait() {
        if (collected) {
            throw new IllegalStateException("a chain's calls have no results until the whole chain has been sent");
        }
        if (!isDone()) {
            owner.checkMayBlock();
        }
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return completeExceptionally(new CancellationException()) || isCancelled();
    }

    /** Too late once the engine has an outcome: that outcome may have used up a number, so it must be delivered. */
    @Override
    public boolean completeExceptionally(Throwable cause) {
        return owner.withdraw(this) && failWithdrawn(cause);
    }

    @Override
    public boolean complete(T result) {
        return owner.withdraw(this) && completeWithdrawn(result);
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
        return super.complete(result);
    }

    /** Fails a request that the engine does not hold. */
    boolean failWithdrawn(Throwable cause) {
        collected = false;
        return super.completeExceptionally(cause);
    }

    /** Until it is submitted: why it cannot be encoded, or null if it can. */
    public @Nullable RuntimeException encodingFailure() {
        return failure;
    }

    /** A call that waits as this does. */
    public Call call(Identity identity, CallBody sent, Call.Listener listener) {
        Call call = new Call(identity, sent, listener);
        call.waits = kind.waits();
        call.waitLimitAt = waitLimitAt;
        call.outlastsClose = true; // Its handler ends it, unless that too outlasts the close.
        return call;
    }

    public String describe() {
        return switch (kind) {
            case READY -> "connecting";
            case CHECKPOINT -> "a checkpoint";
            case RESUME -> "a resume";
            default -> body.toString();
        };
    }

    /** Runs the caller's callbacks, so the engine's lock must not be held. */
    public void deliver() {
        ReceivedItems.Receipt forCallbacks = getNumberOfDependents() > 0 ? receipt : null;
        deliveredBy = Thread.currentThread();
        if (forCallbacks != null) {
            ReceivedItems.add(forCallbacks);
        }
        try {
            completeWithOutcome();
        } finally {
            deliveredBy = null;
            if (forCallbacks != null) {
                ReceivedItems.remove(forCallbacks);
            }
        }
    }

    @SuppressWarnings("NullAway") // Each converter knows whether its method can return null.
    private void completeWithOutcome() {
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

    /** Whether its outcome is with the stages of that future, which may run on any thread and make further calls. */
    public boolean isInLaterStage() {
        CompletableFuture<?> derived = leftAt;
        return isDone() && derived != null && !derived.isDone();
    }
}
