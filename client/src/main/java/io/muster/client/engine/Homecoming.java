package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;

import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Brings a client back to the node that it was forced to leave, so that restarts do not leave the nodes unevenly loaded.
 * Each try waits twice as long as the last, and the tries end, since that node may be gone or cut off for good.
 */
final class Homecoming {
    private static final long FIRST_WAIT = 5 * SECONDS;
    private static final long SETTLED_AFTER = 60 * SECONDS;
    private static final int MAX_TRIES = 6;

    private final RandomGenerator random;
    private @Nullable String favourite;
    private long arrivedAt;
    private long tryAt = NEVER;
    private int tries;

    Homecoming(RandomGenerator random) {
        this.random = random;
    }

    void moved(String address, boolean forced, long now) {
        boolean away = tryAt != NEVER;
        if (favourite == null || address.equals(favourite) || (!forced && !away)) {
            favourite = address;
            arrivedAt = now;
            tryAt = NEVER;
        } else if (!away) {
            tries = now - arrivedAt >= SETTLED_AFTER ? 0 : tries;
            plan(now);
        }
    }

    boolean isDue(long now) {
        return now >= tryAt;
    }

    /** Returns the node to try. */
    String beginTry(long now) {
        String address = Objects.requireNonNull(favourite);
        tries++;
        plan(now);
        return address;
    }

    private void plan(long now) {
        if (tries < MAX_TRIES) {
            long wait = FIRST_WAIT << tries;
            tryAt = now + wait + random.nextLong(wait);
        } else {
            favourite = null;
            tryAt = NEVER;
            tries = 0;
        }
    }
}
