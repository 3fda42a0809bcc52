package io.muster.node.combine;

import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sorts the workers of a node's relays into cohorts as they arrive. It decides only when totals are sent. Any thread may use it. */
public final class Cohorts {
    /** Barriers whose hashes collide share a cohort, which costs them a miss. */
    private static final int PLACES = 1024;

    private static final int FALL_PARTS = 64;

    /** Such a round leaves the cores half idle, and spends a tenth of its time on waking threads. */
    private static final long QUICK_ROUND_NANOS = 25_000_000;

    private final AtomicReferenceArray<@Nullable Cohort> gathering = new AtomicReferenceArray<>(PLACES);
    private final Set<Integer> watchedFleets = ConcurrentHashMap.newKeySet();
    private final Queue<Cohort> released = new ConcurrentLinkedQueue<>();
    private final LongSupplier nanoClock;
    private final Runnable onDue;

    /** About how long the slower piles take from being due to being settled. */
    private volatile long tripNanos = 1_000_000;

    private volatile long quickRoundsUntil;

    Cohorts(LongSupplier nanoClock, Runnable onDue) {
        quickRoundsUntil = nanoClock.getAsLong();
        this.nanoClock = nanoClock;
        this.onDue = onDue;
    }

    void observeTrip(long millis) {
        long before = tripNanos;
        long nanos = TimeUnit.MILLISECONDS.toNanos(millis + 1);
        tripNanos = Math.max(nanos, before - (before - nanos) / FALL_PARTS);
    }

    /** The caller must later {@link #countBack} the worker, once. Its last cohort tells how long a round takes. */
    public Cohort join(long namespace, int slot, @Nullable Cohort last) {
        int place = (slot + Long.hashCode(namespace)) & (PLACES - 1);
        Cohort cohort = gathering.get(place);
        if (cohort == null || cohort.isReleased()) {
            Cohort next = last == null ? new Cohort(place, nanoClock.getAsLong()) : new Cohort(place, last);
            Cohort rival = gathering.compareAndExchange(place, cohort, next);
            cohort = rival == cohort || rival == null ? next : rival;
        }
        cohort.join();
        return cohort;
    }

    public void onReleased(Cohort cohort) {
        if (!cohort.isReleased()) {
            long now = nanoClock.getAsLong();
            if (cohort.release(now) <= QUICK_ROUND_NANOS) {
                quickRoundsUntil = now + QUICK_ROUND_NANOS;
            }
            if (watchedFleets.contains(cohort.fleet())) {
                released.add(cohort);
                onDue.run();
            }
        }
    }

    /** Whether some workers go from one round to the next within milliseconds. */
    public boolean hasQuickRounds() {
        return nanoClock.getAsLong() - quickRoundsUntil < 0;
    }

    /** A watched release wakes the node thread, which a small round would feel. */
    void watch(int fleet, boolean isWatched) {
        if (isWatched) {
            watchedFleets.add(fleet);
        } else {
            watchedFleets.remove(fleet);
        }
    }

    /** Gives each cohort of a watched fleet soon after its release. */
    @Nullable
    Cohort pollReleased() {
        return released.poll();
    }

    public void onBulkComing(Cohort cohort) {
        cohort.onBulkComing(nanoClock.getAsLong());
    }

    /** As {@link Agenda#announce}. The caller must {@link Cohort#strike} the labels before it counts the worker back. */
    public long announce(Cohort cohort, int[] labels, long lastOrder) {
        long order = cohort.agenda.announce(labels, lastOrder);
        if (cohort.hasFinishedKeys()) {
            onDue.run();
        }
        return order;
    }

    /** So many of its members have come to their next wait, or never will. */
    public void countBack(Cohort cohort, int members) {
        if (cohort.countBack(members, nanoClock.getAsLong(), tripNanos) || cohort.hasFinishedKeys()) {
            onDue.run();
        }
    }
}
