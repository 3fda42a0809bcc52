package io.muster.state.table;

import org.jspecify.annotations.Nullable;

/** The bytes of a result that one or more records hold. */
public final class SharedResult {
    public final long hash;

    /** Its pool may put an equal array in its place. */
    public byte[] bytes;

    public int holders;

    /** What its holders know it by. */
    public int handle;

    /** Another result of its pool that has the same hash. */
    public @Nullable SharedResult sameHash;

    /** The latest snapshot that these bytes were written to, and their position among that snapshot's results. */
    public int writtenIn = -1;

    public int position;

    public SharedResult(byte[] bytes, long hash) {
        this.bytes = bytes;
        this.hash = hash;
    }
}
