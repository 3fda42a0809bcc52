package io.muster.storage.disk;

import io.muster.protocol.Payload;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how a file's last two synced writes began, to read them back. A file's time misses a stranger's write that
 * falls in the same clock tick as our own, but an older copy cannot hold these bytes: each begins with a frame's header.
 */
final class RecentWrites {
    private record Sample(long position, byte[] bytes) {
        boolean isIn(Disk.Handle file) throws IOException {
            if (file.size() < position + bytes.length) {
                return false;
            }
            var found = new byte[bytes.length];
            file.read(position, found, 0, found.length);
            return Arrays.equals(found, bytes);
        }

        boolean overlaps(long start, int length) {
            return start < position + bytes.length && position < start + length;
        }
    }

    private @Nullable Sample synced;
    private @Nullable Sample unsynced;

    void onWrite(long position, Payload bytes) {
        int length = bytes.length();
        if (synced != null && synced.overlaps(position, length)) {
            synced = null;
        }
        if (unsynced == null || unsynced.overlaps(position, length)) {
            unsynced = new Sample(
                    position,
                    bytes.slice(0, Math.min(length, Framing.HEADER_BYTES)).toArray());
        }
    }

    boolean areStillIn(Disk.Handle file) throws IOException {
        return (synced == null || synced.isIn(file)) && (unsynced == null || unsynced.isIn(file));
    }

    void onSynced() {
        if (unsynced != null) {
            synced = unsynced;
            unsynced = null;
        }
    }
}
