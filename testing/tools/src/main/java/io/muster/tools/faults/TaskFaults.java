package io.muster.tools.faults;

import static io.muster.tools.faults.TaskProgram.TASKS;
import static io.muster.tools.faults.TaskProgram.nameOf;
import static io.muster.tools.faults.Trial.OPERATIONS;
import static io.muster.tools.faults.Trial.PROGRESS;

import io.muster.client.Muster;
import io.muster.faults.record.Recorder;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A platform for {@link TaskProgram}s that kills them for good and freezes them, while nodes die and groups split. */
final class TaskFaults {
    private static final int WORKERS = 5;
    private static final int FAULTS_IN_A_ROW = 3;

    private final Trial trial;
    private final Muster muster;
    private final List<Process> active = new ArrayList<>();
    private final List<Process> frozen = new ArrayList<>();

    /** Of each level that has ended, as first seen. */
    private final List<List<double[]>> totals = new ArrayList<>();

    private int faults;

    private TaskFaults(Trial trial, Muster muster) {
        this.trial = trial;
        this.muster = muster;
    }

    static void play(Trial trial) throws IOException, InterruptedException {
        try (Muster muster = trial.rig
                .client()
                .namespace(trial.namespace)
                .deadline(Recorder.DEADLINE)
                .connect()) {
            TaskFaults platform = new TaskFaults(trial, muster);
            try {
                platform.run();
            } finally {
                Stream.concat(platform.active.stream(), platform.frozen.stream())
                        .forEach(Process::destroyForcibly);
            }
        }
    }

    private void run() throws IOException, InterruptedException {
        while (active.size() < WORKERS) {
            launch();
        }
        for (int i = 0; i < trial.size.repeats(); i++) {
            mistreatWorkers();
            NodeMachine primary = trial.primaryOf(nameOf(totals.size()));
            primary.kill();
            mistreatWorkers();
            primary.start();
            trial.awaitHealthy();
        }
        int groups = trial.rig.view().orElseThrow().map().groups().size();
        trial.rig.start(Stream.generate(trial.rig::addMachine).limit(4).toList());
        mistreatWorkers();
        trial.awaitView(OPERATIONS, "groups split", view -> view.map().groups().size() > groups);
        mistreatWorkers();
        end();
    }

    private void mistreatWorkers() throws IOException, InterruptedException {
        for (int i = 0; i < FAULTS_IN_A_ROW; i++) {
            awaitLevelUnderWay();
            trial.linger(50);
            Process victim = active.remove(trial.dice.nextInt(active.size()));
            trial.expect(PROGRESS, "no worker fails by itself", victim.isAlive());
            if (faults++ % 3 == 0) {
                frozen.add(victim);
                Processes.signal("STOP", victim.pid());
            } else {
                victim.destroyForcibly().waitFor();
            }
            launch();
        }
    }

    private void awaitLevelUnderWay() {
        readEndedLevels();
        int ended = totals.size();
        trial.await(PROGRESS, "levels go on ending", () -> {
            readEndedLevels();
            return totals.size() > ended;
        });
    }

    private void readEndedLevels() {
        while (muster.tasks(nameOf(totals.size()), TASKS).await(Duration.ZERO)) {
            totals.add(read(totals.size()));
        }
    }

    private List<double[]> read(int level) {
        List<double[]> read = new ArrayList<>();
        TaskProgram.MAPS.forEach(map -> read.add(muster.map(map).getDoubles(nameOf(level))));
        read.add((double[]) muster.withWaitLimit(Duration.ZERO)
                .allreduce("sum-" + level, TASKS)
                .total(0));
        return read;
    }

    private void end() throws IOException {
        int last = totals.size();
        do {
            last += 2;
            muster.tasks(nameOf(last), TASKS).abort(TaskProgram.OVER);
        } while (!muster.tasks(nameOf(last), TASKS).status().containsKey("aborted"));
        for (Process sleeper : frozen) {
            Processes.signal("CONT", sleeper.pid());
        }
        List<Process> survivors =
                Stream.concat(active.stream(), frozen.stream()).toList();
        trial.await(
                PROGRESS,
                "workers end, thawed ones too",
                () -> survivors.stream().noneMatch(Process::isAlive));
        trial.expect(PROGRESS, "no worker fails by itself", survivors.stream().allMatch(run -> run.exitValue() == 0));
        trial.figure("levels", totals.size());
        trial.figure("workers frozen until the job had ended", frozen.size());
        trial.note(
                "P6",
                "when a level ends, each task has counted once in each object, and nothing changes after that",
                IntStream.range(0, totals.size())
                        .filter(level -> !isRight(level))
                        .mapToObj(level -> nameOf(level) + ": "
                                + Arrays.deepToString(read(level).toArray()))
                        .toList());
    }

    private boolean isRight(int level) {
        return totals.get(level).stream()
                        .allMatch(total ->
                                total != null && Arrays.stream(total, 0, TASKS).allMatch(count -> count == 1))
                && Arrays.deepEquals(totals.get(level).toArray(), read(level).toArray());
    }

    private void launch() throws IOException {
        List<String> arguments = List.of(String.join(",", trial.rig.addresses()), trial.namespace.token());
        active.add(new ProcessBuilder(Processes.java(Processes.BRIEF_JVM, TaskProgram.class, arguments))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(
                        trial.rig.folder().resolve("worker-errors").toFile()))
                .start());
    }
}
