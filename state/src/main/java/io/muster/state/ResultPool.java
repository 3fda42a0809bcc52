package io.muster.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lets one namespace's equal results share their bytes, and counts each array once. */
final class ResultPool {
    private static final int RECENT = 64;
    private static final int OVERHEAD_BYTES = 60;

    private final @Nullable SharedResult[] recent = new SharedResult[RECENT];
    private int lastPlace;
    private long bytes;

    long bytes() {
        return bytes;
    }

    /** Finds the array last given, as when a barrier opens, or an equal result of the same operation. */
    SharedResult share(byte[] result, long fingerprint) {
        SharedResult shared = recent[lastPlace];
        if (shared == null || shared.bytes != result) {
            lastPlace = (int) fingerprint & (RECENT - 1);
            shared = recent[lastPlace];
            if (shared == null || !Arrays.equals(shared.bytes, result)) {
                shared = new SharedResult(result, lastPlace);
                recent[lastPlace] = shared;
            }
        }
        return hold(shared);
    }

    SharedResult hold(SharedResult shared) {
        if (shared.holders++ == 0) {
            bytes += OVERHEAD_BYTES + shared.bytes.length;
        }
        return shared;
    }

    void release(SharedResult shared) {
        if (--shared.holders == 0) {
            bytes -= OVERHEAD_BYTES + shared.bytes.length;
            if (recent[shared.place] == shared) {
                recent[shared.place] = null;
            }
        }
    }
}
