package io.muster.state.table;

import io.muster.objects.values.ChunkedResult;
import io.muster.objects.vectors.Accumulator;
import io.muster.objects.vectors.StoredValues;
import org.jspecify.annotations.Nullable;

/** The bytes of a result that one or more records hold. */
public final class SharedResult {
    private static final int MOST_WASTED_ONE_IN = 8;

    public final long hash;

    /** An array, or a {@link ChunkedResult} or a sum where that saves much, so that what is taken from an object does not grow. */
    private Object stored;

    private @Nullable Accumulator smallerForm;

    public int holders;

    /** What its holders know it by. */
    public int handle;

    /** Another result of its pool that has the same hash. */
    public @Nullable SharedResult sameHash;

    /** The latest snapshot that these bytes were written to, and their position among that snapshot's results. */
    public int writtenIn = -1;

    public int position;

    public SharedResult(byte[] bytes, long hash) {
        this(hash, bytes);
    }

    private SharedResult(long hash, Object stored) {
        this.hash = hash;
        this.stored = stored;
    }

    public SharedResult unheldCopy() {
        return new SharedResult(hash, stored);
    }

    public byte[] bytes() {
        return StoredValues.result(stored);
    }

    /** Null if it is kept in chunks. */
    public byte @Nullable [] array() {
        return stored instanceof byte[] whole ? whole : null;
    }

    /** For one that is kept whole. */
    public void replaceBy(byte[] equal) {
        stored = equal;
    }

    /** Offers a sum with the same value, which takes less heap and never changes. */
    public void mayBeKeptAs(Accumulator sum) {
        smallerForm = holders == 0 ? sum : null;
    }

    /** One of the forms of {@link StoredValues}. Replicas may differ in it. */
    public Object stored() {
        return stored;
    }

    /** Chooses its form, once it is known to be kept. */
    public void compact() {
        if (smallerForm != null) {
            stored = smallerForm;
        } else if (stored instanceof byte[] whole && heapBytes() - whole.length > whole.length / MOST_WASTED_ONE_IN) {
            stored = StoredValues.of(whole);
        }
    }

    public long heapBytes() {
        return StoredValues.heapBytes(stored);
    }
}
