package io.muster.simulation.model;

import io.muster.protocol.Status;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes what a model says that calls must return. A call that gets no answer is waiting. */
@FunctionalInterface
public interface Answers {
    void expect(int call, Predicate<ModelResult> acceptable);

    default void ok(int call, @Nullable Object value) {
        expect(call, ModelResult.ok(value)::equals);
    }

    default void fail(int call, Status status) {
        expect(call, result -> result.status() == status);
    }

    default void wake(Collection<Integer> waiters, ModelResult result) {
        waiters.forEach(waiter -> expect(waiter, result::equals));
    }
}
