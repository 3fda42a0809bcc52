package io.muster.node.bulk;

import io.muster.node.flow.Credits.Fill;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One connection's claim on the {@link LinkTurns}. Owned by its relay's thread. */
final class LinkTurn {
    private final LinkTurns link;
    private final Executor thread;
    private final Runnable granted;
    private @Nullable Runnable leaveLine;
    private int timesInLine;
    private boolean isHeld;
    private int countedBytes;

    LinkTurn(LinkTurns link, Executor thread, Runnable granted) {
        this.link = link;
        this.thread = thread;
        this.granted = granted;
    }

    /** If it returns false, it is in line. */
    boolean tryTake() {
        if (!isHeld && leaveLine == null) {
            isHeld = link.turns.tryGrant(1, Fill.ALL);
            if (!isHeld) {
                int time = ++timesInLine;
                leaveLine = link.turns.request(1, Fill.ALL, () -> thread.execute(() -> onGranted(time)));
            }
        }
        return isHeld;
    }

    /** So much of a frame has come by now, with or without a turn. */
    void count(int arrivedBytes, boolean isWhole) {
        link.onArrived(Math.max(0, arrivedBytes - countedBytes), isWhole);
        countedBytes = isWhole ? 0 : arrivedBytes;
    }

    void release() {
        if (leaveLine != null) {
            leaveLine.run();
            leaveLine = null;
        }
        if (isHeld) {
            isHeld = false;
            link.turns.giveBack(1);
        }
    }

    private void onGranted(int time) {
        if (leaveLine == null || time != timesInLine) {
            link.turns.giveBack(1);
        } else {
            leaveLine = null;
            isHeld = true;
            granted.run();
        }
    }
}
