package io.muster.node.pile;

import io.muster.objects.vectors.Pages;
import java.util.concurrent.atomic.AtomicLong;

/** The share of a node's heap that all its piles and their encoded totals draw on. Any thread may use it. */
public final class PileMemory {
    /** Spare pages serve the next round, unless none has begun by then. */
    private static final long SPARE_MILLIS = 2000;

    /** Any heap has the room to add up operands of this length. */
    private static final long ALWAYS_ADDED_BYTES = 4 << 20;

    private static final int LONGEST_OPERANDS_IN_LIMIT = 8;

    final Pages pages;

    private final long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile boolean wasUsed;
    private long usedAt;

    public PileMemory(long limitBytes) {
        this.limitBytes = limitBytes;
        pages = new Pages(limitBytes / 2);
    }

    /**
     * Longer operands are not added up on their way. One pile or gathering may pass any bound, and it takes over five times
     * their length: two parts, a floating sum's two layers, and the encoded total.
     */
    public static long mostOperandBytes(long limitBytes) {
        return Math.max(ALWAYS_ADDED_BYTES, limitBytes / LONGEST_OPERANDS_IN_LIMIT);
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** One pile of any size fits while there is no other. */
    public boolean hasRoomFor(long bytes) {
        return bytes <= 0 || heldBytes() == 0 || heldBytes() + bytes <= limitBytes;
    }

    /** Whether piles should no longer be held back, so that calls keep finding room while they drain. */
    public boolean isShort() {
        return heldBytes() > limitBytes / 4 * 3;
    }

    /** Adds to what is held, or takes from it. */
    public void hold(long bytes) {
        if (bytes != 0) {
            heldBytes.addAndGet(bytes);
            wasUsed = true;
        }
    }

    /** Only for the node thread. */
    public void tick(long now) {
        if (wasUsed) {
            wasUsed = false;
            usedAt = now;
        } else if (now - usedAt >= SPARE_MILLIS) {
            pages.clear();
        }
    }
}
