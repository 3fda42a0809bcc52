package io.muster.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.muster.client.engine.Request;
import io.muster.client.engine.Request.Kind;
import io.muster.client.engine.TaskHistory;
import io.muster.client.engine.TaskWrite;
import io.muster.protocol.Limits;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.TurnCalls;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's way through a set of tasks. Each task ends in one call, which carries its writes and claims the next.
 * Its steps follow one another, on whichever thread the last one ended.
 */
final class TaskWorker {
    private static final int MAX_REASON_CHARS = 250;

    /** A larger attempt is staged in parts of this size, or of one write. */
    private static final int PART_BYTES = 8 << 20;

    private static final String MAY_COUNT =
            "there is no room for the task's writes, but they were sent before and may count";

    private final Caller caller;
    private final String name;
    private final int count;
    private final Tasks.Terms terms;
    private final String holder;
    private final long number;
    private final HeldTasks held;
    private final TaskHistory.Trail trail;
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicReference<@Nullable String> lostWrite = new AtomicReference<>();

    private long @Nullable [] hint;
    private boolean proven;
    private volatile @Nullable Task current;
    private volatile @Nullable String error;
    private volatile @Nullable CompletableFuture<?> underWay;
    private volatile boolean allDone;
    private volatile boolean setAborted;

    /** The map and key that it asks to be sent when all tasks are done, and their value in a list if it came. */
    private List<String> finalRead = List.of();

    private volatile @Nullable List<?> finalValue;

    TaskWorker(Caller caller, String name, int count, Tasks.Terms terms) {
        if (caller.chain() != null) {
            throw new IllegalStateException("tasks cannot be run inside a chain");
        }
        this.caller = caller.with(caller.options().withoutIdentity());
        this.name = name;
        this.count = count;
        this.terms = terms;
        holder = terms.holder() != null
                ? terms.holder()
                : caller.engine().clientName().orElseGet(ThisProcess::name);
        number = caller.engine().nonce();
        held = new HeldTasks(caller, name, number, terms.lease());
        trail = caller.engine().taskHistory().take(name, count);
        caller.engine().beginTasks();
    }

    /** A named client's read must take its place in its program, so it is always made apart. */
    TaskWorker askingFor(String map, String key) {
        boolean fits = Stream.of(map, key).allMatch(text -> text.getBytes(UTF_8).length <= Limits.MAX_NAME_BYTES);
        finalRead = fits && caller.engine().clientName().isEmpty() ? List.of(map, key) : List.of();
        return this;
    }

    /** Once it has run. Gives null if it has left before all tasks were done. */
    CompletableFuture<@Nullable Object> finalValue(Supplier<CompletableFuture<@Nullable Object>> read) {
        List<?> sent = finalValue;
        return sent != null ? completedFuture(sent.get(0)) : allDone ? read.get() : completedFuture(null);
    }

    void run(Consumer<Task> work) {
        try {
            for (Task task = awaitNext(); task != null; task = awaitNext()) {
                try {
                    work.accept(task);
                } catch (Throwable failure) {
                    noteFailure(failure);
                    throw failure;
                }
            }
        } finally {
            caller.engine().taskHistory().giveBack(trail, count);
            stopAndWait();
        }
    }

    private @Nullable Task awaitNext() {
        try {
            return next().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException(Status.NO_ANSWER, "the worker was interrupted");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException failure) {
                failure.fillInStackTrace();
                throw failure;
            }
            throw new CompletionException(e.getCause());
        }
    }

    CompletableFuture<Void> runAsync(Function<Task, ? extends CompletionStage<?>> work) {
        CompletableFuture<Void> run = new CompletableFuture<>();
        run.whenComplete((ended, failure) -> stop());
        step(work, run);
        return run;
    }

    private void step(Function<Task, ? extends CompletionStage<?>> work, CompletableFuture<Void> run) {
        completedFuture(this)
                .thenCompose(TaskWorker::next)
                .thenCompose(task -> task == null || run.isDone() ? completedFuture(false) : attempt(work, task))
                .whenComplete((worked, failure) -> {
                    if (failure == null && worked && !run.isDone()) {
                        step(work, run);
                        return;
                    }
                    caller.engine().taskHistory().giveBack(trail, count);
                    stop(); // Before what follows the run, whose calls are numbered again.
                    if (failure != null) {
                        run.completeExceptionally(causeOf(failure));
                    } else {
                        run.complete(Decoding.nothing(run));
                    }
                });
    }

    private CompletableFuture<Boolean> attempt(Function<Task, ? extends CompletionStage<?>> work, Task task) {
        return completedFuture(task)
                .thenCompose(begun -> requireNonNull(work.apply(begun), "the work returned no stage")
                        .thenApply(TaskWorker::requireDone))
                .whenComplete((worked, failure) -> {
                    if (failure != null) {
                        noteFailure(causeOf(failure));
                    }
                });
    }

    private static boolean requireDone(@Nullable Object result) {
        if (result instanceof Future<?> || result instanceof CompletionStage<?>) {
            throw new IllegalStateException("the work's stage ended with another future, but its end finishes the "
                    + "task: wait for that one too, as thenCompose does");
        }
        return true;
    }

    /** An interrupt or a cancellation says nothing against the task. */
    private void noteFailure(Throwable failure) {
        if (!(failure instanceof CancellationException)
                && !Thread.currentThread().isInterrupted()) {
            error = shortened(failure.toString());
        }
    }

    /** The task counts without that write, and an exception in a pool's thread is easily overlooked. */
    private void onLostWrite(String problem) {
        System.getLogger(Muster.class.getName()).log(System.Logger.Level.ERROR, "Aborting " + name + ": " + problem);
        if (lostWrite.compareAndSet(null, problem)) {
            caller.engine().submitApart(request(Kind.CHANGE, "abort", shortened(problem), true));
        }
    }

    /** Valid text that fits an argument. */
    private static String shortened(String text) {
        return new String(
                text.substring(0, Math.min(text.length(), MAX_REASON_CHARS)).getBytes(UTF_8), UTF_8);
    }

    /** Gives back the tasks that it holds, so that others need not wait for their lease to lapse. */
    private CompletableFuture<?> stop() {
        if (stopped.getAndSet(true)) {
            return completedFuture(this);
        }
        caller.engine().endTasks(this::endingKey);
        CompletableFuture<?> request = underWay;
        if (request != null) {
            request.cancel(false);
        }
        Task task = current;
        if (task != null) {
            task.giveUp();
        }
        return held.release(error);
    }

    /** A rerun ends in either of these ways again. One that left the set unfinished must match one that never began it. */
    private OptionalLong endingKey() {
        if (allDone) {
            return OptionalLong.of(TurnCalls.keyOfFinishedTasks(name));
        }
        return setAborted ? OptionalLong.of(TurnCalls.keyOfAbortedTasks(name)) : OptionalLong.empty();
    }

    private void stopAndWait() {
        try {
            stop().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException ignored) {
            // The leases will lapse.
        }
    }

    /** Finishes the current task, and gives the next, or null at the end. */
    private CompletableFuture<@Nullable Task> next() {
        Task ended = current;
        current = null;
        return (ended == null ? begin() : finish(ended))
                .thenApply(this::unlessAWriteWasLost)
                .whenComplete((task, failure) -> {
                    if (failure != null && causeOf(failure) instanceof MusterException refusal) {
                        setAborted = refusal.status() == Status.ABORTED || refusal.status() == Status.DELETED;
                    }
                });
    }

    /** The set may be done before its abort arrives. */
    private @Nullable Task unlessAWriteWasLost(@Nullable Task next) {
        String problem = lostWrite.get();
        if (problem != null) {
            throw new DidNotHappenException(Status.ABORTED, "the tasks were aborted: " + problem);
        }
        return next;
    }

    private CompletableFuture<@Nullable Task> begin() {
        if (held.isEmpty()) {
            return send(request(Kind.WAIT, "claim", withClaim(count, number))).thenCompose(this::claimed);
        }
        current = new Task(held.firstTask(), caller.lends(), this::onLostWrite);
        return completedFuture(current);
    }

    private @Nullable Object[] withClaim(Object... first) {
        hint = trail.hint(terms.batch());
        List<@Nullable Object> arguments = new ArrayList<>(Arrays.asList(first));
        long millis = terms.lease().toMillis();
        Collections.addAll(
                arguments, terms.duplicates(), terms.maxAttempts(), holder, millis, terms.batch(), proven, hint);
        arguments.addAll(finalRead);
        return arguments.toArray();
    }

    private CompletableFuture<@Nullable Task> claimed(@Nullable Object result) {
        if (!(result instanceof long[] tasks)) {
            finalValue = result instanceof List<?> value ? value : null;
            allDone = true;
            return completedFuture(null);
        }
        trail.granted(hint, tasks);
        held.take(tasks);
        return begin();
    }

    private CompletableFuture<@Nullable Task> finish(Task task) {
        List<TaskWrite> writes = task.finish();
        if (writes == null) {
            return failedFuture(new CancellationException());
        }
        boolean claims = held.size() == 1 && !task.isLast();
        proven = true;
        trail.did(task.index());
        return submit(task.index(), partsOf(writes), claims).thenCompose(result -> {
            held.dropFirst();
            boolean beaten = Boolean.TRUE.equals(result);
            if ((claims && !beaten) || result == null) {
                return claimed(result);
            }
            if (beaten && !task.isLast()) {
                held.dropAll(); // It was beaten. A claim gives it those of its tasks that are still to do.
            }
            return task.isLast() ? completedFuture(null) : begin();
        });
    }

    private static List<TaskWrite.Several> partsOf(List<TaskWrite> writes) {
        List<TaskWrite.Several> parts = new ArrayList<>(1);
        int from = 0;
        long bytes = 0;
        for (int i = 0; i < writes.size(); bytes += writes.get(i++).length()) {
            if (i > from && bytes + writes.get(i).length() > PART_BYTES) {
                parts.add(new TaskWrite.Several(writes.subList(from, i)));
                from = i;
                bytes = 0;
            }
        }
        parts.add(new TaskWrite.Several(writes.subList(from, writes.size())));
        return parts;
    }

    /** A set keeps staged parts only for a worker that has a lease. False means that it was silent, and they are gone. */
    private CompletableFuture<Object> submit(int task, List<TaskWrite.Several> parts, boolean claims) {
        if (parts.size() == 1) {
            return sendFinish(task, parts.get(0), claims);
        }
        return held.hold(task, holder)
                .thenCompose(open -> open
                        ? stage(parts, 0, new long[1]).thenCompose(staged -> sendFinish(task, staged, claims))
                        : CompletableFuture.<Object>completedFuture(true))
                .thenCompose(
                        result -> Boolean.FALSE.equals(result) ? submit(task, parts, claims) : completedFuture(result));
    }

    /** It is a wait, as is {@code stage}, so it has no deadline for a frozen worker to wake up behind. */
    private CompletableFuture<Object> sendFinish(int task, Object writes, boolean claims) {
        Object[] attempt = {count, number, task, writes};
        return send(request(Kind.WAIT, "finish", claims ? withClaim(attempt) : attempt))
                .exceptionallyCompose(TaskWorker::finishFailed);
    }

    /** A node says {@code NO_ROOM} in place of {@code FULL} if an earlier copy may count. */
    private static CompletableFuture<Object> finishFailed(Throwable failure) {
        return failedFuture(
                failure instanceof MusterException refusal && refusal.status() == Status.NO_ROOM
                        ? new OutcomeUnknownException(Status.FULL, MAY_COUNT)
                        : failure);
    }

    /** Gives the batch's id, and then every part's receipts. */
    private CompletableFuture<long[]> stage(List<TaskWrite.Several> parts, int part, long[] staged) {
        if (part == parts.size()) {
            return completedFuture(staged);
        }
        return send(request(Kind.WAIT, "stage", count, number, staged[0], part, parts.get(part)))
                .thenCompose(result -> {
                    long[] more = (long[]) result;
                    long[] all = LongStream.concat(
                                    Arrays.stream(more), Arrays.stream(staged).skip(1))
                            .toArray();
                    return stage(parts, part + 1, all);
                });
    }

    private Request<Object> request(Kind kind, String method, @Nullable Object... arguments) {
        return caller.request(kind, Decoding::anything, TaskCalls.TYPE, name, method, arguments)
                .anonymous();
    }

    private CompletableFuture<Object> send(Request<Object> request) {
        if (stopped.get()) {
            return failedFuture(new CancellationException());
        }
        underWay = request;
        caller.engine().submitPaced(request);
        return request;
    }

    private static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
