package io.muster.storage.log;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the writes that meet a full disk in quick succession as one event. A snapshot that meets one is given up and begun
 * again at once, so a moment in which nothing waits for room does not show that there is any. Any thread may call it.
 */
final class FullDiskSpell {
    /** A node looks at every tick, so this takes some seconds. */
    static final int CLEAR_LOOKS = 100;

    private final AtomicInteger looksLeft = new AtomicInteger();

    /** Notes a write that found no room, and returns whether it is the first of a spell. */
    boolean begins() {
        return looksLeft.getAndSet(CLEAR_LOOKS) == 0;
    }

    /** Notes a look, and returns whether the spell ends with it. */
    boolean ends(boolean isWaitingForRoom) {
        return !isWaitingForRoom && looksLeft.getAndUpdate(left -> Math.max(0, left - 1)) == 1;
    }
}
