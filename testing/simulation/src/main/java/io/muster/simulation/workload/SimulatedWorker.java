package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.Answer;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Runs a {@link TrainingWorker} in a simulated process. */
final class SimulatedWorker implements TrainingWorker.Host {
    private final TrainingRun job;
    private final SimulatedClient client;
    private final int number;
    private final Dice dice;
    private final Muster muster;
    private final TrainingWorker program;

    SimulatedWorker(TrainingRun job, SimulatedClient client, int number, Dice dice) {
        this.job = job;
        this.client = client;
        this.number = number;
        this.dice = dice;
        muster = client.muster().withDeadline(Duration.ofMillis(dice.oneOf(300, 3_000, 30_000)));
        program = new TrainingWorker(this, job.plan, number, dice);
        program.resume();
    }

    SimulatedClient client() {
        return client;
    }

    int number() {
        return number;
    }

    @Override
    public void resume(IntConsumer next) {
        insist(
                () -> client.follow(muster.resumeAsync()
                        .thenApply(saved -> saved.map(state -> (int) state[0]).orElse(0))),
                saved -> next.accept((int) saved.number()));
    }

    @Override
    public void checkpoint(int round, Runnable next) {
        insist(() -> client.follow(muster.checkpointAsync(new byte[] {(byte) round})), _ -> next.run());
    }

    @Override
    public void beginRound(int round, Runnable next) {
        if (round < job.rounds) {
            next.run();
        } else {
            client.kill();
            job.completed(this);
        }
    }

    @Override
    public void think(Runnable next) {
        client.process().after(job.thinkingTime(dice), next);
    }

    @Override
    public void call(ModelRequest request, String step, Consumer<ModelResult> next) {
        Muster view = job.stepKeys ? muster.step(step) : muster;
        insist(() -> client.call(request, view, number + "/" + step), next);
    }

    @Override
    public void look(ModelRequest read, Runnable next) {
        insist(() -> client.call(read, muster.unrecorded(), null), _ -> next.run());
    }

    @Override
    public void chain(
            List<List<ModelRequest>> stages, Function<ModelRequest, String> step, Consumer<List<ModelResult>> next) {
        List<String> identities = stages.stream()
                .flatMap(List::stream)
                .map(request -> number + "/" + step.apply(request))
                .toList();
        insist(() -> client.chain(stages, muster, identities), results -> {
            List<?> values = (List<?>) requireNonNull(results.value());
            next.accept(values.stream().map(ModelResult::ok).toList());
        });
    }

    @Override
    public void count(String event) {
        job.count(this, event);
    }

    /** Without an outcome a worker makes the same call again, resumes on the same client, or exits and is run again. */
    private void insist(Supplier<Answer> call, Consumer<ModelResult> next) {
        job.beforeCall(this);
        call.get().then(result -> {
            Status status = result.status();
            if (status == Status.OK) {
                next.accept(result);
            } else if (status == Status.SUPERSEDED || result.saysNamespaceIsGone()) {
                client.kill();
            } else if (status.outcome() == Status.Outcome.DID_NOT_HAPPEN || status == Status.EXPIRED) {
                throw new Violation(client + " was refused for good: " + status);
            } else if (dice.chance(0.2)) {
                job.runAgain(this);
            } else if (dice.chance(0.2)) {
                count("worker resumed on the same client");
                program.resume();
            } else {
                client.process().after(100 * MILLISECOND, () -> insist(call, next));
            }
        });
    }
}
