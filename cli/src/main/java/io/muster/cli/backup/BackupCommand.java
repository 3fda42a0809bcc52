package io.muster.cli.backup;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Survey;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Writes all of a running cluster's data, as of one instant, to a file.")
public final class BackupCommand implements Callable<Integer> {
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(2);

    @Parameters(
            paramLabel = "FILE",
            description = "Replaced once the new backup is whole, unless it is another cluster's or release's."
                    + " With -, the backup goes to standard output.")
    private String given = "";

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (BackupPlace place = BackupPlace.toWrite(given)) {
            if (Files.exists(place.file) && !Files.isRegularFile(place.file)) {
                throw CommandFailure.refused(place + " is not a regular file");
            }
            Backup.Taken taken = take(place.file);
            place.deliver();
            announce(taken);
            place.messages()
                    .printf(
                            "Backed up %d objects as of %s to %s (%d bytes). Changes were paused for %d ms.%n",
                            taken.objects(),
                            taken.instant(),
                            place,
                            Files.size(place.file),
                            taken.pause().toMillis());
        }
        return 0;
    }

    /** This is only for the nodes' metrics, so a node that misses it fails no backup. */
    private void announce(Backup.Taken taken) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String address : taken.addresses()) {
                threads.execute(() -> {
                    try (Muster node = survey().clientOf(address)) {
                        node.read(
                                Operation.NODE_TYPE,
                                "node",
                                "backup-done",
                                taken.instant().toEpochMilli());
                    } catch (MusterException _) {
                        // It is down.
                    }
                });
            }
        }
    }

    private Survey survey() {
        return new Survey(cluster.addresses(), cluster::client, Survey.USUAL_TIMEOUT);
    }

    private Backup.Taken take(Path file) throws IOException, InterruptedException {
        try (Muster muster = cluster.client().deadline(Duration.ofSeconds(10)).connect()) {
            return take(muster, file);
        }
    }

    /** A failover, move or split at the wrong moment spoils an attempt. */
    private Backup.Taken take(Muster muster, Path file) throws IOException, InterruptedException {
        Survey survey = survey();
        BackupAttempts attempts = new BackupAttempts();
        while (true) {
            try (Backup backup = new Backup(muster, survey.take(), cluster::client)) {
                new Label(muster.clusterId().orElseThrow(), "").requireMayReplace(file, backup.format());
                attempts.onMap(backup.mapVersion());
                return backup.writeTo(file);
            } catch (CompletionException | MusterException | CommandFailure e) {
                Throwable cause = e instanceof CompletionException ? Objects.requireNonNull(e.getCause()) : e;
                boolean passing = cause instanceof MusterException call
                        ? call.status() != Status.DENIED
                        : cause instanceof CommandFailure failure && failure.exitStatus() == CommandFailure.NO_ANSWER;
                if (!passing || !attempts.onFailure()) {
                    throw e;
                }
                System.err.println("muster: starting again: " + cause.getMessage());
                Thread.sleep(BETWEEN_ATTEMPTS);
            }
        }
    }
}
