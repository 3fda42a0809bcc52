package io.muster.simulation.fault;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.SECOND;

import io.muster.placement.map.ReplicaReport;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.kernel.Violation;
import io.muster.storage.disk.Disk;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * No peer can refill a group's only voter, so {@code status} tells the operator to start its current folder. This keeps
 * what the faults took from the founder of a cluster of one, and does that.
 */
final class SoleVoterFolders {
    private static final int FOUNDER = 0;
    private static final long TIME_TO_OBJECT = 5 * SECOND;

    private final Cluster cluster;
    private final List<Folder> setAside = new ArrayList<>();

    private record Folder(Machine machine, MemoryDisk.Copy files, Map<Integer, Long> loggedAloneAt) {
        Folder(Machine machine) {
            this(machine, machine.drive().disk().copy(), machine.drive().loggedAloneAt());
        }

        boolean hasTheFilesOf(Folder other) {
            return Arrays.deepEquals(
                    files.files().values().toArray(),
                    other.files.files().values().toArray());
        }
    }

    SoleVoterFolders(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Sets the folder aside, unless the loss leaves its files as they were. */
    void keepThrough(Machine machine, Runnable loss) {
        Folder before = new Folder(machine);
        loss.run();
        if (!before.hasTheFilesOf(new Folder(machine))) {
            setAside.add(before);
            machine.drive().setLoggedAloneAt(Map.of());
        }
    }

    void forget() {
        setAside.clear();
    }

    /**
     * Tries each folder that has all that the founder logged alone, the latest first. Returns false if its peers refuse
     * them all, or if none has, because a damaged folder went on with the groups that it could read.
     */
    boolean startCurrentOne() {
        List<Folder> folders = Stream.concat(
                        cluster.machinesOf(FOUNDER).stream()
                                .sorted(Comparator.comparing(machine -> !machine.isMember()))
                                .map(Folder::new),
                        setAside.reversed().stream())
                .toList();
        Map<Integer, Long> last = new TreeMap<>();
        folders.forEach(folder -> folder.loggedAloneAt.forEach((group, time) -> last.merge(group, time, Math::max)));
        List<Folder> current = folders.stream()
                .filter(folder -> folder.loggedAloneAt.equals(last))
                .toList();
        for (Folder folder : current) {
            if (isAcceptedOnceStarted(folder)) {
                return true;
            } else if (!folder.machine.drive().loggedAloneAt().equals(last)) {
                break; // It served before its peers objected, so the others are old copies now.
            }
        }
        if (!current.isEmpty() && cluster.members().size() == 1) {
            throw new Violation("a cluster of one did not take its current folder");
        }
        return false;
    }

    /** Those on which no member runs. */
    Map<String, Disk> others() {
        Map<String, Disk> disks = new LinkedHashMap<>();
        for (Folder folder : setAside) {
            MemoryDisk disk = new MemoryDisk(cluster.world().newDice());
            disk.restore(folder.files);
            disks.put("set aside " + disks.size(), disk);
        }
        cluster.machinesOf(FOUNDER).stream()
                .filter(machine -> !machine.isMember())
                .forEach(
                        machine -> disks.put(machine.toString(), machine.drive().disk()));
        return disks;
    }

    private boolean isAcceptedOnceStarted(Folder folder) {
        Machine machine = folder.machine;
        cluster.machinesOf(FOUNDER).stream()
                .filter(other -> !other.equals(machine))
                .forEach(Machine::abandon);
        if (setAside.contains(folder)) {
            cluster.world().count(machine, "sole voter's folder put back");
            machine.cutPower();
            keepThrough(machine, () -> machine.drive().disk().restore(folder.files));
            machine.drive().setLoggedAloneAt(folder.loggedAloneAt);
        }
        machine.comeOutOfRetirement();
        cluster.world().runFor(TIME_TO_OBJECT);
        return cluster.world()
                .pollUntil(
                        () -> !machine.replicas().stream().allMatch(ReplicaReport::lost),
                        100 * MILLISECOND,
                        TIME_TO_OBJECT);
    }
}
