package io.muster.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lets one namespace's equal results share their bytes, counts each array once, and gives records a handle on it. */
final class ResultPool {
    private static final int RECENT = 64;
    private static final int OVERHEAD_BYTES = 68;

    private final @Nullable SharedResult[] recent = new SharedResult[RECENT];
    private final List<@Nullable SharedResult> byHandle = new ArrayList<>();
    private final IntArrayList freeHandles = new IntArrayList();
    private int lastPlace;
    private long bytes;

    long bytes() {
        return bytes;
    }

    SharedResult get(long handle) {
        return Objects.requireNonNull(byHandle.get((int) handle));
    }

    /** Whether the result is held here, or nowhere. */
    boolean mayHold(SharedResult shared) {
        return shared.holders == 0 || (shared.handle < byHandle.size() && byHandle.get(shared.handle) == shared);
    }

    /** Holds the array last given, as when a barrier opens, or an equal result of the same operation. */
    int share(byte[] result, long fingerprint) {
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

    int hold(SharedResult shared) {
        if (shared.holders++ == 0) {
            bytes += OVERHEAD_BYTES + shared.bytes.length;
            if (freeHandles.isEmpty()) {
                shared.handle = byHandle.size();
                byHandle.add(shared);
            } else {
                shared.handle = freeHandles.popInt();
                byHandle.set(shared.handle, shared);
            }
        }
        return shared.handle;
    }

    void release(SharedResult shared) {
        if (--shared.holders == 0) {
            bytes -= OVERHEAD_BYTES + shared.bytes.length;
            byHandle.set(shared.handle, null);
            freeHandles.push(shared.handle);
            if (recent[shared.place] == shared) {
                recent[shared.place] = null;
            }
        }
    }
}
