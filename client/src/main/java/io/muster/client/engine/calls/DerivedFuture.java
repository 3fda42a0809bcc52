package io.muster.client.engine.calls;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future from a request's {@code thenApply} or the like. It tells the request that its caller has left, or has come back. */
final class DerivedFuture<T> extends CompletableFuture<T> {
    private final Request<?> origin;

    DerivedFuture(Request<?> origin) {
        this.origin = origin;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new DerivedFuture<>(origin);
    }

    @Override
    public T join() {
        try {
            return super.join();
        } finally {
            noteRead();
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        try {
            T value = super.get();
            noteRead();
            return value;
        } catch (InterruptedException e) {
            noteLeft();
            throw e;
        } catch (ExecutionException e) {
            noteRead();
            throw e;
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            T value = super.get(timeout, unit);
            noteRead();
            return value;
        } catch (InterruptedException | TimeoutException e) {
            noteLeft();
            throw e;
        } catch (ExecutionException e) {
            noteRead();
            throw e;
        }
    }

    @Override
    public T getNow(T ifAbsent) {
        return isDone() ? join() : ifAbsent;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        cutOff();
        return super.cancel(mayInterruptIfRunning);
    }

    @Override
    public boolean complete(T value) {
        cutOff();
        return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable cause) {
        cutOff();
        return super.completeExceptionally(cause);
    }

    /** A timeout or a cancellation puts another outcome in place of the request's. */
    private void cutOff() {
        if (!isDone() && !origin.isDone()) {
            origin.isCutOff = true;
            origin.owner.noteUnread(origin);
        }
    }

    /** Once the request has ended, its caller is waiting for something else. */
    private void noteLeft() {
        if (!origin.isDone()) {
            origin.leftAt = this;
            origin.owner.noteUnread(origin);
        }
    }

    private void noteRead() {
        if (origin.isDone() && !origin.isCutOff) {
            origin.noteRead();
        }
    }
}
