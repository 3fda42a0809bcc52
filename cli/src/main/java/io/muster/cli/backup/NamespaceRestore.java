package io.muster.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.cli.common.CommandFailure;
import io.muster.cli.data.DeployedType;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import io.muster.placement.directory.SavedNamespace;
import io.muster.placement.directory.SystemTypes;
import io.muster.server.monitor.Ranges;
import io.muster.state.apply.OperatorMethods;
import io.muster.state.core.Slots;
import io.muster.state.snapshot.NamespaceSieve;
import io.muster.state.snapshot.NamespaceSurvey;
import io.muster.types.CodeProcess;
import io.muster.types.NewVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Loads one namespace of a backup into a running cluster. It has a provisional name until it is whole and open in every
 * group, so nobody finds a part of it, and whatever an interruption leaves can simply be dropped.
 */
final class NamespaceRestore {
    /** Earlier ones hold objects that are converted only while a whole group is closed. */
    private static final int OLDEST_FORMAT = 6;

    private static final Duration PROVISIONAL_LIFE = Duration.ofHours(6);
    private static final int MOST_NAMES_SHOWN = 20;

    private final BackupPlace place;
    private final BackupFile.Summary backup;
    private final NamespaceSurvey survey;
    private final SavedNamespace saved;

    NamespaceRestore(BackupPlace place, String name) throws IOException {
        List<SavedNamespace> all = new ArrayList<>();
        this.place = place;
        survey = new NamespaceSurvey(SystemTypes.NAMESPACES, (part, now) -> all.addAll(SavedNamespace.in(part, now)));
        backup = BackupFile.read(place.file, place.toString(), _ -> survey.readerOfGroup());
        if (backup.format() < OLDEST_FORMAT) {
            throw CommandFailure.refused(place + " is from before release 0.6.0: restore all of it into a new cluster,"
                    + " and take the namespace from a backup of that");
        }
        saved = all.stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow(() -> CommandFailure.refused(place + " has no namespace " + name + ", but "
                        + all.stream()
                                .limit(MOST_NAMES_SHOWN)
                                .map(SavedNamespace::name)
                                .toList()
                        + (all.size() > MOST_NAMES_SHOWN ? " and more" : "")));
    }

    long objects() {
        return survey.objectsOf(saved.generation());
    }

    Namespace into(Muster muster, String name) throws IOException {
        Ranges ranges = new Ranges(muster);
        requireTypes(muster, ranges);
        if (muster.namespaces().find(name).isPresent()) {
            throw CommandFailure.refused(
                    "the cluster has a namespace " + name + ": drop it, or give another with --as");
        }
        String provisional = SystemTypes.PROVISIONAL_PREFIX + UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
        muster.namespaces().drop(provisional);
        Namespace created = muster.namespaces().create(provisional, PROVISIONAL_LIFE);
        try {
            load(ranges, created.generation());
            muster.call(
                    SystemTypes.NAMESPACES,
                    SystemTypes.NAMESPACES_OBJECT,
                    SystemTypes.RENAME,
                    provisional,
                    created.generation(),
                    name,
                    saved.ttlMillis(),
                    saved.quotaBytes());
        } catch (IOException | RuntimeException e) {
            // By its provisional name, so nothing is dropped if the renaming was made after all.
            muster.namespaces().dropAsync(created).exceptionally(_ -> false).join();
            throw e;
        }
        return new Namespace(created.clusterId(), name, created.generation());
    }

    /**
     * Types belong to the whole cluster, so a restore that changed one would change other namespaces' objects. Only the
     * backup's own cluster has checked its later versions against that one: elsewhere a field could be lost unnoticed.
     */
    private void requireTypes(Muster muster, Ranges ranges) {
        boolean isOwnCluster =
                Label.isOfCluster(backup.label(), muster.clusterId().orElseThrow());
        List<DeployedType> deployed = DeployedType.in(ranges.read(0, Slots.COUNT, "types"));
        survey.deployedTypesOf(saved.generation()).forEach((name, type) -> {
            long version = type.version();
            if (deployed.stream()
                    .noneMatch(it -> it.name().equals(name) && it.version() >= version && it.everywhere())) {
                throw CommandFailure.refused("the namespace has objects of the type " + name + " at version " + version
                        + ", which this cluster lacks: deploy it first, or restore all into a new cluster");
            }
            byte[] jar = DeployedType.jarOf(muster, name);
            if (type.jar().equals(ByteBuffer.wrap(jar))) {
                return;
            } else if (!isOwnCluster) {
                throw CommandFailure.refused("the type " + name + " has another jar here than in the cluster that was"
                        + " backed up, so its objects could lose fields: restore all into a new cluster");
            }
            requireFields(name, type, jar);
        });
    }

    /** Whoever deployed with --drop-fields gave up the values of the live objects, and not those of a backup. */
    private static void requireFields(String name, NamespaceSurvey.SavedType saved, byte[] deployedJar) {
        String harm;
        try (CodeProcess process = new CodeProcess()) {
            List<String> lost = NewVersion.fieldsLost(process, name, saved.jar().array(), saved.version(), deployedJar);
            if (lost.isEmpty()) {
                return;
            }
            harm = "has dropped the fields " + lost + " since the backup, so its objects would lose them";
        } catch (IllegalArgumentException e) {
            harm = "cannot be compared with its version in the backup, as " + e.getMessage();
        }
        throw CommandFailure.refused("the type " + name + " " + harm + ": restore all into a new cluster");
    }

    private void load(Ranges ranges, long generation) throws IOException {
        List<Ranges.Answer> groups = ranges.read(0, Slots.DIRECTORY + 1, "restore-status");
        long attempt = Loading.nextAttempt(groups);
        List<Ranges.Answer> begun = ranges.change(
                groups,
                OperatorMethods.BEGIN_NAMESPACE,
                attempt,
                generation,
                backup.largestItemBytesOf(saved.generation()));
        new Loading(ranges::changeAsync, begun, attempt)
                .load(place, backup, sink -> new NamespaceSieve(saved.generation(), sink));
        ranges.change(groups, "restore-finish", attempt);
    }
}
