package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The calls in the data of every release, and the questions that are asked of it afterwards. The scripts that record the data run this file with the release's client, so a change to its calls needs a new recording.
 */
final class RecordedCalls {
    /** The calls were made once in a namespace of each name, before and after the cluster's mishap. */
    private static final List<String> NAMESPACES = List.of("early", "late");

    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

    /** Type, object, method and arguments. Each is made by a client that is named after the object. */
    private static final List<List<Object>> WAITS = List.of(
            List.of("barrier", "anonymous", "await", 2),
            List.of("barrier", "named", "await", 2, "oak", 0),
            List.of("latch", "closed", "await"),
            List.of("value", "unset", "await"),
            List.of("queue", "idle", "take"),
            List.of("semaphore", "busy", "acquire", 1),
            List.of("tally", "poll", "awaitWinner", 2));

    /** Since 0.5.0 these are other calls, which cannot ask for an older result. */
    private static final List<String> ON_LEASES = List.of("take", "poll", "acquire", "renew", "release");

    /** Set while recording 0.5.0 or later, where a named client takes no permits, and chooses all its numbers or none. */
    private static final boolean IS_STRICT = Boolean.getBoolean("recorded.strict");

    private final String addresses;
    private final String namespace;
    private final List<String> transcript = new ArrayList<>();
    private Muster caller;

    /** While a named client asks for its old results: the number that version 0.1.0 gave its last call. Otherwise -1. */
    private long number = -1;

    private boolean byNumber;

    private RecordedCalls(String addresses, String namespace) {
        this.addresses = addresses;
        this.namespace = namespace;
    }

    /** {@code ADDRESSES NAMESPACE} makes the calls, and {@code ADDRESSES} prints the answers to the questions. */
    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length == 2) {
            new RecordedCalls(arguments[0], arguments[1]).write();
        } else {
            question(arguments[0], false).forEach(System.out::println);
        }
        System.exit(0); // The waits stay open.
    }

    /**
     * Repeats the steps and chosen numbers, reads every object, and ends the waits that an upgrade keeps.
     *
     * @param byNumber for the data of 0.1.0, whose programs are refused, but whose results can be asked for
     */
    static List<String> question(String addresses, boolean byNumber) {
        List<String> answers = new ArrayList<>();
        for (String namespace : NAMESPACES) {
            RecordedCalls calls = new RecordedCalls(addresses, namespace);
            calls.byNumber = byNumber;
            if (byNumber) {
                calls.runNamedClients();
            } else {
                calls.as("counting", calls::addUnderChosenNumber);
                calls.as("merging", calls::mergeInSteps);
                calls.as("saving", calls::reportInStep);
            }
            calls.as(null, calls::readEverything);
            calls.endWaits();
            calls.as(null, calls::readEverything);
            answers.addAll(calls.transcript);
        }
        try (Muster muster = Muster.connect(addresses)) {
            muster.namespaces().list().forEach(one -> answers.add(one.name() + " " + one.generation()));
            answers.add("hits " + text(muster.read("counter", "hits", "get")));
            answers.add("text " + text(muster.read("value", "text", "get")));
            answers.add("hash " + text(muster.read("map", "hash", "all")));
        }
        return answers;
    }

    private void write() throws InterruptedException {
        try (Muster muster = Muster.connect(addresses)) {
            String dropped = muster.namespaces().create("dropped").token();
            muster.namespaces().create(namespace, Duration.ofMillis(WEEK_MILLIS));
            try (Muster doomed =
                    Muster.builder().addresses(addresses).namespace(dropped).connect()) {
                doomed.counter("trees").incrementAndGet();
            }
            muster.namespaces().drop("dropped");
        }
        runNamedClients();
        if (IS_STRICT) {
            as(null, () -> IntStream.range(0, 2).forEach(_ -> call("semaphore", "busy", "acquire", 1, WEEK_MILLIS)));
        }
        as(null, () -> IntStream.range(0, 40).forEach(i -> call("counter", "c" + i, "add", i + 1)));
        for (List<Object> wait : WAITS) {
            var _ = begin(connect(IS_STRICT && wait.contains("acquire") ? null : (String) wait.get(1)), wait);
        }
        Thread.sleep(1000);
    }

    private void runNamedClients() {
        as(IS_STRICT ? "adding" : "counting", this::useCounters);
        as("counting", this::addUnderChosenNumber);
        as("mapping", this::useMaps);
        as("merging", this::merge);
        as("meeting", this::meet);
        as("passing", this::passValues);
        as("saving", this::saveCheckpoints);
    }

    private void useCounters() {
        call("counter", "n", "set", 5);
        call("counter", "n", "add", 3);
        call("counter", "n", "get-and-add", -1);
        call("counter", "n", "compare-and-set", 7, 10);
        call("counter", "n", "compare-and-set", 7, 11);
        call("counter", "n", "claim", 4, 12);
        call("counter", "n", "get");
        call("counter", "n", "add", Long.MAX_VALUE);
        call("map", "n", "size");
        call("counter", "gone", "add", 1);
        call("counter", "gone", "delete");
        note("chain", () -> {
            if (byNumber) {
                next().call("counter", "n", "add", 100);
                return next().call("counter", "chained", "add", 2);
            }
            return caller.chain(next -> {
                var _ = next.callAsync("counter", "n", "add", 100);
                return next.callAsync("counter", "chained", "add", 2);
            });
        });
    }

    private void addUnderChosenNumber() {
        note("sequence 1000", () -> caller.withSequence(1000).call("counter", "n", "add", 1000));
    }

    private void useMaps() {
        call("map", "m", "put", "text", "é");
        call("map", "m", "put", "text", "oak");
        call("map", "m", "put-if-absent", "text", "ash");
        call("map", "m", "set", "bytes", new byte[] {0, -1});
        call("map", "m", "set", "nested", List.of(1L, 0.5, true, Map.of("a", new long[] {-1, 1L << 40})));
        call("map", "m", "set", "sparse", new SparseLongs(9, new int[] {7}, new long[] {3}));
        call(
                "map",
                "m",
                "set",
                "large",
                new Random(1).longs(10_000, 0, 3).map(n -> n << 40).toArray());
        call("map", "m", "compare-and-set", "new", null, 1);
        call("map", "m", "compare-and-set", "new", 1.0, 2);
        call("map", "m", "get", "large");
        call("map", "m", "remove", "new");
        call("map", "m", "size");
        call("map", "m", "page", null, 2);
        call("map", "m", "all");
    }

    private void merge() {
        // Each of these sums is rounded, so an exact total would differ.
        for (double term : new double[] {0.1, 1e16, 1, 1, -1e16, 0.2, 0.3}) {
            call("map", "sums", "merge", "double", term);
            call("map", "sums", "merge-and-get", "doubles", new double[] {term, term / 3, -0.0});
            call("map", "sums", "merge-all", Map.of("all", new double[] {term}, "count", 1L));
            call("map", "sums", "merge", "doubles", new SparseDoubles(3, new int[] {1}, new double[] {term}));
            call("map", "sums", "merge", "least", new double[] {term, Double.NaN}, "min");
            call("map", "sums", "merge", "most", (long) term, "max");
        }
        call("map", "sums", "merge", "longs", new long[] {1, Long.MAX_VALUE, -3});
        call("map", "sums", "merge", "longs", new SparseLongs(3, new int[] {0}, new long[] {5}));
        call("map", "sums", "merge", "longs", new long[] {1, 1, 1});
        call("map", "sums", "merge", "longs", new double[] {1, 1, 1});
        mergeInSteps();
    }

    /** Sent at once, so that the primary folds them. */
    private void mergeInSteps() {
        long[] terms = new Random(2).longs(600, 0, 200).toArray();
        IntStream.range(0, 40)
                .mapToObj(i -> caller.step("fold " + i).callAsync("map", "sums", "merge", "folded", terms))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void meet() {
        call("latch", "open", "init", 2);
        call("latch", "open", "count-down", "oak");
        call("latch", "open", "count-down", "oak");
        call("latch", "open", "count-down");
        call("latch", "open", "await");
        call("latch", "closed", "init", 2);
        call("latch", "closed", "count-down", 7);
        call("latch", "closed", "count");
        call("barrier", "lone", "await", 1);
        call("barrier", "lone", "await", 1);
        // Version 0.1.0 refuses another count of parties, and later ones wait.
        note(
                "barrier lone await",
                () -> next().withWaitLimit(Duration.ofMillis(20)).call("barrier", "lone", "await", 2));
        call("barrier", "numbered", "await", 1, 0, 0);
        call("barrier", "numbered", "abort", "enough");
        call("barrier", "numbered", "await", 1, 0, 1);
        note("wait limit", () -> next().withWaitLimit(Duration.ofMillis(20)).await("barrier", "empty", "await", 2));
        call("semaphore", "busy", "init", 2);
        if (IS_STRICT) {
            return;
        }
        call("semaphore", "busy", "acquire", 1);
        call("semaphore", "busy", "acquire", 1, WEEK_MILLIS);
        call("semaphore", "busy", "renew", 2, 2 * WEEK_MILLIS);
        call("semaphore", "busy", "release", 9);
        call("semaphore", "busy", "available");
    }

    private void passValues() {
        call("value", "v", "set", 0.5);
        call("value", "v", "compare-and-set", 0.5, new double[] {1.5, -2});
        call("value", "v", "await");
        call("value", "v", "get");
        for (Object item : List.of(1L, "two", new long[] {3}, false)) {
            call("queue", "q", "put", item);
        }
        call("queue", "q", "take");
        call("queue", "q", "poll");
        call("queue", "q", "peek");
        call("queue", "q", "size");
        call("tally", "poll", "vote", "red");
        call("tally", "poll", "vote", "blue");
        call("tally", "poll", "votes");
    }

    private void saveCheckpoints() {
        if (caller.resume().isEmpty()) {
            call("counter", "saved", "add", 1);
            caller.checkpoint("half".getBytes(UTF_8));
        } else if (byNumber) {
            number = 2;
        }
        call("counter", "saved", "add", 10);
        reportInStep();
    }

    private void reportInStep() {
        note("step", () -> caller.step("report").call("counter", "saved", "add", 100));
    }

    private void readEverything() {
        IntStream.range(0, 40).forEach(i -> call("counter", "c" + i, "get"));
        List.of("n", "gone", "chained", "saved").forEach(name -> call("counter", name, "get"));
        List.of("m", "sums").forEach(name -> call("map", name, "all"));
        List.of("open", "closed").forEach(name -> call("latch", name, "count"));
        List.of("v", "unset").forEach(name -> call("value", name, "get"));
        List.of("q", "idle").forEach(name -> call("queue", name, "peek"));
        for (String name : List.of("lone", "anonymous", "named")) {
            Map<?, ?> status = (Map<?, ?>) caller.read("barrier", name, "status");
            note("barrier " + name, () -> Arrays.asList(status.get("round"), status.get("waiting")));
        }
        call("semaphore", "busy", "available");
        call("tally", "poll", "votes");
    }

    /** The waiters run again only after what they wait for has happened, so only their first calls can have counted. */
    private void endWaits() {
        as(null, () -> {
            note(
                    "anonymous",
                    () -> caller.withWaitLimit(Duration.ofMillis(200)).await("barrier", "anonymous", "await", 2));
            call("barrier", "named", "await", 2, "ash", 0);
            call("latch", "closed", "count-down", 7);
            call("latch", "closed", "count-down", 8);
            call("value", "unset", "set", "first");
            call("value", "unset", "set", "second");
            call("tally", "poll", "vote", "red");
        });
        for (List<Object> wait : WAITS) {
            if (!byNumber || ON_LEASES.contains((String) wait.get(2))) {
                continue;
            }
            as(
                    (String) wait.get(1),
                    () -> note(
                            text(wait),
                            () -> begin(next().withWaitLimit(Duration.ofMillis(200)), wait)
                                    .exceptionally(failure -> ((DidNotHappenException) failure).status())
                                    .join()));
        }
    }

    private static CompletableFuture<Object> begin(Muster muster, List<Object> wait) {
        return muster.awaitAsync(
                (String) wait.get(0),
                (String) wait.get(1),
                (String) wait.get(2),
                wait.subList(3, wait.size()).toArray());
    }

    private Muster connect(String name) {
        Muster.Builder builder = Muster.builder().addresses(addresses).namespace(namespace);
        return (name == null ? builder : builder.clientName(name)).connect();
    }

    private void as(String name, Runnable calls) {
        try (Muster muster = connect(name)) {
            caller = muster;
            number = byNumber && name != null ? 0 : -1;
            calls.run();
        }
    }

    private void call(String type, String name, String method, Object... arguments) {
        if (byNumber && ON_LEASES.contains(method)) {
            number++;
            return;
        }
        note(type + " " + name + " " + method, () -> next().call(type, name, method, arguments));
    }

    private Muster next() {
        return number < 0 ? caller : caller.withSequence(++number);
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
        return switch (value) {
            case null -> "null";
            case byte[] bytes -> "bytes" + Arrays.toString(bytes);
            case long[] longs
            when longs.length > 9 -> "longs#" + Arrays.toString(longs).hashCode();
            case long[] longs -> "longs" + Arrays.toString(longs);
            case double[] doubles -> "doubles" + Arrays.toString(doubles);
            case SparseLongs sparse -> sparse.length() + Arrays.toString(sparse.indices()) + text(sparse.values());
            case List<?> list -> list.stream().map(RecordedCalls::text).toList().toString();
            case Map<?, ?> map ->
                new TreeMap<Object, Object>(map)
                        .entrySet().stream()
                                .map(entry -> entry.getKey() + ": " + text(entry.getValue()))
                                .toList()
                                .toString();
            default -> value.toString();
        };
    }
}
