package io.muster.simulation.programs;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Setup;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Tally;
import io.muster.simulation.kernel.World;
import io.muster.simulation.programs.ProgramRun.Ending;
import io.muster.simulation.programs.ProgramRun.Temper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Generated programs meet a mishap after each frame that they send, and are run again, while the nodes are sometimes full.
 * A faithful rerun must get the original results and finish. Any other gets them or a refusal, which changes nothing.
 */
class RerunsTest {
    private static final int PROGRAMS = Integer.getInteger("programs", 40);
    private static final int LENGTH = 10;

    private final Tally tally = new Tally();

    enum Mishap {
        KILLED,
        /** Its last frame arrives at some time during the next run. */
        KILLED_WITH_A_LATE_CALL,
        RUN_TWICE
    }

    @ParameterizedTest
    @EnumSource
    void aFaithfulRerunFinishes(Mishap mishap) {
        playAll(mishap, false);
        assertThat(tally.of("program diverged")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aRerunThatDiffersGetsTheOriginalResultsOrIsRefused(Mishap mishap) {
        playAll(mishap, true);
        assertTaken("program diverged", "program went on without an outcome");
    }

    private void playAll(Mishap mishap, boolean runsDiffer) {
        for (int program = 0; program < PROGRAMS; program++) {
            long seed = 10L * program + 2L * List.of(Mishap.values()).indexOf(mishap) + (runsDiffer ? 1 : 0);
            Trial trial = new Trial(seed, mishap, runsDiffer);
            assertThatCode(trial::strikeAtEveryFrame).as("seed %d", seed).doesNotThrowAnyException();
            tally.addAll(trial.world.tally());
        }
        assertTaken("program finished", "program's call ended with NO_ROOM", "program's call ended with NO_ANSWER");
    }

    private void assertTaken(String... paths) {
        assertThat(paths).allMatch(path -> tally.of(path) > PROGRAMS);
    }

    static final class Trial {
        private final World world;
        private final Dice dice;
        private final Cluster cluster;
        private final DrawnProgram program;
        private final Mishap mishap;
        private final boolean runsDiffer;
        private long fullUntil;

        Trial(long seed, Mishap mishap, boolean runsDiffer) {
            this.mishap = mishap;
            this.runsDiffer = runsDiffer;
            world = new World(seed, System.getProperty("trace") == null ? null : System.out::println);
            dice = world.newDice();
            program = DrawnProgram.draw(dice, LENGTH);
            cluster = new Cluster(
                    world,
                    new Setup(3).groups(4, 3).stateLimit(() -> world.now() < fullUntil ? 1 : Setup.USUAL_STATE_BYTES));
            world.pollUntil(() -> cluster.health().isHealthy(), 50 * MILLISECOND, MINUTE);
        }

        void strikeAtEveryFrame() {
            int frames = 2; // The first only greets the node.
            while (strikeAfter(frames)) {
                frames++;
            }
        }

        /** Returns false if the first run ended sooner. */
        private boolean strikeAfter(int frames) {
            DrawnWorker worker = new DrawnWorker(cluster, "worker-" + frames, dice.split());
            ProgramRun first = worker.start(program, Temper.PATIENT);
            List<ProgramRun> reruns = new ArrayList<>();
            first.afterFrames(frames, () -> {
                strike(first.client());
                reruns.add(rerun(worker));
            });
            await(worker::isAtRest, worker);
            reruns.add(rerun(worker));
            await(worker::isAtRest, worker);
            assertThat(reruns).allMatch(run -> runsDiffer || run.ending() == Ending.FINISHED);
            boolean[] inspected = {false};
            worker.inspect(() -> inspected[0] = true);
            await(() -> inspected[0], worker);
            return reruns.size() > 1;
        }

        private void strike(SimulatedClient run) {
            if (mishap == Mishap.KILLED_WITH_A_LATE_CALL) {
                run.socket().stallCalls(dice.spread(MILLISECOND, 300 * MILLISECOND));
            }
            if (mishap != Mishap.RUN_TWICE) {
                run.kill();
            }
        }

        private ProgramRun rerun(DrawnWorker worker) {
            Temper temper = dice.nextBoolean() ? Temper.PATIENT : runsDiffer ? Temper.FICKLE : Temper.HASTY;
            ProgramRun run = worker.start(runsDiffer ? program.vary(dice) : program, temper);
            if (dice.chance(0.3)) {
                run.afterFrames(dice.between(1, 2 * LENGTH), () -> fullUntil = world.now() + 200 * MILLISECOND);
            }
            return run;
        }

        private void await(BooleanSupplier goal, DrawnWorker worker) {
            assertThat(world.runUntil(goal, MINUTE))
                    .as("progress of %s", worker)
                    .isTrue();
        }
    }
}
