package io.muster.replication;

import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * A term's top bits name the last forced recovery: its era. Only a log of a later era may contradict what was committed.
 * Two forces may have no disk in common, so the operator's clock orders them, and chance keeps them apart if it fails.
 * From the top, a term has 31 bits of seconds, 12 of chance, and 20 that count elections.
 */
public final class Eras {
    private static final int COUNT_BITS = 20;
    private static final int CHANCE_BITS = 12;
    private static final long FIRST_SECOND =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();

    /** Leaves room for the eras that follow one from a clock that is far ahead. */
    private static final long LAST_SECOND = FIRST_SECOND + Integer.MAX_VALUE - (1 << 24);

    private Eras() {}

    public static long of(long term) {
        return term >>> COUNT_BITS;
    }

    static long of(Position position) {
        return of(position.term());
    }

    /** No election is held in it. */
    static long firstTermOf(long term) {
        return of(term) << COUNT_BITS;
    }

    /** Keeps the order of numbers, and lets chance separate equal ones from different eras. */
    static long withChanceOf(long number, long term) {
        return (number << CHANCE_BITS) + of(term) % (1L << CHANCE_BITS);
    }

    /** A term in a new era, which is later than this term's and than those of earlier seconds. */
    static long open(long term, long epochSecond, RandomGenerator random) {
        long byClock = (Math.clamp(epochSecond, FIRST_SECOND, LAST_SECOND) - FIRST_SECOND) << CHANCE_BITS;
        long era = Math.max(byClock, of(term) + 1) + random.nextLong(1L << CHANCE_BITS);
        // Should two draw the same era, their terms still differ, so that their logs are seen to.
        return (era << COUNT_BITS) + random.nextLong(1, 1L << (COUNT_BITS - 1));
    }

    /** A log from before an era may not be the one that others continued in it, so its owner opens its own. */
    static long termToStandIn(long term, Position last, RandomGenerator random) {
        return of(last) < of(term + 1) ? open(term, FIRST_SECOND, random) : term + 1;
    }
}
