package io.muster.objects.tasks;

import static io.muster.objects.tasks.Schedule.NEVER;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;

/** When the open wave closes. Each wave logs the sums again, so it stays open for as long as that keeps nobody from work. */
final class WaveClosing {
    /** A group's timers are no finer than this, so a shorter wait is skipped. */
    private static final long LEAST_WAIT_MILLIS = 10;

    /** How long idle workers have to take a late or lapsed task, before the wave gives up its own. */
    private static final long OFFER_MILLIS = 100;

    /** After so many waves have waited in vain, the set's tasks are taken to be waiting for each other's writes. */
    private static final int MOST_MISSES = 3;

    /** About what it takes to gather, log and apply sums. */
    private static final long BYTES_PER_MILLI = 64 << 10;

    private static final int MOST_TASKS = 1 << 16;

    private long deadline = NEVER;
    private long waitingSince = NEVER;
    private long wantingSince = NEVER;
    private long heldUpSince = NEVER;
    private long offeredSince = NEVER;

    /** The leases of workers that wait for the wave, and so are running nothing. */
    private int idleLeases;

    private int wanting;
    private long largestBytes;

    private long lastStartAt;
    private int misses;

    /** An attempt has begun. */
    void onStart(long now) {
        lastStartAt = now;
    }

    void onReserved(Haste haste, int tasks, int leasesLeft, long now) {
        waitingSince = haste == Haste.OVERLAPS ? waitingSince : Math.min(waitingSince, now);
        lastStartAt = leasesLeft > 0 ? now : lastStartAt;
        if (haste == Haste.WANTS_MORE) {
            wantingSince = Math.min(wantingSince, now);
            wanting += tasks;
        } else if (haste == Haste.MUST_GO_ON) {
            heldUpSince = Math.min(heldUpSince, now);
            idleLeases += leasesLeft;
        }
    }

    void closeBy(long time) {
        deadline = Math.min(deadline, time);
    }

    void noteOffers(Schedule schedule, long now) {
        offeredSince = schedule.hasOffers() && waitingSince != NEVER ? Math.min(offeredSince, now) : NEVER;
    }

    long closeAt(Schedule schedule, long now) {
        boolean hasUnclaimed = schedule.unclaimed() > 0;
        boolean workersAreClaiming = hasUnclaimed && waitingSince == NEVER;
        boolean nobodyElseWillWait = hasUnclaimed && wanting >= schedule.unclaimed();
        if ((schedule.liveLeases() <= idleLeases && !workersAreClaiming)
                || nobodyElseWillWait
                || misses >= MOST_MISSES
                || schedule.reserved() >= MOST_TASKS) {
            return now;
        }
        long at = Math.min(deadline, schedule.lateAt(lastStartAt));
        at = Math.min(at, after(offeredSince, OFFER_MILLIS));
        at = Math.min(at, after(heldUpSince, patienceMillis(schedule)));
        if (hasUnclaimed) {
            at = Math.min(at, after(wantingSince, patienceMillis(schedule)));
            at = Math.min(at, after(waitingSince, schedule.graceMillis()));
        }
        return at;
    }

    /** A sixteenth of a task, or up to half of one if a further wave would cost more than that. */
    private long patienceMillis(Schedule schedule) {
        long mean = schedule.meanMillis();
        long millis = Math.max(mean / 16, Math.min(largestBytes / BYTES_PER_MILLI, mean / 2));
        return millis < LEAST_WAIT_MILLIS ? 0 : millis;
    }

    void onClosed(Schedule schedule, long now) {
        boolean missed =
                waitingSince != NEVER && schedule.liveLeases() > idleLeases && now >= schedule.lateAt(lastStartAt);
        misses += missed && schedule.unclaimed() == 0 ? 1 : 0;
        deadline = waitingSince = wantingSince = heldUpSince = offeredSince = NEVER;
        largestBytes = idleLeases = wanting = 0;
    }

    void noteBatch(long bytes) {
        largestBytes = Math.max(largestBytes, bytes);
    }

    private static long after(long time, long millis) {
        return time == NEVER ? NEVER : time + millis;
    }

    void shiftTimes(long millis) {
        deadline = after(deadline, millis);
        waitingSince = after(waitingSince, millis);
        wantingSince = after(wantingSince, millis);
        heldUpSince = after(heldUpSince, millis);
        offeredSince = after(offeredSince, millis);
        lastStartAt += millis;
    }

    void write(ByteWriter out) {
        out.i64(deadline).i64(waitingSince).i64(wantingSince).i64(heldUpSince).i64(offeredSince);
        out.varint(idleLeases)
                .signed(lastStartAt)
                .varint(wanting)
                .varint(largestBytes)
                .varint(misses);
    }

    void restore(ByteReader in) {
        deadline = in.i64();
        waitingSince = in.i64();
        wantingSince = in.i64();
        heldUpSince = in.i64();
        offeredSince = in.i64();
        idleLeases = in.natural();
        lastStartAt = in.signed();
        wanting = in.natural();
        largestBytes = in.varint();
        misses = in.natural();
    }
}
