package io.muster.objects.tasks;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Context;
import io.muster.objects.core.Invocation;
import io.muster.objects.tasks.TiedBatches.Batch;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The methods that a home node calls for many of its workers at once:
 *
 * <ul>
 *   <li>{@code grant COUNT (WORKER CLAIM)...}: null if all are done, or a vector of the number of unclaimed tasks and,
 *       for each claim, how many tasks it gets and which.
 *   <li>{@code grant-next}: the same for workers that have just finished tasks. Their leases take the place of those that
 *       ended, so a full node or namespace allows them.
 *   <li>{@code decide COUNT BATCH TASKS RECEIPTS DESK [SHARES]}: a list of whether the batch is committed or else never will be,
 *       the number of unclaimed tasks, those of its tasks that others have won, and those that are kept for others.
 *       With SHARES, it waits for the {@link TiedBatches}.
 *   <li>{@code applied BATCH [ERROR]}: whether all are done.
 *   <li>{@code settle BATCH WORKER}: whether the batch's staged writes may yet be applied. If not, they never will.
 *   <li>{@code is-won TASK}: whether an attempt at it has been committed. A full node answers too.
 * </ul>
 */
record NodeCalls(SetState set) {
    private static final long[] NONE = {};

    void grant(Arguments arguments, Invocation call) {
        int wanted = SetState.readCount(arguments);
        List<Claim> claims = new ArrayList<>();
        while (arguments.hasMore()) {
            claims.add(Claim.read(arguments.integer("WORKER"), arguments));
        }
        set.requireLive(wanted);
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
                grants = grantEach(claims, live, call.now());
            }
        } catch (Schedule.Hopeless e) {
            set.abort(String.valueOf(e.getMessage()), call); // The workers get no tasks, and learn why when they wait.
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
        set.requireLive(wanted);
        requireTasks(tasks, arguments);
        Schedule live = set.schedule;
        if (live == null) {
            call.complete(decision(false, tasks, NONE));
            return;
        }
        Batch asked = new Batch(batch, desk, tasks, receipts, shares);
        if (shares.length > 0) {
            call.reserve(asked.bytes());
            if (set.tied.isCompletedBy(asked)) {
                call.complete(
                        decideTied(live, asked, call)
                                ? decision(true, NONE, NONE)
                                : decision(false, lostOf(asked, live), NONE));
            } else {
                set.tied.add(call.park(), asked, live.greatestAge(tasks, call.now()), call.now());
            }
            return;
        }
        call.reserve(receipts.length + tasks.length <= 64 ? 0 : Commits.bytesOf(receipts) + 8L * tasks.length);
        long[] lost = lostOf(asked, live);
        long[] open =
                Arrays.stream(tasks).filter(task -> !live.isWon((int) task)).toArray();
        long[] barred = set.reservations.barring(desk, open, call.now());
        boolean commits = lost.length == 0 && barred.length == 0 && !set.commits.wasGivenUp(batch);
        if (commits) {
            commit(asked, live, call.now());
        } else if (open.length > barred.length) {
            live.onSentBack(call.now());
            Set<Long> taken = Arrays.stream(barred).boxed().collect(Collectors.toSet());
            set.reservations.onRefused(
                    desk,
                    Arrays.stream(open).filter(task -> !taken.contains(task)).toArray(),
                    call.now());
        }
        if (!commits && lost.length == 0) {
            set.commits.giveUp(batch); // Its writes will be discarded, so the refusal must outlast its reason.
        }
        call.complete(decision(commits, lost, barred));
    }

    /** Commits those that wait and the last that they need, or none of them. Without the last, none. */
    boolean decideTied(Schedule live, @Nullable Batch last, Context context) {
        long now = context.now();
        Map<Long, Batch> waiting = set.tied.takeAll();
        List<Batch> all = Stream.concat(waiting.values().stream(), Stream.ofNullable(last))
                .toList();
        Set<Long> tasks = new HashSet<>();
        boolean commits = last != null
                && all.stream()
                        .allMatch(batch -> !set.commits.wasGivenUp(batch.id())
                                && set.reservations.barring(batch.desk(), batch.tasks(), now).length == 0
                                && Arrays.stream(batch.tasks())
                                        .allMatch(task -> !live.isWon((int) task) && tasks.add(task)));
        for (Batch batch : all) {
            if (commits) {
                commit(batch, live, now);
            } else {
                set.commits.giveUp(batch.id());
                live.onSentBack(now);
            }
        }
        waiting.forEach((waiter, batch) ->
                context.wake(waiter, decision(commits, commits ? NONE : lostOf(batch, live), NONE)));
        return commits;
    }

    private void commit(Batch batch, Schedule live, long now) {
        Arrays.stream(batch.tasks()).forEach(task -> live.win((int) task, now));
        set.commits.commit(batch.id(), batch.tasks().length, batch.receipts(), now);
        set.done += batch.receipts().length == 0 ? set.commits.complete(batch.id()) : 0;
        set.reservations.onCommitted(batch.desk(), batch.tasks().length);
    }

    private static long[] lostOf(Batch batch, Schedule live) {
        return Arrays.stream(batch.tasks())
                .filter(task -> live.isWon((int) task))
                .toArray();
    }

    private byte[] decision(boolean committed, long[] lost, long[] barred) {
        int unclaimed = set.schedule == null ? 0 : set.schedule.unclaimed();
        return Values.result(List.of(committed, unclaimed, lost, barred));
    }

    private void requireTasks(long[] tasks, Arguments arguments) {
        if (!set.joined || !set.cutOff.isEmpty()) {
            throw new Refusal(Status.FAILED, "no task has been handed out");
        }
        long[] sorted = tasks.clone();
        Arrays.sort(sorted);
        boolean valid = sorted.length > 0 && sorted[0] >= 0 && sorted[sorted.length - 1] < set.count;
        for (int i = 1; i < sorted.length; i++) {
            valid &= sorted[i - 1] < sorted[i];
        }
        if (!valid) {
            throw arguments.bad("TASKS must hold some of the set's tasks, each once");
        }
    }

    /** A batch that was committed is applied even if the set has been aborted since, so that no task is left half done. */
    void applied(Arguments arguments, Invocation call) {
        long batch = arguments.integer("BATCH");
        String error = arguments.hasMore() ? arguments.text("ERROR") : null;
        arguments.end();
        int tasks = set.commits.complete(batch);
        if (error == null) {
            set.done += tasks;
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

    boolean settle(Arguments arguments, LogRules rules) {
        long batch = arguments.integer("BATCH");
        long worker = arguments.integer("WORKER");
        arguments.end();
        if (set.commits.isPending(batch) || mayBeStaging(worker, batch, rules)) {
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
