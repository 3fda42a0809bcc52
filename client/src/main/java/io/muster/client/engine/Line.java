package io.muster.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A named client's requests in the order of its program. Steps start at once. Any other request starts when all before it
 * have ended, so one numbered call or chain is under way at a time.
 */
final class Line {
    /** The keys that were used before the first request in the line. */
    final StepKeys keys = new StepKeys();

    private final OpenRequests open;
    private @Nullable Entry first;
    private @Nullable Entry last;
    private int waits;

    /** How many of the entries are not steps. */
    private int inOrder;

    private long queuedBytes;

    static final class Entry {
        private final Request<?> request;
        private final boolean isStep;

        /** Null once it has started. */
        private @Nullable LongConsumer start;

        /** Those that were used between this request and the next. */
        private @Nullable StepKeys laterKeys;

        private @Nullable Entry before;
        private @Nullable Entry behind;

        private Entry(Request<?> request, @Nullable LongConsumer start) {
            this.request = request;
            this.start = start;
            isStep = start == null;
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
    Entry join(Request<?> request, LongConsumer start, long now) {
        for (Entry ahead = last; waits > 0 && ahead != null; ahead = ahead.before) {
            if (ahead.request.kind.waits()) {
                throw new IllegalStateException(request.describe() + " cannot queue behind " + ahead.request.describe()
                        + ", which is waiting: a named client makes one call at a time. Wait for that first, give the "
                        + "calls of concurrent jobs step keys, or give each job a name of its own");
            }
        }
        Entry entry = append(new Entry(request, start));
        inOrder++;
        queuedBytes += Call.weightOf(request.payload);
        startFirst(now);
        return entry;
    }

    Entry joinAsStep(Request<?> request) {
        return append(new Entry(request, null));
    }

    /** Those to which a key belongs that is used now. */
    StepKeys latestKeys() {
        return inOrder == 0 || last == null ? keys : last.laterKeys();
    }

    void leave(Entry entry, long now) {
        Entry before = entry.before;
        Entry behind = entry.behind;
        if (before == null) {
            first = behind;
        } else {
            before.behind = behind;
        }
        if (behind == null) {
            last = before;
        } else {
            behind.before = before;
        }
        waits -= entry.request.kind.waits() ? 1 : 0;
        inOrder -= entry.isStep ? 0 : 1;
        queuedBytes -= entry.start == null ? 0 : Call.weightOf(entry.request.payload);
        if (entry.laterKeys != null) {
            (before == null ? keys : before.laterKeys()).addAll(entry.laterKeys);
        }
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
        int others = inOrder - (entry.isStep ? 0 : 1);
        for (Entry later = entry.behind; others > 0 && later != null; later = later.behind) {
            if (!later.isStep) {
                followers.add(later.request);
            }
        }
        open.giveUpAll(followers, "it follows " + entry.request.describe() + ", which has no outcome", now);
        leave(entry, now);
    }

    private Entry append(Entry entry) {
        entry.before = last;
        if (last == null) {
            first = entry;
        } else {
            last.behind = entry;
        }
        last = entry;
        waits += entry.request.kind.waits() ? 1 : 0;
        return entry;
    }

    private void startFirst(long now) {
        if (first != null && first.start != null) {
            LongConsumer start = first.start;
            first.start = null;
            queuedBytes -= Call.weightOf(first.request.payload);
            start.accept(now);
        }
    }
}
