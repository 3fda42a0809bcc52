package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.client.Muster;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelResult;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Parties of one barrier who together need more room than a relay with a small budget has: named workers whose chains
 * carry large calls and results on both sides of it, and many more who share one connection. It must open all the same.
 */
public final class Crowds implements Workload {
    /** Lengths for a result that a relay treats as large, and for a call that is bulk. */
    private static final int LARGE = 2200;

    private static final int BULK = Frames.BULK_BYTES / Long.BYTES;

    private static final long ELEMENT = 1L << 40;

    private final Cluster cluster;
    private final Dice dice;
    private final int workers;
    private final int parties;
    private final long[] vector;
    private int released;

    public Crowds(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().newDice();
        workers = dice.between(2, 12);
        parties = workers + dice.oneOf(0, 10, 80);
        vector = new long[dice.chance(0.15) ? BULK : LARGE];
        Arrays.fill(vector, ELEMENT);
        for (int worker = 0; worker < workers; worker++) {
            sendChain(worker);
        }
        SimulatedClient shared = cluster.connect("crowd", null);
        Muster patient = shared.muster().withDeadline(SimulatedClient.PATIENT);
        for (int party = workers; party < parties; party++) {
            int number = party;
            insist(shared, () -> arrive(patient, number).thenApply(round -> round.equals(0L)));
        }
    }

    private void sendChain(int worker) {
        SimulatedClient client = cluster.connectAs("crowd-" + worker, null);
        boolean readsBefore = dice.chance(0.3);
        boolean mergesAfter = dice.chance(0.5);
        Muster patient = client.muster().withDeadline(SimulatedClient.PATIENT);
        insist(
                client,
                () -> patient.chainAsync(chain -> {
                    var _ = chain.callAsync("map", "crowd-sums", "merge", "before", vector);
                    if (readsBefore) {
                        var _ = chain.callAsync("map", "crowd-sums", "get", "before");
                    }
                    var _ = arrive(chain, worker);
                    if (mergesAfter) {
                        var _ = chain.callAsync("map", "crowd-sums", "merge", "after", vector);
                    }
                    return chain.callAsync("map", "crowd-sums", "get", "before")
                            .thenApply(total -> total instanceof long[] sums && sums[0] == workers * ELEMENT);
                }));
    }

    private CompletableFuture<Object> arrive(Muster muster, int party) {
        return muster.awaitAsync("barrier", "crowd-step", "await", parties, party, 0)
                .thenApply(round -> round == null ? "no round" : round);
    }

    private void insist(SimulatedClient client, Supplier<CompletableFuture<Boolean>> call) {
        client.follow(call.get()).then(result -> {
            Status status = result.status();
            if (result.equals(ModelResult.ok(true))) {
                if (++released == parties) {
                    cluster.world().count("crowd", "crowd released");
                }
            } else if (status.outcome() == Status.Outcome.UNKNOWN || status == Status.FULL) {
                client.process().after(100 * MILLISECOND, () -> insist(client, call));
            } else {
                throw new Violation(client + " left the crowd's barrier with " + result);
            }
        });
    }

    @Override
    public void finish() {}

    @Override
    public boolean isFinished() {
        return released == parties;
    }
}
