package io.muster.node.relay;

import io.muster.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A relay's writes to its clients: how many a turn may make, those that wait for its end, and their buffers. */
final class Writes {
    /** Reading between runs of writes keeps the groups fed, where one long run would make all the clients move as a wave. */
    private static final int WRITES_PER_TURN = 64;

    private static final int MOST_TURNS_TO_ANSWER = 16;
    private static final int SPARE_BUFFERS = 16;

    /**
     * Written all at once, thousands of very large replies would share the network and end together, with each client's
     * small replies stuck behind its own. So a few go at a time, and the relay reads its sockets between them.
     */
    private static final int BULK_BYTES_PER_TURN = 512 << 10;

    private static final int UNSENT_BULK_BYTES = 4 << 20;
    private static final long BULK_PATIENCE_MILLIS = 20;

    /** Only a connection's latest counts, since one that is far behind is given no more. */
    private final Map<Connection, Unsent> unsentBulk = new LinkedHashMap<>();

    private final List<Session> toFlush = new ArrayList<>();
    private final Deque<ByteWriter> spareBuffers = new ArrayDeque<>();
    private int callsRead;
    private int left;
    private long bulkBytesLeft;

    private record Unsent(int bytes, long countsUntil) {}

    void countCall() {
        callsRead++;
    }

    /**
     * A relay that has fallen behind must not spend its turns on reading and scanning, or it would never catch up. Replies that
     * share a result all go at once: they begin a round, and the worker who is answered last still has the whole round to go.
     */
    void beginTurn(int pendingCalls, int sharedReplies) {
        left = sharedReplies + Math.max(WRITES_PER_TURN, Math.max(callsRead, pendingCalls / MOST_TURNS_TO_ANSWER));
        callsRead = 0;
    }

    boolean hasRoom() {
        return toFlush.size() < left;
    }

    void countWrite() {
        left--;
    }

    void beginBulk(long now) {
        bulkBytesLeft = BULK_BYTES_PER_TURN;
        if (!unsentBulk.isEmpty()) {
            unsentBulk
                    .entrySet()
                    .removeIf(unsent -> !unsent.getKey().isBehind() || now >= unsent.getValue().countsUntil);
        }
    }

    boolean hasRoomForBulkInTurn() {
        return bulkBytesLeft > 0 && hasCreditForBulk();
    }

    boolean hasCreditForBulk() {
        return unsentBulk.values().stream().mapToLong(Unsent::bytes).sum() < UNSENT_BULK_BYTES;
    }

    void countBulk(Connection connection, int bytes, long now) {
        bulkBytesLeft -= bytes;
        if (connection.isBehind()) {
            unsentBulk.put(connection, new Unsent(bytes, now + BULK_PATIENCE_MILLIS));
        }
    }

    void flushAtEndOfTurn(Session session) {
        toFlush.add(session);
    }

    void endTurn() {
        for (int i = 0; i < toFlush.size(); i++) {
            toFlush.get(i).flush();
        }
        toFlush.clear();
    }

    ByteWriter borrowBuffer() {
        return spareBuffers.isEmpty() ? new ByteWriter() : spareBuffers.pop();
    }

    void returnBuffer(ByteWriter buffer) {
        if (spareBuffers.size() < SPARE_BUFFERS) {
            buffer.clear();
            spareBuffers.push(buffer);
        }
    }
}
