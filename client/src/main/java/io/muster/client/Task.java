package io.muster.client;

import io.muster.client.SharedMap.Merge;
import io.muster.client.engine.calls.Operations;
import io.muster.client.engine.calls.TaskWrite;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.Operation;
import io.muster.protocol.TaskCalls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a task. Its writes are held back until its work has returned, and are made only if no other attempt
 * got there first. So they have no results, and the task does not see them. Read through the client. Thread-safe.
 */
public final class Task {
    private final int index;
    private final Consumer<String> onLostWrite;
    private final HeldTasks held;
    private final boolean borrows;
    private List<TaskWrite> writes = new ArrayList<>(2);
    private State state = State.OPEN;
    private boolean last;
    private boolean handedBack;

    private enum State {
        OPEN,
        FINISHED,
        FAILED
    }

    Task(int index, boolean borrows, Consumer<String> onLostWrite, HeldTasks held) {
        this.held = held;
        this.borrows = borrows;
        this.index = index;
        this.onLostWrite = onLostWrite;
    }

    /** The task's number, from 0. */
    public int index() {
        return index;
    }

    /** Throws once the lease's renewal has found the set aborted or deleted, or its namespace dropped. It makes no call. */
    public void check() {
        held.requireWanted();
    }

    /** Makes this the worker's last task: once it has finished, the worker leaves without waiting for the others. */
    public synchronized void leave() {
        last = true;
    }

    /** Leaves this task to another worker when its work ends, and ends the run. Its writes are dropped, and no attempt has failed. */
    public synchronized void handBack() {
        handedBack = true;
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
        return new QueueWriter() {
            @Override
            public void put(Object item) {
                call("queue", name, "put", item);
            }

            @Override
            public void putAll(Collection<?> items) {
                call("queue", name, "put-all", items.toArray());
            }
        };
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
        if (BuiltInMethods.mayWait(type, method)) { // The cluster itself refuses a wait in a deployed type.
            throw new IllegalArgumentException(
                    "a task's writes cannot wait, as " + method + " may: call it through the client");
        }
        State found = add(Operations.taskWrite(borrows, type, name, method, arguments));
        if (found != State.OPEN) {
            String problem = this + " wrote to " + name + " after its work had ended, so the write was lost";
            if (found == State.FINISHED) {
                onLostWrite.accept(problem);
            }
            throw new IllegalStateException(
                    problem + ": wait for the writes in the work, or return their stage to runAsync");
        }
    }

    /** Takes the write only if it is open. */
    private synchronized State add(TaskWrite write) {
        if (state == State.OPEN) {
            if (writes.size() == TaskCalls.MAX_WRITES) {
                throw held.refuseAsTooLarge(this + " is too large: " + TaskCalls.TOO_MANY_WRITES + ": use mergeAll");
            }
            writes.add(write);
        }
        return state;
    }

    synchronized boolean isLast() {
        return last;
    }

    synchronized boolean isHandedBack() {
        return handedBack;
    }

    /** Returns its writes, or null if it has been given up. */
    synchronized @Nullable List<TaskWrite> finish() {
        List<TaskWrite> made = state == State.OPEN ? writes : null;
        state = made == null ? state : State.FINISHED;
        writes = List.of();
        return made;
    }

    synchronized void giveUp() {
        state = state == State.OPEN ? State.FAILED : state;
        writes = List.of();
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

    /** The writes of a {@link SharedQueue}. */
    public interface QueueWriter {
        void put(Object item);

        void putAll(Collection<?> items);
    }
}
