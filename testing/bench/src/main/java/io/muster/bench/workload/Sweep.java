package io.muster.bench.workload;

import io.muster.bench.check.Balance;
import io.muster.bench.check.Completion;
import io.muster.bench.check.Findings;
import io.muster.bench.check.WriteTally;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Makes one call for each of many objects as fast as the store allows: to load them, or to check final totals. */
final class Sweep {
    /** Counts, in a summary, the audits that could not be finished. The balances then prove nothing. */
    static final String INCOMPLETE = "incomplete audits";

    private static final int MOST_UNANSWERED = 4096;

    /** Calls in a row on one connection, so that they share its writes. */
    private static final int BURST = 256;

    private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(2);

    interface Step {
        void send(StoreCaller caller, int item, Completion completion);
    }

    private Sweep() {}

    /** Stops at the first failed call, and returns whether there was none. */
    static boolean over(BenchRun run, String activity, int[] items, Step step) throws InterruptedException {
        List<StoreCaller> callers = run.sweepers();
        Semaphore room = new Semaphore(MOST_UNANSWERED);
        AtomicBoolean failed = new AtomicBoolean();
        Completion completion = (_, failure) -> {
            if (failure != null) {
                failed.set(true);
                run.findings().failure(failure);
            }
            room.release();
        };
        long reported = System.nanoTime();
        for (int from = 0; from < items.length && !failed.get(); from += BURST) {
            int to = Math.min(from + BURST, items.length);
            room.acquire(to - from);
            StoreCaller caller = callers.get(from / BURST % callers.size());
            for (int i = from; i < to; i++) {
                step.send(caller, items[i], completion);
            }
            if (System.nanoTime() - reported > PROGRESS_NANOS) {
                reported = System.nanoTime();
                run.log().println(activity + ": " + to + " of " + items.length);
            }
        }
        room.acquire(MOST_UNANSWERED);
        return !failed.get();
    }

    /** A part of a fleet cannot know what the others wrote, so it reads its share of all cells. */
    static void audit(BenchRun run, WriteTally ledger, Summary own) throws InterruptedException {
        Parts fleet = run.fleet();
        int[] cells = fleet.share(ledger.size())
                .filter(cell -> !fleet.isAlone() || ledger.wasWritten(cell))
                .toArray();
        if (over(run, "checking totals", cells, ledger::read)) {
            ledger.balance(cells).addTo(own, ledger.name(0));
        } else {
            own.add(INCOMPLETE, 1);
        }
    }

    static void checkBalance(WriteTally ledger, Summary fleet, Findings verdict) {
        if (fleet.sum(INCOMPLETE) == 0) {
            Balance.check(fleet, ledger.name(0), verdict);
        }
    }
}
