package io.muster.node.relay;

import io.muster.node.bulk.Inlet;
import io.muster.node.flow.Credits.Fill;
import io.muster.protocol.Status;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Waiting calls of which a relay has kept only the request id, for lack of room. Their clients still have them, and a
 * parked one still counts in its object. The relay has them sent again at a pace that follows how many are ending.
 */
final class HandedBack {
    private static final byte[] ASK_AGAIN = Status.LATER.result("the node has no room for so many waiting calls");

    /** A request id, in a queue that may be half empty. */
    private static final int BYTES_EACH = 2 * Long.BYTES;

    private static final long RECALL_EVERY_MILLIS = 50;
    private static final int RECALLED_WITHOUT_ROOM = 128;
    private static final int RECALLED_WITH_ROOM = 4096;

    /** Longer than a client pauses before it sends a call again. */
    private static final long DRAINED_AFTER_MILLIS = 1000;

    /** By then a client has begun to send its call again, or has sent more of it. */
    private static final long UPLOAD_PATIENCE_MILLIS = 3000;

    /** Until when each may be sending a recalled call. Left without pongs, it would give that up and begin on a new connection. */
    private final Map<Session, Long> uploadingUntil = new LinkedHashMap<>();

    private final Map<Session, Drain> draining = new HashMap<>();
    private final SequencedMap<Session, LongArrayFIFOQueue> requestIds = new LinkedHashMap<>();
    private final RelayBudget budget;
    private final RelayNode home;
    private long nextRecallAt;
    private long nextPongsAt;

    /** A session whose calls are not recalled for now. */
    private static final class Drain {
        int staleCalls;
        long lastHeardAt;
    }

    HandedBack(RelayBudget budget, RelayNode home) {
        this.budget = budget;
        this.home = home;
    }

    boolean isIdle() {
        return isEmpty() && uploadingUntil.isEmpty();
    }

    private boolean isEmpty() {
        return requestIds.isEmpty();
    }

    void add(Session session, long requestId) {
        budget.countHeldBack();
        Drain drain = drainOf(session);
        if (drain != null) {
            drain.lastHeardAt = home.nowMillis();
        }
        if (drain != null || budget.waiting.hasRoomFor(BYTES_EACH, Fill.ALL)) {
            budget.waiting.take(BYTES_EACH);
            requestIds.computeIfAbsent(session, _ -> new LongArrayFIFOQueue()).enqueue(requestId);
        } else {
            askAgain(session, requestId);
        }
    }

    /**
     * A new call's stamp has gone stale on its way. Behind waits that keep coming round it would do so every time, and they
     * may be waiting for it. So they stay here, even without room, until such calls get in or the line is empty.
     */
    void onStaleStamp(Session session) {
        Drain drain = draining.computeIfAbsent(session, _ -> new Drain());
        drain.staleCalls++;
        drain.lastHeardAt = home.nowMillis();
    }

    void onFreshStamp(Session session) {
        Drain drain = drainOf(session);
        if (drain != null && --drain.staleCalls == 0) {
            draining.remove(session);
        }
    }

    /** One of the session's calls has ended, so others may have, as when a barrier opens. */
    void onAnswered(Session session) {
        if (!isEmpty() && requestIds.containsKey(session)) {
            recallOne(session);
        }
    }

    /** Sessions take turns. */
    void recallSome(long now) {
        if (now < nextRecallAt) {
            return;
        }
        nextRecallAt = now + RECALL_EVERY_MILLIS;
        boolean room = !budget.waiting.isAbove(Fill.HALF);
        for (int left = room ? RECALLED_WITH_ROOM : RECALLED_WITHOUT_ROOM; left > 0 && !isEmpty(); left--) {
            recallOne(requestIds.firstEntry().getKey());
        }
    }

    void reassureUploaders(long now) {
        if (now >= nextPongsAt) {
            nextPongsAt = now + Inlet.REASSURE_EVERY_MILLIS;
            uploadingUntil.replaceAll(
                    (session, until) -> session.reassureIfUploading() ? now + UPLOAD_PATIENCE_MILLIS : until);
            uploadingUntil.values().removeIf(until -> until < now);
        }
    }

    private void askAgain(Session session, long requestId) {
        uploadingUntil.put(session, home.nowMillis() + UPLOAD_PATIENCE_MILLIS);
        session.turnBack(requestId, ASK_AGAIN);
    }

    void forget(Session session) {
        draining.remove(session);
        LongArrayFIFOQueue ids = requestIds.remove(session);
        if (ids != null) {
            budget.waiting.giveBack((long) ids.size() * BYTES_EACH);
        }
    }

    private @Nullable Drain drainOf(Session session) {
        Drain drain = draining.isEmpty() ? null : draining.get(session);
        if (drain != null && home.nowMillis() - drain.lastHeardAt >= DRAINED_AFTER_MILLIS) {
            draining.remove(session);
            return null;
        }
        return drain;
    }

    private void recallOne(Session session) {
        LongArrayFIFOQueue ids = Objects.requireNonNull(requestIds.remove(session));
        if (drainOf(session) != null) {
            requestIds.put(session, ids);
            return;
        }
        long requestId = ids.dequeueLong();
        if (!ids.isEmpty()) {
            requestIds.put(session, ids);
        }
        budget.waiting.giveBack(BYTES_EACH);
        askAgain(session, requestId);
    }
}
