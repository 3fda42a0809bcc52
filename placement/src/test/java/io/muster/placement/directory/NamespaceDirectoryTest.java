package io.muster.placement.directory;

import static io.muster.placement.directory.SystemTypes.NAMESPACES;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.placement.FakeCluster;
import io.muster.placement.FakeGroup;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.Slots;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamespaceDirectoryTest {
    private final FakeCluster cluster = new FakeCluster(3, 0, 1);

    @Test
    void aNameThatIsUsedAgainGetsANewGeneration() {
        assertThat(cluster.call(NAMESPACES, "create", "run")).isEqualTo(1L);
        assertThat(cluster.call(NAMESPACES, "create", "run")).isEqualTo("FAILED: namespace run exists");
        long start = cluster.now;

        assertThat(cluster.call(NAMESPACES, "drop", "run")).isEqualTo(true);
        assertThat(cluster.now - start).isLessThan(300);
        assertThat(cluster.call(NAMESPACES, "find", "run")).isNull();
        assertThat(cluster.call(NAMESPACES, "create", "run")).isEqualTo(2L);
        assertThat(cluster.call(NAMESPACES, "drop", "run", 1)).isEqualTo(false);
        assertThat(cluster.call(NAMESPACES, "list")).isEqualTo(Map.of("run", 2L));
    }

    @Test
    void aNameResolvesOnlyWhileNoEarlierNamespaceHadIt() {
        cluster.call(NAMESPACES, "create", "run");
        assertThat(cluster.call(NAMESPACES, "resolve", "run")).isEqualTo(1L);
        cluster.call(NAMESPACES, "drop", "run");
        assertThat(cluster.call(NAMESPACES, "resolve", "run")).isNull();
        cluster.call(NAMESPACES, "create", "run");
        assertThat(cluster.call(NAMESPACES, "resolve", "run")).asString().startsWith("FAILED: an earlier namespace");
        assertThat(cluster.call(NAMESPACES, "find", "run")).isEqualTo(2L);
    }

    @Test
    void theLatestDroppedNamesAreSaved() {
        DroppedNames names = new DroppedNames();
        for (int night = 0; night <= DroppedNames.MAX_NAMES; night++) {
            names.add("night-" + night);
        }
        ByteWriter saved = new ByteWriter();
        names.write(saved);
        DroppedNames restored = new DroppedNames();
        restored.restore(new ByteReader(saved.toArray()));
        assertThat(restored.contains("night-0")).isFalse();
        assertThat(restored.contains("night-1")).isTrue();
    }

    @Test
    void ofTwoDropsAtOnceOneFindsTheNamespaceAndCreatingItMeanwhileIsRefused() {
        cluster.call(NAMESPACES, "create", "run");

        List<Object> first = cluster.begin(NAMESPACES, "drop", "run");
        assertThat(cluster.call(NAMESPACES, "create", "run")).asString().contains("is being dropped");

        assertThat(cluster.call(NAMESPACES, "drop", "run")).isEqualTo(false);
        assertThat(first).containsExactly(true);
    }

    @Test
    void aNamespaceIsDroppedWhenItsTimeIsUp() {
        cluster.call(NAMESPACES, "create", "long", Long.MAX_VALUE);
        cluster.call(NAMESPACES, "create", "short", 5_000);

        cluster.run(4_500);
        assertThat(statuses(2)).containsOnly(Status.OK);
        cluster.run(1_000);

        assertThat(statuses(2)).containsOnly(Status.NO_NAMESPACE);
        assertThat(cluster.call(NAMESPACES, "list")).isEqualTo(Map.of("long", 1L));
    }

    @Test
    void aLifeCanBeExtendedButNotCutShort() {
        cluster.call(NAMESPACES, "create", "run", 5_000);
        cluster.call(NAMESPACES, "extend", "run", 0, 20_000);
        cluster.call(NAMESPACES, "extend", "run", 1, 1);
        assertThat(cluster.call(NAMESPACES, "extend", "run", 2, 90_000))
                .asString()
                .startsWith("FAILED");

        cluster.run(19_000);
        assertThat(statuses(1)).containsOnly(Status.OK);
        cluster.run(2_000);
        assertThat(statuses(1)).containsOnly(Status.NO_NAMESPACE);
    }

    @Test
    void expiredNamespacesShareSweepsAndAUsersDropGoesAheadOfThem() {
        cluster.call(NAMESPACES, "create", "mine");
        for (int i = 1; i < NamespaceDirectory.MAX_NAMESPACES; i++) {
            cluster.begin(NAMESPACES, "create", "old-" + i, 1_000);
        }
        long entriesBefore = cluster.groups.firstEntry().getValue().appliedIndex;
        cluster.runUntil(() -> cluster.statusIn(2, 0) != Status.OK);

        assertThat(cluster.call(NAMESPACES, "drop", "mine")).isEqualTo(true);
        assertThat(cluster.statusIn(NamespaceDirectory.MAX_NAMESPACES, 0)).isNotEqualTo(Status.NO_NAMESPACE);

        cluster.runUntil(
                () -> statuses(NamespaceDirectory.MAX_NAMESPACES).stream().allMatch(Status.NO_NAMESPACE::equals));
        assertThat(cluster.call(NAMESPACES, "list")).isEqualTo(Map.of());
        assertThat(cluster.groups.firstEntry().getValue().appliedIndex - entriesBefore)
                .isLessThan(30);
    }

    @Test
    void badInputIsRefusedAndUsesUpNothing() {
        for (Object[] arguments :
                new Object[][] {{}, {""}, {"a/b"}, {"x".repeat(201)}, {7}, {"run", 0}, {"run", 1, 2}}) {
            assertThat(cluster.call(NAMESPACES, "create", arguments)).asString().startsWith("BAD_ARGUMENT");
        }
        assertThat(cluster.call(NAMESPACES, "create", "run")).isEqualTo(1L);
        assertThat(SystemTypes.isPublic("all", NamespaceDirectory.SEALED)).isFalse();
        assertThat(SystemTypes.isPublic("cluster", "create")).isFalse();
        assertThat(SystemTypes.isPublic("all", "create")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aDropTakesEffectAtOneInstantThroughSplitsLossAndAFailover(long seed) {
        FakeCluster faulty = new FakeCluster(3, 0, seed);
        faulty.call(NAMESPACES, "create", "run");
        faulty.faultRate = 0.1;
        Set<Set<Status>> phases = new HashSet<>();
        faulty.invariant = () -> {
            Set<Status> phase = faulty.groups.headMap(Slots.DIRECTORY).keySet().stream()
                    .map(slot -> faulty.statusIn(1, slot))
                    .collect(Collectors.toSet());
            phases.add(phase);
            faulty.execute(
                    _ -> true,
                    NAMESPACES,
                    SystemTypes.NAMESPACES_OBJECT,
                    "find",
                    List.of("run"),
                    false,
                    result -> assertThat(phase)
                            .doesNotContain(result[1] == Values.NULL ? Status.OK : Status.NO_NAMESPACE));
        };

        List<Object> dropped = faulty.begin(NAMESPACES, "drop", "run");
        for (FakeGroup group :
                List.copyOf(faulty.groups.headMap(Slots.DIRECTORY).values())) {
            // The map never hears of these splits.
            faulty.after(
                    faulty.random.nextInt(150),
                    () -> faulty.nodes.get(group.primary).split(group.id(), group.id() + 1_000));
        }
        faulty.after(faulty.random.nextInt(2_000), () -> faulty.directory().lead(1));
        faulty.runUntil(() -> !dropped.isEmpty());

        assertThat(dropped).containsExactly(true);
        assertThat(faulty.groups.headMap(Slots.DIRECTORY).keySet())
                .hasSizeGreaterThan(12)
                .allMatch(slot -> faulty.statusIn(1, slot) == Status.NO_NAMESPACE);
        assertThat(phases).contains(Set.of(Status.OK, Status.LATER), Set.of(Status.LATER, Status.NO_NAMESPACE));
    }

    @Test
    void aSnapshotHoldsTheMapTheGenerationsAndADropUnderWay() {
        cluster.run(500);
        cluster.join();
        cluster.call(NAMESPACES, "create", "kept", 60_000);
        cluster.call(NAMESPACES, "create", "going");
        cluster.begin(NAMESPACES, "drop", "going");

        cluster.directory().state = cluster.copyOfDirectory();
        assertThat(cluster.directory().state.view().waiterCount()).isOne();

        cluster.runUntil(() -> statuses(2).stream().allMatch(Status.NO_NAMESPACE::equals));
        cluster.runUntil(() -> cluster.directory().state.view().waiterCount() == 0);
        assertThat(cluster.call(NAMESPACES, "create", "next")).isEqualTo(3L);
        assertThat(cluster.join()).isEqualTo(4);
        cluster.run(61_000);
        assertThat(cluster.call(NAMESPACES, "list")).isEqualTo(Map.of("next", 3L));
    }

    private List<Status> statuses(long generation) {
        return cluster.groups.headMap(Slots.DIRECTORY).keySet().stream()
                .map(slot -> cluster.statusIn(generation, slot))
                .toList();
    }
}
