package io.muster.node.relay;

import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteReader;

/**
 * Notices when all the calls come from one caller, who sends each as soon as the last is answered. Half of such a call's
 * time goes on waking the threads that it passes, and they have nothing else to do, so they may as well stay awake.
 * In a log, the parties of an allreduce are one caller, since each of their rounds is one combined call.
 */
public final class LoneCaller {
    /** Stands for calls that came together. */
    public static final int SEVERAL = -1;

    private static final int CALLS_IN_A_ROW = 16;
    private static final long LONGEST_GAP_MILLIS = 2;

    // A call of this length takes milliseconds by itself.
    private static final int LONG_CALL_BYTES = 16 << 10;
    private static final long GAP_AFTER_LONG_CALL_MILLIS = 8;

    private int caller = SEVERAL;
    private int inARow;
    private long nextCallBy;

    /** The origin of a run's only call, or {@link #SEVERAL}. */
    public static int originOf(ByteReader run) {
        boolean alone =
                run.remaining() >= Envelopes.HEADER_BYTES && run.remaining() - Envelopes.HEADER_BYTES == run.i32();
        return alone ? run.i32() : SEVERAL;
    }

    public void onCall(int from, int bytes, long now) {
        boolean goesOn = from == caller && from != SEVERAL && now <= nextCallBy;
        inARow = goesOn ? Math.min(inARow + 1, CALLS_IN_A_ROW) : 1;
        caller = from;
        nextCallBy =
                Math.max(nextCallBy, now + (bytes < LONG_CALL_BYTES ? LONGEST_GAP_MILLIS : GAP_AFTER_LONG_CALL_MILLIS));
    }

    public boolean isCalling(long now) {
        return inARow == CALLS_IN_A_ROW && now <= nextCallBy;
    }
}
