package io.muster.node.replica;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Long runs of calls that wait at a primary, so that small calls find little before them in the log. They go in as fast
 * as the group applies them, and the longest go in {@code Pieces}, between which other entries can pass.
 */
final class BulkCalls {
    private final Queue<Run> runs = new ArrayDeque<>();
    private long bytes;

    /** How much of the first run has gone into the log. */
    private int logged;

    /** Whole envelopes. */
    @SuppressWarnings("ArrayRecordComponent")
    record Run(byte[] bytes, int offset, int length) {
        static Run keep(byte[] bytes, int offset, int length) {
            ByteReader kept = Payload.of(bytes, offset, length).compact().reader();
            return new Run(kept.array(), kept.position(), length);
        }
    }

    /** Takes the bytes of a run from one place to another. */
    interface Log {
        void accept(Run run, int from, int to);
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    /** Whether some pieces of a run are in the log. */
    boolean isWithinRun() {
        return logged > 0;
    }

    long bytes() {
        return bytes;
    }

    void add(byte[] source, int offset, int length) {
        runs.add(Run.keep(source, offset, length));
        bytes += length;
    }

    /** The size of the next run, or of the next piece of one that is over two pieces long. */
    int nextBytes(int pieceBytes) {
        int left = runs.element().length - logged;
        return left > 2 * pieceBytes ? pieceBytes : left;
    }

    void takeNext(int pieceBytes, Log log) {
        Run run = runs.element();
        int from = logged;
        int to = from + nextBytes(pieceBytes);
        logged = to < run.length ? to : 0;
        if (logged == 0) {
            bytes -= runs.remove().length;
        }
        log.accept(run, from, to);
    }
}
