package io.muster.bench.check;

import io.muster.bench.store.StoreCaller;

/** What this process did to a numbered set of counters or map keys, which are its cells. */
public interface WriteTally {
    int size();

    String name(int cell);

    boolean wasWritten(int cell);

    /** Reads a cell and checks the answer. */
    void read(StoreCaller caller, int cell, Completion completion);

    /** Call it once all writers have stopped, and the given cells have been read since. */
    Balance balance(int[] audited);
}
