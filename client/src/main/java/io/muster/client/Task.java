package io.muster.client;

import io.muster.client.SharedMap.Merge;
import io.muster.client.engine.NumberedCall;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task. Its writes are held back until its work has returned, and are made only if no other attempt
 * got there first. So they have no results, and the task does not see them. Read through the client. Thread-safe.
 */
public final class Task {
    /** The cluster itself refuses a wait in a deployed type. */
    private static final Map<String, Set<String>> WAITS = Map.of(
            "value", Set.of("await"),
            "latch", Set.of("await"),
            "barrier", Set.of("await", "await-round"),
            "queue", Set.of("take"),
            "semaphore", Set.of("acquire", "reacquire"),
            "allreduce", Set.of("reduce", "total"),
            "tasks", Set.of("await", "join", "claim", "finish"));

    private final int index;
    private final List<Write> writes = new ArrayList<>(2);
    private boolean ended;
    private boolean last;

    /** The key is empty for a write that has none. */
    private record Write(String name, String method, String key, boolean isSum, NumberedCall call) {}

    /**
     * What an attempt writes.
     *
     * @param plan what every attempt at the task must agree on, if they are to finish one another's writes
     */
    record Writes(List<String> plan, List<NumberedCall> calls) {}

    Task(int index) {
        this.index = index;
    }

    /** The task's number, from 0. */
    public int index() {
        return index;
    }

    /** Makes this the worker's last task: once it has finished, the worker leaves without waiting for the others. */
    public synchronized void leave() {
        last = true;
    }

    public MapWriter map(String name) {
        return new MapWriter(name);
    }

    public CounterWriter counter(String name) {
        return delta -> call("counter", name, "add", delta);
    }

    public ValueWriter value(String name) {
        return value -> call("value", name, "set", value);
    }

    public QueueWriter queue(String name) {
        return item -> call("queue", name, "put", item);
    }

    /** An allreduce of sums, in which this task is the party with its own number. */
    public Contributor allreduce(String name, int parties) {
        return allreduce(name, parties, Merge.SUM);
    }

    public Contributor allreduce(String name, int parties, Merge how) {
        return (round, vector) -> call("allreduce", name, "contribute", parties, index, round, how.wireName, vector);
    }

    /** Adds a call of any method that does not wait, such as one of your own type's. */
    public void call(String type, String name, String method, @Nullable Object... arguments) {
        if (type.startsWith(String.valueOf(Operation.SYSTEM_PREFIX))) {
            throw new IllegalArgumentException("a task cannot call the system's type " + type);
        }
        if (WAITS.getOrDefault(type, Set.of()).contains(method)) {
            throw new IllegalArgumentException(
                    "a task's writes cannot wait, as " + method + " may: call it through the client");
        }
        add(new Write(
                name,
                method,
                keyOf(type, arguments),
                isSum(type, method, arguments),
                NumberedCall.of(type, name, method, arguments)));
    }

    /** A map's key, or an allreduce's round. */
    private static String keyOf(String type, @Nullable Object[] arguments) {
        if (type.equals("allreduce") && arguments.length > 2) {
            return String.valueOf(arguments[2]);
        }
        return type.equals("map") && arguments.length > 0 && arguments[0] instanceof String text ? text : "";
    }

    /** The order of such writes cannot matter. */
    private static boolean isSum(String type, String method, @Nullable Object[] arguments) {
        return switch (type + " " + method) {
            case "map merge", "map merge-all" ->
                arguments.length == 0 || !(arguments[arguments.length - 1] instanceof String how) || how.equals("sum");
            case "counter add", "allreduce contribute" -> true;
            default -> false;
        };
    }

    private synchronized void add(Write write) {
        if (ended) {
            throw new IllegalStateException("task " + index + " has ended: make its writes before its work returns");
        }
        if (writes.size() == TaskCalls.MAX_WRITES) {
            throw new DidNotHappenException(
                    Status.TOO_LARGE, "a task makes " + TaskCalls.MAX_WRITES + " writes at most: use mergeAll");
        }
        writes.add(write);
    }

    synchronized boolean isLast() {
        return last;
    }

    /** The plan holds each write's place and digest, so only an equal attempt can finish one that was cut off. */
    synchronized Writes end() {
        ended = true;
        Comparator<Write> order =
                Comparator.comparing(Write::name).thenComparing(Write::method).thenComparing(Write::key);
        List<Integer> ranked = IntStream.range(0, writes.size())
                .boxed()
                .sorted(Comparator.comparing(writes::get, order))
                .toList();
        List<String> plan = new ArrayList<>();
        NumberedCall[] calls = new NumberedCall[writes.size()];
        for (int rank = 0; rank < calls.length; rank++) {
            Write write = writes.get(ranked.get(rank));
            plan.addAll(List.of(write.name, write.method, ranked.get(rank) + ":" + write.call.digest()));
            calls[ranked.get(rank)] = write.call.numbered(TaskCalls.numberOfWrite(index, rank), 0);
        }
        for (int i = 0; i + 1 < calls.length; i++) {
            if (writes.get(i).isSum && writes.get(i + 1).isSum) {
                calls[i] = calls[i].besideNext();
            }
        }
        writes.clear();
        return new Writes(plan, List.of(calls));
    }

    @Override
    public String toString() {
        return "task " + index;
    }

    /** The writes of a {@link SharedMap}. */
    public final class MapWriter {
        private final String name;

        private MapWriter(String name) {
            this.name = name;
        }

        public void merge(String key, Object value) {
            call("map", name, "merge", key, value);
        }

        public void merge(String key, Object value, Merge how) {
            call("map", name, "merge", key, value, how.wireName);
        }

        public void mergeAll(Map<String, ?> values) {
            call("map", name, "merge-all", values);
        }

        public void mergeAll(Map<String, ?> values, Merge how) {
            call("map", name, "merge-all", values, how.wireName);
        }

        public void set(String key, Object value) {
            call("map", name, "set", key, value);
        }
    }

    /** The write of an {@link Allreduce}. */
    public interface Contributor {
        void contribute(long round, Object vector);
    }

    /** The write of a {@link Counter}. */
    public interface CounterWriter {
        void add(long delta);
    }

    /** The write of a {@link SharedValue}. */
    public interface ValueWriter {
        void set(@Nullable Object value);
    }

    /** The write of a {@link SharedQueue}. */
    public interface QueueWriter {
        void put(Object item);
    }
}
