package io.muster.node.combine;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Has a node's primaries take turns to pull large piles that could still grow. They share one log, and a total that waits
 * for it is closed, while a pile that waits at its home takes more members. Owned by the node thread.
 */
public final class PullTurns {
    /** A slow home, or a group that cannot commit, holds up the other groups for no longer. */
    private static final long PATIENCE_MILLIS = 100;

    /** Half the log's widest window, so that one batch of any size is gathered while another is logged. */
    private final long mostCountedBytes;

    private final LongSupplier logWindowBytes;
    private final List<OfferBatch> underWay = new ArrayList<>();
    private final SequencedSet<Object> waiting = new LinkedHashSet<>();

    public PullTurns(long widestBytes, LongSupplier logWindowBytes) {
        mostCountedBytes = widestBytes / 2;
        this.logWindowBytes = logWindowBytes;
    }

    /** One that is refused keeps its place until it begins a batch or leaves. */
    boolean mayBegin(Object line, long now) {
        waiting.add(line);
        underWay.removeIf(batch -> now - batch.beganAt >= PATIENCE_MILLIS);
        long bytes = underWay.stream()
                .mapToLong(batch -> Math.min(batch.bytes, mostCountedBytes))
                .sum();
        return waiting.getFirst().equals(line) && bytes < logWindowBytes.getAsLong();
    }

    void onBegun(Object line, OfferBatch batch) {
        leave(line);
        underWay.add(batch);
    }

    void onEnded(OfferBatch batch) {
        underWay.remove(batch);
    }

    void leave(Object line) {
        waiting.remove(line);
    }
}
