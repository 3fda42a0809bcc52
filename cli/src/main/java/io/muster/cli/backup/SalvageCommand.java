package io.muster.cli.backup;

import io.muster.cli.common.CommandFailure;
import io.muster.ext.Extensions;
import io.muster.node.replica.SnapshotSlices;
import io.muster.node.salvage.Salvage;
import io.muster.node.salvage.SalvageFailure;
import io.muster.node.salvage.SalvageFindings;
import io.muster.placement.directory.SystemTypes;
import io.muster.state.GroupStates;
import io.muster.state.api.GroupState;
import io.muster.storage.disk.FileNames;
import io.muster.storage.disk.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.commons.io.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        description = {
            "Writes what stopped nodes' data folders hold as a backup, for `muster restore` into a new cluster.",
            "Give every folder that is left, damaged and old ones too. It takes the latest copy of each group, says what may be missing, and changes nothing in the folders."
        })
public final class SalvageCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "FILE", description = "The backup to write, or - for standard output.")
    private String destination = "";

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FOLDER",
            description = "A node's --data folder, or an outvoted-* file in one, to take its group from that.")
    private List<Path> folders = List.of();

    private final Set<String> chosenFiles = new TreeSet<>();

    @Override
    public Integer call() throws IOException {
        // The loading code is a node's, and would log what a node does about damage.
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        try (BackupPlace place = BackupPlace.toWrite(destination)) {
            checkPaths(place.file);
            salvageTo(place);
        }
        return 0;
    }

    private void salvageTo(BackupPlace place) throws IOException {
        Map<String, ReadOnlyDisk> disks = new LinkedHashMap<>();
        try {
            for (Path folder : folders) {
                disks.put(folder.toString(), new ReadOnlyDisk(folder));
            }
            write(new Salvage(disks, states(), chosenFiles.toArray(String[]::new)), place);
        } catch (SalvageFailure e) {
            throw CommandFailure.refused(String.valueOf(e.getMessage()));
        } catch (OutOfMemoryError _) {
            throw CommandFailure.refused(
                    "a group does not fit in memory: give a larger heap, as in MUSTER_JAVA_OPTS=-Xmx8g");
        } finally {
            IOUtils.close(disks.values().toArray(ReadOnlyDisk[]::new));
        }
    }

    /** Also leaves out a folder that is given twice. */
    private void checkPaths(Path file) throws IOException {
        boolean isOutvoted = FileNames.isOutvoted(String.valueOf(file.getFileName()));
        if (isOutvoted || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw CommandFailure.refused(file + (isOutvoted ? " is an outvoted replica" : " is not a regular file")
                    + ": give the backup to write first, and then the folders");
        }
        Path parent = Objects.requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
        Map<Path, Path> byRealPath = new LinkedHashMap<>();
        for (Path given : folders) {
            Path folder = folderOf(given);
            Path real = folder.toRealPath();
            if (!Files.isDirectory(real)) {
                throw new NotDirectoryException(folder.toString());
            } else if (parent.equals(real)) {
                throw CommandFailure.refused(file + " is in " + folder + ", which must stay as it is");
            }
            byRealPath.putIfAbsent(real, folder);
        }
        folders = List.copyOf(byRealPath.values());
    }

    /** An outvoted copy is noted, and stands for its folder too. */
    private Path folderOf(Path given) {
        String name = String.valueOf(given.getFileName());
        if (!FileNames.isOutvoted(name) || !Files.isRegularFile(given)) {
            return given;
        }
        chosenFiles.add(name);
        return Objects.requireNonNull(given.toAbsolutePath().getParent());
    }

    private void write(Salvage salvage, BackupPlace place) throws IOException {
        Path file = place.file;
        Label label = Label.salvaged(salvage.clusterId(), UUID.randomUUID().toString());
        label.requireMayReplace(file, salvage.version());
        try (BackupFile.Writer writer = new BackupFile.Writer(file, label, salvage.version())) {
            SalvageFindings findings = salvage.writeTo(state -> {
                GroupState.Snapshot snapshot = state.freeze();
                for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
                    for (byte[] slice : SnapshotSlices.of(chunk)) {
                        writer.write(state.start(), slice);
                    }
                }
            });
            long objects = writer.finish().objects();
            place.deliver();
            place.messages()
                    .printf(
                            "Salvaged %d objects of cluster %s to %s (%d bytes).%n",
                            objects, salvage.clusterId(), place, Files.size(file));
            new SalvageReport(findings).lines().forEach(place.messages()::println);
        }
    }

    /** Deployed code never runs here: the log has the outcome of each of its calls. */
    private static GroupStates states() {
        return new GroupStates(
                SystemTypes.withBuiltIn(), GroupStates.DEFAULT_FORGET_AFTER_MILLIS, Extensions.forReplay());
    }
}
