package io.muster.split;

import io.muster.client.types.Blocking;
import io.muster.client.types.ReadOnly;
import io.muster.client.types.SharedType;
import org.jspecify.annotations.Nullable;

/** Keeps the best split that any worker has found for one node of a tree. */
@SharedType("best-split")
public interface BestSplit {
    record Split(int feature, double threshold, double gain) {}

    /** Returns whether this is the best so far. */
    boolean offer(int feature, double threshold, double gain);

    /** Null before the first offer. */
    @ReadOnly
    @Nullable
    Split best();

    /** The best, once this many offers have been made. */
    @Blocking
    @ReadOnly
    Split awaitBest(int offers);
}
