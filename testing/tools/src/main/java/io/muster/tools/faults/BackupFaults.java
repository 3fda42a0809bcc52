package io.muster.tools.faults;

import io.muster.cli.common.Polling;
import io.muster.client.Muster;
import io.muster.faults.check.Cut;
import io.muster.faults.load.Loads;
import io.muster.server.monitor.Ranges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;

/** Scripts in which a node, or the command itself, dies in the middle of a backup or a restore. */
final class BackupFaults {
    private static final String BACKUP = "backup";

    private BackupFaults() {}

    /** Each command that is killed must leave the file before it, so every round has a file to restore. */
    static void backUp(Trial trial) throws IOException, InterruptedException {
        Overload.addData(trial);
        trial.underMixedLoad();
        for (int i = 0; i < trial.size.repeats(); i++) {
            Path folder = Files.createDirectory(trial.rig.folder().resolve("backup-" + i));
            Path file = folder.resolve("file");
            long began = trial.recorder.now();
            Process command = beginBackup(trial, file);
            NodeMachine victim = trial.dice.pick(trial.rig.machines());
            victim.kill();
            Processes.Outcome outcome = trial.rig.outcomeOf(command);
            trial.expect(BACKUP, "`backup` succeeds though a node dies", outcome.status() == 0);
            trial.figure("some backup had to start again", outcome.output().contains("starting again") ? 1 : 0);
            victim.start();
            trial.awaitHealthy();

            kill(trial, beginBackup(trial, file));
            long ended = trial.recorder.now();
            trial.awaitService("after `backup` is killed");
            expectOneInstant(trial, file, began, ended);
        }
    }

    /** The backup is of a cluster at rest, so the restored one must carry on the record as if nothing had happened. */
    static void restore(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        Overload.addData(trial);
        trial.finishLoads();
        String file = trial.rig.folder().resolve("file").toString();
        trial.expect(
                BACKUP, "`backup` succeeds", trial.rig.operate("backup", file).status() == 0);
        for (int i = 0; i < trial.size.repeats(); i++) {
            trial.rig.foundAnew();
            trial.awaitHealthy();
            if (i > 0) {
                kill(trial, beginRestore(trial, file));
            }
            if (i == 2) {
                trial.rig.addMachine().start();
            }
            Process command = beginRestore(trial, file);
            NodeMachine victim = trial.dice.pick(trial.rig.machines());
            victim.kill();
            trial.expect(
                    BACKUP,
                    "`restore` succeeds though a node dies, and after one that was killed",
                    trial.rig.outcomeOf(command).status() == 0);
            victim.start();
            trial.awaitHealthy();
            trial.findNamespaceAgain();
            Loads.sweep(trial.recorder);
        }
        trial.awaitService("after a restore");
    }

    /** The command opens its file just before it pauses the groups. */
    private static Process beginBackup(Trial trial, Path file) throws IOException, InterruptedException {
        Process command = trial.rig.begin("backup", file.toString());
        catchAt(command, () -> Uncheck.get(() -> hasPartialCopy(file)));
        Thread.sleep(trial.dice.spread(2, 300));
        return command;
    }

    /** Returns once this command, and not one before it, is loading. */
    private static Process beginRestore(Trial trial, String file) throws IOException, InterruptedException {
        try (Muster operator = trial.rig.client().connect()) {
            Ranges ranges = new Ranges(operator);
            long earlier = ranges.read(0, 1, "restore-status").getFirst().number("attempt");
            Process command = trial.rig.begin("restore", file);
            catchAt(
                    command,
                    () -> ranges.read(0, 1, "restore-status").getFirst().number("attempt") != earlier);
            Thread.sleep(trial.dice.spread(2, 100));
            return command;
        }
    }

    private static void catchAt(Process command, BooleanSupplier moment) {
        Polling.await(Duration.ofMinutes(2), Duration.ofMillis(1), () -> !command.isAlive() || moment.getAsBoolean());
    }

    private static void kill(Trial trial, Process command) throws IOException {
        command.toHandle().destroyForcibly();
        trial.figure(
                "some command was killed before its end",
                trial.rig.outcomeOf(command).status() == 0 ? 0 : 1);
    }

    private static boolean hasPartialCopy(Path file) throws IOException {
        try (Stream<Path> files = Files.list(file.resolveSibling("."))) {
            return files.anyMatch(path -> path.toString().endsWith(".partial"));
        }
    }

    private static void expectOneInstant(Trial trial, Path file, long began, long ended) throws IOException {
        Rig copy = trial.rig.another(file.resolveSibling("copy"));
        try {
            copy.found();
            trial.expect(
                    BACKUP,
                    "the file is whole, also after a later `backup` was killed",
                    copy.operate("restore", file.toString()).status() == 0);
            try (Muster reader = copy.client().namespace(trial.namespace.name()).connect()) {
                trial.note(
                        BACKUP,
                        "a backup stands for one instant while its command ran",
                        Cut.findBreach(
                                        trial.recorder.exchanges(),
                                        began,
                                        ended,
                                        tally -> reader.counter(tally).get())
                                .stream()
                                .toList());
            }
        } finally {
            copy.dismantle();
        }
    }
}
