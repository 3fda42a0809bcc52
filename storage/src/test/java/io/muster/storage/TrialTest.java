package io.muster.storage;

import static io.muster.storage.Machine.bytes;
import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.storage.Store.Contents;
import io.muster.storage.compat.FolderUpgrade;
import io.muster.storage.disk.FileNames;
import io.muster.storage.memory.EarlierRelease;
import io.muster.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@net.jqwik.api.Tag("slow")
class TrialTest {
    private static final byte[] VERDICT = bytes("verdict");

    private Machine machine;
    private Model old;

    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void aTrialOutlivesCrashesAndLeavesTheOldFilesAsTheyWere(@ForAll long seed) {
        runEarlierRelease(seed);
        Map<String, String> before = oldFiles();
        Model found = old;
        for (int life = 0; life < 6; life++) {
            CrashTest.startHalfway(machine);
            crash(machine.random.nextBoolean());
            assertThat(Model.of(machine.start())).isEqualTo(found);
            var allowed = new Workload(machine, found).run(100).allowedStates();
            crash(machine.random.nextBoolean());

            Contents contents = machine.start();
            found = Model.of(contents);

            assertThat(contents.damaged()).isFalse();
            assertThat(found).isIn(allowed);
            assertThat(oldFiles()).isEqualTo(before);
            crash(false);
        }
        assertThat(Model.of(startEarlierRelease())).isEqualTo(old);
    }

    @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
    void aCrashAtEveryStepOfTheCommitLeavesOneReleasesFolderWhole(@ForAll long seed, @ForAll boolean losesPower) {
        int keptOld = 0;
        int step = 0;
        for (boolean halted = true; halted; step++) {
            runEarlierRelease(seed);
            Map<String, String> before = oldFiles();
            machine.start();
            var allowed = new Workload(machine, old).run(150).allowedStates();
            machine.disk.haltAfter(step);
            machine.trial.commit(VERDICT);
            halted = machine.trial.isOn();
            crash(losesPower);
            boolean isOld = EarlierRelease.startsOn(machine.disk);
            if (isOld) {
                keptOld++;
                assertThat(halted).isTrue();
                assertThat(oldFiles()).isEqualTo(before);
            }
            CrashTest.startHalfway(machine);
            crash(losesPower);

            Contents contents = machine.start();

            assertThat(contents.damaged()).isFalse();
            assertThat(Model.of(contents)).isIn(allowed);
            assertThat(machine.trial.verdict()).isEqualTo(isOld ? null : VERDICT);
            assertThat(machine.files("trial-").isEmpty()).isEqualTo(!isOld);
            assertThat(machine.store.folderCreatedAt())
                    .as("not taken for a copy")
                    .isEqualTo(machine.disk.createdAt());
        }
        assertThat(keptOld).isStrictlyBetween(3, step - 10);
    }

    @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
    void theStoreGoesOnThroughTheCommitAndKeepsItsLineage(@ForAll long seed) {
        runEarlierRelease(seed);
        long lineage = machine.store.lineage();
        machine.start();
        Workload workload = new Workload(machine, old).run(100);

        machine.trial.commit(VERDICT);

        Model expected = workload.run(machine.random.nextInt(2) * 100).settle();
        assertThat(machine.failures).isEmpty();
        assertThat(Model.of(machine.restartProcess())).isEqualTo(expected);
        assertThat(machine.store.lineage()).isEqualTo(lineage);
    }

    @Test
    void theEarlierReleaseKeepsItsMarkAndItsRunEndsTheTrial() {
        runEarlierRelease(1);
        long lineage = machine.store.lineage();
        machine.start();
        long first = machine.trial.id();
        machine.commit(77, 1, "on trial");

        assertThat(startEarlierRelease().damaged()).isFalse();
        assertThat(machine.store.lineage()).isEqualTo(lineage);
        machine.commit(77, 1, "went on");
        stopEarlierRelease();

        assertThat(entries(machine.start(), 77)).containsExactly("went on");
        assertThat(machine.trial.id()).isNotZero().isNotEqualTo(first);
    }

    /** It deletes them in the order of their names. */
    @Test
    void aTrialWhoseFilesRelease050HasBegunToDeleteIsNotResumed() throws IOException {
        runEarlierRelease(1);
        machine.start();
        long first = machine.trial.id();
        machine.commit(77, 1, "on trial");
        crash(false);
        machine.disk.delete(
                machine.files("trial-").stream().sorted().findFirst().orElseThrow());

        Contents contents = machine.start();

        assertThat(machine.trial.id()).isNotEqualTo(first);
        assertThat(contents.damaged()).isFalse();
        assertThat(Model.of(contents)).isEqualTo(old);
    }

    @Test
    void aTrialIsResumedWithoutAMarkUntilItIsAbandoned() {
        runEarlierRelease(1);
        machine.start();
        long first = machine.trial.id();
        long lineage = machine.store.lineage();
        machine.commit(77, 1, "on trial");
        assertThat(entries(machine.restartProcess(), 77)).containsExactly("on trial");
        assertThat(machine.trial.id()).isEqualTo(first);
        assertThat(machine.store.lineage()).isNotEqualTo(lineage);

        machine.trial.abandon();

        assertThat(Model.of(machine.reboot())).isEqualTo(old);
        assertThat(machine.trial.id()).isNotZero().isNotEqualTo(first);
    }

    @Test
    void aFrameThatTheEarlierReleaseFailedToSyncOutlivesPowerCutsOnceATrialHasReadIt() {
        runEarlierReleaseUntilASyncFails();
        assertThat(entries(machine.start(), 0)).containsExactly("synced", "only in the cache");
        long trial = machine.trial.id();

        assertThat(entries(machine.reboot(), 0)).containsExactly("synced", "only in the cache");
        assertThat(machine.trial.id()).isEqualTo(trial);
        machine.trial.commit(VERDICT);
        Contents contents = machine.reboot();
        assertThat(entries(contents, 0)).containsExactly("synced", "only in the cache");
        assertThat(contents.damaged()).isFalse();
    }

    @Test
    void theCopyOfThatFrameGoesWithItsSegment() {
        runEarlierReleaseUntilASyncFails();
        machine.start();
        machine.trial.commit(VERDICT);
        assertThat(machine.disk.list()).anyMatch(FileNames::isLastFrame);

        machine.snapshot(0, 2, "state");

        assertThat(machine.disk.list()).noneMatch(FileNames::isLastFrame);
    }

    @Test
    void anOldLogThatLosesMoreOnTrialIsDamaged() throws IOException {
        runEarlierReleaseUntilASyncFails();
        machine.start();
        crash(true);
        String segment = machine.files("log-").getLast();
        int at = machine.find(segment, "synced");
        try (var file = machine.disk.open(segment)) {
            file.write(at, new byte[4], 4);
        }

        assertThat(machine.start().damaged()).isTrue();
    }

    private void runEarlierReleaseUntilASyncFails() {
        machine = new Machine(1, 4096);
        machine.start();
        machine.commit(0, 1, "synced");
        machine.disk.failNextSync();
        machine.commit(0, 2, "only in the cache");
        crash(false);
        EarlierRelease.leave(machine.disk);
    }

    @Test
    void aCopyFromBeforeTheCommitIsKnownToBeOld() {
        runEarlierRelease(1);
        var copy = machine.disk.copy();
        machine.start();
        machine.trial.commit(VERDICT);

        machine.disk.restore(copy);

        assertThat(machine.start().damaged()).isTrue();
    }

    @Test
    void aDamagedOldFileIsSetAsideOnlyByTheCommit() {
        runEarlierRelease(1);
        startEarlierRelease();
        machine.snapshot(77, 1, "state");
        stopEarlierRelease();

        machine.start().setSnapshotAside(77);
        machine.reboot();
        assertThat(machine.files("snapshot-77")).hasSize(1);
        machine.trial.commit(VERDICT);

        assertThat(machine.files("snapshot-77")).isEmpty();
        assertThat(machine.files("damaged-snapshot-77")).hasSize(1);
    }

    @Test
    void damageToTheOnlyNewSegmentDoesNotBeginAnotherTrial() throws IOException {
        runEarlierRelease(1);
        machine.start();
        machine.trial.commit(VERDICT);
        crash(false);
        try (var newest = machine.disk.open(machine.files("log-").getLast())) {
            newest.write(0, new byte[16], 16);
        }

        assertThat(machine.start().damaged()).isTrue();
        assertThat(machine.trial.isOn()).isFalse();
    }

    @Test
    void aCommitThatIsCutShortLeavesTheLastUpgradesVerdictAsItWas() {
        for (int step = 0; step < 4; step++) {
            runEarlierRelease(1);
            machine.start();
            machine.trial.commit(bytes("the last upgrade's"));
            stopEarlierRelease();
            Map<String, String> before = oldFiles();
            machine.start();
            machine.disk.haltAfter(step);
            machine.trial.commit(VERDICT);
            crash(false);

            assertThat(oldFiles()).isEqualTo(before);
        }
    }

    @Test
    void noFileOfATrialHasANameThatRelease050WouldCommit() {
        runEarlierRelease(1);
        machine.start();
        new Workload(machine, old).run(200).settle();

        assertThat(machine.files("trial-"))
                .anyMatch(name -> name.contains("deleted-log"))
                .noneMatch(name -> name.matches("trial-(file|deleted|damaged|of)-.*"));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void aCommitThatAnEarlierReleaseHadBegunIsFinishedFirst(int format) throws IOException {
        runEarlierRelease(1);
        machine.start();
        Model committed = new Workload(machine, old).run(200).settle();
        MemoryDisk.Copy onTrial = machine.disk.copy();
        for (int step = 0; EarlierRelease.startsOn(machine.disk); step++) {
            crash(false);
            machine.disk.restoreSnapshot(onTrial);
            machine.start();
            machine.settle();
            machine.disk.haltAfter(step);
            machine.trial.commit(VERDICT);
            crash(false);
        }
        String renamed = machine.files("log-").getLast();
        EarlierRelease.relabel(machine.disk, name -> name.equals(renamed) || name.startsWith("trial-"), format);
        nameTrialAsOfFormat(format);

        assertThat(Model.of(machine.start())).isEqualTo(committed);
        assertThat(machine.trial.isOn() ? machine.trial.earlierRelease() : "in place")
                .isEqualTo(format == 5 ? "0.5.0" : "in place");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void anEarlierReleasesTrialThatAnotherNodeMayHaveCommittedIsLeftAlone(int format) throws IOException {
        runEarlierRelease(1);
        machine.start();
        machine.settle();
        crash(false);
        nameTrialAsOfFormat(format);
        var before = machine.disk.list();

        assertThatThrownBy(() -> new FolderUpgrade(machine.disk, machine.random, machine.failures::add))
                .hasMessageContaining("Finish that with 0." + format + ".0");
        assertThat(machine.disk.list()).isEqualTo(before);
    }

    private void nameTrialAsOfFormat(int format) throws IOException {
        for (String name : machine.files("trial-")) {
            machine.disk.rename(
                    name,
                    format == 5
                            ? name.replaceFirst("-[0-9]+-at-", "-of-").replaceFirst("^trial-[0-9]+-", "trial-")
                            : name.replaceFirst("^trial-[0-9]+-", "trial-6-"));
        }
    }

    private void runEarlierRelease(long seed) {
        machine = new Machine(seed, 300);
        machine.start();
        old = new Workload(machine, new Model()).run(200).settle();
        machine.disk.losePower();
        machine.start();
        machine.settle();
        stopEarlierRelease();
    }

    private Contents startEarlierRelease() {
        crash(false);
        assertThat(EarlierRelease.startsOn(machine.disk)).isTrue();
        return machine.startOn(machine.disk);
    }

    private void stopEarlierRelease() {
        crash(false);
        EarlierRelease.leave(machine.disk);
        machine.disk.restoreSnapshot(machine.disk.copy()); // Makes all of it durable.
    }

    private void crash(boolean losesPower) {
        machine.disk.crashProcess();
        if (losesPower) {
            machine.disk.losePower();
        }
    }

    private Map<String, String> oldFiles() {
        Map<String, String> files = new TreeMap<>();
        machine.disk.copy().files().forEach((name, contents) -> files.put(name, Model.hex(contents)));
        files.keySet().removeIf(name -> name.startsWith("trial-"));
        return files;
    }
}
