package io.muster.state.compat;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * How version 1 limited the memory that one log entry's calls took beyond their own bytes. Its entries must put off the
 * same calls when they are replayed, so nothing here may change.
 */
public final class LegacyEntryBudget {
    private static final long BYTES = 32 << 20;

    /** An entry has room for a few thousand calls, so smaller results cannot add up to much. */
    private static final int LARGE_RESULT_BYTES = 4096;

    /** The fingerprints of calls that had large results since the last change: a repeat shares its result. */
    private final LongSet repeatable = new LongOpenHashSet();

    private long spent;

    public void renew() {
        spent = 0;
        onChange();
    }

    public boolean isSpent() {
        return spent > BYTES;
    }

    public void spend(long bytes) {
        spent += Math.max(0, bytes);
    }

    public void onChange() {
        repeatable.clear();
    }

    public void onRecorded(byte[] result, long fingerprint) {
        if (result.length >= LARGE_RESULT_BYTES && repeatable.add(fingerprint)) {
            spend(result.length);
        }
    }
}
