package io.muster.objects.compat;

import io.muster.objects.vectors.Chunk;
import io.muster.objects.vectors.Merge;
import io.muster.protocol.Layout;
import org.jspecify.annotations.Nullable;

/** What an entry before version 5 can merge into an {@link OldAccumulator}: encoded elements, read where they lie. */
abstract sealed class OldTerm permits OldOperand, EncodedAccumulator {
    final Layout layout;

    OldTerm(Layout layout) {
        this.layout = layout;
    }

    final Layout layout() {
        return layout;
    }

    /** For integers, at least the absolute value of every element; {@link Long#MAX_VALUE} stands for any more. */
    abstract long magnitude();

    /** For floating numbers, the heap that they take if they all end in a sum's lower layers. */
    abstract long layerBytes();

    /** Whether it gives any element of a chunk. */
    boolean reaches(int index) {
        return true;
    }

    /** Merges a chunk's worth. The merge is null for a new chunk's first. */
    abstract void mergeInto(Chunk chunk, int index, @Nullable Merge merge);
}
