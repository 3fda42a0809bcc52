package io.muster.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Request.Kind;
import io.muster.client.engine.calls.TaskWrite;
import io.muster.protocol.Limits;
import io.muster.protocol.Secrets;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.TurnCalls;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's way through a set of tasks. Each task ends in one call, which carries its writes and claims the next.
 * Its steps follow one another, on whichever thread the last one ended.
 */
final class TaskWorker {
    private static final int MAX_REASON_CHARS = 250;

    /** More than the tag and the length of a write, or of their list. */
    private static final int HEAD_BYTES = 5;

    private static final String MAY_COUNT =
            "there is no room for the task's writes, but they were sent before and may count";

    private final Caller caller;
    private final String name;
    private final int count;
    private final Tasks.Terms terms;
    private final String holder;
    private final long number;
    private final HeldTasks held;
    private final Wishes wishes;
    private final UnsentTasks unsent;
    private final Runnable sendingBehindLongTask = this::sendBehindLongTask;
    private final long beganAt;
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicReference<@Nullable String> lostWrite = new AtomicReference<>();

    private boolean proven;
    private boolean hasClaimed;

    /** Whether a team's level takes it for a holder of parts. */
    private volatile boolean isSeated;

    private volatile CompletableFuture<?> copyBehindLongTask = completedFuture(true);
    private volatile @Nullable Task current;
    private volatile HeldTasks.@Nullable Failure error;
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
        holder = terms.holder != null
                ? terms.holder
                : caller.engine().clientName().orElseGet(ThisProcess::name);
        number = caller.engine().nonce();
        held = new HeldTasks(caller, name, number, terms.lease);
        wishes = terms.level != null
                ? terms.level.get()
                : new Wishes.SameAsBefore(caller.engine().taskHistory(), name, count);
        unsent = new UnsentTasks(caller.engine()::nanoTime);
        beganAt = caller.engine().nanoTime();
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
        return sent != null && !sent.isEmpty()
                ? completedFuture(sent.get(0))
                : allDone ? read.get() : completedFuture(null);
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
            wishes.giveBack();
            stopAndWait();
        }
    }

    private @Nullable Task awaitNext() {
        try {
            if (Thread.interrupted()) { // A body cannot throw that exception, so it may have returned half done.
                throw new InterruptedException();
            }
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
                    wishes.giveBack();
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
            StringWriter trace = new StringWriter();
            failure.printStackTrace(new PrintWriter(trace));
            byte[] bytes = Secrets.hiddenIn(trace.toString()).getBytes(UTF_8);
            error = new HeldTasks.Failure(
                    shortened(Secrets.hiddenIn(failure.toString())),
                    Arrays.copyOf(bytes, Math.min(bytes.length, TaskCalls.MAX_TRACEBACK_BYTES)));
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
        if (request != null && !request.isDone()) {
            request.cancel(false);
        }
        Task task = current;
        if (task != null) {
            task.giveUp();
        }
        caller.engine().heartbeats().stop(sendingBehindLongTask);
        copyBehindLongTask.cancel(false);
        return CompletableFuture.allOf(
                sendCopyOfUnsent(caller.withDeadline(terms.lease)), held.release(error, isSeated && !allDone));
    }

    /** A rerun ends in either of these ways again. One that left the set unfinished must match one that never began it. */
    private OptionalLong endingKey() {
        if (allDone) {
            return OptionalLong.of(TurnCalls.keyOfFinishedTasks(name));
        }
        return setAborted || held.cancellation() != null
                ? OptionalLong.of(TurnCalls.keyOfAbortedTasks(name))
                : OptionalLong.empty();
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
                .thenCompose(task -> task == null && allDone ? takeHandover() : completedFuture(task))
                .whenComplete((task, failure) -> {
                    if (failure != null && causeOf(failure) instanceof MusterException refusal) {
                        setAborted =
                                setAborted || refusal.status() == Status.ABORTED || refusal.status() == Status.DELETED;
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
        if (allDone || (hasClaimed && isOutOfTime())) {
            return sendUnsent().thenApply(sent -> null);
        }
        if (held.isEmpty()) {
            hasClaimed = true;
            isSeated = terms.level != null;
            if (isSeated) {
                held.leaveWill();
            }
            Request<Object> claim = loopCallVia(limited(), "claim", withClaim());
            return send(terms.limit == null ? claim : claim.atWaitLimit(() -> new long[0]))
                    .thenCompose(this::claimed);
        }
        return held.announceFirst().thenCompose(announced -> {
            if (isOutOfTime()) { // The announcement may have taken any time.
                return sendUnsent().thenApply(sent -> null);
            }
            current = new Task(held.beginFirst(), caller.lends(), this::onLostWrite, held);
            return completedFuture(current);
        });
    }

    private Duration timeLeft(Duration limit) {
        return limit.minusNanos(caller.engine().nanoTime() - beganAt);
    }

    private boolean isOutOfTime() {
        return terms.limit != null && timeLeft(terms.limit).compareTo(Duration.ZERO) <= 0;
    }

    /** For a call that may wait for a task. */
    private Caller limited() {
        return terms.limit == null ? caller : caller.withWaitLimit(timeLeft(terms.limit));
    }

    /** Once a team's level is done, reads what it leaves for the next, unless that came with the news. */
    private CompletableFuture<@Nullable Task> takeHandover() {
        if (!(wishes instanceof LoadedParts<?>.Stint stint)) {
            return completedFuture(null);
        }
        List<?> sent = finalValue;
        finalValue = sent == null ? null : sent.subList(1, sent.size());
        CompletableFuture<?> handover =
                sent == null ? send(request(Kind.READ, "handover")) : completedFuture(sent.get(0));
        return handover.thenApply(bytes -> {
            stint.handOver(bytes);
            return null;
        });
    }

    private @Nullable Object[] withClaim(Object... first) {
        List<@Nullable Object> arguments = new ArrayList<>(Arrays.asList(first));
        long millis = terms.lease.toMillis();
        Collections.addAll(arguments, terms.duplicates, terms.maxAttempts, holder, millis, terms.batch, proven);
        arguments.addAll(wishes.forClaim(terms.batch));
        arguments.addAll(finalRead);
        return arguments.toArray();
    }

    private CompletableFuture<@Nullable Task> claimed(@Nullable Object result) {
        if (!(result instanceof long[] tasks)) {
            finalValue = result instanceof List<?> value ? value : null;
            allDone = true;
            return completedFuture(null);
        }
        wishes.granted(TaskCalls.tasksIn(tasks));
        held.take(tasks);
        unsent.begin();
        if (finishesTogether()) {
            caller.engine().heartbeats().start(sendingBehindLongTask, renewalPeriod());
        }
        return begin();
    }

    private CompletableFuture<@Nullable Task> finish(Task task) {
        held.endBody();
        MusterException cancellation = held.cancellation();
        if (cancellation != null) {
            task.giveUp(); // Its work may have stopped early, and the set may have been reopened since.
            return failedFuture(cancellation);
        }
        if (task.isHandedBack()) {
            task.giveUp();
            return sendUnsent().thenApply(sent -> null);
        }
        List<TaskWrite> writes = task.finish();
        if (writes == null) {
            return failedFuture(new CancellationException());
        }
        if (isOutOfTime()) {
            task.leave();
        }
        proven = true;
        wishes.did(task.index());
        long size = sizeOf(writes);
        boolean mayWait = finishesTogether() && held.size() > 1 && unsent.mayWait();
        if (task.isLast() || !UnsentTasks.takes(size) || (!mayWait && unsent.isEmpty())) {
            return sendUnsent().thenCompose(sent -> vacateIfLast(task)).thenCompose(sent -> finishAlone(task, writes));
        }
        unsent.add(task.index(), writes, size);
        held.leaveFirstUnsent();
        return mayWait
                ? begin()
                : sendUnsent().thenCompose(sent -> {
                    if (unsent.wasBeaten() || held.hasEnded()) {
                        held.dropAll();
                    }
                    unsent.begin();
                    return begin();
                });
    }

    private boolean finishesTogether() {
        return terms.overlaps && held.mayFinishTogether();
    }

    private Duration renewalPeriod() {
        return terms.lease.dividedBy(HeldTasks.RENEWALS_PER_LEASE);
    }

    /** They go together while that gets any through, and then one by one, so that each meets its own refusal. */
    private CompletableFuture<Void> sendUnsent() {
        Map<Integer, List<TaskWrite>> sent = unsent.copy();
        if (sent.isEmpty()) {
            return CompletableFuture.allOf().thenRun(held::onSent);
        }
        return send(loopCall("finish-all", UnsentTasks.asArguments(sent)))
                .exceptionallyCompose(failure -> causeOf(failure) instanceof DidNotHappenException
                        ? completedFuture(false)
                        : failedFuture(failure))
                .thenCompose(result -> {
                    allDone = allDone || result == null;
                    return unsent.settle(sent.keySet(), result) ? sendUnsent() : sendEachUnsent();
                });
    }

    private CompletableFuture<Void> sendEachUnsent() {
        CompletableFuture<?> all = completedFuture(this);
        for (var attempt : unsent.copy().entrySet()) {
            all = all.thenCompose(earlier -> send(loopCall(
                            "finish", attempt.getKey(), true, new TaskWrite.Several(attempt.getValue())))
                    .exceptionallyCompose(failure -> finishFailed(failure, true))
                    .thenAccept(result -> {
                        allDone = allDone || result == null;
                        unsent.settle(attempt.getKey(), Boolean.TRUE.equals(result));
                    }));
        }
        return all.thenRun(held::onSent);
    }

    /**
     * The long task may be waiting for their writes. A node stages every copy that it gets, so one has no deadline, and
     * the next waits for its answer.
     */
    private void sendBehindLongTask() {
        if (current != null
                && copyBehindLongTask.isDone()
                && unsent.haveWaited(renewalPeriod().toNanos() / 2)) {
            copyBehindLongTask = sendCopyOfUnsent(caller);
        }
        if (stopped.get()) { // A grant or that copy has crossed its stop.
            caller.engine().heartbeats().stop(sendingBehindLongTask);
            copyBehindLongTask.cancel(false);
        }
    }

    /** Cancelling what it returns gives the call up. */
    private CompletableFuture<?> sendCopyOfUnsent(Caller via) {
        Map<Integer, List<TaskWrite>> sent = unsent.copy();
        if (sent.isEmpty()) {
            return completedFuture(this);
        }
        Request<Object> copy = loopCallVia(via, "finish-all", UnsentTasks.asArguments(sent));
        copy.outlastsClose = stopped.get();
        caller.engine().submitPaced(copy);
        CompletableFuture<?> settled = copy.thenAccept(result -> unsent.settle(sent.keySet(), result));
        settled.whenComplete((result, failure) -> copy.cancel(false));
        return settled;
    }

    /** Before the level can end, so that the next does not wait for its parts. */
    private CompletableFuture<?> vacateIfLast(Task task) {
        if (!task.isLast() || !isSeated) {
            return completedFuture(this);
        }
        isSeated = false;
        return send(request(Kind.CHANGE, "vacate", number));
    }

    private CompletableFuture<@Nullable Task> finishAlone(Task task, List<TaskWrite> writes) {
        boolean claims = held.size() == 1 && !task.isLast();
        if (claims) {
            held.expectLease();
        }
        return submit(task, writes, claims).thenCompose(result -> {
            held.dropFirst();
            unsent.begin();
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

    private CompletableFuture<Object> submit(Task task, List<TaskWrite> writes, boolean claims) {
        return sizeOf(writes) <= terms.partBytes
                ? sendFinish(task, claims, new TaskWrite.Several(writes))
                : upload(task, partsOf(writes), claims, false);
    }

    private static long sizeOf(List<TaskWrite> writes) {
        long bytes = HEAD_BYTES;
        for (TaskWrite write : writes) {
            bytes += HEAD_BYTES + write.length();
        }
        return bytes;
    }

    private List<List<TaskWrite>> partsOf(List<TaskWrite> writes) {
        // Any two neighbours take more than this together, so there are never too many.
        long most = Math.max(terms.partBytes, sizeOf(writes) / (TaskCalls.MAX_PARTS / 2));
        List<List<TaskWrite>> parts = new ArrayList<>();
        int from = 0;
        long bytes = 0;
        for (int i = 0; i < writes.size(); bytes += writes.get(i++).length()) {
            if (i > from && bytes + writes.get(i).length() > most) {
                parts.add(writes.subList(from, i));
                from = i;
                bytes = 0;
            }
        }
        parts.add(writes.subList(from, writes.size()));
        return parts;
    }

    /** The parts are only in the home node's memory, so it begins again if it moves or is silent for long. */
    private CompletableFuture<Object> upload(Task task, List<List<TaskWrite>> parts, boolean claims, boolean mayCount) {
        long[] sizes = parts.stream().mapToLong(TaskWorker::sizeOf).toArray();
        return hold(task, sizes)
                .thenCompose(id -> Boolean.FALSE.equals(id)
                        ? CompletableFuture.<Object>completedFuture(true)
                        : sendParts(id, parts, 0)
                                .thenCompose(kept -> kept
                                        ? sendFinish(task, claims, id, sizes, mayCount)
                                        : CompletableFuture.<Object>completedFuture(false)))
                .exceptionallyCompose(failure -> finishFailed(failure, mayCount))
                .thenCompose(result -> Boolean.FALSE.equals(result) || TaskCalls.MAY_COUNT.equals(result)
                        ? upload(task, parts, claims, mayCount || TaskCalls.MAY_COUNT.equals(result))
                        : completedFuture(result));
    }

    /** Gives the upload's id once the home node has room for it, or false if the task has been won. */
    private CompletableFuture<Object> hold(Task task, long[] sizes) {
        held.expectLease();
        return send(loopCall("hold", task.index(), holder, terms.lease.toMillis(), sizes))
                .whenComplete((id, failure) -> {
                    held.expectLease();
                    setAborted = failure instanceof MusterException refusal && refusal.status() == Status.TOO_LARGE;
                });
    }

    private CompletableFuture<Boolean> sendParts(Object id, List<List<TaskWrite>> parts, int first) {
        if (first == parts.size()) {
            return completedFuture(true);
        }
        return send(loopCall("part", id, first, new TaskWrite.Several(parts.get(first))))
                .thenCompose(
                        kept -> Boolean.TRUE.equals(kept) ? sendParts(id, parts, first + 1) : completedFuture(false));
    }

    /** It is a wait, as are the calls before it, so it has no deadline for a frozen worker to wake up behind. */
    private CompletableFuture<Object> sendFinish(Task task, boolean claims, Object... writes) {
        List<Object> attempt = new ArrayList<>(List.of(task.index()));
        if (terms.overlaps && !task.isLast()) {
            attempt.add(true);
        }
        Collections.addAll(attempt, writes);
        return send(loopCallVia(
                        claims ? limited() : caller,
                        "finish",
                        claims ? withClaim(attempt.toArray()) : attempt.toArray()))
                .exceptionallyCompose(failure -> finishFailed(failure, false));
    }

    /** A node says {@code NO_ROOM} in place of {@code FULL} if an earlier copy may count. */
    private static CompletableFuture<Object> finishFailed(Throwable failure, boolean mayCount) {
        return failedFuture(
                causeOf(failure) instanceof MusterException refusal
                                && (refusal.status() == Status.NO_ROOM || (mayCount && refusal.status() == Status.FULL))
                        ? new OutcomeUnknownException(Status.FULL, MAY_COUNT)
                        : failure);
    }

    private Request<Object> loopCall(String method, @Nullable Object... rest) {
        return loopCallVia(caller, method, rest);
    }

    private Request<Object> loopCallVia(Caller via, String method, @Nullable Object... rest) {
        List<@Nullable Object> arguments = new ArrayList<>(
                terms.jobDigest == null ? List.of(count, number) : List.of(count, terms.jobDigest, number));
        arguments.addAll(Arrays.asList(rest));
        return via.request(Kind.WAIT, Decoding::anything, TaskCalls.TYPE, name, method, arguments.toArray())
                .anonymous();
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
