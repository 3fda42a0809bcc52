package io.muster.bench.methods;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Row;
import io.muster.client.MusterException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Objects of one type in a known state, whose methods are timed. The state is restored before each call and inspected
 * after it, both untimed, so every call has one right answer and one right effect.
 *
 * @param handles one for each asynchronous call in flight
 */
record Subject<H>(
        Sheet sheet,
        String type,
        String size,
        List<H> handles,
        Consumer<H> restore,
        Function<H, @Nullable Object> inspect) {
    /** Where results go, and how long to spend on each form of a method. */
    record Sheet(Consumer<Row> rows, Findings findings, long budgetNanos) {}

    /** Stands for a result that is not a fixed value. */
    record Such(Predicate<Object> that) {}

    Subject<H> given(Consumer<H> other) {
        return new Subject<>(sheet, type, size, handles, other, inspect);
    }

    Subject<H> oneAtATime() {
        return new Subject<>(sheet, type, size, handles.subList(0, 1), restore, inspect);
    }

    void timeVoid(
            String method, Consumer<H> blocking, Function<H, CompletableFuture<?>> async, @Nullable Object after) {
        time(
                method,
                handle -> {
                    blocking.accept(handle);
                    return null;
                },
                async,
                null,
                after);
    }

    void time(
            String method,
            Function<H, @Nullable Object> blocking,
            Function<H, CompletableFuture<?>> async,
            @Nullable Object result,
            @Nullable Object after) {
        String name = type + " " + method;
        try {
            Histogram one = repeat(
                    name, handles.subList(0, 1), blocking.andThen(CompletableFuture::completedFuture), result, after);
            Histogram batch = repeat(name, handles, async, result, after);
            long perSecond = Math.round(handles.size() * 1e6 / Math.max(1, batch.getValueAtPercentile(50)));
            sheet.rows()
                    .accept(new Row(
                            name,
                            size,
                            one.getValueAtPercentile(50) / 1e3,
                            one.getMaxValue() / 1e3,
                            handles.size(),
                            perSecond));
        } catch (MusterException | CompletionException failure) {
            sheet.findings().failure(new IllegalStateException(name + " at " + size + ": " + failure.getMessage()));
        }
    }

    /** Calls on all the targets at once, again and again, and returns how many microseconds each batch took. */
    private Histogram repeat(
            String name,
            List<H> targets,
            Function<H, ? extends CompletableFuture<?>> call,
            @Nullable Object result,
            @Nullable Object after) {
        Histogram micros = new Histogram(3);
        long began = System.nanoTime();
        do {
            onEach(targets, restore);
            long sent = System.nanoTime();
            CompletableFuture<?>[] answers = targets.stream().map(call).toArray(CompletableFuture<?>[]::new);
            CompletableFuture.allOf(answers).join();
            micros.recordValue((System.nanoTime() - sent) / 1000);
            for (CompletableFuture<?> answer : answers) {
                expect(result, answer.join(), name, "gave a wrong answer");
            }
            onEach(targets, target -> expect(after, inspect.apply(target), name, "had a wrong effect"));
        } while (micros.getTotalCount() < 3 || System.nanoTime() - began < sheet.budgetNanos());
        return micros;
    }

    private void onEach(List<H> targets, Consumer<H> action) {
        targets.stream()
                .gather(Gatherers.mapConcurrent(targets.size(), target -> {
                    action.accept(target);
                    return target;
                }))
                .forEach(_ -> {});
    }

    private void expect(@Nullable Object expected, @Nullable Object actual, String name, String complaint) {
        if (!matches(expected, actual)) {
            sheet.findings().violation(name + " at " + size + " " + complaint);
        }
    }

    private static boolean matches(@Nullable Object expected, @Nullable Object actual) {
        return expected instanceof Such such
                ? actual != null && such.that().test(actual)
                : Objects.deepEquals(expected, actual);
    }
}
