package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.OPERATIONS;
import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.faults.load.LeaseLoad;
import io.muster.faults.load.TrainingLoad;
import io.muster.faults.load.WorkerRun;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Scripts in which nodes and workers die, stall and come back with their disks as they left them. */
final class ProcessFaults {
    private ProcessFaults() {}

    static void kill(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        killHotPrimaries(trial);
    }

    static void killHotPrimaries(Trial trial) throws IOException, InterruptedException {
        for (int i = 0; i < trial.size.repeats(); i++) {
            NodeMachine primary = trial.hotPrimary();
            primary.kill();
            trial.awaitService("with a node dead");
            trial.linger(1000);
            primary.start();
            trial.awaitHealthy();
            trial.linger(500);
        }
    }

    /** The probes' reads queue up at the paused primary while others write through its successor. */
    static void pause(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        for (int i = 0; i < trial.size.repeats(); i++) {
            NodeMachine primary = trial.hotPrimary();
            primary.pause();
            trial.awaitService("with a node paused");
            trial.linger(1500);
            primary.resume();
            trial.awaitHealthy();
            trial.linger(500);
        }
    }

    /** Every second time, the machines reboot, so that no node can prove its disk current. */
    static void restartAll(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        for (int i = 0; i <= trial.size.repeats(); i++) {
            for (NodeMachine machine : trial.rig.machines()) {
                machine.pause();
            }
            for (NodeMachine machine : trial.rig.machines()) {
                machine.kill();
                if (i % 2 == 1) {
                    machine.disk().clearMark();
                }
            }
            trial.rig.start(trial.rig.machines());
            trial.awaitService("after all nodes restart");
            trial.linger(500);
        }
    }

    static void restartBesideDeadNode(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        NodeMachine dead = trial.hotPrimary();
        dead.kill();
        for (NodeMachine survivor : trial.rig.othersThan(dead)) {
            trial.linger(500);
            survivor.kill();
            survivor.start();
            trial.awaitService("after a process restarts while another node is down");
        }
        dead.start();
    }

    static void rollingRestart(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        for (NodeMachine machine : trial.rig.machines()) {
            while (trial.rig.operate("safe-to-stop", machine.address()).status() != 0) {
                trial.awaitHealthy();
            }
            machine.stop();
            String other = trial.rig.othersThan(machine).getFirst().address();
            trial.expect(
                    OPERATIONS,
                    "`safe-to-stop` refuses while another node is down",
                    trial.rig.operate("safe-to-stop", other).status() == 1);
            machine.start();
            trial.awaitHealthy();
        }
    }

    /** Runs are killed at any point, frozen while a second run overtakes them, or simply run twice. */
    static void workers(Trial trial) throws IOException, InterruptedException {
        TrainingLoad training = trial.under(new TrainingLoad(trial.recorder, 40));
        TrainingLoad chained = trial.under(TrainingLoad.chained(trial.recorder, 20));
        for (int i = 0; i < trial.size.repeats(); i++) {
            NodeMachine victim = trial.dice.pick(trial.rig.machines());
            mistreatWorkers(trial, training, chained);
            victim.kill();
            mistreatWorkers(trial, training, chained);
            victim.start();
            int reached = training.rounds();
            int chainsReached = chained.rounds();
            trial.await(PROGRESS, "the run goes on", () -> training.rounds() > reached + 10);
            trial.await(PROGRESS, "the chained run goes on", () -> chained.rounds() > chainsReached + 10);
        }
        trial.figure("rounds", training.rounds());
        trial.figure("chained_rounds", chained.rounds());
    }

    /** Any mix of faults on one or two of five nodes at a time. */
    static void random(Trial trial) throws IOException, InterruptedException {
        trial.underProbes();
        trial.underMixedLoad();
        strikeAtRandom(trial);
    }

    static void permits(Trial trial) throws IOException, InterruptedException {
        LeaseLoad load =
                trial.under(new LeaseLoad(() -> trial.rig.client().namespace(trial.namespace), trial.dice.split()));
        trial.underMixedLoad();
        strikeAtRandom(trial);
        trial.finishLoads();
        trial.note("P1 P3", "permits and items are held as their users were told", load.violations());
        long exact = load.timesSeen("permits counted exactly");
        trial.expect(PROGRESS, "some semaphores end with no outcome unknown", exact > 0);
        trial.expect(PROGRESS, "some queues are drained", load.timesSeen("queue drained") > 0);
        trial.figure("queues_drained", load.timesSeen("queue drained"));
        trial.figure("semaphores_exact", exact);
        trial.figure("semaphores_in_doubt", load.timesSeen("permits counted with some in doubt"));
    }

    private static void strikeAtRandom(Trial trial) throws IOException, InterruptedException {
        for (int i = 0; i < 5 * trial.size.repeats(); i++) {
            NodeMachine victim = trial.dice.pick(trial.rig.machines());
            NodeMachine other = trial.dice.pick(trial.rig.othersThan(victim));
            if (trial.dice.nextBoolean()) {
                trial.rig.cut(other, trial.dice.pick(trial.rig.othersThan(other)));
            }
            switch (trial.dice.nextInt(4)) {
                case 0 -> {
                    victim.pause();
                    trial.linger(700);
                    victim.resume();
                }
                case 1 -> {
                    trial.rig.isolate(victim);
                    trial.linger(700);
                    victim.resetConnections();
                }
                default -> restart(trial, trial.dice.nextBoolean() ? List.of(victim) : List.of(victim, other));
            }
            trial.rig.heal();
            trial.linger(300);
        }
    }

    private static void restart(Trial trial, List<NodeMachine> victims) throws IOException, InterruptedException {
        for (NodeMachine victim : victims) {
            victim.kill();
            if (trial.dice.nextBoolean()) {
                victim.disk().clearMark();
            }
            trial.linger(200);
        }
        trial.rig.start(victims);
    }

    /** What befalls a worker also befalls the one with its number in the smaller, chained run. */
    private static void mistreatWorkers(Trial trial, TrainingLoad training, TrainingLoad chained)
            throws InterruptedException {
        for (int i = 0; i < 60; i++) {
            trial.linger(30);
            int worker = trial.dice.nextInt(training.workers());
            List<WorkerRun> earlier = worker < chained.workers()
                    ? List.of(training.runAgain(worker), chained.runAgain(worker))
                    : List.of(training.runAgain(worker));
            switch (trial.dice.nextInt(4)) {
                case 0 -> {
                    CompletableFuture<?> thaw = after(trial.dice.spread(10, 5000));
                    earlier.forEach(run -> run.freezeUntil(thaw));
                }
                case 1 -> after(trial.dice.spread(10, 2000)).thenRun(() -> earlier.forEach(WorkerRun::kill));
                default -> earlier.forEach(WorkerRun::kill);
            }
        }
    }

    private static CompletableFuture<?> after(long millis) {
        return new CompletableFuture<>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS);
    }
}
