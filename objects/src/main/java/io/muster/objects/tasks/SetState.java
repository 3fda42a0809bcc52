package io.muster.objects.tasks;

import static io.muster.objects.tasks.Schedule.NEVER;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All that a set holds, and how it ends. */
final class SetState {
    /** A set that is unfinished or aborted always has a timer, by which operators find it. */
    private static final long IDLE_TIMER_MILLIS = 1L << 32;

    private static final String DELETED_MESSAGE =
            "the tasks were deleted, and cannot be begun again under this name in this namespace";

    private static final int UNSET = -1;
    private static final int OBSERVER = 7;
    private static final int PROGRESS = 8;
    private static final int CUT_OFF = 18;

    final Commits commits = new Commits();
    final Reservations reservations = new Reservations();
    final TiedBatches tied = new TiedBatches();
    final Waiters observers = new Waiters();
    Watchers watchers = new Watchers();

    /** Null until a worker has joined, and again once the set has ended. */
    @Nullable
    Schedule schedule;

    int count = UNSET;

    /** How many tasks have had their writes applied. */
    int done;

    boolean joined;
    long joinedAt;

    /** Tasks whose writes a worker of format 2 had begun to make. Nothing can finish them now. */
    final Set<Integer> cutOff = new TreeSet<>();

    @Nullable
    String abortMessage;

    boolean deleted;

    boolean isDone() {
        return done == count && abortMessage == null;
    }

    void join(int wanted, @Nullable Schedule live, long now) {
        joinedAt = joined ? joinedAt : now;
        joined = true;
        count = wanted;
        schedule = live;
    }

    static int readCount(Arguments arguments) {
        return (int) arguments.integer("COUNT", 0, Integer.MAX_VALUE);
    }

    void requireLive(int wanted) {
        if (abortMessage != null) {
            throw new Refusal(deleted ? Status.DELETED : Status.ABORTED, abortMessage);
        }
        if (count != UNSET && count != wanted) {
            throw new Refusal(Status.FAILED, "there are " + count + " tasks, not " + wanted);
        }
    }

    /** Returns how many workers and drivers were waiting. */
    long abort(String message, Context context) {
        if (abortMessage != null) {
            return 0;
        }
        long woken = watchers.idle() + observers.size();
        abortMessage = message;
        end(Status.ABORTED.result(message), context);
        return woken;
    }

    void delete(Context context) {
        deleted = true;
        abortMessage = DELETED_MESSAGE;
        end(Status.DELETED.result(DELETED_MESSAGE), context);
    }

    void end(byte[] result, Context context) {
        schedule = null;
        cutOff.clear();
        watchers = new Watchers();
        commits.forgetGivenUp();
        reservations.clear();
        tied.takeAll();
        observers.clear();
        context.wakeAll(result);
    }

    void setTimer(Context context) {
        long now = context.now();
        long due = schedule == null ? NEVER : Math.min(schedule.reviewAt(), watchers.callAt(schedule.workAt(now)));
        due = Math.min(due, tied.giveUpAt());
        due = Math.min(Math.min(due, commits.nextOverdueAt(now)), now + IDLE_TIMER_MILLIS);
        context.wakeAt((isDone() || deleted) && commits.isEmpty() ? -1 : due);
    }

    Map<String, Object> status(long now) {
        Map<String, Object> status = new HashMap<>();
        Schedule shown = schedule != null ? schedule : new Schedule(joined ? 0 : Math.max(0, count));
        shown.describe(status, now);
        status.put("count", Math.max(0, count));
        status.put("done", done);
        status.put("writing", commits.tasks());
        status.put("unclaimed", shown.unclaimed());
        status.put("idle", watchers.idle());
        status.put("millis", joined ? Math.max(0, now - joinedAt) : 0);
        if (abortMessage != null) {
            status.put("aborted", abortMessage);
        }
        return status;
    }

    void onTime(Context context) {
        long now = context.now();
        if (schedule != null) {
            if (tied.giveUpAt() <= now) {
                new NodeCalls(this).decideTied(schedule, null, context);
            }
            schedule.reviewIfDue(now);
            if (watchers.callAt(schedule.workAt(now)) <= now) {
                watchers.call(schedule.available(now), context);
            }
        }
        setTimer(context);
    }

    boolean withdraw(long waiter) {
        watchers.remove(waiter);
        observers.remove(waiter);
        tied.remove(waiter);
        return true;
    }

    void shiftTimes(long millis) {
        joinedAt += millis;
        commits.shiftTimes(millis);
        tied.shiftTimes(millis);
        watchers.shiftTimes();
        reservations.clear();
        if (schedule != null) {
            schedule.shiftTimes(millis);
        }
    }

    RecordRuns save() {
        ByteWriter progress = new ByteWriter().signed(count).varint(done).bool(joined);
        progress.signed(joinedAt).text(abortMessage == null ? "" : abortMessage);
        RecordRuns records =
                new RecordRuns().add(PROGRESS, progress.bool(deleted)).add(OBSERVER, observers.toArray());
        commits.save(
                records.add(CUT_OFF, cutOff.stream().mapToLong(task -> task).toArray()));
        watchers.save(records);
        reservations.save(records);
        tied.save(records);
        if (schedule != null) {
            schedule.save(records);
        }
        return records;
    }

    void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case PROGRESS -> restoreProgress(part);
                case OBSERVER -> observers.add(part.varint());
                case CUT_OFF -> cutOff.add(part.natural());
                case Commits.PENDING -> commits.restorePending(part);
                case Commits.GIVEN_UP -> commits.giveUp(part.varint());
                case Commits.KEPT -> commits.keepFor(part.varint(), part.natural());
                case Reservations.TAG -> reservations.restore(part);
                case TiedBatches.TAG -> tied.restore(part);
                case Watchers.PROGRESS -> watchers.restoreProgress(part);
                case Watchers.WATCHER -> watchers.add(part.varint(), part.natural());
                case Format2Set.PROGRESS -> Format2Set.restoreProgress(this, part);
                default -> restoreSchedule(tag, part);
            }
        });
    }

    private void restoreProgress(ByteReader in) {
        count = (int) in.signed();
        done = in.natural();
        joined = in.bool();
        joinedAt = in.signed();
        String aborted = in.text();
        abortMessage = aborted.isEmpty() ? null : aborted;
        deleted = in.bool();
    }

    private void restoreSchedule(int tag, ByteReader in) {
        if (Format2Set.hasTag(tag)) {
            Format2Set.restoreOther(this, tag, in);
        } else {
            schedule = schedule == null ? new Schedule(0) : schedule;
            schedule.restore(tag, in);
        }
    }

    long bytes() {
        long text = abortMessage == null ? 0 : 2L * abortMessage.length();
        return 80
                + text
                + commits.bytes()
                + reservations.bytes()
                + tied.bytes()
                + watchers.bytes()
                + observers.bytes()
                + (schedule == null ? 0 : schedule.bytes());
    }
}
