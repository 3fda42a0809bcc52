package io.muster.client.engine;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an anonymous arrival at a barrier repeats one that was given up, or is another party's. Within a round
 * one arrival is as good as another. But a party that has passed must not get the release that is kept for one that has not,
 * and only their threads tell them apart.
 */
final class Parties {
    private final Map<String, Barrier> barriers = new HashMap<>();

    /** The barrier at which each thread last had company, which outlasts a round. */
    private final Map<Thread, String> lastShared = new WeakHashMap<>(1);

    /** It is kept while this client has arrivals there. */
    private static final class Barrier {
        final String name;
        final Set<Thread> parties = Collections.newSetFromMap(new WeakHashMap<>(1));
        int arrivals;

        /** The round from which a caller was last released. */
        @Nullable
        Object lastRound;

        /** The thread that has arrived alone. */
        @Nullable
        Thread lone;

        Barrier(String name) {
            this.name = name;
        }
    }

    static final class Arrival {
        private final Barrier barrier;

        /** Its own round is a later one. */
        private final @Nullable Object roundBefore;

        private Thread thread;

        /** Whether its thread was blocked in it until its deadline. Any other may be repeated from anywhere. */
        boolean staysWithThread;

        private Arrival(Barrier barrier, Thread thread) {
            this.barrier = barrier;
            this.thread = thread;
            roundBefore = barrier.lastRound;
        }
    }

    /** Takes note that this thread has made the arrival, or taken it over. */
    void arrived(Call call) {
        Thread thread = Thread.currentThread();
        Arrival arrival = call.arrival;
        if (arrival == null) {
            arrival = call.arrival =
                    new Arrival(barriers.computeIfAbsent(call.payload.current().object, Barrier::new), thread);
            arrival.barrier.arrivals++;
        }
        arrival.thread = thread;
        arrival.staysWithThread = false;
        Barrier barrier = arrival.barrier;
        if (barrier.arrivals == 1) {
            barrier.lone = thread;
            return;
        }
        if (barrier.lone != null) {
            addParty(barrier, barrier.lone);
            barrier.lone = null;
        }
        addParty(barrier, thread);
    }

    /** The call is no longer an arrival, if it was one. The round is null unless its caller has been released. */
    void left(Call call, @Nullable Object round) {
        Arrival arrival = call.arrival;
        if (arrival != null) {
            call.arrival = null;
            arrival.barrier.lastRound = round == null ? arrival.barrier.lastRound : round;
            if (--arrival.barrier.arrivals == 0) {
                barriers.remove(arrival.barrier.name);
            }
        }
    }

    /** The one that this thread repeats, or null if it is a further party. Throws if that cannot be told. */
    @Nullable
    Call repeatedAmong(List<Call> givenUp) {
        Thread thread = Thread.currentThread();
        Call anyones = null;
        for (Call call : givenUp) {
            Arrival arrival = Objects.requireNonNull(call.arrival);
            if (arrival.staysWithThread && arrival.thread.equals(thread)) {
                return call;
            }
            boolean isAnothers = arrival.staysWithThread
                    && isParty(arrival.barrier, arrival.thread)
                    && isParty(arrival.barrier, thread);
            anyones = anyones == null && !isAnothers ? call : anyones;
        }
        Arrival arrival = anyones == null ? null : anyones.arrival;
        if (arrival != null && !Objects.equals(arrival.barrier.lastRound, arrival.roundBefore)) {
            throw new IllegalStateException(
                    "several parties of barrier '" + arrival.barrier.name + "' share this client, "
                            + "and it cannot tell whether this wait repeats one that was given up: name the parties, or give "
                            + "each its own client");
        }
        return anyones;
    }

    private void addParty(Barrier barrier, Thread thread) {
        if (barrier.parties.add(thread)) {
            lastShared.put(thread, barrier.name);
        }
    }

    private boolean isParty(Barrier barrier, Thread thread) {
        return barrier.parties.contains(thread) || barrier.name.equals(lastShared.get(thread));
    }
}
