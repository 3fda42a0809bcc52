package io.muster.objects.tasks;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.HoldUp;
import io.muster.objects.core.Latecomers;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A task that has been handed out and that no attempt has won. */
final class OpenTask {
    static final int BYTES = 240;

    private static final long FIRST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 1000;

    /** After so many failures, a task waits for a worker that is known to work. */
    private static final int FAILURES_OPEN_TO_ALL = 3;

    final int index;

    /** Oldest first, lapsed ones included. */
    final List<Lease> leases = new ArrayList<>(1);

    /** For monitoring, so it is in no snapshot. It may have ended, or have lost this task by a lapse. */
    @Nullable
    Lease firstLease;

    int attempts;
    long grantedAt;

    /** It gets no attempt before this: never while it is reserved, and not at once when it is freed. */
    long restsUntil = Long.MIN_VALUE;

    /** Whether it was behind the first task of a lease that lapsed. Its worker may have got to it without telling the set. */
    boolean mayHaveKilled;

    private int errors;
    private long failedAt;
    private String failedBy = "";
    private String error = "";

    OpenTask(int index) {
        this.index = index;
    }

    boolean isReserved() {
        return restsUntil == Schedule.NEVER;
    }

    int liveLeases() {
        int live = 0;
        for (int i = 0; i < leases.size(); i++) {
            live += leases.get(i).lapsed ? 0 : 1;
        }
        return live;
    }

    /** A lapse stops counting if its holder comes back. */
    int failures() {
        int failures = errors;
        for (int i = 0; i < leases.size(); i++) {
            failures += leases.get(i).hasFailed() ? 1 : 0;
        }
        return failures;
    }

    private boolean hasLapsed() {
        return leases.size() > liveLeases();
    }

    void fail(String holder, String message, long now) {
        errors++;
        failedAt = now;
        failedBy = holder;
        error = message;
    }

    /** The first holder is the one that the set waited for, even if another's attempt has won. */
    void noteFinishIn(Latecomers latecomers, long place, long count, long now) {
        Lease first = firstLease;
        firstLease = null;
        boolean wasGivenBack = first != null && errors == 0 && !first.lapsed && !leases.contains(first);
        if (first == null || wasGivenBack || attempts <= 1) {
            latecomers.note(leases.isEmpty() ? null : leases.get(0).holder, place, count, now);
        } else if (errors > 0) {
            latecomers.noteHeldUp(failedBy, first.worker, HoldUp.FAILED, place, count, now);
        } else {
            latecomers.noteHeldUp(first.holder, first.worker, first.holdUp(now), place, count, now);
        }
    }

    /** The earliest time of its next attempt. */
    long retryAt() {
        return errors == 0 ? restsUntil : Math.max(restsUntil, failedAt + pauseMillis());
    }

    /**
     * Whether a worker may have the next attempt. One that could be broken waits longer, so that it cannot use up the
     * task's attempts: briefly if the others are idle, and for several leases if they are busy.
     */
    boolean mayGoTo(Claim claim, boolean othersAreBusy, long now) {
        int failures = failures();
        boolean failedHere = errors > 0 && claim.holder().equals(failedBy);
        if (claim.proven() || (failures < FAILURES_OPEN_TO_ALL && !failedHere)) {
            return true;
        }
        long wait = othersAreBusy ? claim.leaseMillis() << Math.min(failures, 10) : errors == 0 ? 0 : 2 * pauseMillis();
        return now >= Math.max(grantedAt, errors == 0 ? grantedAt : failedAt) + wait;
    }

    private long pauseMillis() {
        return Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(errors - 1, 10));
    }

    String lastFailure() {
        String last = error;
        boolean hasFailed = failures() > 0;
        for (Lease lease : leases) {
            if ((hasFailed ? lease.hasFailed() : lease.lapsed) && (errors == 0 || lease.expiry > failedAt)) {
                last = "its worker " + lease.holder + " died or went silent";
            }
        }
        return last;
    }

    /** Why the set is aborted, when this task has used up its attempts. */
    String verdict() {
        int failures = failures();
        return "task " + index + " failed " + (failures == 1 ? "once: " : failures + " times, the last time: ")
                + lastFailure();
    }

    /** 0 for a task that has had an error, 1 for one whose worker is silent, 3 for a reserved one, and 2 for the rest. */
    int concern() {
        return isReserved() ? 3 : errors > 0 ? 0 : hasLapsed() ? 1 : 2;
    }

    Map<String, Object> describe(long now, LogRules rules) {
        boolean running = liveLeases() > 0;
        List<Lease> shown =
                leases.stream().filter(lease -> lease.lapsed != running).toList();
        Map<String, Object> described = new HashMap<>();
        described.put("task", index);
        described.put("state", running ? "running" : errors > 0 ? "failed" : leases.isEmpty() ? "free" : "lapsed");
        boolean namesFailer = shown.isEmpty() && errors > 0 && rules.reopensSets();
        described.put(
                "holders",
                namesFailer
                        ? List.of(failedBy)
                        : shown.stream().map(lease -> lease.holder).toList());
        described.put("attempts", attempts);
        described.put("failures", failures());
        described.put("millis", Math.max(0, now - (running ? shown.get(0).grantedAt : grantedAt)));
        if (errors > 0 || hasLapsed()) {
            described.put("error", lastFailure());
        }
        return described;
    }

    Map<String, Object> describeFailure(String traceback) {
        String holder = errors > 0
                ? failedBy
                : leases.stream()
                        .filter(lease -> lease.hasFailed() || lease.announced == Lease.ANY_TASK)
                        .findFirst()
                        .orElseThrow()
                        .holder;
        return Map.of(
                "task",
                index,
                "failures",
                failures(),
                "holder",
                holder,
                "error",
                lastFailure(),
                "traceback",
                traceback);
    }

    void forgiveErrors() {
        errors = 0;
    }

    void shiftTimes(long millis) {
        grantedAt += millis;
        failedAt += millis;
        restsUntil = isReserved() ? restsUntil : Long.MIN_VALUE;
    }

    long bytes() {
        return BYTES + 2L * (error.length() + failedBy.length());
    }

    void write(ByteWriter out) {
        out.varint(index).varint(attempts).signed(grantedAt).varint(errors).signed(failedAt);
        out.text(failedBy).text(error);
    }

    static OpenTask read(ByteReader in) {
        OpenTask task = new OpenTask(in.natural());
        task.attempts = in.natural();
        task.grantedAt = in.signed();
        task.errors = in.natural();
        task.failedAt = in.signed();
        task.failedBy = in.text();
        task.error = in.text();
        return task;
    }
}
