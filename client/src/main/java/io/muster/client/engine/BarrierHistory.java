package io.muster.client.engine;

import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Which of a client's threads have been at a barrier, and when one of its parties last passed. Time counts events. */
final class BarrierHistory {
    private static final long NO_ROUND = -1;

    /** The arrivals that have not ended, and those among them that do not wait. */
    int outstanding;

    int arrivesUnderWay;

    private final Map<Thread, Arrival.Party> parties = new WeakHashMap<>(1);
    private long time;
    private long passedAt;
    private @Nullable Result lastRelease;

    /** The last round in which an {@code arrive} may count, until that is known to have opened. */
    private long arriveRound = NO_ROUND;

    private long arrivedAt;

    long tick() {
        return ++time;
    }

    /** For a request that this thread is making. */
    Arrival.Party partyOf(Request<?> request) {
        Arrival.Party party =
                parties.computeIfAbsent(request.thread, key -> new Arrival.Party(CallingThread.isInPool()));
        party.isShared |= CallingThread.isInCallback();
        return party;
    }

    /** A party that does not wait can pass its round at any time without the client's knowing. */
    void arrivedWithoutWaiting(long round) {
        arriveRound = Math.max(arriveRound, round);
        arrivedAt = tick();
    }

    boolean hasOpenArrive() {
        return arrivesUnderWay > 0 || arriveRound != NO_ROUND;
    }

    /** An arrival that began after a round's first release is in a later round, so the other releases do not pass it. */
    void released(Result release, long began) {
        if (lastRelease == null
                || began > passedAt
                || !Objects.equals(release.value(), lastRelease.value())
                || !Objects.equals(release.note(), lastRelease.note())) {
            lastRelease = release;
            passedAt = tick();
        }
        if (began > arrivedAt) {
            opened(Long.MAX_VALUE);
        }
    }

    void opened(long round) {
        if (arriveRound != NO_ROUND && round >= arriveRound) {
            arriveRound = NO_ROUND;
            passedAt = tick();
        }
    }

    boolean mayBePassedSince(long since) {
        return passedAt > since || hasOpenArrive();
    }
}
