package io.muster.client;

import io.muster.protocol.TaskCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbered tasks, each of which counts exactly once, whoever runs it and however often. Workers come and go freely: a
 * dead worker's task goes to another, and near the end idle workers duplicate the slowest.
 *
 * <pre>{@code
 * muster.tasks("level-3", 6000).run(task -> task.map("stats").merge("root", histogram(task.index())));
 * }</pre>
 */
public final class Tasks extends SharedObject {
    private static final int MOST_PART_BYTES = 8 << 20;

    private final int count;
    private final Terms terms;

    /** How a worker takes tasks. Each handle has a copy, which is not changed once the handle is made. */
    static final class Terms {
        Duration lease = Duration.ofSeconds(10);
        int batch = 1;
        boolean duplicates = true;

        /** 0 leaves the set's limit alone. */
        int maxAttempts;

        /** Without one, a worker goes by its client's name or its process. */
        @Nullable
        String holder;

        boolean overlaps;
        int partBytes = MOST_PART_BYTES;
        byte @Nullable [] jobDigest;

        @Nullable
        Duration limit;

        /** Begins a run, if the set is a team's level. */
        @Nullable
        Supplier<LoadedParts<?>.Stint> level;

        private Terms copy() {
            Terms copy = new Terms();
            copy.lease = lease;
            copy.batch = batch;
            copy.duplicates = duplicates;
            copy.maxAttempts = maxAttempts;
            copy.holder = holder;
            copy.overlaps = overlaps;
            copy.partBytes = partBytes;
            copy.jobDigest = jobDigest;
            copy.limit = limit;
            copy.level = level;
            return copy;
        }
    }

    Tasks(Caller caller, String name, int count, @Nullable Supplier<LoadedParts<?>.Stint> level) {
        super(caller, TaskCalls.TYPE, name);
        this.count = count;
        terms = new Terms();
        terms.level = level;
    }

    private Tasks(Tasks other, Terms terms) {
        super(other.caller, TaskCalls.TYPE, other.name());
        count = other.count;
        this.terms = terms;
    }

    /**
     * Describes all that decides the tasks' results, such as settings and versions. The set refuses workers whose job
     * differs from its first worker's.
     */
    public Tasks forJob(String job) {
        return with(changed -> changed.jobDigest = TaskCalls.digestOf(job));
    }

    /** How long a silent worker keeps its tasks, 10 seconds by default. A live worker's client renews the lease. */
    public Tasks withLease(Duration lease) {
        return with(changed -> changed.lease = lease);
    }

    /** Claims up to this many tasks at a time, from 1 to 1,000. If {@link #overlapping}, tiny ones finish together. */
    public Tasks inBatchesOf(int batch) {
        return with(changed -> changed.batch = batch);
    }

    /** Once this worker has joined, a task goes to a second worker only if its lease has lapsed. */
    public Tasks withoutDuplicates() {
        return with(changed -> changed.duplicates = false);
    }

    /** Aborts the set once a task has failed this many times, from 1 to 1,000. The default is 10. */
    public Tasks withMaxAttempts(int attempts) {
        if (attempts < 1) {
            throw new IllegalArgumentException("a task needs at least one attempt, not " + attempts);
        }
        return with(changed -> changed.maxAttempts = attempts);
    }

    /** What {@link #status()} calls this worker. The default is the client's name, or else HOST/PID. */
    public Tasks heldBy(String holder) {
        return with(changed -> changed.holder = holder);
    }

    /**
     * Takes the next task as soon as the home node holds the last one's large sums, or at once after a tiny task of a batch.
     * A task may then miss the writes of this worker's earlier ones, and those are run again if that node dies.
     */
    public Tasks overlapping() {
        return with(changed -> changed.overlaps = true);
    }

    /**
     * Sends a task's writes in parts of up to so many bytes, or of one write. The default, 8 MiB, is also the most. On a
     * slow link, smaller parts let the client's other calls pass sooner.
     */
    public Tasks inPartsOf(int bytes) {
        if (bytes < 1 || bytes > MOST_PART_BYTES) {
            throw new IllegalArgumentException("a part takes 1 to " + MOST_PART_BYTES + " bytes, not " + bytes);
        }
        return with(changed -> changed.partBytes = bytes);
    }

    /** After so much of a run, the worker begins no task and stops waiting for the others. */
    public Tasks leavingAfter(Duration limit) {
        return with(changed -> changed.limit = limit);
    }

    private Tasks with(Consumer<Terms> change) {
        Terms changed = terms.copy();
        change.accept(changed);
        return new Tasks(this, changed);
    }

    /**
     * Does tasks on this thread, one after another, until all are done or the worker leaves. If the work
     * throws, the attempt has failed: its writes are dropped, the task goes to another worker, and this throws the same.
     * Returning finishes the task, so a write that comes after that is lost, and aborts the set.
     */
    public void run(Consumer<Task> work) {
        caller.checkMayBlock();
        new TaskWorker(caller, name(), count, terms).run(work);
    }

    /** As {@link #run}. The work begins on an I/O thread, so it must not block, and ends with the stage that it returns. */
    public CompletableFuture<Void> runAsync(Function<Task, ? extends CompletionStage<?>> work) {
        return new TaskWorker(caller, name(), count, terms).runAsync(work);
    }

    /**
     * As {@link #run} and then a map's {@code get}, but the value comes with the news that all tasks are done, which
     * saves a round trip. A worker that leaves before that gets null.
     */
    public @Nullable Object runThenGet(String map, String key, Consumer<Task> work) {
        caller.checkMayBlock();
        TaskWorker worker = new TaskWorker(caller, name(), count, terms).askingFor(map, key);
        worker.run(work);
        return worker.finalValue(() -> CompletableFuture.completedFuture(new SharedMap(caller, map).get(key)))
                .join();
    }

    public CompletableFuture<@Nullable Object> runThenGetAsync(
            String map, String key, Function<Task, ? extends CompletionStage<?>> work) {
        TaskWorker worker = new TaskWorker(caller, name(), count, terms).askingFor(map, key);
        CompletableFuture<Void> run = worker.runAsync(work);
        CompletableFuture<@Nullable Object> value =
                run.thenCompose(ended -> worker.finalValue(() -> new SharedMap(caller, map).getAsync(key)));
        value.whenComplete((got, failure) -> run.cancel(false));
        return value;
    }

    /** Waits until every task is done, and so all their writes have been made, without doing any. */
    public void await() {
        block(this::awaitAsync);
    }

    public CompletableFuture<Void> awaitAsync() {
        return waitFor(Decoding::nothing, "await", count);
    }

    /** Returns whether every task was done within {@code limit}. */
    public boolean await(Duration limit) {
        return block(() -> awaitAsync(limit));
    }

    public CompletableFuture<Boolean> awaitAsync(Duration limit) {
        return waitUpTo(limit, done -> true, () -> false, "await", count);
    }

    /** Returns {@code count}, {@code done} and more, such as the {@code outstanding} tasks with their errors. */
    public Map<String, Object> status() {
        return block(this::statusAsync);
    }

    public CompletableFuture<Map<String, Object>> statusAsync() {
        return read(Decoding::map, "status");
    }

    /** Fails every worker and waiter, now and later, unless all tasks are done. Returns how many were waiting. */
    public long abort(String reason) {
        return block(() -> abortAsync(reason));
    }

    public CompletableFuture<Long> abortAsync(String reason) {
        return change(Long.class::cast, "abort", reason);
    }

    /** The unfinished tasks that have failed, each with its {@code task}, {@code failures}, {@code holder}, {@code error} and {@code traceback}. */
    public List<Map<String, Object>> failures() {
        return block(this::failuresAsync);
    }

    public CompletableFuture<List<Map<String, Object>>> failuresAsync() {
        return read(all -> ((List<?>) all).stream().map(Decoding::map).toList(), "failures");
    }

    /** Lets workers do what is left of a set that failed attempts have aborted. Returns false if it is not aborted. */
    public boolean reopen() {
        return block(this::reopenAsync);
    }

    public CompletableFuture<Boolean> reopenAsync() {
        return change(Boolean.class::cast, "reopen");
    }
}
