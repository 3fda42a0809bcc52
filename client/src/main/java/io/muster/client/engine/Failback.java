package io.muster.client.engine;

import static io.muster.client.engine.Time.NEVER;
import static io.muster.client.engine.Time.SECONDS;

import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Brings a client back to the node that it was forced to leave, so that restarts do not leave the nodes unevenly loaded.
 * One that is restarting is tried often, to have its clients back before the next node stops. Later each try waits twice
 * as long as the last, and the tries end, since that node may be gone or cut off for good.
 */
final class Failback {
    private static final long FIRST_WAIT = 5 * SECONDS;
    private static final long EAGER_WAIT = 2 * SECONDS;
    private static final int EAGER_TRIES = 12;
    private static final long SETTLED_AFTER = 60 * SECONDS;
    private static final int MAX_TRIES = 6;

    private final RandomGenerator random;
    private @Nullable String favourite;
    private long arrivedAt;
    private long tryAt = NEVER;
    private int tries;
    private int eagerTriesLeft;
    private boolean cameBack;

    Failback(RandomGenerator random) {
        this.random = random;
    }

    void moved(String address, boolean forced, boolean bySilence, long now) {
        boolean away = isPlanned();
        if (favourite == null || address.equals(favourite) || (!forced && !away)) {
            favourite = address;
            arrivedAt = now;
            cameBack = away;
            tryAt = NEVER;
        } else if (!away) {
            boolean troubled = cameBack && now - arrivedAt < SETTLED_AFTER;
            tries = troubled ? tries : 0;
            eagerTriesLeft = troubled || bySilence ? 0 : EAGER_TRIES;
            plan(now);
        }
    }

    boolean isPlanned() {
        return tryAt != NEVER;
    }

    /** The node gets one try. */
    void invited(String address, long now) {
        favourite = address;
        tryAt = now;
        tries = MAX_TRIES;
        eagerTriesLeft = 0;
    }

    boolean isDue(long now) {
        return now >= tryAt;
    }

    /** Returns the node to try. */
    String beginTry(long now) {
        String address = Objects.requireNonNull(favourite);
        if (eagerTriesLeft > 0) {
            eagerTriesLeft--;
        } else {
            tries++;
        }
        plan(now);
        return address;
    }

    private void plan(long now) {
        if (tries < MAX_TRIES) {
            long wait = eagerTriesLeft > 0 ? EAGER_WAIT : FIRST_WAIT << tries;
            tryAt = now + wait + random.nextLong(wait);
        } else {
            favourite = null;
            tryAt = NEVER;
            tries = 0;
        }
    }
}
