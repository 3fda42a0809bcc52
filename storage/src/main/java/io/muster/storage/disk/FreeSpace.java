package io.muster.storage.disk;

import java.io.IOException;

/**
 * The room that is free for this store, as a writer last saw it, so that the calling thread never has to ask the disk. On a
 * disk that is getting full, the store holds the room that it will need, so that other nodes there do not count on it too.
 */
public final class FreeSpace {
    /** Nothing is held while there is room for so many stores like this one. */
    private static final int MOST_SHARERS = 16;

    /** Others may be taking from the same free space at the same instant. */
    private static final int TAKEN_AT_ONCE_ONE_IN = 4;

    private final Disk disk;
    private volatile long bytes;
    private volatile long neededBytes;
    private volatile long unheldBytes;
    private volatile long heldBytes;

    public FreeSpace(Disk disk) {
        this.disk = disk;
    }

    /** What is held counts as free. */
    public long bytes() {
        return bytes;
    }

    /** From the next look on, holds what is needed as far as that leaves {@code unheld} for files to grow into. */
    public void hold(long needed, long unheld) {
        neededBytes = needed;
        unheldBytes = unheld;
    }

    /** Comes with each write, which may need some of what is held. */
    public void lookIfHolding() throws IOException {
        if (heldBytes > 0) {
            look();
        }
    }

    public synchronized long look() throws IOException {
        long seen = disk.freeBytes() + heldBytes;
        long holdable = Math.max(0, seen - unheldBytes);
        long needed = neededBytes;
        long most = Math.min(holdable, heldBytes + (holdable - heldBytes) / TAKEN_AT_ONCE_ONE_IN);
        heldBytes = disk.holdRoom(holdable / MOST_SHARERS >= needed ? 0 : Math.min(needed, most));
        bytes = seen;
        return seen;
    }
}
