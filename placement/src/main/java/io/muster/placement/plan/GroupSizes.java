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
record GroupSizes(ToLongFunction<GroupPlacement> groupBytes, IntToLongFunction limitBytes) {
    static final GroupSizes EMPTY = new GroupSizes(_ -> 0, _ -> 1);
}
