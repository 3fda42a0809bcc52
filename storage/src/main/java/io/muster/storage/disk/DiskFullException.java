package io.muster.storage.disk;

import java.io.IOException;

/** A file could not be made or grown for want of room. Unlike after any other failure, the same call may be made again. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    public DiskFullException(String message) {
        super(message);
    }

    /** The failure as it is, unless the disk was full. The JDK gives only the system's words for that. */
    static IOException ifFull(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        return NativeFile.wordsForNoRoom().stream().anyMatch(message::contains)
                ? new DiskFullException(message)
                : failure;
    }
}
