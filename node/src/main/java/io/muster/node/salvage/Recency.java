package io.muster.node.salvage;

import io.muster.replication.LegacyForces;
import io.muster.replication.LogPosition;

/**
 * Orders stored copies of one slot. The copy from further down the line of splits is the later, unless a force undid the
 * split, and copies of one group compare as in an election.
 *
 * @param lastTerm of the copy's own log
 * @param group whose log vouches for the copy: its parent's, if the split may never have been committed
 * @param last the end of that log
 */
public record Recency(long lastTerm, int group, LogPosition last) implements Comparable<Recency> {
    @Override
    public int compareTo(Recency other) {
        if (LegacyForces.mayBeUndone(lastTerm, other.lastTerm) || LegacyForces.mayBeUndone(other.lastTerm, lastTerm)) {
            return Long.compare(lastTerm, other.lastTerm);
        }
        return group == other.group ? last.compareTo(other.last) : Integer.compare(group, other.group);
    }
}
