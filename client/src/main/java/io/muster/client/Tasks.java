package io.muster.client;

import io.muster.protocol.TaskCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private final byte @Nullable [] jobDigest;

    /** How a worker takes tasks. Without a holder, it goes by its client's name or its process. 0 attempts leaves the set's limit alone. */
    record Terms(
            Duration lease,
            int batch,
            boolean duplicates,
            int maxAttempts,
            @Nullable String holder,
            boolean overlaps,
            int partBytes) {
        static final Terms DEFAULTS = new Terms(Duration.ofSeconds(10), 1, true, 0, null, false, MOST_PART_BYTES);
    }

    Tasks(Caller caller, String name, int count, Terms terms) {
        this(caller, name, count, null, terms);
    }

    private Tasks(Caller caller, String name, int count, byte @Nullable [] jobDigest, Terms terms) {
        super(caller, TaskCalls.TYPE, name);
        this.count = count;
        this.jobDigest = jobDigest;
        this.terms = terms;
    }

    /**
     * Describes all that decides the tasks' results, such as settings and versions. The set refuses workers whose job
     * differs from its first worker's.
     */
    public Tasks forJob(String job) {
        return new Tasks(caller, name(), count, TaskCalls.digestOf(job), terms);
    }

    /** How long a silent worker keeps its tasks, 10 seconds by default. A live worker's client renews the lease. */
    public Tasks withLease(Duration lease) {
        return with(new Terms(
                lease,
                terms.batch,
                terms.duplicates,
                terms.maxAttempts,
                terms.holder,
                terms.overlaps,
                terms.partBytes));
    }

    /** Claims up to this many tasks at a time, from 1 to 1,000. Each still finishes by itself. */
    public Tasks inBatchesOf(int batch) {
        return with(new Terms(
                terms.lease,
                batch,
                terms.duplicates,
                terms.maxAttempts,
                terms.holder,
                terms.overlaps,
                terms.partBytes));
    }

    /** Once this worker has joined, a task goes to a second worker only if its lease has lapsed. */
    public Tasks withoutDuplicates() {
        return with(new Terms(
                terms.lease, terms.batch, false, terms.maxAttempts, terms.holder, terms.overlaps, terms.partBytes));
    }

    /** Aborts the set once a task has failed this many times, from 1 to 1,000. The default is 10. */
    public Tasks withMaxAttempts(int attempts) {
        if (attempts < 1) {
            throw new IllegalArgumentException("a task needs at least one attempt, not " + attempts);
        }
        return with(new Terms(
                terms.lease, terms.batch, terms.duplicates, attempts, terms.holder, terms.overlaps, terms.partBytes));
    }

    /** What {@link #status()} calls this worker. The default is the client's name, or else HOST/PID. */
    public Tasks heldBy(String holder) {
        return with(new Terms(
                terms.lease,
                terms.batch,
                terms.duplicates,
                terms.maxAttempts,
                holder,
                terms.overlaps,
                terms.partBytes));
    }

    /**
     * Takes the next task as soon as the home node holds the last one's large sums, so that far fewer totals are logged.
     * A task may then miss the writes of this worker's earlier ones, and those are run again if that node dies.
     */
    public Tasks overlapping() {
        return with(new Terms(
                terms.lease, terms.batch, terms.duplicates, terms.maxAttempts, terms.holder, true, terms.partBytes));
    }

    /**
     * Sends a task's writes in parts of up to so many bytes, or of one write. The default, 8 MiB, is also the most. On a
     * slow link, smaller parts let the client's other calls pass sooner.
     */
    public Tasks inPartsOf(int bytes) {
        if (bytes < 1 || bytes > MOST_PART_BYTES) {
            throw new IllegalArgumentException("a part takes 1 to " + MOST_PART_BYTES + " bytes, not " + bytes);
        }
        return with(new Terms(
                terms.lease, terms.batch, terms.duplicates, terms.maxAttempts, terms.holder, terms.overlaps, bytes));
    }

    private Tasks with(Terms changed) {
        return new Tasks(caller, name(), count, jobDigest, changed);
    }

    /**
     * Does tasks on this thread, one after another, until all are done or one calls {@link Task#leave()}. If the work
     * throws, the attempt has failed: its writes are dropped, the task goes to another worker, and this throws the same.
     * Returning finishes the task, so a write that comes after that is lost, and aborts the set.
     */
    public void run(Consumer<Task> work) {
        caller.checkMayBlock();
        new TaskWorker(caller, name(), count, jobDigest, terms).run(work);
    }

    /** As {@link #run}. The work begins on an I/O thread, so it must not block, and ends with the stage that it returns. */
    public CompletableFuture<Void> runAsync(Function<Task, ? extends CompletionStage<?>> work) {
        return new TaskWorker(caller, name(), count, jobDigest, terms).runAsync(work);
    }

    /**
     * As {@link #run} and then a map's {@code get}, but the value comes with the news that all tasks are done, which
     * saves a round trip. A worker that leaves before that gets null.
     */
    public @Nullable Object runThenGet(String map, String key, Consumer<Task> work) {
        caller.checkMayBlock();
        TaskWorker worker = new TaskWorker(caller, name(), count, jobDigest, terms).askingFor(map, key);
        worker.run(work);
        return worker.finalValue(() -> CompletableFuture.completedFuture(new SharedMap(caller, map).get(key)))
                .join();
    }

    public CompletableFuture<@Nullable Object> runThenGetAsync(
            String map, String key, Function<Task, ? extends CompletionStage<?>> work) {
        TaskWorker worker = new TaskWorker(caller, name(), count, jobDigest, terms).askingFor(map, key);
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
