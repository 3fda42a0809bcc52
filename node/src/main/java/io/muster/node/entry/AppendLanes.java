package io.muster.node.entry;

import io.muster.node.env.Lane;
import io.muster.node.link.Peers;
import io.muster.node.wire.Envelopes;
import io.muster.replication.Entry;
import io.muster.replication.RaftMessage;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/**
 * Chooses the lane for one replica's messages. Large calls take the bulk lane, where other groups' small ones need not
 * wait for them. What follows them in this log takes it too until they have arrived, or it would overtake and be refused.
 */
public final class AppendLanes {
    /** Small calls are spared the bulk threads' two extra wake-ups, unless there are so many that they hold up others. */
    private static final int MOST_SMALL_CALLS_BYTES = 128 << 10;

    /** For each follower, the last index of the large entries that it has yet to acknowledge. */
    private final Int2LongMap bulkThrough = new Int2LongOpenHashMap(0);

    public Lane laneFor(int node, RaftMessage message) {
        if (message.isUrgent()) {
            return Lane.CONTROL;
        }
        if (!(message instanceof RaftMessage.Append append)) {
            return Lane.DATA;
        }
        if (isBulk(append.entries())) {
            bulkThrough.put(node, append.previous().index() + append.entries().size());
        }
        return bulkThrough.containsKey(node) ? Lane.BULK : Lane.DATA;
    }

    private static boolean isBulk(List<Entry> entries) {
        int bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.length();
            if (bytes >= MOST_SMALL_CALLS_BYTES || (isLarge(entry.length()) && holdsLargeCall(entry))) {
                return true;
            }
        }
        return false;
    }

    private static boolean holdsLargeCall(Entry entry) {
        if (entry.kind() != Commands.CALLS) {
            return true;
        }
        Envelopes calls = new Envelopes().wrap(Commands.Calls.read(entry).envelopes());
        while (calls.next()) {
            if (isLarge(calls.callLength())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isLarge(int bytes) {
        return Peers.laneFor(bytes) == Lane.BULK;
    }

    public void onAck(int node, RaftMessage.Ack ack) {
        if (!bulkThrough.isEmpty() && ack.accepted() && ack.index() >= bulkThrough.get(node)) {
            bulkThrough.remove(node);
        }
    }
}
