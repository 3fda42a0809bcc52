package io.muster.server.redis;

import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.UUID;

/** A generated id and its calls' numbers. Several callers may share it, so that a group remembers one client for all. */
final class CallNumbers {
    static final long NONE = 0;

    final UUID id = UUID.randomUUID();

    private final LongSortedSet wanted = new LongRBTreeSet();
    private long last = NONE;

    /** A new number for a caller that no longer wants the result of its earlier one. */
    long replace(long earlier) {
        release(earlier);
        wanted.add(++last);
        return last;
    }

    void release(long number) {
        wanted.remove(number);
    }

    long floor() {
        return wanted.firstLong();
    }
}
