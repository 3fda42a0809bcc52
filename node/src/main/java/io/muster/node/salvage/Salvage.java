package io.muster.node.salvage;

import io.muster.node.identity.NodeIdentity;
import io.muster.node.salvage.SalvageFindings.Range;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.objects.compat.LogRules;
import io.muster.placement.map.ClusterMap;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.state.api.GroupState;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.Reconciliation;
import io.muster.state.types.StoredType;
import io.muster.storage.compat.UpgradeTraces;
import io.muster.storage.disk.Disk;
import io.muster.storage.log.SalvageReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest copy of every range of slots in stopped nodes' folders. It loads each replica once to learn what it
 * holds, and the best ones again to write them, so that only one is in memory at a time, or two that differ.
 */
public final class Salvage {
    /** Takes the states of consecutive ranges, which cover every slot and then the directory. */
    public interface Sink {
        void accept(GroupState state) throws IOException;
    }

    private final GroupState.Factory states;
    private final List<SurveyedFolder> folders = new ArrayList<>();
    private final List<SurveyedFolder> oldCopies = new ArrayList<>();
    private final List<Copy> copies = new ArrayList<>();
    private final List<Copy> outvoted = new ArrayList<>();
    private final List<Copy> chosen = new ArrayList<>();
    private final List<String> remarks = new ArrayList<>();
    private final Reconciliation reconciliation = new Reconciliation();
    private final Disputes disputes = new Disputes();
    private final ClusterMap map;
    private int version = Versions.VERSION_6;

    /**
     * Reads the folders, which are given by name, or throws {@link SalvageFailure}.
     *
     * @param chosenFiles the names of outvoted copies in those folders, to be taken in place of the latest
     */
    public Salvage(Map<String, ? extends Disk> disks, GroupState.Factory states, String... chosenFiles)
            throws IOException {
        this.states = states;
        for (Map.Entry<String, ? extends Disk> disk : disks.entrySet()) {
            try {
                identify(disk.getKey(), disk.getValue());
            } catch (IOException | MalformedException e) {
                throw new SalvageFailure("cannot read " + disk.getKey() + ": " + e.getMessage());
            }
        }
        AbandonedUpgrades.refuseAmong(folders);
        findOldCopies();
        Map<Copy, List<StoredType>> types = new HashMap<>();
        for (SurveyedFolder folder : folders) {
            folder.survey(states, (copy, state) -> {
                types.put(copy, Reconciliation.typesOf(state));
                version = Math.max(version, state.view().version());
            });
            copies.addAll(folder.copies);
            folder.damage.forEach(damage -> remarks.add(folder.name + " is damaged: " + damage + "."));
        }
        disputes.findAmong(copies);
        remarks.addAll(disputes.remarks);
        findOutvoted(Set.of(chosenFiles));
        if (copies.isEmpty()) {
            throw new SalvageFailure(
                    ("no folder holds any data that can be read. " + String.join(" ", remarks)).strip());
        }
        map = folders.stream()
                .map(folder -> folder.identity.map())
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
        // Any other copy may end in a deploy that was never committed.
        bounds().forEach(slot -> reconciliation.noteTypes(types.getOrDefault(latestCopyOf(slot), List.of())));
    }

    public String clusterId() {
        return map.clusterId();
    }

    /** No state that is written has a higher one. */
    public int version() {
        return Math.max(version, map.clusterVersion());
    }

    public SalvageFindings writeTo(Sink sink) throws IOException {
        List<Range> ranges = new ArrayList<>();
        List<String> renamed = List.of();
        NavigableSet<Integer> bounds = bounds();
        for (int start = 0, end; start <= Slots.DIRECTORY; start = end) {
            end = Objects.requireNonNull(bounds.higher(start));
            Copy best = latestCopyOf(start);
            while (best != null && end < best.end() && best.equals(latestCopyOf(end))) {
                end = Objects.requireNonNull(bounds.higher(end));
            }
            GroupState state = best == null ? states.empty(start, end, Versions.VERSION_6) : best.load(start, end);
            if (state.view().isRestoring()) {
                remarks.add(
                        "Group " + start + " is left out, as its restore had not finished. Restore that backup again.");
                state = states.empty(start, end, Versions.VERSION_6);
                best = null;
            }
            if (start == Slots.DIRECTORY) {
                renamed = new NamespaceRegistry(state, LogRules.served(version())).reconcile(reconciliation, remarks);
            } else {
                reconciliation.leaveOutArrivingNamespace(state);
                reconciliation.installNewestTypes(state);
                reconciliation.noteNamespacesOf(state);
            }
            sink.accept(state);
            List<String> keysInDoubt = keysInDoubtOf(best);
            keysInDoubt.forEach(
                    key -> remarks.add("Release 0.5.0 may have dropped a min or max of zeros: " + key + "."));
            ranges.add(judge(start, end, best, Reconciliation.restsOnGuess(state) || !keysInDoubt.isEmpty()));
        }
        return new SalvageFindings(map, remarks, ranges, renamed, reconciliation.goneBackCount());
    }

    private void identify(String name, Disk disk) throws IOException {
        SalvageReader remains = new SalvageReader(disk);
        NodeIdentity identity = NodeIdentity.in(remains.nodeRecords());
        if (remains.isForeign()) {
            throw new SalvageFailure(name + " is not a node's data folder");
        } else if (identity == null) {
            remarks.add(name
                    + (remains.damage() == null
                            ? " is blank."
                            : " is left out: it no longer says which cluster it is from."));
            return;
        }
        SurveyedFolder folder = new SurveyedFolder(name, remains, identity, new UpgradeTraces(disk));
        folders.add(folder);
        String first = folders.getFirst().identity.map().clusterId();
        if (!first.equals(identity.map().clusterId())) {
            throw new SalvageFailure("the folders are of different clusters: "
                    + folders.getFirst().name + " is of " + first + ", and " + name + " of "
                    + identity.map().clusterId());
        }
    }

    private void findOldCopies() {
        for (SurveyedFolder folder : folders) {
            folders.stream()
                    .filter(witness -> witness.exposes(folder))
                    .findFirst()
                    .ifPresent(witness -> {
                        oldCopies.add(folder);
                        remarks.add(folder.name + " is an old copy: " + witness.name
                                + " has seen its node's disk at a later point.");
                    });
        }
    }

    private void findOutvoted(Set<String> chosenFiles) {
        Set<String> missing = new TreeSet<>(chosenFiles);
        for (SurveyedFolder folder : folders) {
            folder.outvoted.forEach((file, copy) -> {
                outvoted.add(copy);
                copies.add(copy);
                missing.remove(file);
                if (chosenFiles.contains(file)) {
                    chosen.add(copy);
                }
                remarks.add(folder.name + " keeps " + file + ", a copy of group " + copy.group()
                        + " that its peers outvoted. "
                        + (chosenFiles.contains(file)
                                ? "It is taken, and lacks the calls since."
                                : "To take it, give that file as well."));
            });
        }
        if (!missing.isEmpty()) {
            throw new SalvageFailure("cannot read " + String.join(", ", missing));
        }
    }

    private NavigableSet<Integer> bounds() {
        NavigableSet<Integer> bounds = new TreeSet<>(List.of(Slots.DIRECTORY, Slots.DIRECTORY + 1));
        copies.forEach(copy -> bounds.addAll(List.of(copy.group(), copy.end())));
        map.groups().forEach(group -> bounds.add(group.id()));
        return bounds;
    }

    private @Nullable Copy latestCopyOf(int slot) {
        return copies.stream()
                .filter(copy -> copy.covers(slot))
                .max(Comparator.<Copy, Boolean>comparing(chosen::contains)
                        .thenComparing(Copy::recency)
                        .thenComparing(copy -> !outvoted.contains(copy)))
                .orElse(null);
    }

    /** A call that came after the best copy, or a change of members, would be on one of any majority of its voters. */
    private Range judge(int start, int end, @Nullable Copy best, boolean restsOnGuess) {
        List<Integer> planned = start == Slots.DIRECTORY
                ? map.nodesOf(start)
                : map.groupOwning(start).nodes();
        if (best == null) {
            return new Range(start, end, Verdict.NO_COPY, planned);
        }
        if (outvoted.stream().anyMatch(copy -> copy.group() < end && start < copy.end())
                || disputes.isDisputed(start, end)) {
            return new Range(start, end, Verdict.DISPUTED, List.of());
        }
        Predicate<Integer> isSound = node -> holdsOfAll(node, folder -> folder.hasAllOf(best.group()));
        long proven = best.voters().stream()
                .filter(node -> holdsOfAll(node, folder -> folder.provesAllOf(best.group())))
                .count();
        // As after a reboot, all the voters together make up for any one log that has lost its end unnoticed.
        boolean isVouchedFor = 2 * proven > best.voters().size()
                || (best.voters().size() > 1 && best.voters().stream().allMatch(isSound));
        boolean splitSince = start != best.group()
                || end != best.end()
                || map.groups().stream().anyMatch(group -> start < group.id() && group.id() < end);
        boolean whole = !splitSince && isVouchedFor;
        if (whole && restsOnGuess) {
            return new Range(start, end, Verdict.UNSURE, List.of());
        }
        if (whole && disputes.isUncompared(start, end)) {
            return new Range(start, end, Verdict.UNCOMPARED, List.of());
        }
        NavigableSet<Integer> absent = new TreeSet<>(best.voters());
        absent.addAll(planned);
        absent.removeIf(isSound);
        return new Range(start, end, whole ? Verdict.WHOLE : Verdict.PERHAPS_OLD, List.copyOf(absent));
    }

    /** Each copy replays from a snapshot of its own, and so may know of other keys. */
    private List<String> keysInDoubtOf(@Nullable Copy best) {
        return copies.stream()
                .filter(copy -> best != null && copy.group() == best.group())
                .flatMap(copy -> copy.keysInDoubt().stream())
                .distinct()
                .toList();
    }

    /** Of several folders of one node, any that is not known to be old may be the one that it last ran on. */
    private boolean holdsOfAll(int node, Predicate<SurveyedFolder> test) {
        List<SurveyedFolder> own = folders.stream()
                .filter(folder -> folder.identity.node() == node && !oldCopies.contains(folder))
                .toList();
        return !own.isEmpty() && own.stream().allMatch(test);
    }
}
