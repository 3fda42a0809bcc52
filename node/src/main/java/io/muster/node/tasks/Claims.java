package io.muster.node.tasks;

import static io.muster.protocol.CallHeader.NO_WAIT_LIMIT;

import io.muster.objects.Results;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * Claims tasks for a desk's workers, many in one call, and keeps those that get none waiting behind one call. So the set
 * hears from nodes, and not from workers. The desk's lock guards it.
 */
final class Claims {
    static final byte[] NO_TASKS = Values.result(new long[0]);

    private static final byte[] WAIT_LIMIT = Status.WAIT_LIMIT.result("the wait limit passed");
    private static final int MOST_BYTES_PER_CALL = 128 << 10;
    private static final int MOST_TASKS_PER_CALL = 16_384;
    private static final int MOST_CALLS_UNDER_WAY = 2;

    /** So that the set's count of idle workers stays fresh, and a desk whose workers have gone stops watching. */
    private static final long WATCH_MILLIS = 1000;

    /** The most that a relay leaves between two looks at a wait limit. */
    private static final long LIMIT_CHECK_NANOS = 20_000_000;

    private final Desk desk;
    private final TaskDesks node;
    private final Deque<Caller> queued = new ArrayDeque<>();
    private final SequencedSet<Caller> idle = new LinkedHashSet<>();

    /** The workers that were given tasks here and have not come back, and whether others may be doing the same task. */
    private final Map<Long, Boolean> working = new HashMap<>();

    private int callsUnderWay;
    private boolean sendDue;
    private boolean watching;

    /** Whether every task has been handed out. */
    private boolean exhausted;

    private long earliestDeadline = Caller.NO_DEADLINE;
    private boolean checkingLimits;

    Claims(Desk desk, TaskDesks node) {
        this.desk = desk;
        this.node = node;
    }

    boolean isExhausted() {
        return exhausted;
    }

    boolean expectsAttempts() {
        return !working.isEmpty() || !queued.isEmpty() || callsUnderWay > 0;
    }

    boolean isEmpty() {
        return queued.isEmpty() && idle.isEmpty() && callsUnderWay == 0;
    }

    void noteUnclaimed(long unclaimed) {
        exhausted |= unclaimed == 0;
    }

    void expect(long worker) {
        working.put(worker, false);
    }

    /** Returns whether the worker's task had been handed out before. */
    boolean hasReturned(long worker) {
        return Boolean.TRUE.equals(working.remove(worker));
    }

    /** A first claim brings the worker's terms, and an earlier copy may have been granted, so those always go to the set. */
    void add(Port port, Caller caller) {
        if (exhausted && caller.task != Caller.NO_TASK && !caller.isRetry) {
            park(port, caller);
        } else {
            queued.add(caller);
        }
        sendSoon(port);
    }

    /** The set has ended. */
    void end(byte[] result) {
        Caller.answer(idle, result);
        idle.clear();
        working.clear();
    }

    private void sendSoon(Port port) {
        if (!sendDue) {
            sendDue = true;
            port.atEndOfTurn(() -> locked(() -> send(port)));
        }
    }

    private void send(Port port) {
        sendDue = false;
        while (!queued.isEmpty() && callsUnderWay < MOST_CALLS_UNDER_WAY) {
            ByteWriter grant = desk.set.operation("grant", desk.count);
            List<Caller> callers = new ArrayList<>();
            for (int tasks = 0;
                    !queued.isEmpty() && grant.size() < MOST_BYTES_PER_CALL && tasks < MOST_TASKS_PER_CALL; ) {
                Caller caller = queued.remove();
                grant.raw(Objects.requireNonNull(caller.claim));
                tasks += caller.tasksWanted;
                callers.add(caller);
            }
            callsUnderWay++;
            Runnable stuck = () -> locked(() -> List.of(callers, queued).forEach(Caller::moveOn));
            port.callOnce(
                    desk.set.namespace(),
                    NO_WAIT_LIMIT,
                    grant,
                    stuck,
                    result -> locked(() -> onGrants(port, callers, result)));
        }
        if (!watching && !idle.isEmpty()) {
            watching = true;
            port.callOnce(
                    desk.set.namespace(),
                    WATCH_MILLIS,
                    desk.set.operation("watch", desk.count, idle.size()),
                    () -> locked(() -> Caller.moveOn(idle)),
                    result -> locked(() -> onNews(port, result)));
        }
    }

    private void onGrants(Port port, List<Caller> callers, byte[] result) {
        callsUnderWay--;
        if (!SetAddress.isOk(result)) {
            Caller.fail(callers, result);
        } else if (SetAddress.valueOf(result) instanceof long[] grants) {
            handOut(port, callers, grants);
        } else {
            Caller.answer(callers, Results.NULL);
            end(Results.NULL);
        }
        sendSoon(port);
        desk.sealThoseDue(port, false);
    }

    private void handOut(Port port, List<Caller> callers, long[] grants) {
        List<Caller> served = new ArrayList<>();
        Map<Caller, byte[]> results = new IdentityHashMap<>(callers.size());
        int at = 1;
        for (Caller caller : callers) {
            int tasks = (int) grants[at++];
            if (tasks == 0) {
                park(port, caller);
            } else {
                served.add(caller);
                results.put(caller, Values.result(Arrays.copyOfRange(grants, at, at + tasks)));
                working.put(caller.worker, exhausted);
            }
            at += tasks;
        }
        noteUnclaimed(grants[0]);
        Caller.answer(served, caller -> Objects.requireNonNull(results.get(caller)));
    }

    private void onNews(Port port, byte[] result) {
        watching = false;
        idle.removeIf(caller -> caller.gone.getAsBoolean());
        if (SetAddress.isOk(result) && SetAddress.valueOf(result) instanceof Long wanted) {
            List<Caller> woken = new ArrayList<>();
            while (woken.size() < wanted && !idle.isEmpty()) {
                woken.add(idle.removeFirst());
            }
            Caller.answer(woken, NO_TASKS);
        } else if (SetAddress.isOk(result)) {
            end(Results.NULL);
        } else if (result[0] != Status.WAIT_LIMIT.code()) {
            Caller.fail(idle, result);
            idle.clear();
        }
        sendSoon(port);
    }

    private void park(Port port, Caller caller) {
        idle.add(caller);
        earliestDeadline = Math.min(earliestDeadline, caller.deadline);
        if (caller.deadline != Caller.NO_DEADLINE && !checkingLimits) {
            checkingLimits = true;
            port.poll(this::checkLimits);
        }
    }

    /** A finish has happened, so it is not told that it did not. */
    private long checkLimits() {
        synchronized (desk) {
            long now = node.nanos();
            if (now >= earliestDeadline) {
                List<Caller> over =
                        idle.stream().filter(caller -> caller.deadline <= now).toList();
                over.forEach(idle::remove);
                Caller.answer(over, caller -> caller.task == Caller.NO_TASK ? WAIT_LIMIT : NO_TASKS);
                earliestDeadline =
                        idle.stream().mapToLong(caller -> caller.deadline).min().orElse(Caller.NO_DEADLINE);
            }
            earliestDeadline = idle.isEmpty() ? Caller.NO_DEADLINE : earliestDeadline;
            checkingLimits = earliestDeadline != Caller.NO_DEADLINE;
            return !checkingLimits
                    ? -1
                    : earliestDeadline - now > LIMIT_CHECK_NANOS ? Long.MAX_VALUE : earliestDeadline - now;
        }
    }

    private void locked(Runnable action) {
        synchronized (desk) {
            action.run();
        }
    }
}
