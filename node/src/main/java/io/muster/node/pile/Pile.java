package io.muster.node.pile;

import static java.util.Objects.requireNonNull;

import io.muster.objects.core.Partial;
import io.muster.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A running total of calls with one target, counted in the node's {@link PileMemory}. Any thread may use it. */
public final class Pile {
    /** A total and its members must fit in one packet. */
    private static final long MOST_BYTES = Pulls.MOST_ANSWER_BYTES - (8 << 20);

    private final PileMemory memory;
    private @Nullable Partial total;
    private long bytes;

    public Pile(PileMemory memory) {
        this.memory = memory;
    }

    /**
     * Adds a partial result, which must not be used again, and keeps none of the bytes that it points to. Returns false,
     * with both unchanged, if they do not go together. It never refuses for want of memory: ask {@link #growthOnAdding} first.
     */
    public synchronized boolean add(Partial more) {
        if (total == null) {
            total = more;
        } else if (bytes + growthOnAdding(more) > MOST_BYTES || !total.absorb(more)) {
            return false;
        }
        total.retain();
        weigh(total.bytes());
        return true;
    }

    /** About the most that {@link #bytes} would gain. */
    public synchronized long growthOnAdding(Partial more) {
        return total == null ? more.bytes() : Math.max(0, more.bytes() + total.growthOnAbsorbing(more));
    }

    /** Adds another pile and empties it, or returns false. No two piles may take over each other at once. */
    public boolean takeOver(Pile other) {
        synchronized (other) {
            if (other.total != null && !add(other.total)) {
                return false;
            }
            other.total = null;
            other.weigh(0);
            return true;
        }
    }

    /** Writes the arguments of a combined call. The pile must not be empty, and stays as it is. */
    public synchronized void writeTo(ByteWriter out) {
        requireNonNull(total).writeTo(out);
    }

    public synchronized int mostEncodedBytes() {
        return Math.toIntExact(bytes);
    }

    public synchronized long bytes() {
        return bytes;
    }

    public synchronized int members() {
        return total == null ? 0 : total.members();
    }

    public synchronized boolean isEmpty() {
        return total == null;
    }

    /** Empties it, and gives its memory back. */
    public synchronized void free() {
        total = null;
        weigh(0);
    }

    private void weigh(long newBytes) {
        memory.hold(newBytes - bytes);
        bytes = newBytes;
    }
}
