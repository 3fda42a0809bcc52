package io.muster.tools.faults;

import static io.muster.tools.faults.Trial.PROGRESS;
import static io.muster.tools.faults.WorkerProgram.ROUNDS;
import static io.muster.tools.faults.WorkerProgram.WORKERS;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;

/** A platform for {@link WorkerProgram}s that kills them, freezes them and runs them twice, while nodes die. */
final class WorkerProcesses {
    private static final int FAULTS_IN_A_ROW = 5;
    private static final int EXIT_BY_SIGKILL = 128 + 9;
    private static final Duration CLIENTS_DEADLINE = Duration.ofSeconds(30);

    private final Trial trial;
    private final boolean chained;
    private final List<Run> runs = new ArrayList<>();
    private final Set<Run> killed = new HashSet<>();
    private final Set<Run> frozen = new HashSet<>();
    private final Map<Run, Long> frozenAtNanos = new HashMap<>();
    private final Map<Run, CompletableFuture<Duration>> lifeAfterLongFreeze = new HashMap<>();
    private int faultsBeforeAKill;

    private record Run(int worker, Process process) {
        boolean hasCompleted() {
            return !process.isAlive() && process.exitValue() == 0;
        }
    }

    private WorkerProcesses(Trial trial, boolean chained) {
        this.trial = trial;
        this.chained = chained;
    }

    static void play(Trial trial, boolean chained) throws IOException, InterruptedException {
        WorkerProcesses platform = new WorkerProcesses(trial, chained);
        try {
            platform.run();
        } finally {
            platform.runs.forEach(run -> run.process.destroyForcibly());
        }
    }

    private void run() throws IOException, InterruptedException {
        for (int i = 0; i < trial.size.repeats(); i++) {
            NodeMachine victim = trial.dice.pick(trial.rig.machines());
            mistreat();
            victim.kill();
            mistreat();
            victim.start();
        }
        trial.figure("runs frozen until the job had ended", frozen.size());
        trial.await(PROGRESS, "every worker completes", () -> Uncheck.get(this::relaunch));
        for (Run run : List.copyOf(frozen)) {
            thaw(run);
        }
        trial.await(PROGRESS, "thawed runs end", () -> runs.stream().noneMatch(run -> run.process.isAlive()));
        trial.figure("runs", runs.size());
        trial.figure("runs killed", killed.size());
        trial.expect(
                PROGRESS,
                "a run dies by SIGKILL, unless the dice begin with " + FAULTS_IN_A_ROW + " other faults",
                killed.stream().anyMatch(run -> run.process.exitValue() == EXIT_BY_SIGKILL)
                        || faultsBeforeAKill >= FAULTS_IN_A_ROW);
        trial.note(
                "P3",
                "no run is refused",
                runs.stream()
                        .filter(run -> !killed.contains(run) && !run.hasCompleted())
                        .filter(run -> run.process.exitValue() != WorkerProgram.RUN_ME_AGAIN)
                        .filter(run -> !wasFrozenBeforeSending(run))
                        .map(Run::toString)
                        .toList());
        expectRightResults();
    }

    /**
     * A call's deadline passes in a frozen process too, and one that had not been sent rightly did not happen. A run that
     * lived for a whole deadline after its thaw had the time to send any call.
     */
    private boolean wasFrozenBeforeSending(Run run) {
        CompletableFuture<Duration> life = lifeAfterLongFreeze.get(run);
        return run.process.exitValue() == WorkerProgram.NOT_SENT_IN_TIME
                && life != null
                && life.join().compareTo(CLIENTS_DEADLINE) < 0;
    }

    private void mistreat() throws IOException, InterruptedException {
        for (int i = 0; i < FAULTS_IN_A_ROW; i++) {
            relaunch();
            trial.linger(600);
            List<Run> active = runs.stream().filter(this::isActive).toList();
            if (active.isEmpty()) {
                return;
            }
            Run run = trial.dice.pick(active);
            switch (trial.dice.nextInt(4)) {
                case 0 -> launch(run.worker);
                case 1 -> freeze(run);
                default -> {
                    killed.add(run);
                    run.process.destroyForcibly().waitFor();
                }
            }
            if (killed.isEmpty()) {
                faultsBeforeAKill++;
            }
            if (frozen.size() > 2) {
                thaw(trial.dice.pick(runs.stream().filter(frozen::contains).toList()));
            }
        }
    }

    /** Starts each worker that has not completed and has no run under way. Returns whether all have completed. */
    private boolean relaunch() throws IOException {
        for (int worker = 0; worker < WORKERS; worker++) {
            if (runsOf(worker).stream().noneMatch(run -> isActive(run) || run.hasCompleted())) {
                launch(worker);
            }
        }
        return IntStream.range(0, WORKERS)
                .allMatch(worker -> runsOf(worker).stream().anyMatch(Run::hasCompleted));
    }

    private void launch(int worker) throws IOException {
        List<String> arguments = List.of(
                String.join(",", trial.rig.addresses()), trial.namespace.token(), "process-" + worker, "" + chained);
        Process process = new ProcessBuilder(Processes.java(Processes.BRIEF_JVM, WorkerProgram.class, arguments))
                .redirectOutput(Redirect.appendTo(outputOf(worker).toFile()))
                .redirectError(Redirect.appendTo(
                        trial.rig.folder().resolve("worker-errors").toFile()))
                .start();
        runs.add(new Run(worker, process));
    }

    /** One that has just ended cannot be signalled. */
    private void freeze(Run run) throws IOException {
        frozenAtNanos.put(run, System.nanoTime());
        if (Processes.signal("STOP", run.process.pid()).status() == 0) {
            frozen.add(run);
        }
    }

    private void thaw(Run run) throws IOException {
        frozen.remove(run);
        long now = System.nanoTime();
        if (now - Objects.requireNonNull(frozenAtNanos.get(run)) >= CLIENTS_DEADLINE.toNanos()) {
            lifeAfterLongFreeze.put(
                    run, run.process.onExit().thenApply(_ -> Duration.ofNanos(System.nanoTime() - now)));
        }
        Processes.signal("CONT", run.process.pid());
    }

    /** No worker can claim for a round before all have claimed for the one before, so every line is known but for who has which tree. */
    private void expectRightResults() throws IOException {
        List<String> told = new ArrayList<>();
        for (int worker = 0; worker < WORKERS; worker++) {
            told.addAll(Files.readAllLines(outputOf(worker)).stream().distinct().toList());
        }
        List<String> wrong = new ArrayList<>();
        for (long tree = 0; tree < WORKERS * ROUNDS; tree++) {
            long round = tree / WORKERS;
            long total =
                    LongStream.range(round * WORKERS, (round + 1) * WORKERS).sum();
            String line = round + " " + tree + " " + round + " " + total;
            if (!told.remove(line)) {
                wrong.add("nobody printed " + line);
            }
        }
        told.forEach(line -> wrong.add("wrong, or printed by two workers: " + line));
        trial.note("P3 P4", "every run gets its worker's own claims, the right rounds and exact totals", wrong);
    }

    private boolean isActive(Run run) {
        return run.process.isAlive() && !frozen.contains(run);
    }

    private List<Run> runsOf(int worker) {
        return runs.stream().filter(run -> run.worker == worker).toList();
    }

    private Path outputOf(int worker) {
        return trial.rig.folder().resolve("worker-" + worker);
    }
}
