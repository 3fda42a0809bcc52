package io.muster.bench.workload;

import io.muster.bench.check.Completion;
import io.muster.bench.store.Merger;
import io.muster.bench.workload.Lockstep.Round;
import java.util.concurrent.CompletableFuture;

/** The main job written with tasks: a set for each round with one task for each worker, and then the same read. */
final class TaskRounds extends RoundWorkload {
    /** A part may begin two rounds beyond the leader's, and no more, since it merges only into a key that all have read. */
    private static final int ROUNDS_OF_NOTICE = 3;

    TaskRounds(BenchRun run) {
        super(run, ROUNDS_OF_NOTICE);
    }

    @Override
    boolean isNamed() {
        return false;
    }

    @Override
    void begin(Worker worker) {
        Round round = worker.round;
        RoundPlan plan = worker.plan;
        plan.next();
        Completion completion = lockstep.then(() -> round.whenAgreed(() -> {
            round.countRead();
            worker.endRound();
        }));
        CompletableFuture<Long> digest = worker.caller
                .runTasks(
                        nameOf(round.number),
                        run.options().workers(),
                        mapNames.get(RoundPlan.BUSIEST_MAP),
                        RoundPlan.KEYS.get(plan.key()),
                        (task, merger) -> work(round, plan, task, merger))
                .thenApply(total -> {
                    round.countRelease();
                    round.next();
                    return pool.digestOf(total);
                });
        worker.check(digest, RoundPlan.BUSIEST_MAP, plan.key(), completion);
    }

    /** It is the tasks that take their time, or the first worker to come would do them all. */
    private CompletableFuture<?> work(Round round, RoundPlan plan, int task, Merger merger) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        round.whenKeyIsFree(() -> round.whenDue(
                task,
                () -> done.completeAsync(
                        () -> {
                            for (int which = 0; which < RoundPlan.MERGES_PER_WORKER; which++) {
                                merge(merger, plan, task, which);
                            }
                            round.countArrival();
                            return true;
                        },
                        encoders)));
        return done;
    }

    private static String nameOf(long round) {
        return "level-" + round;
    }
}
