package io.muster.node.salvage;

import io.muster.node.identity.NodeIdentity;
import io.muster.node.identity.OldCopies;
import io.muster.state.api.GroupState;
import io.muster.storage.compat.UpgradeTraces;
import io.muster.storage.log.FrozenStore;
import io.muster.storage.log.SalvageReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's folder, and the copies that it turns out to hold when each is loaded. */
final class SurveyedFolder {
    final String name;
    final NodeIdentity identity;
    final Map<Integer, byte[]> records;
    final List<Copy> copies = new ArrayList<>();
    final List<String> damage = new ArrayList<>();

    /** The copies that the node kept when its peers outvoted them, by the names of their files. */
    final Map<String, Copy> outvoted = new TreeMap<>();

    final UpgradeTraces.@Nullable Verdict verdict;
    final UpgradeTraces.@Nullable LogEnd log;

    private final SalvageReader remains;
    private final Set<Integer> soundGroups = new HashSet<>();
    private final Set<Integer> provenGroups = new HashSet<>();

    SurveyedFolder(String name, SalvageReader remains, NodeIdentity identity, UpgradeTraces upgrades)
            throws IOException {
        this.name = name;
        this.remains = remains;
        this.identity = identity;
        records = new TreeMap<>(remains.latestWholeState().load().records());
        records.putAll(remains.nodeRecords());
        verdict = upgrades.verdict();
        log = upgrades.logEnd();
    }

    /** Whether it has seen the other's node at a point that the other has not reached. */
    boolean exposes(SurveyedFolder other) {
        return !other.hasGaps() && OldCopies.isExposedBy(records, identity.map(), other.identity.node(), other.records);
    }

    boolean isOfEarlierRelease() {
        return log != null && log.isOfEarlierRelease();
    }

    /** If so, its records need not show how far it had got. */
    private boolean hasGaps() {
        return remains.hasGaps();
    }

    /** Whether the folder has all that its node acknowledged of the group, given that it is no old copy. */
    boolean hasAllOf(int group) {
        return soundGroups.contains(group);
    }

    /** Whether its mark shows that too. */
    boolean provesAllOf(int group) {
        return provenGroups.contains(group);
    }

    void survey(GroupState.Factory states, BiConsumer<Copy, GroupState> onState) throws IOException {
        StoredReplicas latest = new StoredReplicas(identity, remains.latestWholeState(), states);
        List<String> failures = findCopies(latest, onState, copies::add);
        String logDamage = remains.damage();
        if (logDamage != null) {
            damage.add(logDamage);
        } else {
            copies.stream()
                    .filter(copy -> !copy.isNewborn())
                    .map(Copy::group)
                    .filter(latest::wasSound)
                    .forEach(soundGroups::add);
            if (soundGroups.removeIf(group -> remains.mayHaveLostTheEndOf(latest.trustedLineageOf(group)))) {
                damage.add("its node dropped a broken last write, which may have been acknowledged");
            }
            soundGroups.stream()
                    .filter(group -> remains.provesLineage(latest.trustedLineageOf(group)))
                    .forEach(provenGroups::add);
            damage.addAll(failures);
        }
        if (!damage.isEmpty() || remains.hasFilesSetAside()) {
            for (FrozenStore fragment : remains.fragments()) {
                findCopies(new StoredReplicas(identity, fragment, states), onState, copies::add);
            }
        }
        for (String file : remains.outvotedCopies()) {
            StoredReplicas kept = new StoredReplicas(identity, remains.outvotedCopy(file), states);
            if (!findCopies(kept, onState, copy -> outvoted.put(file, copy)).isEmpty()) {
                damage.add("its " + file + " cannot be read");
            }
        }
    }

    /** Returns what could not be loaded. */
    private List<String> findCopies(
            StoredReplicas source, BiConsumer<Copy, GroupState> onState, Consumer<Copy> onCopy) {
        List<String> failures = new ArrayList<>();
        for (int root : source.roots()) {
            try {
                List<StoredReplicas.Loaded> family = source.load(root);
                if (family.isEmpty()) {
                    failures.add("its snapshot of group " + root + " cannot be read");
                }
                for (StoredReplicas.Loaded replica : family) {
                    GroupState state = replica.state();
                    Copy copy = new Copy(
                            this,
                            source,
                            root,
                            state.start(),
                            state.end(),
                            replica.recency(),
                            replica.voters(),
                            Copy.Point.of(replica),
                            state.view().keysInDoubt());
                    onCopy.accept(copy);
                    onState.accept(copy, state);
                }
            } catch (RuntimeException
                    | AssertionError e) { // Whatever keeps one replica from loading must not cost the others.
                failures.add("its group " + root + " cannot be loaded: " + e);
            }
        }
        return failures;
    }
}
