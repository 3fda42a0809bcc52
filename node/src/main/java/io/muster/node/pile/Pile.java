package io.muster.node.pile;

import static java.util.Objects.requireNonNull;

import io.muster.objects.core.Partial;
import io.muster.protocol.ByteWriter;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A running total of calls with one target, counted in the node's {@link PileMemory}. Any thread may use it. */
public final class Pile {
    /** A total and its members must fit in one packet. */
    private static final long MOST_BYTES = Pulls.MOST_ANSWER_BYTES - (8 << 20);

    /** A pile below this part of the memory cannot fill it by one addition, and is spared the forecast. */
    private static final int SLIGHT_PARTS = 512;

    private final PileMemory memory;
    private @Nullable Partial total;
    private volatile long bytes;

    public Pile(PileMemory memory) {
        this.memory = memory;
    }

    /**
     * Adds a partial result, which must not be used again, and keeps none of the bytes that it points to. Returns false,
     * with both unchanged, if they do not go together. It never refuses for want of memory: ask {@link #growthOnAdding} first.
     */
    public synchronized boolean add(Partial more) {
        return add(more, true);
    }

    /**
     * The same, unless that would take too much memory or make too many members.
     *
     * @param isLasting whether its bytes never change, and so need not be copied
     */
    public synchronized boolean tryAdd(Partial more, int mostMembers, boolean isLasting) {
        return (total == null || total.members() + more.members() <= mostMembers)
                && hasRoomFor(more)
                && add(more, !isLasting);
    }

    /** Makes this its total without a copy. It must be empty, and be freed before those bytes change. */
    public synchronized void borrow(Partial only) {
        add(only, false);
    }

    /** About the most that {@link #bytes} would gain. */
    public synchronized long growthOnAdding(Partial more) {
        return total == null ? more.bytes() : Math.max(0, more.bytes() + total.growthOnAbsorbing(more));
    }

    /** Adds another pile and empties it, or returns false. No two piles may take over each other at once. */
    public boolean takeOver(Pile other) {
        return takeOver(other, _ -> true);
    }

    /** The same, if the other's total passes the test. */
    public boolean takeOver(Pile other, Predicate<Partial> mayAdd) {
        synchronized (other) {
            if (other.total != null && !(mayAdd.test(other.total) && add(other.total))) {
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
        return total == null ? 0 : Math.toIntExact(total.mostEncodedBytes());
    }

    public synchronized int likelyEncodedBytes() {
        return total == null ? 0 : Math.toIntExact(total.likelyEncodedBytes());
    }

    public long bytes() {
        return bytes;
    }

    public synchronized int members() {
        return total == null ? 0 : total.members();
    }

    /** Empties it, and gives its memory back. */
    public synchronized void free() {
        if (total != null) {
            total.release();
        }
        total = null;
        weigh(0);
    }

    /** A sum may take a few times its parts. One that would take more, as when sparse ones turn dense, must find room first. */
    private boolean hasRoomFor(Partial more) {
        if (bytes + more.bytes() < memory.limitBytes() / SLIGHT_PARTS && !memory.isShort()) {
            return true;
        }
        long growth = growthOnAdding(more);
        return growth <= 3 * more.bytes() || memory.hasRoomFor(growth);
    }

    private boolean add(Partial more, boolean copies) {
        if (total == null) {
            total = more;
        } else if (bytesOfSum(total, more) > MOST_BYTES || !total.absorb(more, memory.pages)) {
            return false;
        }
        if (copies) {
            total.retain(memory.pages);
        }
        weigh(total.bytes());
        return true;
    }

    /** About how long it would be. The first addition gives a floating sum its second layer. */
    private static long bytesOfSum(Partial one, Partial other) {
        if (!one.hasOneLayout()) {
            return one.bytes() + other.bytes() + one.growthOnAbsorbing(other);
        }
        return one.members() + other.members() == 2
                ? one.bytes() + other.bytes()
                : Math.max(one.mostEncodedBytes(), other.mostEncodedBytes());
    }

    private void weigh(long newBytes) {
        if (newBytes != bytes) {
            memory.hold(newBytes - bytes);
            bytes = newBytes;
        }
    }
}
