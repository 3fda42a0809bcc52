package io.muster.objects.tasks;

import static io.muster.objects.tasks.Schedule.NEVER;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.HoldUp;
import io.muster.objects.core.Invocation;
import io.muster.objects.core.Latecomers;
import io.muster.objects.core.RecordRuns;
import io.muster.objects.core.Waiters;
import io.muster.objects.tasks.compat.Format2Set;
import io.muster.objects.tasks.compat.TiedBatches;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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
    private static final int TOOK = 28;
    private static final int REPAIR = 40;
    private static final int JOB_DIGEST = 42;
    private static final int HANDOVER = 45;

    final Commits commits = new Commits();
    final StagingLeases staging = new StagingLeases();
    final Precedence precedence = new Precedence();
    final TiedBatches tied = new TiedBatches();
    final Waiters observers = new Waiters();
    Watchers watchers = new Watchers();

    /** Null until a worker has joined, and again once the set has ended. */
    @Nullable
    Schedule schedule;

    /** Null without a schedule, and while only earlier releases have run the set. */
    @Nullable
    SetWaves waves;

    int count = UNSET;

    /** How many tasks have had their writes applied. */
    int done;

    boolean joined;
    long joinedAt;

    /** How long it ran, once it has ended. Earlier releases kept no record of that. */
    long tookMillis;

    /** Tasks whose writes a worker of format 2 had begun to make. Nothing can finish them now. */
    final Set<Integer> cutOff = new TreeSet<>();

    @Nullable
    String abortMessage;

    boolean deleted;

    /** The {@link Handover} of a team's level that is done. */
    byte @Nullable [] handover;

    /** Why failed attempts have stopped it. It keeps its schedule and its decisions, so that it can be reopened. */
    private @Nullable String haltMessage;

    /** For monitoring, while a set that is done awaits news of a late worker. It is in no snapshot. */
    private @Nullable Latecomers latecomers;

    /** The fingerprint that its first worker gave, or 0. */
    private long job;

    /** The whole digest, if that worker gave it. */
    private String jobDigest = "";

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

    private boolean hasJobOf(CountAndJob given) {
        return given.shortJob() == job
                && (jobDigest.isEmpty() || given.digest().isEmpty() || jobDigest.equals(given.digest()));
    }

    private void requireJob(CountAndJob given) {
        if (joined && !hasJobOf(given)) {
            throw new Refusal(
                    Status.FAILED,
                    "the set's workers have " + (job == 0 ? "no job, and this one has" : "another job than this one")
                            + ": give them all the same settings, or use another set");
        }
        job = given.shortJob();
        jobDigest = joined ? jobDigest : given.digest();
    }

    /** Other tasks than the set's own were never done. */
    void requireLive(CountAndJob given) {
        if (isDoneAndDeleted() && (given.count() != count || !hasJobOf(given))) {
            throw new Refusal(Status.DELETED, DELETED_MESSAGE);
        }
        requireLive(given.count());
        requireJob(given);
    }

    void requireLive(int wanted) {
        requireNotEnded(wanted);
        if (haltMessage != null) {
            throw new Refusal(Status.ABORTED, haltMessage);
        }
    }

    /** A wave that began before a halt goes on. */
    void requireNotEnded(int wanted) {
        if (abortMessage != null) {
            throw new Refusal(deleted ? Status.DELETED : Status.ABORTED, abortMessage);
        }
        if (count != UNSET && count != wanted) {
            throw new Refusal(Status.FAILED, "there are " + count + " tasks, not " + wanted);
        }
    }

    void requireJoined() {
        if (!joined || !cutOff.isEmpty()) {
            throw new Refusal(Status.FAILED, "no task has been handed out");
        }
    }

    long[] requireTasks(long[] tasks, Arguments arguments) {
        requireJoined();
        long[] sorted = tasks.clone();
        Arrays.sort(sorted);
        boolean valid = sorted.length > 0 && sorted[0] >= 0 && sorted[sorted.length - 1] < count;
        for (int i = 1; i < sorted.length; i++) {
            valid &= sorted[i - 1] < sorted[i];
        }
        if (!valid) {
            throw arguments.bad("TASKS must hold some of the set's tasks, each once");
        }
        return tasks;
    }

    SetWaves wavesOf(Schedule live, long seed) {
        waves = waves == null ? new SetWaves(live, seed) : waves;
        return waves;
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

    boolean isHalted() {
        return haltMessage != null;
    }

    /** Workers and waiters see it as an abort. */
    void halt(Schedule.Hopeless why, Invocation call) {
        String message = String.valueOf(why.getMessage());
        if (!call.rules().reopensSets()) {
            abort(message, call);
        } else if (haltMessage == null) {
            haltMessage = message;
            observers.wakeEach(Status.ABORTED.result(message), call);
            observers.clear();
            watchers.wakeAll(Status.ABORTED.result(message), call);
            watchers = new Watchers();
        }
    }

    /** Returns whether it was halted. */
    boolean reopen(long now) {
        if (abortMessage != null) {
            throw new Refusal(
                    Status.FAILED,
                    "only a set that was aborted by failed attempts can be reopened, and " + abortMessage);
        }
        if (haltMessage == null) {
            return false;
        }
        haltMessage = null;
        Objects.requireNonNull(schedule).forgiveFailures(now);
        return true;
    }

    void delete(Invocation call) {
        boolean wasDone =
                joined && (isDone() || isDoneAndDeleted()) && call.rules().hasTurns();
        deleted = true;
        handover = null;
        abortMessage = wasDone ? TaskCalls.DONE_AND_DELETED : DELETED_MESSAGE;
        end(Status.DELETED.result(abortMessage), call);
    }

    private boolean isDoneAndDeleted() {
        return TaskCalls.DONE_AND_DELETED.equals(abortMessage);
    }

    void noteNewsOf(long worker, HoldUp how) {
        Latecomers noted = schedule != null ? schedule.latecomers : latecomers;
        if (noted != null) {
            noted.noteNewsOf(worker, how);
            latecomers = noted.awaitsNews() ? latecomers : null;
        }
    }

    void end(byte[] result, Context context) {
        latecomers = schedule != null && isDone() && schedule.latecomers.awaitsNews() ? schedule.latecomers : null;
        schedule = null;
        waves = null;
        haltMessage = null;
        cutOff.clear();
        watchers = new Watchers();
        commits.forgetGivenUp();
        precedence.clear();
        staging.clear();
        tied.takeAll();
        observers.clear();
        context.wakeAll(result);
    }

    void afterChange(Context context) {
        if (waves != null) {
            waves.advance(context);
        }
        long now = context.now();
        long due = schedule == null ? NEVER : Math.min(schedule.reviewAt(), watchers.callAt(schedule.workAt(now)));
        due = Math.min(Math.min(due, tied.giveUpAt()), waves == null ? NEVER : waves.advanceAt(now));
        due = Math.min(Math.min(due, commits.nextOverdueAt(now)), now + IDLE_TIMER_MILLIS);
        context.wakeAt((isDone() || deleted) && commits.isEmpty() ? -1 : due);
    }

    Map<String, Object> status(long now, LogRules rules) {
        Map<String, Object> status = new HashMap<>();
        Schedule shown = schedule != null ? schedule : new Schedule(joined ? 0 : Math.max(0, count));
        shown.describe(status, now, rules);
        status.put("count", Math.max(0, count));
        status.put("done", done);
        status.put("writing", commits.tasks() + shown.reserved());
        status.put("unclaimed", shown.unclaimed());
        status.put("idle", watchers.idle());
        boolean running = rules.hasWaves() ? schedule != null : joined;
        status.put("millis", running ? Math.max(0, now - joinedAt) : tookMillis);
        if (abortMessage != null || haltMessage != null) {
            status.put("aborted", Objects.requireNonNullElse(abortMessage, haltMessage));
        }
        return status;
    }

    void onTime(Context context) {
        long now = context.now();
        if (schedule != null) {
            if (tied.giveUpAt() <= now) {
                tied.decideAll(null, new NodeCalls(this), context);
            }
            schedule.reviewIfDue(now);
            if (watchers.callAt(schedule.workAt(now)) <= now) {
                watchers.call(schedule.available(now), context);
            }
        }
        afterChange(context);
    }

    boolean withdraw(long waiter) {
        watchers.remove(waiter);
        observers.remove(waiter);
        tied.remove(waiter);
        if (waves != null) {
            waves.withdraw(waiter);
        }
        return true;
    }

    void shiftTimes(long millis) {
        joinedAt += millis;
        commits.shiftTimes(millis);
        tied.shiftTimes(millis);
        watchers.shiftTimes();
        precedence.clear();
        staging.clear();
        if (schedule != null) {
            schedule.shiftTimes(millis);
        }
        if (waves != null) {
            waves.shiftTimes(millis);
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
        precedence.save(records);
        staging.save(records);
        tied.save(records.add(TOOK, tookMillis == 0 ? new long[0] : new long[] {tookMillis}));
        if (job != 0 || haltMessage != null) {
            records.add(REPAIR, new ByteWriter().varint(job).text(haltMessage == null ? "" : haltMessage));
        }
        if (!jobDigest.isEmpty()) {
            records.add(JOB_DIGEST, new ByteWriter().text(jobDigest));
        }
        if (handover != null) {
            records.add(HANDOVER, new ByteWriter().blob(handover));
        }
        if (schedule != null) {
            schedule.save(records);
        }
        if (waves != null) {
            waves.save(records);
        }
        return records;
    }

    void restore(ByteReader part) {
        RecordRuns.read(part, tag -> {
            switch (tag) {
                case PROGRESS -> restoreProgress(part);
                case REPAIR -> {
                    job = part.varint();
                    String halted = part.text();
                    haltMessage = halted.isEmpty() ? null : halted;
                }
                case JOB_DIGEST -> jobDigest = part.text();
                case HANDOVER -> handover = part.blob();
                case TOOK -> tookMillis = part.varint();
                case SetWaves.PROGRESS, SetWaves.HOME, SetWaves.RESERVATION, SetWaves.RIVAL ->
                    wavesOf(Objects.requireNonNull(schedule), 0).restore(tag, part);
                case OBSERVER -> observers.add(part.varint());
                case CUT_OFF -> cutOff.add(part.natural());
                case Commits.PENDING -> commits.restorePending(part);
                case Commits.GIVEN_UP -> commits.giveUp(part.varint());
                case Commits.KEPT -> commits.keepFor(part.varint(), part.natural());
                case StagingLeases.TAG -> staging.restore(part);
                case Precedence.TAG -> precedence.restore(part);
                case TiedBatches.TAG -> tied.restore(part);
                case Watchers.PROGRESS -> watchers.restoreProgress(part);
                case Watchers.WATCHER -> watchers.add(part.varint(), part.natural());
                case Format2Set.PROGRESS -> adopt(Format2Set.readProgress(part));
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
            Format2Set.readOther(tag, in).ifPresent(this::adopt);
        } else {
            schedule = schedule == null ? new Schedule(0) : schedule;
            schedule.restore(tag, in);
        }
    }

    private void adopt(Format2Set old) {
        joined = old.joined();
        count = old.count();
        done = old.handedOut();
        abortMessage = old.aborted().isEmpty() ? null : old.aborted();
        deleted = old.deleted();
        schedule = joined && abortMessage == null && done < count ? Schedule.withWon(count, done) : null;
    }

    private void adopt(Format2Set.Unfinished old) {
        if (abortMessage == null) {
            schedule = schedule == null ? Schedule.withWon(count, done) : schedule;
            schedule.open(old.task());
            if (old.isCutOff()) {
                cutOff.add(old.task());
            }
        }
        done--;
    }

    long bytes() {
        long text = abortMessage == null ? 0 : 2L * abortMessage.length();
        return 340
                + text
                + 2L * jobDigest.length()
                + (handover == null ? 0 : 24 + handover.length)
                + 48L * cutOff.size()
                + commits.bytes()
                + precedence.bytes()
                + staging.bytes()
                + tied.bytes()
                + (waves == null ? 0 : waves.bytes())
                + watchers.bytes()
                + observers.bytes()
                + (schedule == null ? 0 : schedule.bytes());
    }
}
