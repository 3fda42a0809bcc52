package io.muster.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The memory that one log entry's calls take beyond their own bytes. A node notices that it is full only between
 * entries, and an entry that exhausted the heap would do so on every replica and again on each replay. So the calls
 * past the budget are put off. Nothing here may depend on what a replica happens to share or cache.
 */
final class EntryBudget {
    private static final long BYTES = 32 << 20;

    /** An entry has room for a few thousand calls, so smaller results cannot add up to much. */
    private static final int LARGE_RESULT_BYTES = 4096;

    /** The fingerprints of calls that had large results since the last change: a repeat shares its result. */
    private final LongSet repeatable = new LongOpenHashSet();

    private long spent;

    void renew() {
        spent = 0;
        onChange();
    }

    boolean isSpent() {
        return spent > BYTES;
    }

    void spend(long bytes) {
        spent += Math.max(0, bytes);
    }

    void onChange() {
        repeatable.clear();
    }

    void onRecorded(byte[] result, long fingerprint) {
        if (result.length >= LARGE_RESULT_BYTES && repeatable.add(fingerprint)) {
            spend(result.length);
        }
    }
}
