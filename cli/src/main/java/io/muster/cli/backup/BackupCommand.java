package io.muster.cli.backup;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Survey;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Writes all of a running cluster's data, as of one instant, to a file.")
public final class BackupCommand implements Callable<Integer> {
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(2);

    @Parameters(
            paramLabel = "FILE",
            description = "Replaced once the new backup is whole, unless it is another cluster's or release's.")
    private Path file = Path.of("");

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw CommandFailure.refused(file + " is not a regular file");
        }
        try (Muster muster = cluster.client().deadline(Duration.ofSeconds(10)).connect()) {

            Backup.Taken taken = take(muster);
            System.out.printf(
                    "Backed up %d objects as of %s to %s (%d bytes). Changes were paused for %d ms.%n",
                    taken.objects(),
                    taken.instant(),
                    file,
                    Files.size(file),
                    taken.pause().toMillis());
        }
        return 0;
    }

    /** A failover, move or split at the wrong moment spoils an attempt. */
    private Backup.Taken take(Muster muster) throws IOException, InterruptedException {
        Survey survey = new Survey(cluster.addresses(), cluster::client, Survey.USUAL_TIMEOUT);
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
