package io.muster.objects.vectors;

import org.jspecify.annotations.Nullable;

/** What a run of addends may add to one value, none of which has been merged. Its second layer is counted only once. */
public interface SumForecast {
    /** As {@link Addend#roomToMerge}. The stored value is null if it is yet to be made. */
    long roomToMerge(Addend next, @Nullable Object stored);
}
