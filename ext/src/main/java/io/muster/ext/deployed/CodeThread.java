package io.muster.ext.deployed;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The thread that runs deployed code, so that the node's own never waits for it. Jobs stand in lanes, which share its
 * time, since one job may be a single call and another hundreds. Each job returns the nanoseconds that its calls
 * took. Thread-safe.
 */
public final class CodeThread {
    private static final long MAX_QUEUED_BYTES = 8 << 20;
    private static final int MAX_JOBS_IN_LANE = 2048;

    /** So that a lane is not kept waiting for long because the process had to start, or was frozen, during its job. */
    private static final long MAX_CHARGED_NANOS = 100_000_000;

    /** Every replica checks every outcome, so an equal share would take most of a busy cluster's time from its callers. */
    private static final int CHECK_COST_FACTOR = 16;

    private record Job(long bytes, int costFactor, LongSupplier work) {}

    private record Turn(Lane lane, Job job) {}

    private static final class Lane {
        final Deque<Job> jobs = new ArrayDeque<>();
        /** How much more time it has had than the lane whose turn came last. */
        long leadNanos;
    }

    private final Executor thread;
    private final Executor nodeThread;
    private final Map<String, Lane> lanes = new LinkedHashMap<>();
    private long queuedBytes;

    public CodeThread(Executor thread, Executor nodeThread) {
        this.thread = thread;
        this.nodeThread = nodeThread;
    }

    /** Runs every job at once, on the thread that brings it. */
    public static CodeThread inline() {
        return new CodeThread(Runnable::run, Runnable::run);
    }

    /** For work that may be put off. Returns false if too much is queued. */
    public boolean offer(String lane, long bytes, LongSupplier work) {
        return offer(lane, new Job(bytes, 1, work), MAX_QUEUED_BYTES);
    }

    /** Nobody waits for a check, so it leaves time and room to other work, and is left out if too much is queued. */
    public void offerCheck(long bytes, LongSupplier work) {
        offer("checks", new Job(bytes, CHECK_COST_FACTOR, work), MAX_QUEUED_BYTES / 2);
    }

    private boolean offer(String lane, Job job, long maxQueuedBytes) {
        synchronized (this) {
            Lane found = lanes.get(lane);
            if (queuedBytes >= maxQueuedBytes || (found != null && found.jobs.size() >= MAX_JOBS_IN_LANE)) {
                return false;
            }
        }
        add(lane, job);
        return true;
    }

    /** For work whose amount the caller bounds. */
    public void submit(String lane, LongSupplier work) {
        add(lane, new Job(0, 1, work));
    }

    public void onNodeThread(Runnable task) {
        nodeThread.execute(task);
    }

    private void add(String lane, Job job) {
        synchronized (this) {
            lanes.computeIfAbsent(lane, _ -> new Lane()).jobs.add(job);
            queuedBytes += job.bytes;
        }
        thread.execute(() -> {
            Turn turn = takeNext();
            charge(turn, turn.job.work.getAsLong());
        });
    }

    private synchronized Turn takeNext() {
        Lane next = lanes.values().stream()
                .filter(lane -> !lane.jobs.isEmpty())
                .min(Comparator.comparingLong(lane -> lane.leadNanos))
                .orElseThrow();
        // An idle lane loses its lead as the others catch up, but saves up no time.
        long caughtUp = next.leadNanos;
        lanes.values().forEach(lane -> lane.leadNanos = Math.max(0, lane.leadNanos - caughtUp));
        lanes.values().removeIf(lane -> lane.leadNanos == 0 && lane.jobs.isEmpty());
        Job job = next.jobs.remove();
        queuedBytes -= job.bytes;
        return new Turn(next, job);
    }

    private synchronized void charge(Turn turn, long nanos) {
        turn.lane.leadNanos += turn.job.costFactor * Math.clamp(nanos, 1, MAX_CHARGED_NANOS);
    }
}
