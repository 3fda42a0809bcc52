package io.muster.node.salvage;

import io.muster.replication.LogPosition;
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
        Point last,
        List<String> keysInDoubt) {
    /** A state's digest, and the last entry that went into it. */
    record Point(LogPosition position, long digest) {
        static Point of(StoredReplicas.Loaded replica) {
            GroupState.Snapshot snapshot = replica.state().freeze();
            while (snapshot.nextChunk() != null) {
                // The digest is known only after the last chunk.
            }
            return new Point(replica.last(), snapshot.digest());
        }
    }

    boolean covers(int slot) {
        return group <= slot && slot < end;
    }

    /** Whether it is a child as its parent's log splits it off. What the folder has of that child since is in another copy, or lost. */
    boolean isNewborn() {
        return recency.group() != group;
    }

    /** Where its log begins. */
    long firstIndex() {
        return loadThrough(0).last().index();
    }

    Point at(long index) {
        return index >= last.position.index() ? last : Point.of(loadThrough(index));
    }

    /** Loads the copy again, as near to that entry as its snapshot and its log allow. */
    StoredReplicas.Loaded loadThrough(long index) {
        return source.load(root, entry -> entry.group() != group || entry.index() <= index).stream()
                .filter(loaded -> loaded.state().start() == group
                        && (index < last.position.index() || loaded.recency().equals(recency)))
                .findFirst()
                .orElseThrow(() -> new SalvageFailure(folder.name + " changed while it was read"));
    }

    /** Loads the copy again, and keeps only these of its slots. */
    GroupState load(int fromSlot, int toSlot) {
        GroupState state = loadThrough(Long.MAX_VALUE).state();
        if (toSlot < end) {
            state.splitOff(toSlot);
        }
        return fromSlot > group ? state.splitOff(fromSlot) : state;
    }
}
