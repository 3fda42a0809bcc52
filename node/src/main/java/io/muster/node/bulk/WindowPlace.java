package io.muster.node.bulk;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Room in the window for one whole frame or attempt, so that no two wait for each other with half of what they need.
 * Credit for bytes that have yet to come lasts only while they come at a good pace. Owned by a relay's thread.
 */
final class WindowPlace {
    /** A prompt sender begins within the first of these times, and then sends all within the second. */
    private static final long BEGIN_MILLIS = 250;

    private static final long FILL_MILLIS = 1000;

    /** A sender has stalled if less than this has come for a time, which is shorter while others wait. */
    private static final long PROGRESS_BYTES = 16 << 10;

    private static final long PATIENCE_MILLIS = 15_000;
    private static final long PATIENCE_WITH_LINE_MILLIS = 2000;

    final long bytes;

    /** Its order the next time that it joins a line. */
    long order = Credits.LAST;

    private final HomeWindow window;
    private final Executor thread;
    private final BooleanSupplier heapHasRoom;
    private final Runnable opened;

    /** Where all its bytes are charged, while it is open. */
    private @Nullable Credits share;

    private @Nullable Runnable leaveLine;
    private int timesInLine;
    private long setAsideBytes;
    private int timesSetAside;
    private long openMillis;
    private long stalledMillis;
    private long arrivedAtProgress;

    WindowPlace(HomeWindow window, long bytes, Executor thread, BooleanSupplier heapHasRoom, Runnable opened) {
        this.window = window;
        this.bytes = bytes;
        this.thread = thread;
        this.heapHasRoom = heapHasRoom;
        this.opened = opened;
    }

    boolean isOpen() {
        return share != null;
    }

    boolean isPrompt() {
        return share == window.prompt;
    }

    /** Returns whether its bytes may come now. If not, it is in line. */
    boolean tryOpen() {
        if (share == null && leaveLine == null) {
            // One pause is forgiven, since a turn among the slow may be minutes away.
            Credits wanted = timesSetAside > 1 ? window.slow : window.prompt;
            if (wanted.tryGrant(bytes, Fill.ALL)) {
                openIn(wanted);
            } else {
                int time = ++timesInLine;
                leaveLine = wanted.request(bytes, Fill.ALL, order, () -> thread.execute(() -> onGranted(wanted, time)));
            }
            order = Credits.LAST;
        }
        return isOpen();
    }

    /** Has a sender that is behind make way. If it is not open afterwards, it may keep only what has arrived. */
    void checkPace(long millis, long arrived) {
        openMillis += millis;
        long due = setAsideBytes + (bytes - setAsideBytes) * (openMillis - BEGIN_MILLIS) / FILL_MILLIS;
        if (!isPrompt() || arrived >= due) {
            return;
        }
        if (arrived == 0) {
            release();
        } else if (window.slow.tryGrant(bytes, Fill.ALL)) {
            release();
            share = window.slow;
        } else if (window.setAside.tryTake(arrived, Fill.ALL)) {
            release();
            setAsideBytes = arrived;
            timesSetAside++;
        }
    }

    /** Time in line does not count against it. */
    boolean hasStalled(long millis, long arrived, boolean isAwaited) {
        if (leaveLine != null || Math.abs(arrived - arrivedAtProgress) >= Math.min(PROGRESS_BYTES, bytes / 64 + 1)) {
            arrivedAtProgress = arrived;
            stalledMillis = 0;
        }
        stalledMillis += millis;
        boolean holdsUp = isAwaited || (share != null && share.hasLine());
        return stalledMillis > (holdsUp ? PATIENCE_WITH_LINE_MILLIS : PATIENCE_MILLIS);
    }

    /** Gives up its credit and its turn. It may be opened again. */
    void release() {
        if (leaveLine != null) {
            leaveLine.run();
            leaveLine = null;
        }
        if (share != null) {
            share.giveBack(bytes);
            share = null;
        } else {
            window.setAside.giveBack(setAsideBytes);
        }
        setAsideBytes = 0;
    }

    private void onGranted(Credits granted, int time) {
        if (leaveLine == null || time != timesInLine) {
            granted.giveBack(bytes);
            return;
        }
        leaveLine = null;
        openIn(granted);
        if (isOpen()) {
            opened.run();
        }
    }

    private void openIn(Credits granted) {
        if (heapHasRoom.getAsBoolean()) {
            share = granted;
            window.setAside.giveBack(setAsideBytes);
        } else {
            granted.giveBack(bytes); // Calls that are on the heap already need it to get out.
        }
        openMillis = stalledMillis = 0;
    }
}
