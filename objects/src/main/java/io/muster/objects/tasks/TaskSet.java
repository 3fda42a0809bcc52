package io.muster.objects.tasks;

import static io.muster.objects.ObjectType.Effect.GROWS;
import static io.muster.objects.ObjectType.Effect.READS;
import static io.muster.objects.ObjectType.Effect.SHRINKS;
import static io.muster.objects.ObjectType.Effect.UPDATES;
import static io.muster.objects.tasks.Schedule.NEVER;
import static java.util.Map.entry;

import io.muster.objects.Arguments;
import io.muster.objects.Context;
import io.muster.objects.DeclaredType;
import io.muster.objects.Invocation;
import io.muster.objects.LiveObject;
import io.muster.objects.ObjectType;
import io.muster.objects.Records;
import io.muster.objects.Refusal;
import io.muster.objects.Results;
import io.muster.objects.Waiters;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbered tasks, and the one place that decides which attempts count. Leases only decide who works. Workers claim and
 * finish through their home nodes, which call these methods for many of them at once:
 *
 * <ul>
 *   <li>{@code grant COUNT (WORKER CLAIM)...}: null if all are done, or a vector of the number of unclaimed tasks and,
 *       for each claim, how many tasks it gets and which.
 *   <li>{@code watch COUNT IDLE}: waits, for null if all are done, or for how many idle workers should claim again.
 *   <li>{@code decide COUNT BATCH TASKS RECEIPTS}: a vector of 1 if the batch is committed or 0 if it never will be, the
 *       number of unclaimed tasks, and those of its tasks that others have won.
 *   <li>{@code applied BATCH [ERROR]}: whether all are done.
 *   <li>{@code settle BATCH WORKER}: whether the batch's staged writes may yet be applied. If not, they never will.
 * </ul>
 */
public final class TaskSet implements LiveObject {
    public static final DeclaredType TYPE = new DeclaredType(
            TaskCalls.TYPE,
            TaskSet::new,
            Map.ofEntries(
                    entry("grant", GROWS),
                    entry("watch", UPDATES),
                    entry("decide", UPDATES),
                    entry("applied", SHRINKS),
                    entry("settle", SHRINKS),
                    entry("renew", UPDATES),
                    entry("release", UPDATES),
                    entry("fail", UPDATES),
                    entry("await", UPDATES),
                    entry("status", READS),
                    entry("abort", UPDATES),
                    // These three reach the set only from logs of format 2.
                    entry("join", GROWS),
                    entry("commit", UPDATES),
                    entry("finish", UPDATES)));

    /** A set that is unfinished or aborted always has a timer, by which operators find it. */
    private static final long IDLE_TIMER_MILLIS = 1L << 32;

    private static final String DELETED_MESSAGE =
            "the tasks were deleted, and cannot be begun again under this name in this namespace";

    private static final int UNSET = -1;
    private static final int OBSERVER = 7;
    private static final int PROGRESS = 8;
    private static final int CUT_OFF = 18;

    private final Commits commits = new Commits();
    private final Waiters observers = new Waiters();
    private Watchers watchers = new Watchers();

    /** Null until a worker has joined, and again once the set has ended. */
    private @Nullable Schedule schedule;

    private int count = UNSET;

    /** How many tasks have had their writes applied. */
    private int done;

    private boolean joined;
    private long joinedAt;

    /** Tasks whose writes a worker of format 2 had begun to make. Nothing can finish them now. */
    private final Set<Integer> cutOff = new TreeSet<>();

    private @Nullable String abortMessage;
    private boolean deleted;

    /** A batch whose staged writes must be applied. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Committed(long batch, long[] receipts) {}

    @Override
    public ObjectType type() {
        return TYPE;
    }

    /** The batches that their own nodes seem to have left unfinished. */
    public List<Committed> overdue(long now) {
        return commits.overdue(now);
    }

    @Override
    public void apply(Invocation call) {
        Arguments arguments = new Arguments(call);
        if (call.method().equals("status")) {
            arguments.end();
            call.complete(Values.result(status(call.now())));
            return;
        }
        change(arguments, call);
        if (done == count && schedule != null) {
            call.roundEnded(call.now() - joinedAt);
            end(Results.NULL, call);
        }
        setTimer(call);
    }

    private void change(Arguments arguments, Invocation call) {
        switch (call.method()) {
            case "grant" -> grant(arguments, call);
            case "decide" -> decide(arguments, call);
            case "applied" -> applied(arguments, call);
            case "settle" -> call.complete(Results.of(settle(arguments)));
            case "await", "watch" -> await(arguments, call);
            case "renew", "release", "fail" -> changeLease(arguments, call);
            case "abort" -> {
                String reason = arguments.hasMore() ? ": " + arguments.text("REASON") : "";
                boolean evenIfDone = arguments.hasMore() && arguments.bool("EVEN_IF_DONE");
                arguments.end();
                call.complete(isDone() && !evenIfDone ? 0 : abort("the tasks were aborted" + reason, call));
            }
            case "delete" -> {
                arguments.end();
                call.complete(Values.result(!deleted));
                deleted = true;
                abortMessage = DELETED_MESSAGE;
                end(Status.DELETED.result(DELETED_MESSAGE), call);
            }
            case "join", "commit", "finish" -> replayFormat2(arguments, call);
            default -> throw TYPE.noSuchMethod(call);
        }
    }

    /** Or a worker that starts late would do the tasks a second time. */
    @Override
    public boolean outlivesDeletion() {
        return joined;
    }

    private boolean isDone() {
        return done == count && abortMessage == null;
    }

    private void grant(Arguments arguments, Invocation call) {
        int wanted = readCount(arguments);
        List<Claim> claims = new ArrayList<>();
        while (arguments.hasMore()) {
            claims.add(Claim.read(arguments.integer("WORKER"), arguments));
        }
        requireLive(wanted);
        Schedule live = joined ? schedule : new Schedule(wanted);
        call.reserve(live == null ? 0 : live.bytesFor(claims));
        join(wanted, live, call.now());
        if (live == null || isDone()) {
            call.complete(Results.NULL);
            return;
        }
        long[] grants = new long[1 + claims.size()];
        try {
            if (!cutOff.isEmpty()) {
                abort("a task's writes were cut off before the cluster was upgraded, and cannot be finished", call);
            } else {
                grants = grantEach(claims, live, call.now());
            }
        } catch (Schedule.Hopeless e) {
            abort(String.valueOf(e.getMessage()), call); // The workers get no tasks, and learn why when they wait.
        }
        call.complete(Values.result(grants));
    }

    private long[] grantEach(List<Claim> claims, Schedule live, long now) throws Schedule.Hopeless {
        live.reviewIfDue(now);
        LongStream.Builder result = LongStream.builder().add(0);
        for (Claim claim : claims) {
            List<OpenTask> tasks = live.grant(claim, now);
            result.add(tasks.size());
            tasks.forEach(task -> result.add(task.index));
            if (!tasks.isEmpty()) {
                watchers.onGrant();
            }
        }
        long[] grants = result.build().toArray();
        grants[0] = live.unclaimed();
        return grants;
    }

    private void join(int wanted, @Nullable Schedule live, long now) {
        joinedAt = joined ? joinedAt : now;
        joined = true;
        count = wanted;
        schedule = live;
    }

    private void decide(Arguments arguments, Invocation call) {
        int wanted = readCount(arguments);
        long batch = arguments.integer("BATCH");
        long[] tasks = arguments.longs("TASKS");
        long[] receipts = arguments.longs("RECEIPTS");
        arguments.end();
        Schedule live = schedule;
        long[] lost = {};
        boolean committed = commits.isPending(batch);
        if (!committed) {
            requireLive(wanted);
            requireTasks(tasks, arguments);
            lost = Arrays.stream(tasks)
                    .filter(task -> live == null || live.isWon((int) task))
                    .toArray();
            committed = lost.length == 0 && !commits.wasGivenUp(batch);
            if (committed && live != null) {
                call.reserve(receipts.length <= 64 ? 0 : Commits.bytesOf(receipts));
                Arrays.stream(tasks).forEach(task -> live.win((int) task, call.now()));
                commits.commit(batch, tasks.length, receipts, call.now());
                done += receipts.length == 0 ? commits.complete(batch) : 0;
            } else if (live != null && lost.length < tasks.length) {
                live.onSentBack(call.now());
            }
        }
        LongStream head = LongStream.of(committed ? 1 : 0, live == null ? 0 : live.unclaimed());
        call.complete(Values.result(LongStream.concat(head, Arrays.stream(lost)).toArray()));
    }

    private void requireTasks(long[] tasks, Arguments arguments) {
        if (!joined || !cutOff.isEmpty()) {
            throw new Refusal(Status.FAILED, "no task has been handed out");
        }
        long[] sorted = tasks.clone();
        Arrays.sort(sorted);
        boolean valid = sorted.length > 0 && sorted[0] >= 0 && sorted[sorted.length - 1] < count;
        for (int i = 1; i < sorted.length; i++) {
            valid &= sorted[i - 1] < sorted[i];
        }
        if (!valid) {
            throw arguments.bad("TASKS must hold some of the set's tasks, each once");
        }
    }

    /** A batch that was committed is applied even if the set has been aborted since, so that no task is left half done. */
    private void applied(Arguments arguments, Invocation call) {
        long batch = arguments.integer("BATCH");
        String error = arguments.hasMore() ? arguments.text("ERROR") : null;
        arguments.end();
        int tasks = commits.complete(batch);
        if (error == null) {
            done += tasks;
        } else if (tasks > 0) {
            abort(error, call);
        }
        call.complete(Results.of(isDone()));
    }

    /** A worker that still renews its lease may be sending the rest of a large attempt. */
    private boolean settle(Arguments arguments) {
        long batch = arguments.integer("BATCH");
        long worker = arguments.integer("WORKER");
        arguments.end();
        if (commits.isPending(batch)
                || (schedule != null && schedule.isWorking(worker) && !commits.wasGivenUp(batch))) {
            return true;
        }
        if (abortMessage == null && !isDone()) {
            commits.giveUp(batch);
        }
        return false;
    }

    private void await(Arguments arguments, Invocation call) {
        int wanted = readCount(arguments);
        int idle = call.method().equals("watch") ? (int) arguments.integer("IDLE", 1, Integer.MAX_VALUE) : 0;
        arguments.end();
        requireLive(wanted);
        count = wanted;
        if (isDone()) {
            call.complete(Results.NULL);
        } else if (idle == 0) {
            observers.add(call.park());
        } else {
            watchers.add(call.park(), idle);
        }
    }

    private void changeLease(Arguments arguments, Invocation call) {
        long worker = arguments.integer("WORKER");
        long[] held = call.method().equals("renew") ? arguments.longs("TASKS") : null;
        boolean fails = call.method().equals("fail");
        int task = fails ? (int) arguments.integer("TASK", 0, Integer.MAX_VALUE) : 0;
        String error = fails ? arguments.text("ERROR") : "";
        arguments.end();
        boolean renewed = false;
        if (schedule != null && held != null) {
            renewed = schedule.renew(worker, held, call.now());
        } else if (schedule != null && fails) {
            try {
                schedule.fail(worker, task, error, call.now());
            } catch (Schedule.Hopeless e) {
                abort(String.valueOf(e.getMessage()), call);
            }
        } else if (schedule != null) {
            schedule.release(worker, call.now());
        }
        call.complete(held == null ? Results.NULL : Results.of(renewed));
    }

    /** A worker of format 2 called {@code commit ID TASK} before it made a task's writes, and {@code finish} after. */
    private void replayFormat2(Arguments arguments, Invocation call) {
        if (call.method().equals("join")) {
            int wanted = readCount(arguments);
            requireLive(wanted);
            join(wanted, joined ? schedule : new Schedule(wanted), call.now());
        } else if (schedule != null) {
            arguments.integer("ID");
            int task = (int) arguments.integer("TASK", 0, count - 1L);
            if (call.method().equals("commit") && !schedule.isWon(task)) {
                cutOff.add(task);
            } else if (cutOff.remove(task)) {
                schedule.win(task, call.now());
                done++;
            }
        }
        call.complete(Results.NULL);
    }

    private static int readCount(Arguments arguments) {
        return (int) arguments.integer("COUNT", 0, Integer.MAX_VALUE);
    }

    private void requireLive(int wanted) {
        if (abortMessage != null) {
            throw new Refusal(deleted ? Status.DELETED : Status.ABORTED, abortMessage);
        }
        if (count != UNSET && count != wanted) {
            throw new Refusal(Status.FAILED, "there are " + count + " tasks, not " + wanted);
        }
    }

    /** Returns how many workers and drivers were waiting. */
    private long abort(String message, Context context) {
        if (abortMessage != null) {
            return 0;
        }
        long woken = watchers.idle() + observers.size();
        abortMessage = message;
        end(Status.ABORTED.result(message), context);
        return woken;
    }

    private void end(byte[] result, Context context) {
        schedule = null;
        cutOff.clear();
        watchers = new Watchers();
        commits.forgetGivenUp();
        observers.clear();
        context.wakeAll(result);
    }

    @Override
    public void onTime(Context context) {
        long now = context.now();
        if (schedule != null) {
            schedule.reviewIfDue(now);
            if (watchers.callAt(schedule.workAt(now)) <= now) {
                watchers.call(schedule.available(now), context);
            }
        }
        setTimer(context);
    }

    private void setTimer(Context context) {
        long now = context.now();
        long due = schedule == null ? NEVER : Math.min(schedule.reviewAt(), watchers.callAt(schedule.workAt(now)));
        due = Math.min(Math.min(due, commits.nextOverdueAt(now)), now + IDLE_TIMER_MILLIS);
        context.wakeAt((isDone() || deleted) && commits.isEmpty() ? -1 : due);
    }

    private Map<String, Object> status(long now) {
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

    @Override
    public boolean withdraw(long waiter, Context context) {
        watchers.remove(waiter);
        observers.remove(waiter);
        return true;
    }

    @Override
    public void shiftTimes(long millis) {
        joinedAt += millis;
        commits.shiftTimes(millis);
        watchers.shiftTimes();
        if (schedule != null) {
            schedule.shiftTimes(millis);
        }
    }

    @Override
    public Saved save() {
        ByteWriter progress = new ByteWriter().signed(count).varint(done).bool(joined);
        progress.signed(joinedAt).text(abortMessage == null ? "" : abortMessage);
        Records records = new Records().add(PROGRESS, progress.bool(deleted)).add(OBSERVER, observers.toArray());
        commits.save(
                records.add(CUT_OFF, cutOff.stream().mapToLong(task -> task).toArray()));
        watchers.save(records);
        if (schedule != null) {
            schedule.save(records);
        }
        return records;
    }

    @Override
    public void restore(ByteReader part) {
        Records.read(part, tag -> {
            switch (tag) {
                case PROGRESS -> restoreProgress(part);
                case OBSERVER -> observers.add(part.varint());
                case CUT_OFF -> cutOff.add(part.natural());
                case Commits.PENDING -> commits.restorePending(part);
                case Commits.GIVEN_UP -> commits.giveUp(part.varint());
                case Watchers.PROGRESS -> watchers.restoreProgress(part);
                case Watchers.WATCHER -> watchers.add(part.varint(), part.natural());
                case Format2Set.PROGRESS -> restore(Format2Set.read(part));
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
            Format2Set.readOther(tag, in, this::reopen);
        } else {
            schedule = schedule == null ? new Schedule(0) : schedule;
            schedule.restore(tag, in);
        }
    }

    private void restore(Format2Set old) {
        count = old.count();
        done = old.next();
        joined = old.joined();
        abortMessage = old.abortMessage().isEmpty() ? null : old.abortMessage();
        deleted = old.deleted();
        if (joined && abortMessage == null && done < count) {
            schedule = Schedule.withWon(count, done);
        }
    }

    private void reopen(int task, boolean committed) {
        if (abortMessage == null) {
            schedule = schedule == null ? Schedule.withWon(count, done) : schedule;
            schedule.open(task);
            if (committed) {
                cutOff.add(task);
            }
        }
        done--;
    }

    @Override
    public long bytes() {
        long text = abortMessage == null ? 0 : 2L * abortMessage.length();
        return 80
                + text
                + commits.bytes()
                + watchers.bytes()
                + observers.bytes()
                + (schedule == null ? 0 : schedule.bytes());
    }
}
