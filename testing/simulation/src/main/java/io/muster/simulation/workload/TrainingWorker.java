package io.muster.simulation.workload;

import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of one named worker's program, from its last checkpoint: rounds of claim, merge, barrier and read. Every total
 * must be what one process would have computed. Runs differ in the unrecorded reads that they make, and in what they chain. The
 * simulator and the fault suite both run this, each as a {@link Host}.
 */
public final class TrainingWorker {
    /** Makes the calls. It repeats one that has no outcome, and goes on only after one that succeeds. */
    public interface Host {
        /** Goes on with the round of the last checkpoint, or 0. */
        void resume(IntConsumer next);

        void checkpoint(int round, Runnable next);

        /** Goes on unless the job ends before this round. */
        void beginRound(int round, Runnable next);

        void think(Runnable next);

        /** The step is what every run calls this place in the program. */
        void call(ModelRequest request, String step, Consumer<ModelResult> next);

        /** Makes a read that is not recorded. */
        void look(ModelRequest read, Runnable next);

        /** The calls of each stage run side by side. Only the first has several, unless the plan claims ahead. */
        void chain(
                List<List<ModelRequest>> stages, Function<ModelRequest, String> step, Consumer<List<ModelResult>> next);

        default void count(String event) {}
    }

    private final Host host;
    private final TrainingPlan plan;
    private final int number;
    private final Dice dice;
    private int round;

    public TrainingWorker(Host host, TrainingPlan plan, int number, Dice dice) {
        this.host = host;
        this.plan = plan;
        this.number = number;
        this.dice = dice;
    }

    /** Starts the program, or starts it again on the same client. */
    public void resume() {
        host.resume(saved -> {
            round = saved;
            warmUp();
        });
    }

    /** A run in a warm container has read its settings before. */
    private void warmUp() {
        perhaps(ModelRequest.of("value", plan.prefix() + "settings", "get"), () -> {
            if (plan.checkpointEvery() == 0) {
                call(ModelRequest.of("value", plan.prefix() + "seen-" + number, "set", 1), _ -> beginRound());
            } else {
                beginRound();
            }
        });
    }

    private void beginRound() {
        host.beginRound(round, () -> call(plan.claim(), this::grow));
    }

    private void grow(ModelResult tree) {
        host.think(() -> peek(() -> report(tree.number())));
    }

    /** The second is the very read that must later see the whole total. */
    private void peek(Runnable next) {
        perhaps(plan.countClaims(), () -> perhaps(plan.read(round), next));
    }

    /** A chain has the positions that its calls would have alone, so each run of a worker may choose for itself. */
    private void report(long tree) {
        if (plan.meeting() == TrainingPlan.Meeting.ALLREDUCE) {
            host.count("round made by allreduce");
            call(plan.reduce(round, number, tree), total -> endRound(total, null));
            return;
        }
        boolean claims = plan.isClaimedAhead(round + 1);
        List<ModelRequest> merges = plan.merges(round, tree);
        List<ModelRequest> ending = claims ? List.of(plan.claim(), plan.read(round)) : List.of(plan.read(round));
        List<List<ModelRequest>> stages = List.of(merges, List.of(plan.arrival(round, number)), ending);
        Consumer<List<ModelResult>> check = results -> {
            expect("release", results.get(merges.size()), ModelResult.ok(plan.barriersRound(round)));
            endRound(results.getLast(), claims ? results.get(merges.size() + 1) : null);
        };
        if (dice.chance(plan.chainedShare())) {
            host.chain(stages, request -> stepOf(request, request.equals(plan.claim()) ? round + 1 : round), check);
        } else {
            callOneByOne(stages.stream().flatMap(List::stream).toList(), List.of(), check);
        }
    }

    private void endRound(ModelResult total, @Nullable ModelResult nextTree) {
        expect("total", total, ModelResult.ok(plan.total(round)));
        round++;
        if (nextTree != null) {
            host.count("tree claimed beside a read");
            host.beginRound(round, () -> grow(nextTree));
        } else if (plan.checkpointsBefore(round)) {
            host.checkpoint(round, this::beginRound);
        } else {
            beginRound();
        }
    }

    private void expect(String what, ModelResult got, ModelResult right) {
        if (!got.equals(right)) {
            throw new Violation("%sworker-%d got %s as round %d's %s, not %s"
                    .formatted(plan.prefix(), number, got, round, what, right));
        }
    }

    private void perhaps(ModelRequest request, Runnable next) {
        if (dice.chance(plan.optionalShare())) {
            host.count("optional call made");
            host.look(request, next);
        } else {
            next.run();
        }
    }

    private void callOneByOne(List<ModelRequest> requests, List<ModelResult> done, Consumer<List<ModelResult>> next) {
        if (done.size() == requests.size()) {
            next.accept(done);
            return;
        }
        call(
                requests.get(done.size()),
                result -> callOneByOne(
                        requests,
                        Stream.concat(done.stream(), Stream.of(result)).toList(),
                        next));
    }

    private void call(ModelRequest request, Consumer<ModelResult> next) {
        host.call(request, stepOf(request, round), next);
    }

    private static String stepOf(ModelRequest request, int round) {
        return round + "/" + request.method() + "/" + request.name();
    }
}
