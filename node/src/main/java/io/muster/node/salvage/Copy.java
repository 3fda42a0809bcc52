package io.muster.node.salvage;

import io.muster.state.api.GroupState;
import java.util.List;

/**
 * What one folder holds of one group, without the data itself.
 *
 * @param root the group that has to be loaded to get this one
 */
record Copy(
        SurveyedFolder folder,
        StoredReplicas source,
        int root,
        int group,
        int end,
        Recency recency,
        List<Integer> voters,
        long digest,
        List<String> keysInDoubt) {
    boolean covers(int slot) {
        return group <= slot && slot < end;
    }

    /** Whether the same entries have given the two different states. */
    boolean contradicts(Copy other) {
        return group == other.group && recency.equals(other.recency) && digest != other.digest;
    }

    /** Loads the copy again, and keeps only these of its slots. */
    GroupState load(int fromSlot, int toSlot) {
        GroupState state = source.load(root).stream()
                .filter(loaded ->
                        loaded.state().start() == group && loaded.recency().equals(recency))
                .map(StoredReplicas.Loaded::state)
                .findFirst()
                .orElseThrow(() -> new SalvageFailure(folder.name + " changed while it was read"));
        if (toSlot < end) {
            state.splitOff(toSlot);
        }
        return fromSlot > group ? state.splitOff(fromSlot) : state;
    }
}
