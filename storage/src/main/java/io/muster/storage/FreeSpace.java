package io.muster.storage;

import java.io.IOException;

/** The disk's free space as a writer last saw it, so that the calling thread never has to ask the disk. */
final class FreeSpace {
    private final Disk disk;
    private volatile long bytes;

    FreeSpace(Disk disk) {
        this.disk = disk;
    }

    long bytes() {
        return bytes;
    }

    long look() throws IOException {
        long seen = disk.freeBytes();
        bytes = seen;
        return seen;
    }
}
