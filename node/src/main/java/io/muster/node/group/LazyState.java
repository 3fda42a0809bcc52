package io.muster.node.group;

import io.muster.replication.Entry;
import io.muster.state.GroupState;
import io.muster.state.Replies;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A replica's state, and the committed calls that it still owes. Nobody waits for a backup's results, so the node thread
 * leaves them to another thread, and keeps its time for primaries. Whoever needs the state first applies what is owed,
 * so the delay cannot be seen.
 */
final class LazyState {
    /** Bounds the node thread's wait when it needs the state, as a new primary does. */
    private static final long MAX_OWED_BYTES = 512 << 10;

    private final GroupState state;
    private final CallRuns nodeRuns;
    private final Worker worker;
    private final Queue<Entry> owed = new ConcurrentLinkedQueue<>();
    /** An entry counts until it has been applied, so at 0 the other thread has let go of the state. */
    private final AtomicLong owedBytes = new AtomicLong();

    private volatile Size lastSize;

    /** The other thread, which a node's backups share. */
    record Worker(Executor thread, CallRuns runs) {}

    record Size(long bytes, long objects, long waiters) {
        static final Size NONE = new Size(0, 0, 0);

        private static Size of(GroupState state) {
            return new Size(state.bytes(), state.objectCount(), state.waiterCount());
        }
    }

    LazyState(GroupState state, CallRuns nodeRuns, Worker worker) {
        this.state = state;
        this.nodeRuns = nodeRuns;
        this.worker = worker;
        lastSize = Size.of(state);
    }

    /** The node thread may use it until it next defers an entry. */
    GroupState get() {
        while (owesCalls()) {
            applyNext(nodeRuns);
        }
        return state;
    }

    boolean owesCalls() {
        return owedBytes.get() > 0;
    }

    boolean hasRoom() {
        return owedBytes.get() < MAX_OWED_BYTES;
    }

    /** It may lag by the calls that are owed. */
    Size size() {
        if (!owesCalls()) {
            lastSize = Size.of(state);
        }
        return lastSize;
    }

    /** No call changes it. */
    int end() {
        return state.end();
    }

    void defer(Entry calls) {
        boolean first = owedBytes.getAndAdd(calls.bytes().length) == 0;
        owed.add(calls);
        if (first) {
            worker.thread().execute(this::work);
        }
    }

    /** An entry at a time, so that groups take turns. */
    private void work() {
        if (applyNext(worker.runs())) {
            worker.thread().execute(this::work);
        }
    }

    /** Returns whether more is owed. */
    private synchronized boolean applyNext(CallRuns runs) {
        Entry entry = owed.poll();
        if (entry == null) {
            return owesCalls();
        }
        runs.apply(state, entry.body(), Replies.NONE);
        lastSize = Size.of(state);
        return owedBytes.addAndGet(-entry.bytes().length) > 0;
    }
}
