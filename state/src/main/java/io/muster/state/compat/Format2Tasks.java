package io.muster.state.compat;

import static io.muster.objects.core.ObjectType.Effect.GROWS;
import static io.muster.objects.core.ObjectType.Effect.READS;
import static io.muster.objects.core.ObjectType.Effect.UPDATES;
import static io.muster.state.compat.Format2Leases.NEVER;
import static io.muster.state.compat.Format2Leases.NO_PLAN;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Key;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.PackedLongs;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The set of tasks of version 2, which runs that version's log entries. Later entries name waiters by numbers that its
 * parks and timers took, so nothing here may change.
 *
 * <p>Its numbered tasks are handed out under leases. An attempt commits before it writes anything, and only one attempt
 * at a time can be committed, so leases decide who works but never what counts.
 *
 * <p>A claim that waits is only told to claim again. It holds nothing, so it costs nothing if its worker has died.
 */
public final class Format2Tasks implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            TaskCalls.TYPE,
            Format2Tasks::new,
            Map.of(
                    "join", GROWS,
                    "claim", GROWS,
                    "commit", GROWS,
                    "finish", UPDATES,
                    "renew", UPDATES,
                    "release", UPDATES,
                    "await", UPDATES,
                    "status", READS,
                    "abort", UPDATES));

    private static final int MAX_OPEN = 1_000_000;
    private static final int MAX_BATCH = 1000;
    private static final int MAX_LISTED = 1000;
    private static final long MAX_LEASE_MILLIS = 1L << 40;

    /** So many objects lie in nearly every group of any cluster. */
    private static final int MAX_WRITTEN_KEPT = 1000;

    /** Below this, a task's lateness says more about the network than about its worker. */
    private static final long LEAST_DUPLICATE_AGE_MILLIS = 100;

    private static final int RECENT_TASKS = 32;

    /** Until a task has finished, one is late after so many leases, or a stuck worker could hold a set for ever. */
    private static final int UNTIMED_LEASES = 3;

    /** How long woken workers have to claim, before twice as many more are woken. */
    private static final long CALL_INTERVAL_MILLIS = 50;

    /** An unfinished set always has a timer, by which operators find it. */
    private static final long IDLE_TIMER_MILLIS = 1L << 32;

    private static final String DELETED_MESSAGE =
            "the tasks were deleted, and cannot be begun again under this name in this namespace";

    private static final int UNSET = -1;
    private static final int PROGRESS = 1;
    private static final int TASK = 2;
    private static final int LEASE = 3;
    private static final int WRITTEN = 4;
    private static final int CLAIMER = 5;
    private static final int FINISHER = 6;
    private static final int OBSERVER = 7;

    /** Parked claims, and parked calls that have finished a task and then found no other. */
    private final Waiters claimers = new Waiters();

    private final Waiters finishers = new Waiters();
    private final Waiters observers = new Waiters();

    /** Objects that tasks have written to, whose groups hold records until they are told that the set is done. */
    private final Set<String> written = new LinkedHashSet<>();

    private Format2Leases open = new Format2Leases();
    private long writtenBytes;

    /** Tells this set from an earlier one of the same name. It is 0 until a worker has joined. */
    private long id;

    private int count = UNSET;
    private int next;
    private boolean duplicates = true;
    private long lastLease;
    private long timedTasks;
    private long timedMillis;

    /** The times of about the last {@link #RECENT_TASKS} tasks, as a decaying sum. */
    private long recentMillis;

    private long nextCallAt;
    private int fruitlessCalls;
    private @Nullable String abortMessage;
    private boolean deleted;

    private record Claim(String holder, long leaseMillis, int tasks) {
        static Claim read(Arguments arguments) {
            return new Claim(arguments.text("HOLDER"), arguments.integer("LEASE_MILLIS", 1, MAX_LEASE_MILLIS), (int)
                    arguments.integer("N", 1, MAX_BATCH));
        }
    }

    @Override
    public ObjectType type() {
        return TYPE;
    }

    /** Whether this first part of a saved set is one of these. */
    public static boolean begins(ByteReader part) {
        return part.hasMore() && part.peek() == PROGRESS;
    }

    /** What today's set makes of a snapshot of this one. */
    public TaskSet upgraded() {
        TaskSet set = new TaskSet();
        Saved saved = save();
        for (boolean more = true; more; ) {
            ByteWriter part = new ByteWriter();
            more = saved.writePart(part);
            set.restore(new ByteReader(part.array(), 0, part.size()));
        }
        return set;
    }

    @Override
    public void apply(Invocation call) {
        if (!call.rules().hasFormat2Tasks()) {
            upgraded().apply(call); // A read, before the first entry of this release.
            return;
        }
        Arguments arguments = new Arguments(call);
        switch (call.method()) {
            case "status" -> {
                arguments.end();
                call.complete(Values.result(status(call.now())));
                return;
            }
            case "join" -> join(arguments, call);
            case "claim" -> {
                long wanted = arguments.integer("ID");
                Claim claim = Claim.read(arguments);
                arguments.end();
                requireLive(wanted);
                reserve(claim, count - next, call);
                claim(claim, call, claimers);
            }
            case "commit" -> commit(arguments, call);
            case "finish" -> finish(arguments, call);
            case "renew" -> call.complete(forEachLease(arguments, lease -> open.renew(lease, call.now())));
            case "release" -> call.complete(forEachLease(arguments, open::release));
            case "await" -> await(arguments, call);
            case "abort" -> {
                String reason = arguments.hasMore() ? ": " + arguments.text("REASON") : "";
                arguments.end();
                call.complete(abort("the tasks were aborted" + reason, call));
            }
            case "delete" -> {
                arguments.end();
                call.complete(Values.result(!deleted));
                deleted = true;
                abortMessage = DELETED_MESSAGE;
                next -= open.size();
                open = new Format2Leases();
                end(Status.DELETED.result(DELETED_MESSAGE), call);
            }
            default -> throw TYPE.noSuchMethod(call);
        }
        setTimer(call);
    }

    /** Or a worker that starts late would do the tasks a second time. */
    @Override
    public boolean outlivesDeletion() {
        return id != 0;
    }

    private boolean isDone() {
        return next == count && open.size() == 0 && abortMessage == null;
    }

    private void join(Arguments arguments, Invocation call) {
        int wanted = readCount(arguments);
        long nonce = arguments.integer("NONCE");
        boolean mayDuplicate = arguments.bool("DUPLICATES");
        Claim claim = Claim.read(arguments);
        arguments.end();
        reserve(claim, wanted - next, call);
        setCount(wanted);
        if (id == 0) {
            id = Math.max(1, (nonce + call.now()) & Long.MAX_VALUE);
        }
        duplicates &= mayDuplicate;
        claim(claim, call, claimers);
    }

    private void await(Arguments arguments, Invocation call) {
        int wanted = readCount(arguments);
        arguments.end();
        setCount(wanted);
        if (isDone()) {
            call.complete(CommonResults.NULL);
        } else {
            observers.add(call.park());
        }
    }

    private static int readCount(Arguments arguments) {
        return (int) arguments.integer("COUNT", 0, Integer.MAX_VALUE);
    }

    private void setCount(int wanted) {
        requireNotAborted();
        if (count != UNSET && count != wanted) {
            throw new Refusal(Status.FAILED, "there are " + count + " tasks, not " + wanted);
        }
        count = wanted;
    }

    private void requireLive(long wantedId) {
        if (id == 0 || wantedId != id) {
            throw new Refusal(Status.DELETED, "the tasks were deleted");
        }
        requireNotAborted();
    }

    private void requireNotAborted() {
        if (abortMessage != null) {
            throw new Refusal(deleted ? Status.DELETED : Status.ABORTED, abortMessage);
        }
    }

    /** A call of a few bytes can open a thousand tasks. The first is no more than any small call adds. */
    private void reserve(Claim claim, int unclaimed, Invocation call) {
        long further = Math.min(claim.tasks, (long) unclaimed + open.unheldCount()) - 1;
        call.reserve(further * Format2Leases.bytesPerGrant(claim.holder));
    }

    /** Completes with null if all are done, or else with the id, the first lease and the tasks; or waits. */
    private void claim(Claim claim, Invocation call, Waiters idle) {
        if (isDone()) {
            call.complete(CommonResults.NULL);
            return;
        }
        long[] granted = new long[2 + claim.tasks];
        granted[0] = id;
        granted[1] = lastLease + 1;
        int size = 2;
        for (int task; size < granted.length && (task = pick(size == 2, call.now())) >= 0; ) {
            open.grant(task, ++lastLease, claim.holder, claim.leaseMillis, call.now());
            granted[size++] = task;
            fruitlessCalls = 0;
        }
        if (size == 2) {
            idle.add(call.park());
        } else {
            call.complete(Values.result(Arrays.copyOf(granted, size)));
        }
    }

    /** Lapsed tasks come after new ones, so that one that kills its workers cannot hold up all the others. */
    private int pick(boolean mayDuplicate, long now) {
        if (next < count && open.size() < MAX_OPEN) {
            return next++;
        }
        if (open.unheldCount() > 0 || !mayDuplicate) {
            return open.firstUnheld();
        }
        List<Integer> late = lateTasks(now, 1);
        return late.isEmpty() ? -1 : late.get(0);
    }

    private List<Integer> lateTasks(long now, int limit) {
        return firstLateAt() <= now ? open.runningSince(now - duplicateAge(), limit) : List.of();
    }

    private long firstLateAt() {
        long grant = open.oldestDuplicableGrant();
        return !duplicates || grant == NEVER ? NEVER : grant + duplicateAge();
    }

    /**
     * Half as long again as the mean, which the slowest attempts don't raise, since they lose. While tasks of about
     * that age are still finishing, as when all wait in the same queues, the rest are not late either.
     */
    private long duplicateAge() {
        long age = timedTasks == 0
                ? UNTIMED_LEASES * open.oldestDuplicableLeaseMillis()
                : Math.max(timedMillis / timedTasks * 3 / 2, recentMillis / RECENT_TASKS * 5 / 4);
        return Math.max(LEAST_DUPLICATE_AGE_MILLIS, age);
    }

    private void commit(Arguments arguments, Invocation call) {
        long wanted = arguments.integer("ID");
        int task = readTask(arguments);
        long lease = arguments.integer("LEASE", 1, Long.MAX_VALUE);
        List<String> objects = new ArrayList<>();
        long plan = readPlan(arguments, objects);
        arguments.end();
        requireLive(wanted);
        int held = open.taskOf(lease);
        if (task >= next || lease > lastLease || (held >= 0 && held != task)) {
            throw arguments.bad("task " + task + " was not handed out under lease " + lease);
        }
        if (!open.isOpen(task) || open.isWriting(task)) {
            throw new Refusal(Status.FAILED, "another attempt has finished task " + task);
        }
        if (open.planOf(task) != NO_PLAN && open.planOf(task) != plan) {
            String message = "task " + task + " cannot count once: an attempt was cut off while its writes were being "
                    + "made, and the next one writes to other objects or keys";
            abort(message, call);
            call.complete(Status.ABORTED.result(message));
            return;
        }
        call.reserve(objects.stream()
                .filter(object -> !written.contains(object))
                .mapToLong(Format2Tasks::bytesOf)
                .sum());
        if (held >= 0) {
            long millis = call.now() - open.grantedAt(lease);
            timedTasks++;
            timedMillis += millis;
            recentMillis += millis - recentMillis / RECENT_TASKS;
        }
        open.commit(task, lease, plan, call.now());
        objects.forEach(this::noteWritten);
        call.complete(CommonResults.NULL);
    }

    private static int readTask(Arguments arguments) {
        return (int) arguments.integer("TASK", 0, Integer.MAX_VALUE);
    }

    /** Returns a hash of the plan, which has an object's name, a method and a key for each write. */
    private static long readPlan(Arguments arguments, List<String> objects) {
        ByteReader in = arguments.expect("PLAN", Values.LIST);
        int start = in.position();
        for (int i = 0, size = in.count(); i < size; i++) {
            Key text = arguments.key("each element of PLAN");
            if (i % 3 == 0 && objects.size() < MAX_WRITTEN_KEPT) {
                objects.add(text.toString());
            }
        }
        CRC32C hash = new CRC32C();
        hash.update(in.array(), start, in.position() - start);
        return hash.getValue();
    }

    private void noteWritten(String object) {
        if (written.size() < MAX_WRITTEN_KEPT && written.add(object)) {
            writtenBytes += bytesOf(object);
        }
    }

    private static long bytesOf(String object) {
        return 96 + 2L * object.length();
    }

    /** The call that ends the last task gets the names of the objects that were written to. */
    private void finish(Arguments arguments, Invocation call) {
        long wanted = arguments.integer("ID");
        int task = readTask(arguments);
        Claim claim = arguments.hasMore() ? Claim.read(arguments) : null;
        arguments.end();
        requireLive(wanted);
        if (task >= next || (open.isOpen(task) && open.planOf(task) == NO_PLAN)) {
            throw new Refusal(Status.FAILED, "task " + task + " has not been committed");
        }
        if (claim != null) {
            reserve(claim, count - next, call);
        }
        if (open.isOpen(task)) {
            open.finish(task);
            if (isDone()) {
                open = new Format2Leases(); // Hash tables do not shrink.
                call.complete(Values.result(List.copyOf(written)));
                end(CommonResults.NULL, call);
                return;
            }
        }
        if (claim == null) {
            call.complete(CommonResults.NULL);
        } else {
            claim(claim, call, finishers);
        }
    }

    /** Returns how many of the leases were still held. */
    private long forEachLease(Arguments arguments, LongPredicate action) {
        long wanted = arguments.integer("ID");
        long[] leases = PackedLongs.read(arguments.expect("LEASES", Values.LONGS));
        arguments.end();
        requireLive(wanted);
        return LongStream.of(leases).filter(action).toArray().length;
    }

    private int abort(String message, Context context) {
        if (isDone() || abortMessage != null) {
            return 0;
        }
        int woken = idle() + observers.size();
        abortMessage = message;
        end(Status.ABORTED.result(message), context);
        return woken;
    }

    private void end(byte[] result, Context context) {
        claimers.clear();
        finishers.clear();
        observers.clear();
        written.clear();
        writtenBytes = 0;
        context.wakeAll(result);
    }

    @Override
    public void onTime(Context context) {
        long now = context.now();
        open.expire(now);
        if (workDueAt(now) <= now) {
            long available = Math.min(count - next, MAX_OPEN - open.size())
                    + (long) open.unheldCount()
                    + lateTasks(now, idle()).size();
            byte[] claimAgain = claimAgain();
            for (long left = Math.min(idle(), available << Math.min(20, fruitlessCalls++)); left > 0; left--) {
                context.wake((finishers.size() > 0 ? finishers : claimers).removeFirst(), claimAgain);
            }
            nextCallAt = now + CALL_INTERVAL_MILLIS;
        }
        setTimer(context);
    }

    private int idle() {
        return claimers.size() + finishers.size();
    }

    private byte[] claimAgain() {
        return Values.result(new long[] {id, 0});
    }

    /** When to wake idle workers. */
    private long workDueAt(long now) {
        boolean unclaimed = open.unheldCount() > 0 || (next < count && open.size() < MAX_OPEN);
        return idle() == 0 ? NEVER : Math.max(nextCallAt, unclaimed ? now : firstLateAt());
    }

    private void setTimer(Context context) {
        long due = Math.min(open.firstExpiry(), workDueAt(context.now()));
        context.wakeAt(isDone() || abortMessage != null ? -1 : Math.min(due, context.now() + IDLE_TIMER_MILLIS));
    }

    private Map<String, Object> status(long now) {
        Map<String, Object> status = new HashMap<>(Map.of(
                "count", Math.max(0, count),
                "done", next - open.size(),
                "unclaimed", Math.max(0, count) - next,
                "idle", idle(),
                "outstanding", open.describe(MAX_LISTED, now)));
        if (abortMessage != null) {
            status.put("aborted", abortMessage);
        }
        return status;
    }

    @Override
    public boolean withdraw(long waiter, Context context) {
        if (finishers.remove(waiter)) {
            context.wake(waiter, claimAgain()); // Its task is done, so it must not be told that nothing happened.
            return false;
        }
        if (!claimers.remove(waiter)) {
            observers.remove(waiter);
        }
        return true;
    }

    @Override
    public void shiftTimes(long millis) {
        open.shiftTimes(millis);
        nextCallAt = 0;
    }

    @Override
    public Saved save() {
        ByteWriter progress =
                new ByteWriter().varint(id).signed(count).varint(next).bool(duplicates);
        progress.varint(lastLease)
                .varint(timedTasks)
                .signed(timedMillis)
                .signed(recentMillis)
                .varint(nextCallAt)
                .varint(fruitlessCalls);
        progress.text(abortMessage == null ? "" : abortMessage).bool(deleted);
        List<String> objects = List.copyOf(written);
        return open.save(new RecordRuns().add(PROGRESS, progress), TASK, LEASE)
                .add(WRITTEN, objects.size(), (out, i) -> out.text(objects.get(i)))
                .add(CLAIMER, claimers.toArray())
                .add(FINISHER, finishers.toArray())
                .add(OBSERVER, observers.toArray());
    }

    @Override
    public void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case PROGRESS -> restoreProgress(part);
                case TASK -> open.restoreTask(part);
                case LEASE -> open.restoreLease(part);
                case WRITTEN -> noteWritten(part.text());
                case CLAIMER -> claimers.add(part.varint());
                case FINISHER -> finishers.add(part.varint());
                case OBSERVER -> observers.add(part.varint());
                default -> throw RecordRuns.unknown(tag);
            }
        });
    }

    private void restoreProgress(ByteReader in) {
        id = in.varint();
        count = (int) in.signed();
        next = in.natural();
        duplicates = in.bool();
        lastLease = in.varint();
        timedTasks = in.varint();
        timedMillis = in.signed();
        recentMillis = in.signed();
        nextCallAt = in.varint();
        fruitlessCalls = in.natural();
        String aborted = in.text();
        abortMessage = aborted.isEmpty() ? null : aborted;
        deleted = in.bool();
    }

    @Override
    public long bytes() {
        return 240 + open.bytes() + writtenBytes + claimers.bytes() + finishers.bytes() + observers.bytes();
    }
}
