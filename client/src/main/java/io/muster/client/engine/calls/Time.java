package io.muster.client.engine.calls;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The engine keeps all times as nanoseconds of its environment's clock. */
public final class Time {
    public static final long MILLIS = 1_000_000;
    public static final long SECONDS = 1000 * MILLIS;
    public static final long NEVER = Long.MAX_VALUE;

    private static final Duration LONGEST = Duration.ofDays(50 * 365);

    private Time() {}

    /** Capped, so that sums of a few cannot overflow. */
    public static long nanos(Duration duration) {
        return (duration.compareTo(LONGEST) > 0 ? LONGEST : duration).toNanos();
    }

    /** Nothing for the first try, and then a jittered pause that doubles from 10 ms up to half a second. */
    public static long backoff(int tries, RandomGenerator random) {
        if (tries <= 1) {
            return 0;
        }
        long ceiling = Math.min((10 * MILLIS) << Math.min(tries - 2, 6), 500 * MILLIS);
        return random.nextLong(ceiling / 2, ceiling);
    }
}
