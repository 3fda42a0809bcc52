package io.muster.node.flow;

import static io.muster.node.flow.Backlog.ANY_PACE;

import io.muster.protocol.Payload;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Runs of calls of one class, small or bulk, that wait for a group's log and leave no faster than a given pace. */
public final class PacedLine {
    /** Calls that would wait longer are put off instead, since their relay would soon take them for lost. */
    private static final long LONGEST_WAIT_MILLIS = 500;

    /** A pace that goes unused is saved up for this long, since a round's calls all come at once. */
    private static final long BURST_MILLIS = 250;

    /**
     * A run, or a piece of one.
     *
     * @param applied what to do once the whole run has been applied, if this ends it
     */
    public record Stretch(
            Payload bytes,
            boolean beginsRun,
            boolean endsRun,
            @Nullable Runnable applied) {}

    private final Deque<Stretch> waiting = new ArrayDeque<>(0);
    private long bytes;
    private long pace = ANY_PACE;
    private long pacedAt;

    /** Any number of bytes may leave unless this is negative. */
    private long allowance;

    public long bytes() {
        return bytes;
    }

    public boolean hasRoom() {
        return bytes / LONGEST_WAIT_MILLIS <= pace;
    }

    public void add(Payload run, @Nullable Runnable applied) {
        waiting.add(new Stretch(run, true, true, applied));
        bytes += run.length();
    }

    public boolean isHeldBack() {
        return allowance < 0;
    }

    public boolean isDue() {
        return !waiting.isEmpty() && !isHeldBack();
    }

    public boolean isWithinRun() {
        return !waiting.isEmpty() && !waiting.getFirst().beginsRun;
    }

    /** The first run, or its next piece if more than two are left of it. */
    public Stretch take(int pieceBytes) {
        Stretch next = waiting.removeFirst();
        int length = next.bytes.length();
        if (length > 2L * pieceBytes) {
            waiting.addFirst(new Stretch(next.bytes.slice(pieceBytes, length), false, true, next.applied));
            next = new Stretch(next.bytes.slice(0, pieceBytes), next.beginsRun, false, null);
        }
        bytes -= next.bytes.length();
        charge(next.bytes.length());
        return next;
    }

    public void charge(int logBytes) {
        allowance -= pace == ANY_PACE ? 0 : logBytes;
    }

    /** Comes at every tick. */
    public void setPace(long value, long now) {
        pace = value;
        allowance = pace == ANY_PACE ? 0 : Math.min(allowance + pace * (now - pacedAt), pace * BURST_MILLIS);
        pacedAt = now;
    }
}
