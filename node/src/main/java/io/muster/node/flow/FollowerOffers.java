package io.muster.node.flow;

import io.muster.replication.Log;
import io.muster.replication.RaftMessage;
import io.muster.replication.Replica;
import io.muster.state.core.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a primary has heard of the room on its followers. */
public final class FollowerOffers {
    /** A follower that lacks more of the log does not hold back calls, or one slow disk would stall the group. */
    private static final long NEAR_BYTES = 4 << 20;

    private static final long NOWHERE = -1;

    private record Heard(int node, Room room, long forDeletes, long forRounds, long index, long at) {
        boolean isIn(Log log) {
            return index >= log.base().index() && index <= log.lastIndex();
        }
    }

    private final List<Heard> latest = new ArrayList<>();

    public void onAck(int node, RaftMessage.Ack ack, RoomReport report, long now) {
        Heard heard = new Heard(
                node,
                report.room(),
                report.forDeletes(),
                report.forRounds(),
                ack.accepted() ? ack.index() : NOWHERE,
                now);
        for (int i = 0; i < latest.size(); i++) {
            if (latest.get(i).node == node) {
                latest.set(i, heard);
                return;
            }
        }
        latest.add(heard);
    }

    /** The least of the primary's own offer and those of the voters that it has heard from since the given time. */
    public Room least(Room own, Replica replica, long since) {
        Log log = replica.log();
        Room least = own;
        for (Heard heard : latest) {
            if (heard.at > since && log.membership().isVoter(heard.node)) {
                boolean near =
                        heard.isIn(log) && log.bytesAfter(heard.index) - log.bytesAfter(replica.commit()) < NEAR_BYTES;
                least = least.least(near ? heard.room : heard.room.withoutCeiling());
            }
        }
        return least;
    }

    /** The same for the copies of an allreduce's contribution. */
    public long leastForRounds(long own, Replica replica, long since) {
        return latest.stream()
                .filter(heard -> heard.at > since && replica.log().membership().isVoter(heard.node))
                .mapToLong(Heard::forRounds)
                .reduce(own, Math::min);
    }

    /** The same for long deletes. It is 0 while a member answers, but is not taking the log. */
    public long leastForDeletes(long own, Replica replica, long since) {
        return areAllTakingLog(replica, since)
                ? takingLog(replica, since).mapToLong(Heard::forDeletes).reduce(own, Math::min)
                : 0;
    }

    /** Whether every follower that answers has written all of the log but less than these bytes. */
    public boolean allLackLessThan(long bytes, Replica replica, long since) {
        return bytes > 0
                && areAllTakingLog(replica, since)
                && takingLog(replica, since).allMatch(heard -> replica.log().bytesAfter(heard.index) < bytes);
    }

    /** A silent minority does not count, since it asks for a snapshot if its disk cannot take what it has missed. */
    private boolean areAllTakingLog(Replica replica, long since) {
        Log log = replica.log();
        return 2 * (takingLog(replica, since).count() + 1)
                        > log.membership().everyone().size()
                && latest.stream()
                        .noneMatch(heard -> heard.at > since && log.membership().has(heard.node) && !heard.isIn(log));
    }

    private Stream<Heard> takingLog(Replica replica, long since) {
        Log log = replica.log();
        return latest.stream()
                .filter(heard -> heard.at > since && log.membership().has(heard.node) && heard.isIn(log));
    }
}
