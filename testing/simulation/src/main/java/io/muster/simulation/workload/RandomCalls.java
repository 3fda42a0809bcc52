package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Clients that make random calls to a few shared objects, some in chains. The history does all the checking. */
public final class RandomCalls implements Workload {
    /** Each change of unknown outcome can double the checker's work, so after this many nobody gives up or dies. */
    private static final int MOST_ABANDONED = 10;

    private static final int MOST_ENDLESS_WAITS = 4;

    private final Cluster cluster;
    private final Dice dice;
    private final @Nullable Namespace namespace;
    private final RandomRequests requests;
    private final long meanPause;
    private final double impatience;
    private final double mortality;
    private final List<SimulatedClient> callers = new ArrayList<>();
    private final List<RandomChains> chainers = new ArrayList<>();
    private int mayAbandon = MOST_ABANDONED;
    private int endlessWaits;
    private boolean finishing;
    private boolean finished;

    public RandomCalls(Cluster cluster, @Nullable Namespace namespace) {
        this.cluster = cluster;
        this.dice = cluster.world().newDice();
        this.namespace = namespace;
        this.requests = new RandomRequests(dice.split());
        this.meanPause = dice.spread(30 * MILLISECOND, 300 * MILLISECOND);
        this.impatience = dice.chance(0.5) ? 0 : 0.2;
        this.mortality = dice.chance(0.5) ? 0 : 0.005;
        for (int i = dice.between(2, 5); i > 0; i--) {
            addCaller();
        }
        for (int i = dice.oneOf(0, 1, 2); i > 0; i--) {
            chainers.add(new RandomChains(cluster, namespace, "chainer-" + i, requests, 2 * meanPause));
        }
    }

    private void addCaller() {
        SimulatedClient caller = cluster.connect("caller", namespace);
        callers.add(caller);
        for (int threads = dice.oneOf(1, 1, 2); threads > 0; threads--) {
            pauseThenCall(caller);
        }
    }

    /** Calls come in bursts, and now and then a caller idles for long enough to be forgotten. */
    private void pauseThenCall(SimulatedClient caller) {
        long pause =
                dice.chance(0.4) ? 0 : dice.chance(0.01) ? dice.nextLong(6 * SECOND) : dice.nextLong(3 * meanPause);
        caller.process().after(pause, () -> {
            if (!finishing) {
                call(caller, requests.next());
            }
        });
    }

    private void call(SimulatedClient caller, ModelRequest request) {
        if (request.isWait() && !request.hasWaitLimit()) {
            if (endlessWaits < MOST_ENDLESS_WAITS) {
                endlessWaits++;
                caller.call(request).then(_ -> endlessWaits--);
            }
            pauseThenCall(caller);
            return;
        }
        boolean impatient = mayAbandon > 0 && dice.chance(impatience);
        Muster view =
                impatient ? caller.muster().withDeadline(Duration.ofMillis(dice.spread(2, 2000))) : caller.muster();
        caller.call(request, view, null).then(result -> {
            if (result.status() == Status.NO_ANSWER && !request.isRead()) {
                mayAbandon--;
            }
            if (result.equals(ModelResult.NO_ANSWER) && request.isRepeatableWait()) {
                cluster.world().count(caller, "wait made again after a deadline");
                caller.process().after(dice.nextLong(SECOND), () -> call(caller, request));
            } else if (!result.saysNamespaceIsGone() || dice.chance(0.7)) {
                pauseThenCall(caller);
            }
        });
        if (mayAbandon > 0 && dice.chance(mortality)) {
            mayAbandon -= 3;
            caller.process().after(dice.nextLong(5 * MILLISECOND), () -> {
                if (dice.chance(0.5)) {
                    cluster.world().count(caller, "caller killed");
                    caller.kill();
                } else { // What it is told of the calls under way, and of those that it goes on making, must be true.
                    cluster.world().count(caller, "caller closed");
                    caller.muster().close();
                    caller.process().after(2 * SECOND, caller::kill);
                }
                addCaller();
            });
        }
    }

    @Override
    public void finish() {
        finishing = true;
        chainers.forEach(RandomChains::finish);
        sweep(cluster.connect("sweeper", namespace), 0);
    }

    /** Reads each object, to find what was lost, and drains a queue. Then it deletes it, which must wake its waiters. */
    private void sweep(SimulatedClient sweeper, int next) {
        if (next < requests.targets().size()) {
            RandomRequests.Target target = requests.targets().get(next);
            Runnable delete = () -> sweeper.call(target.call("delete")).then(_ -> sweep(sweeper, next + 1));
            sweeper.call(target.look()).then(seen -> {
                if (target.type().equals("queue") && seen.isOk() && seen.number() > 0) {
                    sweeper.call(target.call("poll"))
                            .then(polled -> sweeper.process()
                                    .after(polled.item() == null ? SECOND : 0, () -> sweep(sweeper, next)));
                } else {
                    delete.run();
                }
            });
        } else if (callers.stream().anyMatch(SimulatedClient::awaitsAnswers)
                || !chainers.stream().allMatch(RandomChains::isFinished)) {
            sweeper.process().after(SECOND, () -> sweep(sweeper, 0));
        } else {
            finished = true;
        }
    }

    @Override
    public boolean isFinished() {
        return finished;
    }
}
