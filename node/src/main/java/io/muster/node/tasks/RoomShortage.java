package io.muster.node.tasks;

import io.muster.state.core.QuotaSteps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Judges whether the room that a home's batches of one set lack is only held by other batches, and lines them up meanwhile. Thread-safe. */
final class RoomShortage {
    /** How long a node must have staged nothing, and seen no task done, before it believes that room is not just held by other batches. */
    private static final long PATIENCE_NANOS = 2_000_000_000;

    /**
     * The same while the set's writes are being made, which may be waiting for room themselves. It is also for a quota, which
     * a dead home's staged writes hold until their lease has lapsed.
     */
    static final long LONG_PATIENCE_NANOS = 15_000_000_000L;

    /** The first may still meet batches that began before their homes knew of the shortage. */
    private static final int MOST_SOLE_TRIES = 2;

    private final LongSupplier nanoClock;

    /** Only the first has a place in the {@link RoomQueue}. */
    private final Deque<Runnable> line = new ArrayDeque<>();

    private boolean isShort;
    private long since;
    private int lateSoleTries;
    private long doneSeen;
    private boolean isWriting;
    private boolean isOverQuota;

    RoomShortage(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized boolean isShort() {
        return isShort;
    }

    synchronized void end() {
        isShort = false;
        lateSoleTries = 0;
    }

    synchronized void noteProgress(long done, boolean writing) {
        isWriting = writing;
        if (done != doneSeen) {
            end();
        }
        doneSeen = done;
    }

    synchronized void noteRefusal(byte[] refusal) {
        isOverQuota = QuotaSteps.areCauseOf(refusal);
    }

    /** For a batch that has found no room. Only one that was first in the {@link RoomQueue} can show that there is none. */
    synchronized boolean mayPassForBatch(boolean wasSole) {
        if (isRecent()) {
            return true;
        }
        lateSoleTries += wasSole ? 1 : 0;
        return !wasSole || lateSoleTries < MOST_SOLE_TRIES;
    }

    /** For any other call that has found no room. */
    synchronized boolean mayPass() {
        return isRecent() || (!line.isEmpty() && lateSoleTries < MOST_SOLE_TRIES);
    }

    private boolean isRecent() {
        long now = nanoClock.getAsLong();
        since = isShort ? since : now;
        isShort = true;
        return now - since < (isWriting || isOverQuota ? LONG_PATIENCE_NANOS : PATIENCE_NANOS);
    }

    /** The action must only hand work to a thread, which later calls {@link #leaveLine}. */
    synchronized void lineUp(Runnable begin) {
        line.add(begin);
        if (line.size() == 1) {
            begin.run();
        }
    }

    synchronized void leaveLine() {
        line.remove();
        if (!line.isEmpty()) {
            line.element().run();
        }
    }
}
