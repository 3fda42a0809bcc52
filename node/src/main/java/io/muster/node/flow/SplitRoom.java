package io.muster.node.flow;

import io.muster.state.api.StateView;
import io.muster.state.core.Room;

/**
 * Whether a primary may propose a split. Both halves need every client's entry and every namespace, and all the groups
 * of a node may split at once, so each may take only its share of the free room.
 */
public final class SplitRoom {
    /** Even a full node takes this much, or it could not be relieved in small moves. */
    private static final int ALWAYS_TAKEN_BYTES = 16 << 10;

    /** An offer may be from before the last split, so two in a row must fit. */
    private static final int TAKEN_ONE_IN = 3;

    private SplitRoom() {}

    /** Takes the least that the replicas offer. */
    public static boolean suffices(Room offered, StateView state, int groupsOnNode) {
        long share = Math.min(
                offered.ceiling() - state.charges().total(), offered.forRecords() / TAKEN_ONE_IN / groupsOnNode);
        return state.bytesCopiedBySplit() <= Math.max(ALWAYS_TAKEN_BYTES, share);
    }
}
