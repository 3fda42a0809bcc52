package io.muster.bench.record;

/**
 * Puts one machine's instants on a time common to a fleet, whose clocks need not agree or run at the same speed. That
 * time runs from 0 to {@code length} between two instants, which each machine has seen only within bounds. Calls are
 * stretched to those bounds, so a right answer is never taken for a wrong one.
 */
public record Timebase(Sighting start, Sighting end, long length) {
    /** An instant that lies between two readings of the machine's clock. */
    public record Sighting(long before, long after) {
        public long width() {
            return after - before;
        }
    }

    long earliest(long nanos) {
        return (long) Math.floor(scale(nanos, start.after(), end.after()));
    }

    long latest(long nanos) {
        return (long) Math.ceil(scale(nanos, start.before(), end.before()));
    }

    private double scale(long nanos, long from, long to) {
        return (double) (nanos - from) / (to - from) * length;
    }
}
