package io.muster.objects.leases;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** What workers have reported of one function's calls, by which its later calls are handed out. */
final class FunctionPace {
    static final int MOST_IN_BATCH = 1000;

    private static final int HEAP_BYTES = 160;
    private static final int UNKNOWN = -1;
    private static final int NEVER_BATCHED = 0;
    private static final long LATE_BY_MILLIS = 1000;

    final String name;

    private long batchSize = UNKNOWN;
    private long usualMillis = UNKNOWN;
    private long longestMillis;

    FunctionPace(String name) {
        this.name = name;
    }

    static long heapBytesOf(String name) {
        return HEAP_BYTES + 2L * name.length();
    }

    static FunctionPace read(ByteReader in) {
        FunctionPace pace = new FunctionPace(in.text());
        pace.batchSize = in.signed();
        pace.usualMillis = in.signed();
        pace.longestMillis = in.varint();
        return pace;
    }

    void write(ByteWriter out) {
        out.text(name).signed(batchSize).signed(usualMillis).varint(longestMillis);
    }

    long batchSize() {
        return Math.max(1, batchSize);
    }

    /** Batches shrink at once and grow by doubling, since one that is too large costs more. A size of 0 is for good. */
    void learnBatchSize(long fitting) {
        batchSize = batchSize == UNKNOWN ? fitting : Math.min(fitting, 2 * batchSize);
    }

    void neverBatch() {
        batchSize = NEVER_BATCHED;
    }

    void learnDuration(long millis) {
        usualMillis = usualMillis == UNKNOWN ? millis : (7 * usualMillis + millis) / 8;
        longestMillis = Math.max(longestMillis, millis);
    }

    boolean fitsIn(long millis) {
        return millis > longestMillis + longestMillis / 4;
    }

    /** No worker will have more time than a new one, and a call that outlasted one says little about the next. */
    void forgetIfLongerThan(long millis) {
        longestMillis = longestMillis > millis ? 0 : longestMillis;
    }

    boolean isLate(long millis) {
        return usualMillis != UNKNOWN && millis > usualMillis + usualMillis / 2 + LATE_BY_MILLIS;
    }
}
