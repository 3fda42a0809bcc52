package io.muster.server.net;

import io.muster.node.flow.Credits;
import io.muster.node.flow.Credits.Fill;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The credit for the frame that one connection is receiving, taken before its array is made. Owned by the socket's thread. */
public final class FrameCredit {
    private final Executor thread;
    private @Nullable Credits source;
    private int bytes;
    private boolean inLine;

    public FrameCredit(Executor thread) {
        this.thread = thread;
    }

    /**
     * Returns false if the frame must wait for its turn, and then runs {@code granted} when that has come.
     *
     * @param passesLine whether it may take room that others are waiting for
     */
    public boolean take(Credits credits, int length, Fill fill, boolean passesLine, Runnable granted) {
        source = credits;
        if ((passesLine && credits.tryTake(length, fill)) || credits.tryGrant(length, fill)) {
            bytes = length;
            return true;
        }
        inLine = true;
        credits.request(
                length,
                fill,
                () -> thread.execute(() -> {
                    inLine = false;
                    bytes = length;
                    granted.run();
                }));
        return false;
    }

    public boolean isHeld() {
        return bytes > 0;
    }

    public boolean isInLine() {
        return inLine;
    }

    /** Whether other frames wait for credit that this one holds. */
    public boolean isAwaited() {
        return isHeld() && source != null && source.hasLine();
    }

    public void release() {
        if (isHeld() && source != null) {
            source.giveBack(bytes);
            bytes = 0;
        }
    }
}
