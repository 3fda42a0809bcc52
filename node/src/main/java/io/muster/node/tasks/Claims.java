package io.muster.node.tasks;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Claims tasks for a batcher's workers, many in one call, and keeps those that get none waiting behind one call. So the set
 * hears from nodes, and not from workers. The batcher's lock guards it.
 */
final class Claims {
    static final byte[] NO_TASKS = Values.result(new long[0]);

    private static final byte[] WAIT_LIMIT = Status.WAIT_LIMIT.result("the wait limit passed");
    private static final int MOST_BYTES_PER_CALL = 128 << 10;
    private static final int MOST_TASKS_PER_CALL = 16_384;
    private static final int MOST_CALLS_UNDER_WAY = 2;

    /** So that the set's count of idle workers stays fresh, and a batcher whose workers have gone stops watching. */
    private static final long WATCH_MILLIS = 1000;

    /** The most that a relay leaves between two looks at a wait limit. */
    private static final long LIMIT_CHECK_NANOS = 20_000_000;

    private final AttemptBatcher batcher;
    private final AttemptBatchers node;
    private final Deque<WorkerCall> queued = new ArrayDeque<>();
    private final SequencedSet<WorkerCall> idle = new LinkedHashSet<>();

    /** The workers that were given tasks here and have not come back, and whether others may be doing the same task. */
    private final Map<Long, Boolean> working = new HashMap<>();

    private int callsUnderWay;
    private boolean sendDue;
    private boolean watching;

    /** Whether every task has been handed out. */
    private boolean exhausted;

    private long earliestDeadline = WorkerCall.NO_DEADLINE;
    private boolean checkingLimits;

    Claims(AttemptBatcher batcher, AttemptBatchers node) {
        this.batcher = batcher;
        this.node = node;
    }

    boolean isExhausted() {
        return exhausted;
    }

    boolean expects(long worker) {
        return working.containsKey(worker);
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

    void expect(long worker, boolean hasRival) {
        working.put(worker, hasRival);
    }

    /** Returns whether the worker's task had been handed out before. */
    boolean hasReturned(long worker) {
        return Boolean.TRUE.equals(working.remove(worker));
    }

    /** A first claim brings the worker's terms, and an earlier copy may have been granted, so those always go to the set. */
    void add(BatcherPort port, WorkerCall caller) {
        if (exhausted && caller.task != WorkerCall.NO_TASK && !caller.isRetry) {
            park(port, caller);
        } else {
            queued.add(caller);
        }
        sendSoon(port);
    }

    /** All tasks are done, which the idle workers and these are told. */
    void end(BatcherPort port, List<WorkerCall> others) {
        idle.addAll(others);
        FinalRead.answerDone(port, batcher.set, idle);
        idle.clear();
        working.clear();
    }

    private void sendSoon(BatcherPort port) {
        if (!sendDue) {
            sendDue = true;
            port.atEndOfTurn(() -> locked(() -> send(port)));
        }
    }

    private void send(BatcherPort port) {
        sendDue = false;
        queued.removeIf(WorkerCall::diedAfterFinishing);
        while (!queued.isEmpty() && callsUnderWay < MOST_CALLS_UNDER_WAY) {
            List<WorkerCall> callers = asManyAsFit(queued);
            callers.forEach(_ -> queued.remove());
            callsUnderWay++;
            Runnable stuck = () -> locked(() -> List.of(callers, queued).forEach(WorkerCall::moveOn));
            ask(
                    port,
                    batcher,
                    callers,
                    stuck,
                    result -> locked(() -> {
                        callsUnderWay--;
                        onGrants(port, callers, result, exhausted);
                        batcher.sealThoseDue(port, false);
                    }));
        }
        if (!watching && !idle.isEmpty()) {
            watching = true;
            port.callOnce(
                    batcher.set.namespace(),
                    WATCH_MILLIS,
                    batcher.set.operation("watch", batcher.count, idle.size()),
                    () -> locked(() -> WorkerCall.moveOn(idle)),
                    result -> locked(() -> onNews(port, result)));
        }
    }

    /** The first of these that have claims, and that one call can carry. */
    static List<WorkerCall> asManyAsFit(Iterable<WorkerCall> waiting) {
        List<WorkerCall> callers = new ArrayList<>();
        int bytes = 0;
        int tasks = 0;
        for (WorkerCall caller : waiting) {
            if (bytes >= MOST_BYTES_PER_CALL || tasks >= MOST_TASKS_PER_CALL) {
                break;
            }
            if (caller.claim != null) {
                bytes += caller.claim.length;
                tasks += caller.tasksWanted;
                callers.add(caller);
            }
        }
        return callers;
    }

    static void ask(
            BatcherPort port, AttemptBatcher batcher, List<WorkerCall> callers, Runnable stuck, Consumer<byte[]> then) {
        boolean goOn = callers.stream().allMatch(caller -> caller.task != WorkerCall.NO_TASK);
        ask(port, batcher, callers, goOn, stuck, then);
    }

    /** A set that has ended hands nothing out, so even new workers may use the reserve to learn how it ended. */
    private static void ask(
            BatcherPort port,
            AttemptBatcher batcher,
            List<WorkerCall> callers,
            boolean usesReserve,
            Runnable stuck,
            Consumer<byte[]> then) {
        ByteWriter grant = batcher.countAndJob.writeTo(batcher.set.operation(usesReserve ? "grant-next" : "grant"));
        callers.forEach(caller -> grant.raw(Objects.requireNonNull(caller.claim)));
        batcher.set.ask(port, grant, stuck, result -> {
            if (result[0] == Status.FULL.code()) {
                batcher.checkProgress(port, stuck, phase -> {
                    if (phase == AttemptBatcher.Phase.ENDED && !usesReserve) {
                        ask(port, batcher, callers, true, stuck, then);
                    } else {
                        batcher.shortage.noteRefusal(result);
                        boolean mayPass = phase == AttemptBatcher.Phase.UNDER_WAY && batcher.shortage.mayPass();
                        then.accept(mayPass ? WorkerCall.NO_ROOM_YET : result);
                    }
                });
            } else {
                then.accept(result);
            }
        });
    }

    /** @param haveRivals whether the tasks had probably been handed out before */
    void onGrants(BatcherPort port, List<WorkerCall> callers, byte[] result, boolean haveRivals) {
        if (!SetAddress.isOk(result)) {
            fail(callers, result);
        } else if (SetAddress.valueOf(result) instanceof long[] grants) {
            handOut(port, callers, grants, haveRivals);
        } else {
            end(port, callers);
        }
        sendSoon(port);
    }

    /** A finish has happened, so its worker hears of the refusal only when it claims again. */
    private static void fail(Collection<WorkerCall> callers, byte[] result) {
        WorkerCall.fail(
                callers.stream()
                        .filter(caller -> caller.task == WorkerCall.NO_TASK)
                        .toList(),
                result);
        WorkerCall.answer(
                callers.stream()
                        .filter(caller -> caller.task != WorkerCall.NO_TASK)
                        .toList(),
                NO_TASKS);
    }

    private void handOut(BatcherPort port, List<WorkerCall> callers, long[] grants, boolean haveRivals) {
        List<WorkerCall> served = new ArrayList<>();
        IdentityHashMap<WorkerCall, byte[]> results = new IdentityHashMap<>(callers.size());
        int at = 1;
        for (WorkerCall caller : callers) {
            int tasks = (int) grants[at++];
            if (tasks == 0) {
                park(port, caller);
            } else {
                long[] grant = Arrays.copyOfRange(grants, at, at + tasks);
                working.put(caller.worker, haveRivals);
                served.add(caller);
                results.put(caller, Values.result(asToldTo(caller, grant)));
            }
            at += tasks;
        }
        noteUnclaimed(grants[0]);
        WorkerCall.answer(served, caller -> Objects.requireNonNull(results.get(caller)));
    }

    /** Tasks that must be announced finish one by one, or the set could not tell which of them kills its workers. */
    private static long[] asToldTo(WorkerCall caller, long[] grant) {
        if (!caller.isSinceRaise || grant.length == 1 || Arrays.stream(grant).anyMatch(TaskCalls::isToAnnounce)) {
            return grant;
        }
        long[] marked = Arrays.copyOf(grant, grant.length + 1);
        marked[grant.length] = TaskCalls.MAY_FINISH_TOGETHER;
        return marked;
    }

    private void onNews(BatcherPort port, byte[] result) {
        watching = false;
        idle.removeIf(caller -> caller.gone.getAsBoolean());
        if (SetAddress.isOk(result) && SetAddress.valueOf(result) instanceof Long wanted) {
            List<WorkerCall> woken = new ArrayList<>();
            while (!idle.isEmpty() && (woken.size() < wanted || idle.getFirst().isOfTeam)) {
                woken.add(idle.removeFirst());
            }
            WorkerCall.answer(woken, NO_TASKS);
        } else if (SetAddress.isOk(result)) {
            end(port, List.of());
        } else if (result[0] != Status.WAIT_LIMIT.code()) {
            // Staged writes may be holding the room. If it stays short, the workers hear that from their next claims.
            fail(idle, result[0] == Status.FULL.code() ? WorkerCall.NO_ROOM_YET : result);
            idle.clear();
        }
        sendSoon(port);
    }

    private void park(BatcherPort port, WorkerCall caller) {
        idle.add(caller);
        earliestDeadline = Math.min(earliestDeadline, caller.deadline);
        if (caller.deadline != WorkerCall.NO_DEADLINE && !checkingLimits) {
            checkingLimits = true;
            port.poll(this::checkLimits);
        }
    }

    /** A finish has happened, so it is not told that it did not. */
    private long checkLimits() {
        synchronized (batcher) {
            long now = node.nanos();
            if (now >= earliestDeadline) {
                List<WorkerCall> over =
                        idle.stream().filter(caller -> caller.deadline <= now).toList();
                over.forEach(idle::remove);
                WorkerCall.answer(over, caller -> caller.task == WorkerCall.NO_TASK ? WAIT_LIMIT : NO_TASKS);
                earliestDeadline =
                        idle.stream().mapToLong(caller -> caller.deadline).min().orElse(WorkerCall.NO_DEADLINE);
            }
            earliestDeadline = idle.isEmpty() ? WorkerCall.NO_DEADLINE : earliestDeadline;
            checkingLimits = earliestDeadline != WorkerCall.NO_DEADLINE;
            return !checkingLimits
                    ? -1
                    : earliestDeadline - now > LIMIT_CHECK_NANOS ? Long.MAX_VALUE : earliestDeadline - now;
        }
    }

    private void locked(Runnable action) {
        synchronized (batcher) {
            action.run();
        }
    }
}
