package io.muster.node.tasks;

import java.util.function.LongSupplier;

/** Nodes no longer offer pieces, so this passes every call on. It goes with its last use in {@code Primary}. */
public record OfferedPieces(LongSupplier nanoClock, long maxBytes, Sink log) {
    /** Takes a run of calls. */
    public interface Sink {
        void add(byte[] bytes, int offset, int length);
    }

    public long bytes() {
        return 0;
    }

    public boolean isEmpty() {
        return true;
    }

    public void sift(byte[] run, int offset, int length) {
        log.add(run, offset, length);
    }

    public void sendOverdue() {}
}
