package io.muster.client.engine.named;

import io.muster.client.engine.calls.Call;
import io.muster.client.engine.calls.LinkedItems;
import io.muster.client.engine.calls.OpenRequests;
import io.muster.client.engine.calls.Request;
import io.muster.client.engine.calls.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A named client's requests in the order of its program. Steps start at once. Any other request starts when all before it
 * have ended, so one numbered call or chain is under way at a time.
 */
final class Line extends LinkedItems<Line.Entry> {
    /** A repeat follows a wait, so an equal call that comes sooner gets no warning. */
    private static final long TOGETHER = 150 * Time.MILLIS;

    /** The keys that were used before the first request in the line. */
    final StepKeys keys = new StepKeys();

    private final OpenRequests open;
    private int waits;

    /** How many of the entries are not steps. */
    private int inOrder;

    private long queuedBytes;

    /** When the last of those joined. */
    private long joinedAt;

    private boolean hasWarnedOfRepeat;

    interface Starter {
        /** The request may send from now on. */
        void start(long now);
    }

    static class Entry extends LinkedItems.Item<Entry> {
        final Request<?> request;
        private boolean isInOrder;

        /** Null once it has started. */
        private @Nullable Starter starter;

        /** Those that were used between this request and the next. */
        private @Nullable StepKeys laterKeys;

        Entry(Request<?> request) {
            this.request = request;
        }

        private StepKeys laterKeys() {
            laterKeys = laterKeys == null ? new StepKeys() : laterKeys;
            return laterKeys;
        }
    }

    Line(OpenRequests open) {
        this.open = open;
    }

    /** The weight of the requests that have not started. */
    long queuedBytes() {
        return queuedBytes;
    }

    /** Throws if it would be behind a wait, which may be waiting for just this request. */
    void join(Entry entry, Starter starter, long now) {
        for (Entry ahead = newest(); waits > 0 && ahead != null; ahead = ahead.older) {
            if (ahead.request.kind.waits()) {
                throw new IllegalStateException(
                        entry.request.describe() + " cannot queue behind " + ahead.request.describe()
                                + ", which is waiting: a named client makes one call at a time. Wait for that first, give the "
                                + "calls of concurrent jobs step keys, or give each job a name of its own");
            }
        }
        if (inOrder > 0 && !hasWarnedOfRepeat && now - joinedAt >= TOGETHER) {
            warnOfARepeat(entry.request);
        }
        joinedAt = now;
        joinAsStep(entry);
        entry.isInOrder = true;
        entry.starter = starter;
        inOrder++;
        queuedBytes += Call.weightOf(entry.request.body);
        startFirst(now);
    }

    /** Nothing shows that a program has stopped waiting for another thread, and threads may mean equal changes. */
    private void warnOfARepeat(Request<?> request) {
        for (Entry ahead = newest(); ahead != null && !hasWarnedOfRepeat; ahead = ahead.older) {
            hasWarnedOfRepeat = ahead.request.holdsNumber
                    && !Objects.equals(ahead.request.askedBy, request.askedBy)
                    && shareAChange(request, ahead.request);
        }
        if (hasWarnedOfRepeat) {
            System.getLogger("io.muster.client")
                    .log(
                            System.Logger.Level.WARNING,
                            request.describe()
                                    + " equals a call that another thread has under way, and both will count."
                                    + " If it repeats a call that you stopped waiting for, limit calls by withDeadline instead");
        }
    }

    private static boolean shareAChange(Request<?> one, Request<?> other) {
        return UnreadCalls.changesOf(one)
                .anyMatch(change -> UnreadCalls.changesOf(other).anyMatch(change::equals));
    }

    void joinAsStep(Entry entry) {
        link(entry);
        waits += entry.request.kind.waits() ? 1 : 0;
    }

    /** Those to which a key belongs that is used now. */
    StepKeys latestKeys() {
        Entry last = newest();
        return inOrder == 0 || last == null ? keys : last.laterKeys();
    }

    void leave(Entry entry, long now) {
        if (entry.laterKeys != null) {
            (entry.older == null ? keys : entry.older.laterKeys()).addAll(entry.laterKeys);
        }
        unlink(entry);
        waits -= entry.request.kind.waits() ? 1 : 0;
        inOrder -= entry.isInOrder ? 1 : 0;
        queuedBytes -= entry.starter == null ? 0 : Call.weightOf(entry.request.body);
        startFirst(now);
    }

    /** For a numbered call, which has used up the keys. */
    void leaveSettled(Entry entry, long now) {
        keys.clear();
        if (inOrder > 1) {
            open.noteProgress(now);
        }
        leave(entry, now);
    }

    /** The program made the later requests on the assumption that this one would be settled, so they fail with it. */
    void leaveUnsettled(Entry entry, long now) {
        List<Request<?>> followers = new ArrayList<>(0);
        int others = inOrder - (entry.isInOrder ? 1 : 0);
        for (Entry later = entry.newer; others > 0 && later != null; later = later.newer) {
            if (later.isInOrder) {
                followers.add(later.request);
            }
        }
        open.giveUpAll(followers, "it follows " + entry.request.describe() + ", which has no outcome", now);
        leave(entry, now);
    }

    private void startFirst(long now) {
        Entry first = oldest();
        if (first != null && first.starter != null) {
            Starter starter = first.starter;
            first.starter = null;
            queuedBytes -= Call.weightOf(first.request.body);
            starter.start(now);
        }
    }
}
