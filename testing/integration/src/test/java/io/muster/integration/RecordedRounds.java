package io.muster.integration;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.SharedMap.Merge;
import io.muster.client.Task;
import io.muster.protocol.NdArray;
import io.muster.protocol.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What the data of version 0.2.0 and later holds beside {@link RecordedCalls}: combined calls, exact sums, allreduces
 * and task sets. {@code scripts/record-released-data} runs this file with the release's client, so a change to its
 * calls needs a new recording.
 */
final class RecordedRounds {
    private static final List<String> NAMESPACES = List.of("early", "late");
    private static final int WORKERS = 24;
    private static final int ROUNDS = 4;
    private static final int TASKS = 12;
    private static final int TASKS_DONE = 5;

    /** Long enough for merges to be combined, and for their total to be shared among its readers. */
    private static final int LENGTH = 300;

    private static final double HUGE = 1e40;

    /** Three blocks. */
    private static final int PACKED_LENGTH = 140_000;

    private final String addresses;
    private final String namespace;
    private final List<String> transcript = new ArrayList<>();

    private RecordedRounds(String addresses, String namespace) {
        this.addresses = addresses;
        this.namespace = namespace;
    }

    /** {@code ADDRESSES NAMESPACE} makes the calls, and {@code ADDRESSES} prints the answers to the questions. */
    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length == 2) {
            new RecordedRounds(arguments[0], arguments[1]).write();
        } else {
            question(arguments[0]).forEach(System.out::println);
        }
        System.exit(0); // The waits stay open, and a task stays held.
    }

    /** Finishes what was unfinished, and reads it all. */
    static List<String> question(String addresses) {
        List<String> answers = new ArrayList<>();
        for (String namespace : NAMESPACES) {
            RecordedRounds rounds = new RecordedRounds(addresses, namespace);
            try (Muster muster = rounds.builder().connect()) {
                rounds.questionSums(muster);
                rounds.questionAllreduces(muster);
                rounds.questionTasks(muster);
                rounds.questionPackedSums(muster);
            }
            answers.addAll(rounds.transcript);
        }
        return answers;
    }

    private void write() throws InterruptedException {
        runNamedWorkers();
        for (int i = 0; i < ROUNDS; i++) {
            int round = i;
            together(false, (muster, worker) -> muster.map("plain").mergeAsync("doubles", doubles(worker, round)));
            together(false, (muster, worker) -> muster.map("plain").mergeAsync("most", longs(worker), Merge.MAX));
            together(
                    false,
                    (muster, worker) ->
                            muster.allreduce("gradient", WORKERS).reduceAsync(worker, round, doubles(worker, round)));
        }
        Muster muster = builder().connect();
        for (double term : new double[] {HUGE, 0.1, 1e16, 1e-30, 1}) {
            muster.map("exact").merge("double", term);
            muster.map("exact").merge("doubles", new double[] {term, -term});
            muster.map("exact").merge("floats", NdArray.of(new float[] {(float) (term / 1e5), 1}, 1, 2));
        }
        muster.map("exact").merge("ints", new int[] {Integer.MAX_VALUE - 1, -7});
        muster.map("exact").merge("flags", new boolean[] {true, false}, Merge.MAX);

        // Party 0 is missing, and the others wait.
        for (int party = 1; party < WORKERS; party++) {
            var _ = builder().connect().allreduce("unfilled", WORKERS).reduceAsync(party, 0, doubles(party, 0));
        }
        muster.allreduce("broken", 2).contribute(0, 0, longs(0));
        muster.allreduce("broken", 2).abort("enough");
        if (Boolean.getBoolean("recorded.strict")) {
            writePackedSums(muster);
        }
        writeTasks(muster);
    }

    /** Only in the data of 0.5.0 and later: blocks that are empty, that keep their terms, and that are folded. */
    private void writePackedSums(Muster muster) {
        together(
                false,
                (worker, _) -> worker.tasks("waves", TASKS).runAsync(task -> {
                    task.map("packed")
                            .merge(
                                    "wave",
                                    new Random(task.index())
                                            .longs(3000, 0, 1L << 50)
                                            .toArray());
                    return CompletableFuture.completedFuture(null);
                }));
        for (int i = 0; i < ROUNDS; i++) {
            muster.map("packed").merge("longs", Arrays.copyOf(longs(i), PACKED_LENGTH));
            muster.map("packed").merge("least", Arrays.copyOf(longs(i), PACKED_LENGTH), Merge.MIN);
            muster.map("packed").merge("doubles", Arrays.copyOf(doubles(i, 0), PACKED_LENGTH));
        }
    }

    private void questionPackedSums(Muster muster) {
        ((Map<?, ?>) muster.read("map", "packed", "all"))
                .forEach((key, total) ->
                        note("packed " + key, () -> muster.call("map", "packed", "merge-and-get", key, total)));
    }

    private void writeTasks(Muster muster) throws InterruptedException {
        together(
                false,
                (worker, _) -> worker.tasks("finished", TASKS).runAsync(task -> {
                    work(task, "finished");
                    return CompletableFuture.completedFuture(null);
                }));
        for (String set : List.of("unfinished", "aborted", "deleted")) {
            muster.tasks(set, TASKS).run(task -> {
                work(task, set);
                if (task.index() == TASKS_DONE - 1) {
                    task.leave();
                }
            });
        }
        muster.tasks("aborted", TASKS).abort("enough");
        muster.call("tasks", "deleted", "delete");
        CountDownLatch held = new CountDownLatch(1);
        var _ = muster.tasks("unfinished", TASKS)
                .withLease(Duration.ofSeconds(5))
                .runAsync(_ -> {
                    held.countDown();
                    return new CompletableFuture<>();
                });
        var _ = builder()
                .clientName("driver")
                .connect()
                .tasks("unfinished", TASKS)
                .awaitAsync();
        held.await();
        Thread.sleep(500);
    }

    private static void work(Task task, String set) {
        task.map(set + "-sums").merge("root", doubles(task.index(), 0));
        task.map(set + "-sums").set("task " + task.index(), task.index());
        task.counter(set + "-count").add(1L << task.index());
        task.allreduce(set + "-total", TASKS).contribute(0, longs(task.index()));
    }

    private void runNamedWorkers() {
        for (int i = 0; i < ROUNDS; i++) {
            int round = i;
            together(true, (muster, worker) -> {
                CompletableFuture<Object> last = CompletableFuture.completedFuture(null);
                for (int next = 0; next <= round; next++) {
                    int again = next;
                    last = last.thenCompose(_ -> muster.chainAsync(chain -> roundOf(chain, worker, again)));
                }
                return last;
            });
        }
    }

    private static CompletableFuture<Object> roundOf(Muster chain, int worker, int round) {
        var _ = chain.counter("claims").getAndIncrementAsync();
        chain.sideBySide(() -> {
            var _ = chain.map("named-doubles").mergeAsync("doubles", doubles(worker, round));
            var _ = chain.map("named-longs").mergeAsync("longs", longs(worker));
        });
        var _ = chain.barrier("merged", WORKERS).awaitAsync();
        return chain.callAsync("map", "named-doubles", "get", "doubles");
    }

    private void questionSums(Muster muster) {
        note("claims", () -> muster.counter("claims").get());
        note("named longs", () -> muster.read("map", "named-longs", "get", "longs"));
        note("most", () -> muster.read("map", "plain", "get", "most"));
        // Taking a rounded total away leaves what only an exact sum has kept.
        for (String map : List.of("named-doubles", "plain")) {
            double[] total = muster.map(map).getDoubles("doubles");
            note(map, () -> total);
            double[] negated = Arrays.stream(total).map(term -> -term).toArray();
            note(map + " less itself", () -> muster.call("map", map, "merge-and-get", "doubles", negated));
        }
        for (double term : new double[] {-HUGE, -1e16, -1, -0.1}) {
            note("double", () -> muster.call("map", "exact", "merge-and-get", "double", term));
            note("doubles", () -> muster.call("map", "exact", "merge-and-get", "doubles", new double[] {term, -term}));
            NdArray floats = NdArray.of(new float[] {(float) (term / 1e5), 0}, 1, 2);
            note("floats", () -> muster.call("map", "exact", "merge-and-get", "floats", floats));
        }
        note("ints", () -> muster.call("map", "exact", "merge-and-get", "ints", new int[] {1, 1}));
        note("too many ints", () -> muster.call("map", "exact", "merge-and-get", "ints", new int[] {1, 1}));
        note("flags", () -> muster.read("map", "exact", "get", "flags"));
    }

    private void questionAllreduces(Muster muster) {
        for (int i = 0; i < ROUNDS; i++) {
            int round = i;
            note(
                    "gradient " + round,
                    () -> muster.allreduce("gradient", WORKERS).total(round));
        }
        note("unfilled", () -> muster.allreduce("unfilled", WORKERS).status().get("missing"));
        try {
            muster.allreduce("unfilled", WORKERS).contribute(1, 0, new double[LENGTH]);
        } catch (DidNotHappenException refusal) {
            // A repeat that differs fails, though a round begun by 0.2.0 ignores it. The total must not count it.
            if (refusal.status() != Status.FAILED) {
                throw refusal;
            }
        }
        note("unfilled", () -> muster.allreduce("unfilled", WORKERS).reduce(0, 0, doubles(0, 0)));
        note("broken", () -> muster.allreduce("broken", 2).reduce(1, 0, longs(1)));
    }

    private void questionTasks(Muster muster) {
        for (String set : List.of("finished", "unfinished", "aborted", "deleted")) {
            note(set + " before", () -> muster.counter(set + "-count").get());
            note(
                    set + " done",
                    () -> set.equals("deleted")
                            ? null
                            : muster.tasks(set, TASKS).status().get("done"));
            note(set + " run", () -> {
                muster.tasks(set, TASKS).run(task -> work(task, set));
                return muster.allreduce(set + "-total", TASKS).total(0);
            });
            note(set + " after", () -> muster.counter(set + "-count").get());
            note(set + " keys", () -> muster.read("map", set + "-sums", "size"));
            note(set + " sum", () -> muster.read("map", set + "-sums", "get", "root"));
        }
    }

    /** Every worker has a connection of its own, and all call at once, so that their merges are combined. */
    private List<Object> together(boolean named, BiFunction<Muster, Integer, CompletableFuture<?>> calls) {
        List<Muster> workers = IntStream.range(0, WORKERS)
                .mapToObj(i -> (named ? builder().clientName("worker-" + i) : builder()).connect())
                .toList();
        try {
            return IntStream.range(0, WORKERS).mapToObj(i -> calls.apply(workers.get(i), i)).toList().stream()
                    .<Object>map(CompletableFuture::join)
                    .toList();
        } finally {
            workers.forEach(Muster::close);
        }
    }

    private static double[] doubles(int worker, int round) {
        Random random = new Random(worker * 100L + round);
        return IntStream.range(0, LENGTH)
                .mapToDouble(_ -> Math.scalb(random.nextDouble() - 0.5, random.nextInt(90) - 45))
                .toArray();
    }

    private static long[] longs(int worker) {
        Random random = new Random(worker);
        return IntStream.range(0, LENGTH).mapToLong(_ -> random.nextInt()).toArray();
    }

    private Muster.Builder builder() {
        return Muster.builder().addresses(addresses).namespace(namespace);
    }

    private void note(String what, Supplier<Object> call) {
        String result;
        try {
            result = text(call.get());
        } catch (DidNotHappenException refusal) {
            result = refusal.status().name();
        }
        transcript.add(namespace + ": " + what + " = " + result);
    }

    private static String text(Object value) {
        String whole = Arrays.deepToString(new Object[] {value instanceof NdArray array ? array.elements() : value});
        return whole.length() > 80 ? whole.substring(0, 60) + "... #" + whole.hashCode() : whole;
    }
}
