package io.muster.storage.disk;

import java.io.IOException;

/** The disk's free space as a writer last saw it, so that the calling thread never has to ask the disk. */
public final class FreeSpace {
    private final Disk disk;
    private volatile long bytes;

    public FreeSpace(Disk disk) {
        this.disk = disk;
    }

    public long bytes() {
        return bytes;
    }

    public long look() throws IOException {
        long seen = disk.freeBytes();
        bytes = seen;
        return seen;
    }
}
