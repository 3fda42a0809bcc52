package io.muster.cli.backup;

import io.muster.cli.common.ClusterOptions;
import io.muster.cli.common.CommandFailure;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.Operation;
import io.muster.protocol.Versions;
import io.muster.server.monitor.Ranges;
import io.muster.state.core.Slots;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Closes every group, loads them all, and only then opens any: so a group that serves proves the restore whole. */
@Command(
        name = "restore",
        description = "Loads a backup into a new, empty cluster of any size, or one namespace into a running cluster."
                + " If it is interrupted, run it again.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "From `muster backup` or `muster salvage`. With -, it comes from standard input.")
    private String given = "";

    @Option(names = "--namespace", paramLabel = "NS", description = "Restores only this namespace, with a new token.")
    private @Nullable String namespace;

    @Option(names = "--as", paramLabel = "NAME", description = "Gives that namespace another name.")
    private @Nullable String newName;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        if (namespace == null && newName != null) {
            throw CommandFailure.wrongUsage("--as needs --namespace");
        }
        try (BackupPlace place = BackupPlace.toRead(given)) {
            if (namespace == null) {
                restore(place);
            } else {
                restoreOne(new NamespaceRestore(place, namespace), Objects.requireNonNullElse(newName, namespace));
            }
        }
        return 0;
    }

    private void restoreOne(NamespaceRestore restore, String name) throws IOException {
        try (Muster muster = cluster.client().connect()) {
            requireVersion(muster, Versions.VERSION_7, "restoring one namespace");
            String token = restore.into(muster, name).token();
            System.err.println("Restored " + restore.objects() + " objects. The namespace has a new token:");
            System.out.println(token);
        }
    }

    private void restore(BackupPlace place) throws IOException {
        BackupFile.Summary backup = BackupFile.check(place.file, place.toString());
        try (Muster muster = cluster.client().connect()) {
            requireVersion(muster, backup.format(), place.toString());
            Ranges ranges = new Ranges(muster);
            List<Ranges.Answer> groups = ranges.read(0, Slots.DIRECTORY + 1, "restore-status");
            requireFit(groups, backup);
            if (groups.stream().anyMatch(RestoreCommand::isFinished)) {
                groups.forEach(group -> ranges.change(List.of(group), "restore-finish", group.number("attempt")));
            } else {
                load(ranges, groups, place, backup);
            }
        }
        System.out.println("Restored " + backup.objects() + " objects.");
    }

    private static void requireVersion(Muster muster, int version, String what) {
        byte[] map = (byte[]) Objects.requireNonNull(muster.read(Operation.NODE_TYPE, "self", "map"));
        if (version > ClusterMap.decode(map).clusterVersion()) {
            throw CommandFailure.refused(Versions.needsRaise(what));
        }
    }

    private static void requireFit(List<Ranges.Answer> groups, BackupFile.Summary backup) {
        if (groups.stream().allMatch(RestoreCommand::isFinished)
                || groups.stream().anyMatch(group -> group.text("backup").isEmpty() && !isUntouched(group))
                || groups.stream().anyMatch(group -> isUntouched(group) && !group.is("empty"))) {
            throw CommandFailure.refused("the cluster is not empty: restore into a new one");
        }
        if (groups.stream()
                .anyMatch(group -> !isUntouched(group) && !group.text("backup").equals(backup.label()))) {
            throw CommandFailure.refused(
                    "the cluster holds part of another backup: restore that one, or use a new cluster");
        }
    }

    private void load(Ranges ranges, List<Ranges.Answer> groups, BackupPlace place, BackupFile.Summary backup)
            throws IOException {
        long attempt = Loading.nextAttempt(groups);
        new Loading(ranges::changeAsync, begin(ranges, groups, attempt, backup), attempt)
                .load(place, backup, all -> all);
        ranges.change(groups, "restore-finish", attempt);
    }

    private List<Ranges.Answer> begin(
            Ranges ranges, List<Ranges.Answer> groups, long attempt, BackupFile.Summary backup) {
        try {
            return ranges.change(groups, "restore-begin", attempt, backup.label(), backup.largestItemBytes());
        } catch (CompletionException e) {
            // A client wrote first, or a node is too small. So the groups that did close must open again.
            if (e.getCause() instanceof DidNotHappenException
                    && groups.stream().allMatch(RestoreCommand::isUntouched)) {
                ranges.change(groups, "restore-cancel", attempt);
            }
            throw e;
        }
    }

    private static boolean isUntouched(Ranges.Answer group) {
        return group.text("stage").equals("NONE");
    }

    private static boolean isFinished(Ranges.Answer group) {
        return group.text("stage").equals("FINISHED");
    }
}
