package io.muster.node.entry;

import io.muster.protocol.ByteReader;
import io.muster.replication.Entry;
import io.muster.state.api.GroupState;
import io.muster.state.api.StateView;
import io.muster.state.core.Replies;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state, and the committed calls that it still owes. Nobody waits for a follower's results, so the node thread
 * leaves them to another thread, and keeps its time for primaries. A primary does the same with an entry or a read that will be
 * slow, so that heartbeats and other groups' calls go on meanwhile. Whoever needs the state first applies what is owed,
 * so the delay cannot be seen.
 */
public final class LazyState {
    /** Bounds the node thread's wait when it needs the state, as a new primary does. */
    private static final long MAX_OWED_BYTES = 512 << 10;

    /** About 30,000 keys, which take from 5 to 30 ms to list. */
    private static final long LONG_READ_WORK = 8 << 20;

    public final ApplyCost cost;

    private final GroupState state;
    private final CallRuns nodeRuns;
    private final Worker worker;
    private final Queue<Owed> owed = new ConcurrentLinkedQueue<>();
    /** An entry counts until it has been applied, so at 0 the other thread has let go of the state. */
    private final AtomicLong owedBytes = new AtomicLong();

    /** The latest entries, which the other thread has yet to be told of. Small ones are applied faster together. */
    private List<Entry> gathered = new ArrayList<>();

    private long gatheredBytes;
    private volatile Size lastSize;
    private final AtomicLong replayNanos = new AtomicLong();

    /** The slow entry that has been handed over, until its answers have been sent. */
    private @Nullable Owed aside;

    private @Nullable LateReplies asideReplies;

    private final AtomicLong callsServed = new AtomicLong();

    /** The other thread, which a node's groups share, and the way back from it. */
    public record Worker(
            Executor thread, CallRuns runs, long worthWakingBytes, long mostResultBytes, Executor nodeThread) {}

    private record Owed(Consumer<CallRuns> work, long bytes, boolean wakesNode) {}

    public record Size(
            long bytes,
            long keptTotalsBytes,
            long objects,
            long waiters,
            StateView.Charges charges,
            boolean restoring) {
        public static final Size NONE = new Size(0, 0, 0, 0, new StateView.Charges(0, 0), false);

        private static Size of(GroupState state) {
            return new Size(
                    state.view().bytes(),
                    state.view().keptTotalsBytes(),
                    state.view().objectCount(),
                    state.view().waiterCount(),
                    state.view().charges(),
                    state.view().isRestoring());
        }
    }

    public LazyState(GroupState state, CallRuns nodeRuns, Worker worker, ApplyCost cost) {
        this.cost = cost;
        this.state = state;
        this.nodeRuns = nodeRuns;
        this.worker = worker;
        lastSize = Size.of(state);
    }

    /** The node thread may use it until it next defers an entry. */
    public GroupState get() {
        try {
            catchUp();
        } catch (RuntimeException e) { // Whoever asked may survive its own exceptions, and must not survive this one.
            throw new AssertionError("a state that holds part of an entry must never be used", e);
        }
        return state;
    }

    private void catchUp() {
        while (owedBytes.get() > 0) {
            applyNext(nodeRuns);
        }
        aside = null;
        if (asideReplies != null) {
            LateReplies late = asideReplies;
            asideReplies = null;
            late.release();
        }
        if (!gathered.isEmpty()) {
            takeGathered().work.accept(nodeRuns);
        }
    }

    /** Whether {@link #get} would wait for a slow entry. */
    public boolean isBusy() {
        return aside != null && owedBytes.get() > 0;
    }

    public long asideBytes() {
        return aside == null ? 0 : aside.bytes;
    }

    /** How many calls it has applied as a primary's since this was last asked. */
    public long takeCallsServed() {
        return callsServed.get() == 0 ? 0 : callsServed.getAndSet(0);
    }

    /** Whether these calls read whole maps for too long for the node thread. It never waits for the state. */
    public boolean readsLong(ByteReader run) {
        StateView view = state.view();
        long work = owesCalls()
                ? nodeRuns.sumOverWholeReads(run, call -> view.mostWorkOfWholeReads(call, lastSize.bytes()))
                : nodeRuns.sumOverWholeReads(run, view::workOfWholeReads);
        return work >= LONG_READ_WORK;
    }

    /** Has the other thread run reads, as {@link #applyAside} has it apply an entry. Their bytes must not change. */
    public void readAside(ByteReader run, Replies replies) {
        get();
        LateReplies late = new LateReplies(replies, worker.mostResultBytes(), cost.nanoClock);
        asideReplies = late;
        aside = new Owed(
                runs -> callsServed.addAndGet(runs.run(state, run.array(), run.position(), run.remaining(), late)),
                run.remaining(),
                true);
        owe(aside);
    }

    /** Runs reads on this thread, and returns how many there were. */
    public int readNow(ByteReader run, Replies replies) {
        return nodeRuns.run(get(), run.array(), run.position(), run.remaining(), replies);
    }

    /** Applies an entry on this thread. */
    public void applyNow(Entry calls, Replies replies) {
        get();
        apply(nodeRuns, List.of(calls), calls.length(), replies);
    }

    /**
     * Has the other thread apply a slow entry, and then wake the node thread.
     *
     * @param around is given the work when its turn has come, and must run it at once
     */
    public void applyAside(Entry calls, Replies replies, Executor around) {
        if (aside != null) {
            get();
        }
        handOver();
        asideReplies =
                replies == Replies.NONE ? null : new LateReplies(replies, worker.mostResultBytes(), cost.nanoClock);
        Replies late = asideReplies == null ? replies : asideReplies;
        List<Entry> entries = Arrays.asList(calls);
        int bytes = calls.length();
        aside = new Owed(
                runs -> around.execute(() -> {
                    entries.replaceAll(Pieces::inOneArray); // So that nothing here keeps the pieces alive.
                    apply(runs, entries, bytes, late);
                }),
                bytes,
                true);
        owe(aside);
    }

    /** Has the other thread work on the state, after the calls that are owed, and then wake the node thread. */
    public void lend(Runnable work) {
        handOver();
        owe(new Owed(_ -> work.run(), 1, true));
    }

    /** Takes what {@link #replayNanos} was when the snapshot was begun. */
    public void onSaved(long nanos) {
        replayNanos.addAndGet(-nanos);
    }

    /** What the entries since the last save took to apply, and so about what they would add to a restart. */
    public long replayNanos() {
        return replayNanos.get();
    }

    public boolean owesCalls() {
        return !gathered.isEmpty() || owedBytes.get() > 0;
    }

    /** Whether the other thread has the state, or is about to. */
    public boolean isAway() {
        return owedBytes.get() > 0;
    }

    public boolean hasRoom() {
        return owedBytes.get() < MAX_OWED_BYTES;
    }

    /** It may lag by the calls that are owed. */
    public Size size() {
        if (owedBytes.get() == 0) {
            lastSize = Size.of(state);
        }
        return lastSize;
    }

    /** It counts every call whose answer has reached the node thread, and perhaps not those that are owed. */
    public long faults() {
        return state.view().faults();
    }

    /** It may lag by the calls that are owed. */
    public int version() {
        return state.view().version();
    }

    /** No call changes it. */
    public int end() {
        return state.end();
    }

    public void defer(Entry calls) {
        gathered.add(calls);
        gatheredBytes += calls.length();
        if (gatheredBytes >= worker.worthWakingBytes()) {
            handOver();
        }
    }

    /** Leaves what has gathered to the other thread, however little it is. */
    public void handOver() {
        if (!gathered.isEmpty()) {
            owe(takeGathered());
        }
    }

    private void owe(Owed entries) {
        boolean first = owedBytes.getAndAdd(entries.bytes) == 0;
        owed.add(entries);
        if (first) {
            worker.thread().execute(this::work);
        }
    }

    private Owed takeGathered() {
        List<Entry> entries = gathered;
        long bytes = gatheredBytes;
        gathered = new ArrayList<>();
        gatheredBytes = 0;
        return new Owed(runs -> apply(runs, entries, bytes, Replies.NONE), bytes, false);
    }

    /** A few entries at a time, so that groups take turns. */
    private void work() {
        if (applyNext(worker.runs())) {
            worker.thread().execute(this::work);
        }
    }

    /** Returns whether more is owed. */
    private synchronized boolean applyNext(CallRuns runs) {
        Owed next = owed.poll();
        if (next == null) {
            return owedBytes.get() > 0;
        }
        next.work.accept(runs);
        lastSize = Size.of(state);
        boolean more = owedBytes.addAndGet(-next.bytes) > 0;
        if (next.wakesNode) {
            worker.nodeThread().execute(() -> {}); // Every task is followed by a turn.
        }
        return more;
    }

    private void apply(CallRuns runs, List<Entry> entries, long bytes, Replies replies) {
        long start = cost.nanoClock.getAsLong();
        int calls = cost.apply(runs, state, entries, bytes, replies);
        replayNanos.addAndGet(cost.nanoClock.getAsLong() - start);
        if (replies != Replies.NONE) {
            callsServed.addAndGet(calls);
        }
    }
}
