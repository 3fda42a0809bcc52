package io.muster.client.engine.calls;

import static io.muster.client.engine.calls.Time.MILLIS;
import static io.muster.client.engine.calls.Time.SECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Which nodes lately failed or answered a client, so that others need not find out for themselves. Thread-safe. */
public final class Suspects {
    private final Map<String, Reputation> byAddress = new ConcurrentHashMap<>();

    /** What is known of one node. */
    public static final class Reputation {
        private static final long AVOIDED_FOR = 5 * SECONDS;
        private static final long LIVELY_FOR = 300 * MILLIS;
        private static final long HEARD_PRECISION = 20 * MILLIS;

        private volatile long avoidedUntil = Long.MIN_VALUE;
        private volatile long livelyUntil = Long.MIN_VALUE;

        public void suspect(long now) {
            avoidedUntil = now + AVOIDED_FOR;
        }

        public void acquit() {
            avoidedUntil = Long.MIN_VALUE;
        }

        public void heard(long now) {
            if (now + LIVELY_FOR - HEARD_PRECISION > livelyUntil) { // Keeps the I/O threads off one cache line.
                livelyUntil = now + LIVELY_FOR;
            }
        }

        public long livelyUntil() {
            return livelyUntil;
        }

        public long avoidedUntil() {
            return avoidedUntil;
        }

        /** When it last spoke to some client, or a little earlier. Nothing counts while it is under suspicion. */
        public long trustedAt(long now) {
            return now < avoidedUntil || !isLively(now) ? Long.MIN_VALUE : livelyUntil - LIVELY_FOR;
        }

        /** Whether it has failed some client, and has lately spoken to none. */
        public boolean isGivenUp(long now) {
            return now < avoidedUntil && !isLively(now);
        }

        /** Whether it spoke to some client just now: if so, it is slow rather than gone. */
        public boolean isLively(long now) {
            return now < livelyUntil;
        }
    }

    public Reputation of(String address) {
        return byAddress.computeIfAbsent(address, unknown -> new Reputation());
    }
}
