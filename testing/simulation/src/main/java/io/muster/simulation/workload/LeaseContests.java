package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Muster;
import io.muster.simulation.check.ClusterTime;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.workload.LeaseContest.Closing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts one {@link LeaseContest} after another in the simulator, and judges them all at the end. */
public final class LeaseContests implements Workload, LeaseContest.Host {
    private static final int MOST_CONTESTS = 32;

    /** Also how long {@code close} tries. */
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final Dice dice;
    private final User auditor;
    private final List<LeaseContest> contests = new ArrayList<>();
    private boolean finishing;
    private int judged;

    public LeaseContests(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        auditor = new User(cluster.world(), cluster.connect("auditor", null));
        startNext();
    }

    private void startNext() {
        if (!finishing && contests.size() < MOST_CONTESTS) {
            contests.add(new LeaseContest(this, auditor, "stock-" + contests.size(), dice.split()));
            after(dice.nextLong(500), this::startNext);
        }
    }

    @Override
    public void finish() {
        finishing = true;
        if (!contests.stream().allMatch(LeaseContest::isOver)) {
            after(500, this::finish);
            return;
        }
        contests.forEach(contest -> contest.judge(violations -> {
            if (!violations.isEmpty()) {
                throw new Violation(violations.getFirst());
            }
            judged++;
        }));
    }

    @Override
    public boolean isFinished() {
        return finishing && judged == contests.size();
    }

    @Override
    public LeaseContest.Client connect() {
        return new User(
                cluster.world(), cluster.connect("holder", cluster.builder().deadline(DEADLINE), null));
    }

    @Override
    public ClusterTime time() {
        return cluster.time();
    }

    @Override
    public void after(long millis, Runnable work) {
        cluster.world().after(millis * MILLISECOND, work);
    }

    @Override
    public boolean afterFaults(Runnable work) {
        if (!finishing) {
            awaitCalm(work);
        }
        return !finishing;
    }

    private void awaitCalm(Runnable work) {
        boolean isCalm = finishing
                && cluster.disturbances().haveSparedNodesSince(cluster.world().now());
        after(500, isCalm ? work : () -> awaitCalm(work));
    }

    @Override
    public void count(String event) {
        cluster.world().count("leases", event);
    }

    @Override
    public String toString() {
        return contests.stream().filter(contest -> !contest.isOver()).toList().toString();
    }

    private record User(World world, SimulatedClient client) implements LeaseContest.Client {
        @Override
        public Muster muster() {
            return client.muster();
        }

        @Override
        public void follow(CompletableFuture<?> call, Consumer<ModelResult> next) {
            client.follow(call).then(next);
        }

        @Override
        public void close(Consumer<Closing> next) {
            client.process().run(() -> {
                world.note(client, "closes");
                client.muster().close();
                Closing[] pace = {Closing.SLOW};
                world.after(
                        DEADLINE.toNanos() - MILLISECOND,
                        () -> pace[0] = client.hasNothingPlanned() ? Closing.PROMPT : Closing.SLOW);
                client.process().after(DEADLINE.toNanos() + SECOND / 10, () -> {
                    if (client.awaitsAnswers()) {
                        throw new Violation(client + " has closed, but left a call");
                    }
                    client.kill();
                    next.accept(client.thrownByClose().isEmpty() ? pace[0] : Closing.THREW);
                });
            });
        }

        @Override
        public void freeze(long millis) {
            world.count(client, "lease's user frozen");
            client.process().pause();
            world.after(millis * MILLISECOND, client.process()::resume);
        }

        @Override
        public boolean kill() {
            client.kill();
            return true;
        }
    }
}
