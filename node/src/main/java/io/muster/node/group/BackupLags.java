package io.muster.node.group;

import io.muster.replication.Leader;
import io.muster.replication.Replica;
import java.util.ArrayList;
import java.util.List;

/** The {@link BackupLag} of each of a primary's backups, and the worst of them as of the last tick. */
final class BackupLags {
    private record Backup(int node, BackupLag lag) {}

    private final List<Backup> backups = new ArrayList<>();
    private long pace = Backlog.ANY_PACE;
    private long owedBytes;
    private long snapshotBytes;

    /** Every backup that answers is asked for, so those are the ones that are followed. */
    BackupLag of(int node, long now) {
        for (Backup backup : backups) {
            if (backup.node == node) {
                return backup.lag;
            }
        }
        backups.add(new Backup(node, new BackupLag(now)));
        return backups.getLast().lag;
    }

    void onLinkClosed(int node) {
        backups.stream().filter(backup -> backup.node == node).forEach(backup -> backup.lag.onLinkClosed());
    }

    void review(Replica replica, Leader leader, long now) {
        backups.removeIf(backup -> !replica.log().membership().has(backup.node));
        pace = Backlog.ANY_PACE;
        owedBytes = snapshotBytes = 0;
        for (Backup backup : backups) {
            BackupLag lag = backup.lag;
            lag.review(leader.matchIndexOf(backup.node), replica.log(), replica.commit(), now);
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
        for (Backup backup : backups) {
            index = Math.min(index, backup.lag.neededAfter(evenIfStalled, now));
        }
        return index;
    }
}
