package io.muster.node.status;

import java.util.ArrayDeque;
import java.util.Deque;

/** How long this node's primaries have lately waited between logging an entry and applying it, in cluster time. */
public final class CommitWaits {
    /** Of the waits that end in one such step, only the longest is kept. */
    private static final long STEP_MILLIS = 20;

    /** The oldest are forgotten, after 80 s at the soonest. */
    private static final int MOST_WAITS = 4096;

    private final Deque<Wait> waits = new ArrayDeque<>();

    private record Wait(long from, long until) {}

    public void note(long loggedAt, long now) {
        Wait last = waits.peekLast();
        if (last != null && last.until / STEP_MILLIS == now / STEP_MILLIS) {
            if (last.until - last.from >= now - loggedAt) {
                return;
            }
            waits.removeLast();
        } else if (waits.size() == MOST_WAITS) {
            waits.removeFirst();
        }
        waits.add(new Wait(loggedAt, now));
    }

    /** The most of that time which one wait took. Their sum would say nothing, since a busy primary always waits for some entry. */
    public long longestBetween(long from, long until) {
        return waits.reversed().stream()
                .takeWhile(wait -> wait.until > from)
                .mapToLong(wait -> Math.min(wait.until, until) - Math.max(wait.from, from))
                .reduce(0, Math::max);
    }
}
