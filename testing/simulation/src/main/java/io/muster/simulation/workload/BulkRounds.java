package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Muster;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelResult;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Rounds whose chains are bulk, so that homes pledge their piles and offer keys ahead. Each worker merges into the key that
 * all share and into one of a few others. Now and then one dies with its chain under way, and is run again from the start.
 */
public final class BulkRounds implements Workload {
    private static final int ROUNDS = 4;
    public static final long BYTES_PER_WORKER = (long) ROUNDS * Frames.BULK_BYTES;
    private static final int RARE_KEYS = 3;
    private static final int FEWEST_WORKERS = 4;
    private static final long MOST_LOGGING_NANOS = 80 * SECOND;
    private static final long ELEMENT = 1L << 40;

    private final Cluster cluster;
    private final Dice dice;
    private final int workers;
    private final long mostPause;
    private final long[] vector = new long[Frames.BULK_BYTES / 2 / Long.BYTES];
    private int deathsLeft = 2;
    private int finished;

    public BulkRounds(Cluster cluster, Setup setup, Dice dice) {
        long workersThatFit = MOST_LOGGING_NANOS / setup.nanosToLog(BYTES_PER_WORKER);
        this(cluster, Math.clamp(workersThatFit, FEWEST_WORKERS, dice.between(FEWEST_WORKERS, 12)), dice);
    }

    public BulkRounds(Cluster cluster, int workers, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        this.workers = workers;
        mostPause = dice.spread(1, 300 * MILLISECOND);
        Arrays.fill(vector, ELEMENT);
        IntStream.range(0, workers).forEach(this::launch);
    }

    private void launch(int worker) {
        play(cluster.connectAs("bulk-" + worker, null), worker, 0);
    }

    private void play(SimulatedClient run, int worker, int round) {
        if (round == ROUNDS) {
            finished++;
            run.kill();
            return;
        }
        Muster patient = run.muster().withDeadline(SimulatedClient.PATIENT);
        run.follow(patient.chainAsync(chain -> isRight(chain, worker, round))).then(result -> {
            if (result.equals(ModelResult.ok(true))) {
                run.process().after(dice.nextLong(mostPause), () -> play(run, worker, round + 1));
            } else if (result.status().outcome() == Status.Outcome.UNKNOWN || result.status() == Status.FULL) {
                run.process().after(100 * MILLISECOND, () -> play(run, worker, round));
            } else {
                throw new Violation(run + " ended round " + round + " of bulk with " + result);
            }
        });
        if (dice.chance(0.04) && deathsLeft-- > 0) {
            run.process().after(dice.spread(1, 20 * MILLISECOND), () -> {
                run.kill();
                launch(worker);
            });
        }
    }

    private CompletableFuture<Boolean> isRight(Muster chain, int worker, int round) {
        int rare = worker % RARE_KEYS;
        long sum = ELEMENT * Math.ceilDiv(workers - rare, RARE_KEYS) * (round / 2 + 1);
        // The quick may merge again before the slow have read, but not twice.
        String key = "parity-" + round % 2;
        chain.sideBySide(() -> {
            var _ = chain.callAsync("map", "bulk-" + rare, "merge", key, vector);
            var _ = chain.callAsync("map", "bulk-shared", "merge", "all", vector);
        });
        var _ = chain.awaitAsync("barrier", "bulk-step", "await", workers, worker, round);
        return chain.callAsync("map", "bulk-" + rare, "get", key)
                .thenApply(total -> total instanceof long[] sums && sums[0] == sum && sums[sums.length - 1] == sum);
    }

    @Override
    public void finish() {}

    @Override
    public boolean isFinished() {
        return finished == workers;
    }
}
