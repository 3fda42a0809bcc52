package io.muster.node.flow;

import io.muster.replication.Log;
import io.muster.replication.RaftMessage;
import io.muster.replication.Replica;
import io.muster.state.core.Room;
import java.util.ArrayList;
import java.util.List;

/** What a primary has heard of the room on its followers. */
public final class FollowerOffers {
    /** A follower that lacks more of the log does not hold back calls, or one slow disk would stall the group. */
    private static final long NEAR_BYTES = 4 << 20;

    private static final long NOWHERE = -1;

    private record Heard(int node, Room room, long index, long at) {}

    private final List<Heard> latest = new ArrayList<>();

    public void onAck(int node, RaftMessage.Ack ack, Room room, long now) {
        Heard heard = new Heard(node, room, ack.accepted() ? ack.index() : NOWHERE, now);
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
                boolean near = heard.index >= log.base().index()
                        && heard.index <= log.lastIndex()
                        && log.bytesAfter(heard.index) - log.bytesAfter(replica.commit()) < NEAR_BYTES;
                least = least.least(near ? heard.room : heard.room.withoutCeiling());
            }
        }
        return least;
    }
}
