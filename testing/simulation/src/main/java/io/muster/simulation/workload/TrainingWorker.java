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
import java.util.function.Supplier;

/** One run of one named worker's program, from its last checkpoint. Runs differ in the reads that they make. */
final class TrainingWorker {
    private final TrainingRun job;
    private final SimulatedClient client;
    private final int number;
    private final TrainingRun.Plan plan;
    private final Dice dice;
    private final Muster muster;
    private int round;

    TrainingWorker(TrainingRun job, SimulatedClient client, int number, TrainingRun.Plan plan, Dice dice) {
        this.job = job;
        this.client = client;
        this.number = number;
        this.plan = plan;
        this.dice = dice;
        this.muster = client.muster().withDeadline(Duration.ofMillis(dice.oneOf(300, 3_000, 30_000)));
        resume();
    }

    private void resume() {
        insist(
                () -> client.follow(muster.resumeAsync()
                        .thenApply(saved -> saved.map(state -> (int) state[0]).orElse(0))),
                saved -> {
                    round = (int) saved.number();
                    warmUp();
                });
    }

    SimulatedClient client() {
        return client;
    }

    int number() {
        return number;
    }

    /** A run in a warm container has done all this before. Runs that save checkpoints must make the same changes. */
    private void warmUp() {
        ModelRequest announce = ModelRequest.of("value", "seen-" + number, "set", 1);
        perhaps(ModelRequest.of("value", "settings", "get"), () -> {
            if (plan.checkpointEvery() == 0) {
                perhaps(announce, this::claim);
            } else {
                claim();
            }
        });
    }

    /** The second is the very read that must later see the whole total. */
    private void peek(Runnable next) {
        perhaps(
                ModelRequest.of("counter", "trees", "get"),
                () -> perhaps(ModelRequest.of("map", "stats", "get", "round-" + round), next));
    }

    private void perhaps(ModelRequest request, Runnable next) {
        if (dice.chance(plan.optionalShare())) {
            job.count(this, "optional call made");
            call(request, round + "/optional/" + request.name(), _ -> next.run());
        } else {
            next.run();
        }
    }

    private void claim() {
        if (round == plan.rounds()) {
            client.kill();
            job.completed(this);
            return;
        }
        call(
                ModelRequest.of("counter", "trees", "get-and-add", 1),
                tree -> client.process().after(job.thinkingTime(dice), () -> peek(() -> report(tree.number()))));
    }

    /** A chain has the positions that its calls would have alone, so each run of a worker may choose for itself. */
    private void report(long tree) {
        if (plan.allreduce()) {
            job.count(this, "round made by allreduce");
            call(
                    ModelRequest.of(
                            "allreduce", "sum", "reduce", plan.workers(), number, round, "sum", plan.histogram(tree)),
                    this::endRound);
            return;
        }
        ModelRequest merge = ModelRequest.of("map", "stats", "merge", "round-" + round, plan.histogram(tree));
        ModelRequest arrival = plan.namedParties()
                ? ModelRequest.of("barrier", "step", "await", plan.workers(), number, round)
                : ModelRequest.of("barrier", "step", "await", plan.workers());
        ModelRequest read = ModelRequest.of("map", "stats", "get", "round-" + round);
        if (dice.chance(plan.chainedShare())) {
            chain(List.of(merge, arrival, read));
        } else {
            call(
                    merge,
                    _ -> call(arrival, released -> {
                        expect("round", released, ModelResult.ok(round));
                        call(read, this::endRound);
                    }));
        }
    }

    private void chain(List<ModelRequest> requests) {
        List<String> identities = requests.stream().map(this::identityOf).toList();
        insist(() -> client.chain(requests, muster, identities), results -> {
            List<?> values = (List<?>) requireNonNull(results.value());
            expect("round", ModelResult.ok(values.get(1)), ModelResult.ok(round));
            endRound(ModelResult.ok(values.get(2)));
        });
    }

    private void endRound(ModelResult total) {
        expect("total", total, ModelResult.ok(plan.total(round)));
        round++;
        if (plan.checkpointEvery() > 0 && round % plan.checkpointEvery() == 0) {
            insist(() -> client.follow(muster.checkpointAsync(new byte[] {(byte) round})), _ -> claim());
        } else {
            claim();
        }
    }

    private void expect(String what, ModelResult got, ModelResult right) {
        if (!got.equals(right)) {
            throw new Violation(client + " got " + got + " as round " + round + "'s " + what + ", not " + right);
        }
    }

    private void call(ModelRequest request, Consumer<ModelResult> next) {
        call(request, round + "/" + request.method(), next);
    }

    private void call(ModelRequest request, String step, Consumer<ModelResult> next) {
        Muster view = plan.stepKeys() ? muster.step(step) : muster;
        insist(() -> client.call(request, view, number + "/" + step), next);
    }

    private String identityOf(ModelRequest request) {
        return number + "/" + round + "/" + request.method();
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
                throw new Violation(client + " was refused for good in round " + round + ": " + status);
            } else if (dice.chance(0.2)) {
                job.runAgain(this);
            } else if (dice.chance(0.2)) {
                job.count(this, "worker resumed on the same client");
                resume();
            } else {
                client.process().after(100 * MILLISECOND, () -> insist(call, next));
            }
        });
    }
}
