package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.client.Muster;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts one {@link PermitContest} after another in the simulator, and judges them all at the end. */
public final class PermitContests implements Workload, PermitContest.Host {
    private static final int MOST_CONTESTS = 16;

    /** Also how long {@code close} tries. */
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final Dice dice;
    private final User auditor;
    private final List<PermitContest> contests = new ArrayList<>();
    private boolean finishing;
    private int judged;

    public PermitContests(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        auditor = new User(cluster.world(), cluster.connect("auditor", null));
        startNext();
    }

    private void startNext() {
        if (!finishing && contests.size() < MOST_CONTESTS) {
            contests.add(new PermitContest(this, auditor, "permits-" + contests.size(), dice.split()));
            after(dice.nextLong(1000), this::startNext);
        }
    }

    @Override
    public void finish() {
        finishing = true;
        if (!contests.stream().allMatch(PermitContest::isOver)) {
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
    public PermitContest.Client connect(@Nullable String clientName) {
        Muster.Builder builder = cluster.builder().deadline(DEADLINE);
        return new User(
                cluster.world(),
                cluster.connect(
                        clientName == null ? "holder" : clientName,
                        clientName == null ? builder : builder.clientName(clientName),
                        null));
    }

    @Override
    public void after(long millis, Runnable work) {
        cluster.world().after(millis * MILLISECOND, work);
    }

    @Override
    public void count(String event) {
        cluster.world().count("permits", event);
    }

    @Override
    public String toString() {
        return contests.stream().filter(contest -> !contest.isOver()).toList().toString();
    }

    private record User(World world, SimulatedClient client) implements PermitContest.Client {
        @Override
        public Muster muster() {
            return client.muster();
        }

        @Override
        public void follow(CompletableFuture<?> call, Consumer<ModelResult> next) {
            client.follow(call).then(next);
        }

        @Override
        public void close(Consumer<Boolean> next) {
            world.note(client, "closes");
            client.muster().close();
            client.process().after(DEADLINE.toNanos() + SECOND / 10, () -> {
                if (client.awaitsAnswers()) {
                    throw new Violation(client + " has closed, and a call of its has not ended");
                }
                client.kill();
                next.accept(!client.wasWarnedByClose());
            });
        }

        @Override
        public boolean kill() {
            client.kill();
            return true;
        }
    }
}
