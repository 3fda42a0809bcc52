package io.muster.objects.tasks;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.HoldUp;
import io.muster.objects.core.Invocation;
import io.muster.objects.tasks.compat.TiedBatches;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The methods that a home node calls for many of its workers at once:
 *
 * <ul>
 *   <li>{@code grant COUNT (WORKER CLAIM)...}: null if all are done, or a vector of the number of unclaimed tasks and,
 *       for each claim, how many tasks it gets and which, as a worker is told them.
 *   <li>{@code grant-next}: the same for workers that have just finished tasks. Their leases take the place of those that
 *       ended, so a full node or namespace allows them.
 *   <li>{@code decide COUNT BATCH TASKS RECEIPTS DESK}: a list of whether the batch is committed or else never will be,
 *       the number of unclaimed tasks, those of its tasks that others have won, and those that are reserved or kept for others.
 *   <li>{@code applied BATCH [ERROR]}: whether all are done.
 *   <li>{@code settle BATCH WORKER}: whether the batch's staged writes may yet be applied. If not, they never will.
 *   <li>{@code is-won TASK}: whether an attempt at it has been committed. A full node answers too.
 *   <li>{@code alive WORKERS}: null. Their attempts have come too late, which tells a run's history that they were only slow.
 *   <li>{@code unwritten}, which reads: null if all are done, or the batches that are committed and not yet applied.
 *   <li>{@code lease-staging BATCH} and {@code end-staging BATCH}: null. In between, {@code settle} keeps the batch.
 * </ul>
 */
record NodeCalls(SetState set) implements TiedBatches.Judge {
    private static final long[] NONE = {};

    void grant(Arguments arguments, Invocation call) {
        CountAndJob countAndJob = call.rules().knowsWholeJobs()
                ? CountAndJob.read(arguments, call.arguments())
                : new CountAndJob(
                        arguments.integer("COUNT", 0, call.rules().reopensSets() ? Long.MAX_VALUE : Integer.MAX_VALUE),
                        "");
        int wanted = countAndJob.count();
        List<Claim> claims = new ArrayList<>();
        while (arguments.hasMore()) {
            claims.add(Claim.read(
                    arguments.integer("WORKER"), arguments, wanted, call.rules().knowsTeams()));
        }
        set.requireLive(countAndJob);
        Schedule live = set.joined ? set.schedule : new Schedule(wanted);
        call.reserve(live == null ? 0 : live.bytesFor(claims));
        set.join(wanted, live, call.now());
        if (live == null || set.isDone()) {
            call.complete(CommonResults.NULL);
            return;
        }
        long[] grants = new long[1 + claims.size()];
        try {
            if (!set.cutOff.isEmpty()) {
                set.abort("a task's writes were cut off before the cluster was upgraded, and cannot be finished", call);
            } else {
                grants = grantEach(claims, live, call.rules(), call.now());
                if (call.rules().hasWaves() && grants.length > 1 + claims.size()) {
                    set.wavesOf(live, claims.get(0).worker()).closing.onStart(call.now());
                }
            }
        } catch (Schedule.Hopeless e) {
            set.halt(e, call); // The workers get no tasks, and learn why when they wait.
        }
        call.complete(Values.result(grants));
    }

    private long[] grantEach(List<Claim> claims, Schedule live, LogRules rules, long now) throws Schedule.Hopeless {
        live.reviewIfDue(now);
        LongStream.Builder result = LongStream.builder().add(0);
        for (Claim claim : claims) {
            List<OpenTask> tasks = live.grant(claim, rules, now);
            result.add(tasks.size());
            for (OpenTask task : tasks) {
                boolean announces = rules.blamesOnlyAnnouncedTasks() && live.needsAnnouncing(task);
                result.add(announces ? TaskCalls.toAnnounce(task.index) : task.index);
            }
            if (!tasks.isEmpty()) {
                set.watchers.onGrant();
            }
        }
        long[] grants = result.build().toArray();
        grants[0] = live.unclaimed();
        return grants;
    }

    void decide(Arguments arguments, Invocation call) {
        int wanted = SetState.readCount(arguments);
        long batch = arguments.integer("BATCH");
        long[] tasks = arguments.longs("TASKS");
        long[] receipts = arguments.longs("RECEIPTS");
        long desk = arguments.integer("DESK");
        long[] shares = arguments.hasMore() ? arguments.longs("SHARES") : NONE;
        arguments.end();
        if (set.commits.isPending(batch)) {
            call.complete(decision(true, NONE, NONE));
            return;
        }
        if (set.isHalted()) {
            set.commits.giveUp(
                    batch); // Its writes will be discarded, so a late copy must not commit after a reopening.
        }
        set.requireLive(wanted);
        set.requireTasks(tasks, arguments);
        Schedule live = set.schedule;
        if (live == null) {
            call.complete(decision(false, tasks, NONE));
            return;
        }
        long now = call.now();
        if (shares.length > 0) {
            set.tied.decide(
                    new TiedBatches.Batch(batch, desk, tasks, receipts, shares),
                    live.greatestAge(tasks, now),
                    this,
                    call);
            return;
        }
        call.reserve(receipts.length + tasks.length <= 64 ? 0 : Commits.bytesOf(receipts) + 8L * tasks.length);
        if (mayCommit(batch, desk, tasks, now)) {
            commit(batch, desk, tasks, receipts, now);
            call.complete(decision(true, tasks, NONE));
            return;
        }
        long[] open = Arrays.stream(tasks).filter(task -> !isWon(task)).toArray();
        long[] barred = barredOf(desk, open, now);
        if (open.length > barred.length) {
            live.onSentBack(now);
            Set<Long> taken = Arrays.stream(barred).boxed().collect(Collectors.toSet());
            set.precedence.onRefused(
                    desk,
                    Arrays.stream(open).filter(task -> !taken.contains(task)).toArray(),
                    now);
        }
        if (open.length == tasks.length) {
            set.commits.giveUp(batch); // Its writes will be discarded, so the refusal must outlast its reason.
        }
        call.complete(decision(false, tasks, barred));
    }

    private long[] barredOf(long desk, long[] open, long now) {
        return LongStream.concat(
                        Arrays.stream(set.precedence.barring(desk, open, now)),
                        Arrays.stream(open).filter(task -> live().isReserved((int) task)))
                .distinct()
                .toArray();
    }

    @Override
    public boolean mayCommit(long batch, long desk, long[] tasks, long now) {
        return !set.commits.wasGivenUp(batch)
                && Arrays.stream(tasks).noneMatch(this::isWon)
                && barredOf(desk, tasks, now).length == 0;
    }

    @Override
    public void commit(long batch, long desk, long[] tasks, long[] receipts, long now) {
        Arrays.stream(tasks).forEach(task -> live().win((int) task, now));
        set.commits.commit(batch, tasks.length, receipts, now);
        set.done += receipts.length == 0 ? set.commits.complete(batch) : 0;
        set.precedence.onCommitted(desk, tasks.length);
    }

    @Override
    public void sendBack(long batch, long now) {
        set.commits.giveUp(batch);
        live().onSentBack(now);
    }

    @Override
    public byte[] decision(boolean committed, long[] tasks, long[] barred) {
        long[] lost =
                committed ? NONE : Arrays.stream(tasks).filter(this::isWon).toArray();
        return Values.result(List.of(committed, set.schedule == null ? 0 : set.schedule.unclaimed(), lost, barred));
    }

    private boolean isWon(long task) {
        return set.schedule == null || set.schedule.isWon((int) task);
    }

    private Schedule live() {
        return Objects.requireNonNull(set.schedule);
    }

    /** A batch that was committed is applied even if the set has been aborted since, so that no task is left half done. */
    void applied(Arguments arguments, Invocation call) {
        long batch = arguments.integer("BATCH");
        String error = arguments.hasMore() ? arguments.text("ERROR") : null;
        arguments.end();
        int tasks = set.commits.complete(batch);
        if (error == null) {
            set.done += tasks;
            if (set.waves != null) {
                set.waves.onApplied(batch);
            }
        } else if (tasks > 0) {
            set.abort(error, call);
        }
        call.complete(CommonResults.of(set.isDone()));
    }

    boolean isWon(Arguments arguments) {
        int task = (int) arguments.integer("TASK", 0, Integer.MAX_VALUE);
        arguments.end();
        set.requireLive(set.count);
        return set.schedule == null ? set.isDone() : set.schedule.isWon(task);
    }

    void alive(Arguments arguments, Invocation call) {
        long[] workers = arguments.longs("WORKERS");
        arguments.end();
        Arrays.stream(workers).forEach(worker -> set.noteNewsOf(worker, HoldUp.SLOW));
        call.complete(CommonResults.NULL);
    }

    byte[] unwritten(Arguments arguments) {
        arguments.end();
        set.requireLive(set.count);
        return set.isDone() ? CommonResults.NULL : Values.result(set.commits.pendingBatches());
    }

    void changeStagingLease(Arguments arguments, Invocation call) {
        long batch = arguments.integer("BATCH");
        arguments.end();
        if (set.schedule != null && call.method().equals("lease-staging")) {
            set.staging.renew(batch, call.now());
        } else {
            set.staging.end(batch);
        }
        call.complete(CommonResults.NULL);
    }

    boolean settle(Arguments arguments, LogRules rules, long now) {
        long batch = arguments.integer("BATCH");
        long worker = arguments.integer("WORKER");
        arguments.end();
        if (worker == TaskCalls.CONTESTED
                && rules.checksShapesByKey()
                && set.waves != null
                && set.waves.isGathering(batch)) {
            set.waves.giveUp(Setback.REFUSED, NONE, now);
        }
        if (set.commits.isPending(batch)
                || (set.waves != null && set.waves.isGathering(batch))
                || (worker != TaskCalls.CONTESTED && set.staging.isHeld(batch, now) && !set.commits.wasGivenUp(batch))
                || mayBeStaging(worker, batch, rules)) {
            return true;
        }
        if (set.abortMessage == null && !set.isDone()) {
            set.commits.giveUp(batch);
        }
        return false;
    }

    /** A worker that renews its lease may be sending the rest of a large attempt, but only until that task is won. */
    private boolean mayBeStaging(long worker, long batch, LogRules rules) {
        Schedule live = set.schedule;
        return live != null
                && live.isWorking(worker)
                && !set.commits.wasGivenUp(batch)
                && !(rules.tiesLeasesToAttempts() && live.isWon(set.commits.keepFor(batch, live.taskOf(worker))));
    }
}
