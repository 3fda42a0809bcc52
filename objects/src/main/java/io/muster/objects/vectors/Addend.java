package io.muster.objects.vectors;

import io.muster.objects.values.Refusal;
import io.muster.objects.values.ValueKinds;
import io.muster.protocol.Layout;
import io.muster.protocol.Status;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a logged call merges into one value. Its amounts of room are the same on every replica. A stored value that it is
 * given has its layout, and one of the forms of {@link StoredValues}.
 */
public interface Addend {
    Layout layout();

    /** The same operand, once its call has said how to merge it. */
    Addend mergedBy(Merge merge);

    /** Whether it is a min or max of one block that gives no element. */
    default boolean isExtremeOfZeros() {
        return false;
    }

    /** The most that a result with this layout takes. */
    default long resultBytes() {
        return (long) layout().type().width() * layout().length();
    }

    /** The data that {@link #open} adds to a stored value, or that any accumulator has where there is none. */
    long bytesToOpen(@Nullable Object stored);

    /** A stored value, ready for the merge: itself if that can be made in place, and otherwise a copy. */
    Accumulator open(Object stored);

    /** The heap that {@link #toAccumulator} takes beyond {@link #bytesToOpen}. */
    long roomToStart();

    /** The heap that {@link #mergeInto} may add. */
    long roomToMerge(Accumulator opened);

    /**
     * Refuses unless its operands can be merged in any order, with no overflow on the way.
     *
     * @param opened null if there is nothing to merge them into
     * @param asOne whether only their total must fit
     */
    void checkOverflow(@Nullable Accumulator opened, Object key, boolean asOne);

    /** A sum's carries once {@link #mergeInto} has added these operands to it. Nothing is changed. */
    default Carries carriesAfter(Carries before, Accumulator opened) {
        Carries carries = before;
        Accumulator total = toAccumulator();
        int[] places = IntStream.range(0, Chunk.LENGTH).toArray();
        for (int block = 0, first = 0; block < layout().blockCount(); block++) {
            Iterator<Chunk> added = total.chunksOf(block).iterator();
            for (Chunk chunk : opened.chunksOf(block)) {
                long[] held = ((IntegerChunk) chunk).values();
                carries = carries.afterAdding(
                        layout().type(), first, places, held, ((IntegerChunk) added.next()).values());
                first += held.length;
            }
        }
        return carries;
    }

    /** What the operands give when there is nothing to merge them into. */
    Accumulator toAccumulator();

    /** Integers wrap round at 64 bits. */
    void mergeInto(Accumulator opened);

    /** For a run of addends to one value, of which this is the first. */
    SumForecast forecast();

    static Refusal overflowAt(int place, Layout layout, Object key) {
        String where = layout.isScalar() ? "" : "element " + place + " of ";
        int bits = Byte.SIZE * layout.type().width();
        return new Refusal(Status.OVERFLOW, "the sum at " + where + "key '" + key + "' does not fit " + bits + " bits");
    }

    static Refusal overflowInSomeOrder(Object key) {
        return new Refusal(Status.OVERFLOW, "in some order, these merges into key '" + key + "' might overflow");
    }

    static Refusal cannotMerge(int tag) {
        return new Refusal(
                Status.BAD_ARGUMENT, "only numbers and vectors can be merged, not " + ValueKinds.nameOf(tag));
    }
}
