package io.muster.replication;

/**
 * A term's top bits count forced recoveries: its era. So the terms after a force exceed any that an absent replica
 * knows, and only a log of a later era may contradict what was committed.
 */
final class Eras {
    private static final int SHIFT = 40;

    private Eras() {}

    static long of(long term) {
        return term >>> SHIFT;
    }

    static long of(Position position) {
        return of(position.term());
    }

    static long firstTermAfter(long term) {
        return (of(term) + 1) << SHIFT;
    }
}
