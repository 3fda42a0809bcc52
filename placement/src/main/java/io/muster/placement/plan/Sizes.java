package io.muster.placement.plan;

import io.muster.placement.map.GroupPlacement;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * What a plan must fit together.
 *
 * @param groupBytes the size of one copy of a group
 * @param limitBytes how much data a node may hold, by its id
 */
record Sizes(ToLongFunction<GroupPlacement> groupBytes, IntToLongFunction limitBytes) {
    static final Sizes EMPTY = new Sizes(_ -> 0, _ -> 1);
}
