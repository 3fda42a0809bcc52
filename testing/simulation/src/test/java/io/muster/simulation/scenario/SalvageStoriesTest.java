package io.muster.simulation.scenario;

import static io.muster.simulation.cluster.SimulatedNetwork.around;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Namespace;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.Operation;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.cluster.SimulatedNetwork;
import io.muster.simulation.cluster.SimulatedNetwork.Cut;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.state.apply.OperatorMethods;
import io.muster.state.core.Slots;
import io.muster.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageStoriesTest extends Story {
    private static final String LOW = tagIn(0, 1024) + "low";
    private static final String DIRECTORY_SNAPSHOT = "snapshot-" + Slots.DIRECTORY + "-";

    private final IdentityHashMap<MemoryDisk.Copy, byte[]> marks = new IdentityHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatNoMarkShowsToBeWholeVouchesOnlyBesideAllTheOthers(boolean startsAgain) {
        c.crash();
        MemoryDisk.Copy withoutLastFrames = folderOf(b);
        add(5);
        Stream.of(a, b).forEach(Machine::cutPower);
        b.drive().disk().restoreSnapshot(withoutLastFrames);
        if (startsAgain) {
            b.start();
            world.runFor(SECOND);
        }

        Salvaged two = salvage(folderOf(b), folderOf(c));
        assertThat(two.counter(ADD.name())).isZero();
        assertThat(two.verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
        Salvaged all = salvage(folderOf(a), folderOf(b), folderOf(c));
        assertThat(all.counter(ADD.name())).isEqualTo(5);
        assertThat(all.verdictOn(ADD.name())).isEqualTo(Verdict.WHOLE);
    }

    @Test
    void twoFoldersOfThreeHaveTheCallThatWasJustAcknowledged() {
        c.crash();
        add(5);
        Salvaged salvaged = salvage(folderOf(c), folderOf(b));
        assertThat(salvaged.counter(ADD.name())).isEqualTo(5);
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.WHOLE);

        Salvaged behind = salvage(folderOf(c), folderOf(c));
        assertThat(behind.counter(ADD.name())).isZero();
        assertThat(behind.verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
        assertThat(behind.findings.ranges().getFirst().absentNodes()).containsExactly(a.id(), b.id());
    }

    @Test
    void aFolderWhoseFirstStartWasCutShortIsBlank() {
        wipe(b);
        MemoryDisk.Copy begun = folderOf(b);
        begun.files().put("spare-1", new byte[8]);
        assertThat(salvage(folderOf(a), begun).findings.remarks()).containsExactly("folder 1 is blank.");
    }

    @Test
    void aFolderThatAnotherShowsToBeOldIsNoWitness() {
        MemoryDisk.Copy old = folderOf(c);
        c.crash();
        c.start();
        untilHealthy();
        add(1);
        world.runFor(2 * SECOND);
        b.crash();
        add(5);
        Salvaged salvaged = salvage(folderOf(b), old);
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
        assertThat(salvaged.findings.remarks()).singleElement().asString().contains("folder 1 is an old copy");
        assertThat(salvage(folderOf(b), old, folderOf(c)).verdictOn(ADD.name())).isEqualTo(Verdict.WHOLE);
    }

    @Test
    void aCurrentFolderWhoseLogHasLostItsBeginningIsDamagedButNotOld() {
        add(5);
        crashAndDamageTheOldestSegmentOf(c);

        Salvaged salvaged = salvage(folderOf(b), folderOf(c));
        assertThat(salvaged.findings.remarks()).singleElement().asString().contains("folder 1 is damaged");
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
    }

    @Test
    void suchAFolderStillShowsThatAnotherIsOld() {
        b.crash();
        MemoryDisk.Copy old = folderOf(c);
        c.crash();
        c.start();
        add(5);
        crashAndDamageTheOldestSegmentOf(a);

        Salvaged salvaged = salvage(folderOf(a), folderOf(b), old);
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
        assertThat(salvaged.findings.remarks()).anyMatch(remark -> remark.contains("folder 2 is an old copy"));
    }

    private void crashAndDamageTheOldestSegmentOf(Machine machine) {
        for (int i = 0; i < 1000 && segmentsOf(machine).size() < 2; i++) {
            add(1);
        }
        machine.crash();
        assertThat(segmentsOf(machine)).hasSizeGreaterThan(1);
        machine.drive().disk().flipBit(segmentsOf(machine).getFirst(), 400);
    }

    private static List<String> segmentsOf(Machine machine) {
        return machine.drive().disk().list().stream()
                .filter(name -> name.startsWith("log-"))
                .sorted()
                .toList();
    }

    @Test
    void aDamagedSnapshotIsKept() {
        add(300);
        world.runFor(10 * SECOND);
        c.crash();
        MemoryDisk disk = c.drive().disk();
        String snapshot = disk.list().stream()
                .filter(name -> name.startsWith("snapshot-0-"))
                .findFirst()
                .orElseThrow();
        disk.flipBit(snapshot, 400);
        c.start();
        untilHealthy();
        assertThat(disk.list()).contains("damaged-" + snapshot);
    }

    @Test
    void aWipedNodeIsNoWitness() {
        c.crash();
        add(5);
        a.crash();
        wipe(b);
        Stream.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        assertThat(salvage(folderOf(b), folderOf(c)).verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);
    }

    @Test
    void norIsOneThatDroppedABrokenLastWriteAfterARebootUntilItHasCaughtUp() {
        c.crash();
        add(5);
        Stream.of(a, b).forEach(Machine::cutPower);
        Map.Entry<String, byte[]> log = folderOf(b).files().entrySet().stream()
                .filter(file -> file.getKey().startsWith("log-"))
                .max(Map.Entry.comparingByKey())
                .orElseThrow();
        int last = log.getValue().length - 1;
        while (log.getValue()[last] == 0) {
            last--;
        }
        b.drive().disk().flipBit(log.getKey(), 8L * last);
        Stream.of(b, c).forEach(Machine::start);
        world.runFor(3 * SECOND);
        assertThat(salvage(folderOf(b), folderOf(c)).verdictOn(ADD.name())).isEqualTo(Verdict.PERHAPS_OLD);

        a.start();
        untilHealthy();
        assertThat(salvage(folderOf(b), folderOf(c)).verdictOn(ADD.name())).isEqualTo(Verdict.WHOLE);
    }

    @Test
    void aCopyFromBeforeASplitFillsOnlyWhatHasNoLaterCopy() {
        call(ModelRequest.of("counter", LOW, "add", 1));
        add(1);
        MemoryDisk.Copy old = folderOf(a);
        cluster.operator().join();
        within(MINUTE, () -> groupOfObjects() != GROUP);
        untilHealthy();
        call(ModelRequest.of("counter", LOW, "add", 1));
        add(300); // Enough for snapshots to replace the logs that had the split.
        MemoryDisk.Copy holder = folderOf(primary());
        MemoryDisk.Copy childAlone = without(holder, name -> name.startsWith("snapshot-0-"));

        Salvaged salvaged = salvage(old, childAlone);
        assertThat(salvaged.counter(ADD.name())).isEqualTo(301);
        assertThat(salvaged.counter(LOW)).isEqualTo(1);
        assertThat(salvaged.verdictOn(LOW)).isEqualTo(Verdict.PERHAPS_OLD);
        assertThat(salvage(childAlone).verdictOn(LOW)).isEqualTo(Verdict.NO_COPY);
    }

    @Test
    void aSplitThatOnlyADeposedPrimaryLoggedHidesNoLaterCall() {
        add(1);
        network.drop(SimulatedNetwork.around(a));
        a.running().node().replicas().iterator().next().split(Slots.COUNT / 2);
        world.runFor(2 * SECOND);
        resultOf(clientOnlyOf(b).call(ADD));
        assertThat(salvage(folderOf(a)).findings.ranges()).hasSize(3);
        assertThat(salvage(folderOf(a), folderOf(b)).counter(ADD.name())).isEqualTo(2);
    }

    @Test
    void snapshotsOutliveTheLogEvenAfterTheNodeHasSetThemAside() {
        add(300);
        Stream.of(a, b, c).forEach(Machine::crash);
        a.drive().disk().restore(without(folderOf(a), name -> name.startsWith("log-")));
        Salvaged salvaged = salvage(folderOf(a));
        assertThat(salvaged.counter(ADD.name())).isBetween(150L, 300L);
        assertThat(salvaged.findings.remarks()).singleElement().asString().contains("damaged", "log files are missing");

        a.start();
        world.runFor(SECOND);
        assertThat(a.drive().disk().list()).noneMatch(name -> name.startsWith("snapshot-"));
        assertThat(salvage(folderOf(a)).counter(ADD.name())).isEqualTo(salvaged.counter(ADD.name()));
    }

    @Test
    void aDirectoryFromBeforeNeverHandsOutAGenerationAgain() {
        Namespace dropped = create("night");
        add(300);
        MemoryDisk.Copy oldDirectory = without(folderOf(a), name -> name.startsWith("snapshot-0-"));
        cluster.operator().dropNamespace(dropped, () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        Namespace unheardOf = create("night");
        resultOf(cluster.connect("client", unheardOf).call(ADD));
        add(300);

        Salvaged salvaged = salvage(oldDirectory, without(folderOf(b), name -> name.startsWith(DIRECTORY_SNAPSHOT)));
        String name = "salvaged-" + unheardOf.generation();
        assertThat(salvaged.findings.renamedNamespaces()).containsExactly(name);
        assertThat(askRegistry(salvaged, "find", name)).isEqualTo(ModelResult.ok(unheardOf.generation()));
        assertThat(askRegistry(salvaged, "create", "day")).isEqualTo(ModelResult.ok(unheardOf.generation() + 1));
        assertThat(pendingDrops(salvaged)).containsExactly(dropped.generation());
        assertThat(salvaged.findings.remarks()).anyMatch(remark -> remark.startsWith("Namespace night is dropped"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyFromWhileANamespaceWasBeingRestoredDoesNotDropIt(boolean isDirectoryAsOld) {
        Namespace arriving = create(SystemTypes.PROVISIONAL_PREFIX + "night");
        long generation = arriving.generation();
        changeEveryGroup(OperatorMethods.BEGIN_NAMESPACE, 1, generation, 0);
        add(300);
        MemoryDisk.Copy old = folderOf(a);
        changeEveryGroup("restore-finish", 1);
        valueOf(cluster.connect("operator", null)
                .muster()
                .callAsync(
                        SystemTypes.NAMESPACES,
                        SystemTypes.NAMESPACES_OBJECT,
                        SystemTypes.RENAME,
                        arriving.name(),
                        generation,
                        "night",
                        Long.MAX_VALUE,
                        Long.MAX_VALUE));
        add(300);

        Salvaged salvaged = isDirectoryAsOld
                ? salvage(old)
                : salvage(old, without(folderOf(b), name -> name.startsWith("snapshot-0-")));
        String name = isDirectoryAsOld ? "salvaged-" + generation : "night";
        assertThat(askRegistry(salvaged, "find", name)).isEqualTo(ModelResult.ok(generation));
        assertThat(pendingDrops(salvaged)).isEmpty();
        assertThat(salvaged.findings.remarks())
                .anyMatch(remark ->
                        remark.startsWith("Missing: the objects of namespace " + name + " in the groups [0]"));
    }

    private void changeEveryGroup(String method, Object... arguments) {
        cluster.operator().changeEveryGroup(method, List.of(arguments), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
    }

    @Test
    void aGroupFromBeforeGetsLaterDropsAndTypes() {
        Namespace dropped = create("night");
        resultOf(cluster.connect("client", dropped).call(ModelRequest.of("counter", LOW, "add", 1)));
        add(300);
        MemoryDisk.Copy old = folderOf(a);
        cluster.operator().join();
        within(MINUTE, () -> groupOfObjects() != GROUP);
        untilHealthy();
        cluster.operator().dropNamespace(dropped, () -> {});
        cluster.operator()
                .changeEveryGroup("deploy", List.of(1, new byte[1], Map.of("turn", Map.of("get", "reads"))), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        add(300);
        List<MemoryDisk.Copy> folders = new ArrayList<>(List.of(old));
        cluster.members()
                .forEach(machine -> folders.add(without(folderOf(machine), name -> name.startsWith("snapshot-0-"))));

        Salvaged salvaged = new Salvaged(folders, marks);
        assertThat(salvaged.verdictOn(LOW)).isEqualTo(Verdict.PERHAPS_OLD);
        assertThat(pendingDrops(salvaged)).containsExactly(dropped.generation());
        assertThat(salvaged.ask(Operation.RANGE_TYPE, "0", "types").toString()).contains("name=turn");
    }

    @Test
    void aDeployThatOnlyACutOffPrimaryLoggedIsLeftOut() {
        Machine old = primary();
        SimulatedClient client = clientOnlyOf(old);
        resultOf(client.call(ADD));
        Cut cut = network.drop(around(old));
        client.follow(client.muster()
                .callAsync(
                        Operation.RANGE_TYPE, "0", "deploy", 1, new byte[1], Map.of("turn", Map.of("get", "reads"))));
        world.runFor(SECOND);
        client.kill();
        MemoryDisk.Copy overruled = folderOf(old);
        old.crash();
        cut.heal();
        add(1);
        assertThat(salvage(overruled).ask(Operation.RANGE_TYPE, "0", "types").toString())
                .contains("name=turn");

        Salvaged all = salvage(folderOf(a), folderOf(b), folderOf(c));
        assertThat(all.ask(Operation.RANGE_TYPE, "0", "types").toString())
                .contains("types")
                .doesNotContain("name=turn");
    }

    private Namespace create(String name) {
        List<Namespace> created = new ArrayList<>();
        cluster.operator().createNamespace(name, created::add);
        within(MINUTE, () -> !created.isEmpty());
        return created.getFirst();
    }

    private static ModelResult askRegistry(Salvaged salvaged, String method, Object... arguments) {
        return salvaged.ask(SystemTypes.NAMESPACES, SystemTypes.NAMESPACES_OBJECT, method, arguments);
    }

    private static long[] pendingDrops(Salvaged salvaged) {
        List<?> stages = (List<?>)
                ModelResult.encodable(askRegistry(salvaged, "$pending").value());
        return stages.stream()
                .flatMapToLong(stage -> Arrays.stream((long[]) stage))
                .toArray();
    }

    private Salvaged salvage(MemoryDisk.Copy... folders) {
        return new Salvaged(List.of(folders), marks);
    }

    private MemoryDisk.Copy folderOf(Machine machine) {
        MemoryDisk.Copy folder = machine.drive().disk().copy();
        marks.put(folder, machine.drive().disk().readMark());
        return folder;
    }

    private static MemoryDisk.Copy without(MemoryDisk.Copy folder, Predicate<String> lost) {
        folder.files().keySet().removeIf(lost);
        return folder;
    }

    @Test
    void aGroupWhoseRestoreHadNotFinishedIsNotPassedOffAsWhole() {
        cluster.operator().changeEveryGroup("restore-begin", List.of(1, "backup"), () -> {});
        within(MINUTE, cluster.operator()::isIdle);
        Salvaged salvaged = salvage(folderOf(a), folderOf(b), folderOf(c));
        assertThat(salvaged.verdictOn(ADD.name())).isEqualTo(Verdict.NO_COPY);
        assertThat(salvaged.findings.remarks()).anyMatch(remark -> remark.contains("its restore had not finished"));
    }
}
