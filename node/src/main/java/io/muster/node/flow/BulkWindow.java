package io.muster.node.flow;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bulk that a node's primaries have logged and not yet committed. All groups share one disk and the links, so
 * a small call waits for all of that. Primaries take turns, one entry each. Owned by the node thread.
 */
public final class BulkWindow {
    /** A group that cannot commit holds up the others for no longer. */
    private static final long PATIENCE_MILLIS = 100;

    /** After a small call, more are expected for this long. */
    private static final long NARROW_MILLIS = 50;

    /** One primary's bulk. */
    public interface Source {
        long uncommittedBytes();

        boolean hasBulkDue();

        /** Logs one entry, and returns its size. */
        int logBulk();
    }

    private final long limitBytes;
    private final long narrowBytes;

    /** The sources that have any bulk, in the order of their turns, and until when each one's bytes count. */
    private final SequencedMap<Source, Long> countedUntil = new LinkedHashMap<>();

    private long roomBytes;
    private long narrowUntil;

    public BulkWindow(long limitBytes, long narrowBytes) {
        this.limitBytes = limitBytes;
        this.narrowBytes = narrowBytes;
    }

    /** False while it will stay narrow for a good while anyway. */
    public boolean wantsNewsOfSmallCalls(long now) {
        return narrowUntil - now <= NARROW_MILLIS * 9 / 10;
    }

    /** Gives up some of bulk's speed for a while, for the sake of the small calls that follow. */
    public void onSmallCalls(long now) {
        narrowUntil = now + NARROW_MILLIS;
    }

    public long widthBytes(long now) {
        return now < narrowUntil ? narrowBytes : limitBytes;
    }

    /** Lets in what fits. The sources are all that have bulk waiting or uncommitted. */
    public void fill(Collection<? extends Source> sources, long now) {
        countedUntil.keySet().retainAll(sources);
        roomBytes = widthBytes(now);
        for (Source source : sources) {
            roomBytes -= now < countedUntil.computeIfAbsent(source, _ -> now) ? source.uncommittedBytes() : 0;
        }
        for (Source next = nextDue(); next != null; next = nextDue()) {
            roomBytes -= next.logBulk();
            countedUntil.putLast(next, now + PATIENCE_MILLIS);
        }
    }

    /** Whether {@link #fill} would let more in at once. */
    public boolean hasWork() {
        return !countedUntil.isEmpty() && nextDue() != null;
    }

    private @Nullable Source nextDue() {
        for (Source source : countedUntil.keySet()) {
            if (roomBytes > 0 && source.hasBulkDue()) {
                return source;
            }
        }
        return null;
    }
}
