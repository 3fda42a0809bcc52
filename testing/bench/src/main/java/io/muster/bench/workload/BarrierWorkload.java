package io.muster.bench.workload;

import io.muster.bench.check.Findings;
import io.muster.bench.measure.Summary;
import io.muster.bench.store.StoreCaller;
import io.muster.bench.workload.Lockstep.Round;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Parties arrive again as soon as they are released, which gives rounds a second. After the window come a few rounds in
 * which one party holds back until the rest are parked, which gives the time to release them with no arrivals in the way.
 */
final class BarrierWorkload implements BenchWorkload {
    private static final int PARKED_ROUNDS = 11;

    private final BenchRun run;
    private final Lockstep lockstep;

    BarrierWorkload(BenchRun run) {
        this.run = run;
        lockstep = new Lockstep(run, Lockstep.NEXT_ROUND);
    }

    @Override
    public void prepare() {
        run.workers();
    }

    @Override
    public void start() {
        Round first = lockstep.firstRound();
        List<StoreCaller> parties = run.workers();
        for (int party = 0; party < parties.size(); party++) {
            take(first, parties.get(party), party == 0);
        }
    }

    private void take(Round round, StoreCaller party, boolean firstParty) {
        Runnable arrive = () ->
                round.whenMayArrive(firstParty, () -> round.arrive(party, () -> released(round, party, firstParty)));
        if (firstParty && isTimedRelease(round)) {
            long parkingMillis = 100 + (long) (1.5 * lockstep.meanRoundMillis());
            CompletableFuture.delayedExecutor(parkingMillis, TimeUnit.MILLISECONDS)
                    .execute(arrive);
        } else {
            arrive.run();
        }
    }

    private void released(Round round, StoreCaller party, boolean firstParty) {
        if (isTimedRelease(round)) {
            round.countRelease();
        }
        if (round.pastLast() < PARKED_ROUNDS) {
            take(round.next(), party, firstParty);
        } else {
            lockstep.workerStopped();
        }
    }

    /** Only the leader knows when the last party arrived, since clocks are not compared. */
    private boolean isTimedRelease(Round round) {
        return round.pastLast() > 0 && run.fleet().leads();
    }

    @Override
    public void finish() {
        lockstep.awaitEnd();
    }

    @Override
    public void audit(Summary own) {
        lockstep.addTo(own);
    }

    @Override
    public void conclude(Summary fleet, Findings verdict, Map<String, Object> figures) {
        lockstep.report(fleet, figures);
    }
}
