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
import io.muster.state.snapshot.Unpacker;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Closes every group, loads them all, and only then opens any: so a group that serves proves the restore whole. */
@Command(
        name = "restore",
        description = "Loads a backup into a new, empty cluster of any size. If it is interrupted, run it again.")
public final class RestoreCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "From `muster backup` or `muster salvage`. With -, it comes from standard input.")
    private String given = "";

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        try (BackupPlace place = BackupPlace.toRead(given)) {
            restore(place);
        }
        return 0;
    }

    private void restore(BackupPlace place) throws IOException {
        BackupFile.Summary backup = BackupFile.check(place.file, place.toString());
        try (Muster muster = cluster.client().connect()) {
            requireVersion(muster, place, backup);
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

    private static void requireVersion(Muster muster, BackupPlace place, BackupFile.Summary backup) {
        byte[] map = (byte[]) Objects.requireNonNull(muster.read(Operation.NODE_TYPE, "self", "map"));
        if (backup.format() > ClusterMap.decode(map).clusterVersion()) {
            throw CommandFailure.refused(Versions.needsRaise(place.toString()));
        }
    }

    private static void requireFit(List<Ranges.Answer> groups, BackupFile.Summary backup) {
        if (groups.stream().allMatch(RestoreCommand::isFinished)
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
        // Above every earlier attempt, and unlike one that another command is making now.
        long attempt = groups.stream()
                        .mapToLong(group -> group.number("attempt"))
                        .max()
                        .orElse(0)
                + ThreadLocalRandom.current().nextLong(1, 1L << 40);
        try (SpillFile spill = new SpillFile()) {
            Loading loading = new Loading(ranges::changeAsync, begin(ranges, groups, attempt, backup), attempt);
            Map<Integer, Unpacker> unpackers = new TreeMap<>();
            Unpacker.Numbers numbers = new Unpacker.Numbers();
            BackupFile.Summary read = BackupFile.read(
                    place.file,
                    place.toString(),
                    group -> unpackers.computeIfAbsent(group, _ -> new Unpacker(loading, spill, numbers))::add);
            if (!read.equals(backup)) {
                throw CommandFailure.refused(place + " changed while it was read: restore into a new cluster");
            }
            Unpacker.finish(unpackers.values());
            loading.flush();
        }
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
