package io.muster.protocol.net;

import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a busy I/O thread from being woken for every event. Waking a thread that waits on its sockets costs the sender
 * and the sleeper more than the event itself. So once events come quickly, a thread that has run dry naps briefly where
 * no sender wakes it, and then finds several. At lower rates it waits as usual, which adds no delay.
 */
public final class PollPacer {
    private static final long WINDOW_NANOS = 4_000_000;
    private static final long NAP_NANOS = 100_000;

    /** A batch this large has already shared the cost of its wake-up. */
    private static final int AMPLE_BATCH = 16;

    private final int busyEventsPerWindow;
    private long windowStart = System.nanoTime();
    private int events;
    private boolean busy;

    /** The rate must be well above what one caller, waiting for each answer, can cause. */
    public PollPacer(int busyEventsPerSecond) {
        busyEventsPerWindow = (int) (busyEventsPerSecond * WINDOW_NANOS / 1_000_000_000);
    }

    /** Call it after each batch, before waiting for the next. */
    public void rest(int batchEvents) {
        events += batchEvents;
        long now = System.nanoTime();
        if (now - windowStart >= WINDOW_NANOS) {
            busy = events * WINDOW_NANOS / (now - windowStart) >= busyEventsPerWindow;
            windowStart = now;
            events = 0;
        }
        if ((busy || events >= busyEventsPerWindow) && batchEvents < AMPLE_BATCH) {
            LockSupport.parkNanos(NAP_NANOS);
        }
    }
}
