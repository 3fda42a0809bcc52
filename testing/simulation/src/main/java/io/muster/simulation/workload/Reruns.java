package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.programs.DrawnProgram;
import io.muster.simulation.programs.DrawnWorker;
import io.muster.simulation.programs.ProgramRun;
import io.muster.simulation.programs.ProgramRun.Temper;
import java.util.ArrayList;
import java.util.List;

/** Named workers with generated programs, which are killed, frozen and run twice. In half of them the runs differ. */
public final class Reruns implements Workload {
    private static final int MOST_WORKERS = 12;
    private static final int MOST_RUNS = 5;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final List<DrawnWorker> workers = new ArrayList<>();
    private int runsToCome;
    private int inspected;
    private boolean finishing;

    public Reruns(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        addWorker();
    }

    private void addWorker() {
        if (!finishing && workers.size() < MOST_WORKERS) {
            workers.add(new DrawnWorker(cluster, "program-" + workers.size(), dice.split()));
            launch(workers.getLast(), DrawnProgram.draw(dice, dice.between(3, 12)), dice.nextBoolean(), 1);
            world.after(dice.nextLong(3 * SECOND / 2), this::addWorker);
        }
    }

    private void launch(DrawnWorker worker, DrawnProgram program, boolean runsDiffer, int number) {
        Temper temper = dice.nextBoolean() ? Temper.PATIENT : runsDiffer ? Temper.FICKLE : Temper.HASTY;
        ProgramRun run = worker.start(runsDiffer && dice.nextBoolean() ? program.vary(dice) : program, temper);
        if (number < MOST_RUNS) {
            run.afterFrames(dice.between(2, 3 * program.instructions().size()), () -> {
                strike(run.client());
                runsToCome++;
                world.after(dice.spread(MILLISECOND / 10, SECOND), () -> {
                    runsToCome--;
                    launch(worker, program, runsDiffer, number + 1);
                });
            });
        }
    }

    private void strike(SimulatedClient run) {
        if (dice.chance(0.3)) {
            run.openSockets().forEach(socket -> socket.stallCalls(dice.spread(MILLISECOND, 2 * SECOND)));
        }
        switch (dice.nextInt(4)) {
            case 0 -> world.count(run, "program run twice at once");
            case 1 -> {
                world.count(run, "program frozen");
                run.process().pause();
                world.after(dice.spread(MILLISECOND, 12 * SECOND), run.process()::resume);
            }
            default -> {
                world.count(run, "program killed");
                run.kill();
            }
        }
    }

    @Override
    public void finish() {
        finishing = true;
        if (runsToCome == 0 && workers.stream().allMatch(DrawnWorker::isAtRest)) {
            workers.forEach(worker -> worker.inspect(() -> inspected++));
        } else {
            world.after(200 * MILLISECOND, this::finish);
        }
    }

    @Override
    public boolean isFinished() {
        return finishing && inspected == workers.size();
    }

    @Override
    public String toString() {
        return workers.stream().filter(worker -> !worker.isAtRest()).toList().toString();
    }
}
