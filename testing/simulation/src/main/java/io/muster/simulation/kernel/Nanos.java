package io.muster.simulation.kernel;

/** Simulated instants and durations are nanoseconds in a long. */
public final class Nanos {
    public static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000 * MICROSECOND;
    public static final long SECOND = 1_000 * MILLISECOND;
    public static final long MINUTE = 60 * SECOND;

    private Nanos() {}
}
