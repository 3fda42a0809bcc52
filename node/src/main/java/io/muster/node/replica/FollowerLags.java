package io.muster.node.replica;

import io.muster.node.flow.Backlog;
import io.muster.replication.Leader;
import io.muster.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/** The {@link FollowerLag} of each of a primary's followers, and the worst of them as of the last tick. */
final class FollowerLags {
    private record Follower(int node, FollowerLag lag) {}

    private final List<Follower> followers = new ArrayList<>();
    private long pace = Backlog.ANY_PACE;
    private long owedBytes;
    private long snapshotBytes;

    /** Every follower that answers is asked for, so those are the ones that are followed. */
    FollowerLag of(int node, long now) {
        for (Follower follower : followers) {
            if (follower.node == node) {
                return follower.lag;
            }
        }
        followers.add(new Follower(node, new FollowerLag(now)));
        return followers.getLast().lag;
    }

    void onLinkClosed(int node) {
        followers.stream().filter(follower -> follower.node == node).forEach(follower -> follower.lag.onLinkClosed());
    }

    void review(Replica replica, Leader leader, long now) {
        followers.removeIf(follower -> !replica.log().membership().has(follower.node));
        pace = Backlog.ANY_PACE;
        owedBytes = snapshotBytes = 0;
        for (Follower follower : followers) {
            FollowerLag lag = follower.lag;
            lag.review(leader.matchIndexOf(follower.node), replica.log(), replica.commit(), now);
            pace = Math.min(pace, lag.pace(now));
            owedBytes = Math.max(owedBytes, lag.owedBytes(now));
            snapshotBytes = Math.max(snapshotBytes, lag.isAdvancing(now) ? lag.snapshotBytes() : 0);
        }
    }

    long pace() {
        return pace;
    }

    long owedBytes() {
        return owedBytes;
    }

    long snapshotBytes() {
        return snapshotBytes;
    }

    long neededAfter(boolean evenIfStalled, long now) {
        long index = Long.MAX_VALUE;
        for (Follower follower : followers) {
            index = Math.min(index, follower.lag.neededAfter(evenIfStalled, now));
        }
        return index;
    }
}
