package io.muster.node.replica;

import static io.muster.node.flow.Backlog.ANY_PACE;

import java.util.ArrayDeque;
import java.util.Queue;

/** Lets a primary's calls into its log at the pace that the {@link Throttle} sets. Small ones never wait behind bulk. */
final class HeldCalls {
    /** Calls that would wait longer are put off instead, since their relay would soon take them for lost. */
    private static final long LONGEST_WAIT_MILLIS = 500;

    /** A pace that goes unused is saved up for this long, since a round's calls all come at once. */
    private static final long BURST_MILLIS = 250;

    /** Takes a run of whole envelopes. */
    interface Runs {
        void accept(byte[] bytes, int offset, int length);
    }

    private final class Line {
        final Queue<BulkCalls.Run> runs = new ArrayDeque<>();
        long bytes;
        /** A run of any size may pass unless this is negative. */
        long allowance;

        void release() {
            while (!runs.isEmpty() && allowance >= 0) {
                BulkCalls.Run run = runs.remove();
                bytes -= run.length();
                pass(run.bytes(), run.offset(), run.length());
            }
        }

        void pass(byte[] run, int offset, int length) {
            allowance -= pace == ANY_PACE ? 0 : length;
            log.accept(run, offset, length);
        }

        void earn(long millis) {
            allowance = pace == ANY_PACE ? 0 : Math.min(allowance + pace * millis, pace * BURST_MILLIS);
        }
    }

    private final Runs log;
    private final Line small = new Line();
    private final Line bulk = new Line();
    private long pace = ANY_PACE;
    private long pacedAt;

    HeldCalls(Runs log) {
        this.log = log;
    }

    long bytes() {
        return small.bytes + bulk.bytes;
    }

    long bulkBytes() {
        return bulk.bytes;
    }

    boolean hasRoomFor(int length) {
        return lineFor(length).bytes / LONGEST_WAIT_MILLIS <= pace;
    }

    void add(byte[] bytes, int offset, int length) {
        Line line = lineFor(length);
        if (line.runs.isEmpty() && line.allowance >= 0) {
            line.pass(bytes, offset, length);
        } else {
            line.runs.add(BulkCalls.Run.keep(bytes, offset, length));
            line.bytes += length;
        }
    }

    /** Comes at every tick, and lets in the calls whose turn it is. */
    void setPace(long value, long now) {
        pace = value;
        small.earn(now - pacedAt);
        bulk.earn(now - pacedAt);
        pacedAt = now;
        small.release();
        bulk.release();
    }

    private Line lineFor(int length) {
        return length < Primary.BULK_BYTES ? small : bulk;
    }
}
