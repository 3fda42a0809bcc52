package io.muster.node.relay;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.function.Consumer;

/**
 * Sends on the clients whose calls wait for groups that this node cannot reach. Each such group is reported ten times a
 * second, so a pass over a backlog for every report would leave the thread no time to reach any of them.
 */
final class StuckGroups {
    private static final int VISITED_PER_MILLI = 200;

    private final PendingCalls pending;
    private final Sessions sessions;

    /** For each group that was reported since the last pass, the latest time at which a stuck call came. */
    private final Int2LongMap reports = new Int2LongOpenHashMap();

    private long nextPassAt;

    StuckGroups(PendingCalls pending, Sessions sessions) {
        this.pending = pending;
        this.sessions = sessions;
        reports.defaultReturnValue(Long.MIN_VALUE);
    }

    void report(int group, long receivedBy) {
        reports.put(group, receivedBy);
    }

    /** Returns whether a pass was due. If not, a later report brings one. */
    boolean moveClientsOn(long now) {
        if (now < nextPassAt) {
            return false;
        }
        nextPassAt = now + (pending.underWayCount() + pending.waitingCount()) / VISITED_PER_MILLI;
        Consumer<PendingCall> moveIfStuck = call -> {
            if (call.receivedAt <= reports.get(call.group)) {
                sessions.tellToMoveOn(call.session());
            }
        };
        pending.listRows((sheet, row, _) -> reports.containsKey(sheet.groupAt(row)));
        pending.forEachUnderWay(moveIfStuck);
        pending.forEachWaiting(moveIfStuck);
        reports.clear();
        return true;
    }
}
