package io.muster.storage.disk;

import static io.muster.storage.Machine.bytes;
import static io.muster.storage.Machine.entries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.LittleEndian;
import io.muster.protocol.Payload;
import io.muster.storage.Machine;
import io.muster.storage.RealStore;
import io.muster.storage.Store.SnapshotCondition;
import io.muster.storage.Store.SnapshotWriter;
import io.muster.storage.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RealFilesTest {
    private static final StoreSettings SMALL = StoreSettings.defaults().withSegmentBytes(8 << 10);

    @TempDir
    Path folder;

    @AfterEach
    void removeMark() throws IOException {
        FileDisk.removeMark(folder);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aCopyFromBeforeTheUpgradeIsRefusedUntilTheOldVersionHasRunOnIt(@TempDir Path copy) throws Exception {
        runAsVersion1(folder);
        Files.copy(folder.resolve(FileNames.segment(1)), copy.resolve(FileNames.segment(1)));
        runAndWrite(folder);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> new FileDisk(copy)).hasMessageContaining("a copy from before the upgrade");
        }

        Files.writeString(copy.resolve("mark"), UUID.randomUUID().toString());
        runAsVersion1(copy);
        runAndWrite(copy);
        FileDisk.removeMark(copy);
    }

    @Test
    void aFolderKeepsItsCreationTimeAndACopyHasAnother(@TempDir Path copy) throws Exception {
        long created = createdAt(folder);
        runAndWrite(folder);
        Thread.sleep(20); // File times move in steps of a few milliseconds.
        Files.copy(folder.resolve("lock"), copy.resolve("lock"));

        assertThat(createdAt(folder)).isEqualTo(created);
        assertThat(createdAt(copy)).isNotEqualTo(created);
        FileDisk.removeMark(copy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledOnOs(OS.LINUX)
    void aCopyThatIsPutBackBesideTheOriginalLockIsToldFromTheOriginal(boolean overwrites, @TempDir Path copy)
            throws Exception {
        long original = originSeenByARun();
        for (String name : folder.toFile().list()) {
            Files.copy(folder.resolve(name), copy.resolve(name));
        }
        assertThat(originSeenByARun()).isEqualTo(original);
        Thread.sleep(20); // File times move in steps of a few milliseconds.

        for (String name : folder.toFile().list()) {
            if (!name.equals("lock") && !(overwrites && Files.exists(copy.resolve(name)))) {
                Files.delete(folder.resolve(name));
            }
        }
        for (String name : copy.toFile().list()) {
            Files.write(folder.resolve(name), Files.readAllBytes(copy.resolve(name)));
        }

        long copied = originSeenByARun();
        assertThat(copied).isNotEqualTo(original);
        assertThat(originSeenByARun()).isEqualTo(copied);
    }

    private long originSeenByARun() throws Exception {
        try (var run = new RealStore(folder, SMALL)) {
            run.store.saveRecord(0, bytes("record"));
            run.sync();
            return run.store.folderCreatedAt();
        }
    }

    private static long createdAt(Path data) throws IOException {
        try (var disk = new FileDisk(data)) {
            return disk.createdAt();
        }
    }

    private static void runAndWrite(Path data) throws Exception {
        try (var run = new RealStore(data, SMALL)) {
            run.store.saveRecord(0, bytes("record"));
            run.sync();
        }
    }

    private static void runAsVersion1(Path data) throws Exception {
        runAndWrite(data);
        FileDisk.removeMark(data);
        Files.delete(data.resolve("mark"));
        for (String name : data.toFile().list()) {
            if (FileNames.isSegment(name)) {
                byte[] segment = Files.readAllBytes(data.resolve(name));
                LittleEndian.putInt(segment, Framing.PREAMBLE_VERSION_AT, 1);
                int checksum = Framing.checksum(segment, 0, Framing.PREAMBLE_CHECKSUM_AT);
                LittleEndian.putInt(segment, Framing.PREAMBLE_CHECKSUM_AT, checksum);
                Files.write(data.resolve(name), segment);
            }
        }
    }

    @Test
    void aSpareThatIsLinkedIntoACopyIsNotWrittenOver(@TempDir Path copy) throws IOException {
        Path spare = Files.write(folder.resolve(FileNames.spare(4)), new byte[] {1});
        Path link = Files.createLink(copy.resolve(FileNames.segment(4)), spare);
        try (var disk = new FileDisk(folder);
                var file = disk.open(FileNames.spare(4))) {
            file.write(0, new byte[] {2}, 1);
        }
        assertThat(link).hasBinaryContent(new byte[] {1});
    }

    @Test
    void aFolderAndItsLinkedCopyCanBeSalvagedTogether(@TempDir Path copy) throws IOException {
        Files.createLink(copy.resolve("lock"), Files.createFile(folder.resolve("lock")));
        try (var original = new ReadOnlyDisk(folder);
                var linked = new ReadOnlyDisk(copy)) {
            assertThat(linked.list()).isEqualTo(original.list());
        }
    }

    @Test
    void deletingGentlyRemovesAFileButSparesAnotherLinkToIt() throws IOException {
        Files.write(folder.resolve("alone"), new byte[3 << 20]);
        Path link = Files.createLink(folder.resolve("link"), Files.write(folder.resolve("linked"), new byte[3 << 20]));
        try (var disk = new FileDisk(folder)) {
            disk.deleteGently("alone", () -> true);
            disk.deleteGently("linked", () -> true);
            disk.deleteGently("missing", () -> true);
            assertThat(disk.list()).containsExactly("link", "lock", "mark");
        }
        assertThat(link).hasSize(3 << 20);
    }

    @Test
    void theLargestEntryALargeRecordAndASnapshotComeBack() throws Exception {
        var large = new byte[40 << 20];
        new SplittableRandom(1).nextBytes(large);
        byte[] megabyte = Arrays.copyOf(large, 1 << 20);
        try (var run = new RealStore(folder, StoreSettings.defaults())) {
            SnapshotWriter snapshot = run.store.beginSnapshot(0);
            IntStream.range(0, 5).forEach(_ -> snapshot.write(megabyte));
            snapshot.finish();
            run.await(snapshot::isFinished);
            run.store.adopt(0, snapshot, 10, false);
            run.store.saveRecord(-1, megabyte);
            run.store.append(0, 11, 3, Payload.of(large));
            run.sync();
        }
        try (var run = new RealStore(folder, StoreSettings.defaults())) {
            var chunks = new ArrayList<byte[]>();
            assertThat(run.contents.readSnapshot(0, chunks::add)).isEqualTo(SnapshotCondition.WHOLE);
            assertThat(chunks).hasSize(5).allMatch(chunk -> Arrays.equals(chunk, megabyte));
            assertThat(Arrays.mismatch(run.contents.records().get(-1), megabyte))
                    .isNegative();
            assertThat(Arrays.mismatch(
                            Machine.entriesOf(run.contents, 0)
                                    .getFirst()
                                    .bytes()
                                    .toArray(),
                            large))
                    .isNegative();
        }
    }

    @Test
    void interruptingEveryTaskLeavesTheLogUsable() throws Exception {
        var written = IntStream.range(0, 5000).mapToObj(Integer::toString).toList();
        try (var run = new RealStore(folder, SMALL, task -> () -> {
            Thread.currentThread().interrupt();
            task.run();
        })) {
            for (int index = 0; index < written.size(); index++) {
                run.store.append(0, index + 1, 1, Payload.of(bytes(written.get(index))));
                run.store.flush();
            }
            run.sync();
        }
        try (var run = new RealStore(folder, SMALL)) {
            assertThat(entries(run.contents, 0)).isEqualTo(written);
        }
    }

    @Test
    void aFolderInUseIsRefusedInThisProcessAndInAnother() throws Exception {
        try (var _ = new FileDisk(folder)) {
            assertThatThrownBy(() -> new FileDisk(folder)).hasMessageContaining("is in use");

            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            Process other = new ProcessBuilder(
                            java,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Opener.class.getName(),
                            folder.toString())
                    .start();
            assertThat(other.errorReader().readAllAsString()).contains("is in use by another process");
            assertThat(other.waitFor()).isNotZero();
        }
        new FileDisk(folder).close();
    }

    static final class Opener {
        public static void main(String[] arguments) throws IOException {
            new FileDisk(Path.of(arguments[0])).close();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theLineageLastsAsLongAsTheMarkThatOnlyItsOwnerCanChange() throws Exception {
        long first = lineageOfOneRun();
        assertThat(lineageOfOneRun()).isEqualTo(first);

        FileDisk.removeMark(folder);
        long second = lineageOfOneRun();
        assertThat(second).isNotEqualTo(first);

        Files.setPosixFilePermissions(MarkFile.pathFor(folder), PosixFilePermissions.fromString("rw-rw-rw-"));
        assertThat(lineageOfOneRun()).isNotEqualTo(second);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aMarkThatFullMemoryLeftEmptyIsUsedOnceThereIsRoom() throws Exception {
        lineageOfOneRun();
        Files.write(MarkFile.pathFor(folder), new byte[0]);

        assertThat(lineageOfOneRun()).isEqualTo(lineageOfOneRun());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theMarkFollowsAFolderThatMovesAndGivesAwayTheOneLeftBehind(@TempDir Path elsewhere) throws Exception {
        long lineage = lineageOfOneRun();
        copy(folder, elsewhere);
        try (var moved = new RealStore(elsewhere, SMALL)) {
            assertThat(moved.store.lineage()).isEqualTo(lineage);
            assertThatThrownBy(() -> new FileDisk(folder)).hasMessageContaining("a copy of the data folder");
        }
        try (var old = new RealStore(folder, SMALL)) {
            assertThat(old.store.lineage()).isNotEqualTo(lineage);
            assertThat(old.contents.damaged()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"emptied", "log deleted", "swapped", "copied over"})
    void nothingCountsAsSyncedOnceTheFolderIs(String harm, @TempDir Path elsewhere) throws Exception {
        try (var run = new RealStore(folder, SMALL)) {
            copy(folder, elsewhere);
            run.store.saveRecord(0, bytes("vote"));
            run.sync();
            if (!harm.equals("copied over")) {
                for (Path file : filesIn(folder)) {
                    if (!harm.equals("log deleted")
                            || file.getFileName().toString().startsWith("log-")) {
                        Files.delete(file);
                    }
                }
            }
            if (harm.equals("swapped") || harm.equals("copied over")) {
                copy(elsewhere, folder);
                Files.setLastModifiedTime(folder.resolve("lock"), FileTime.fromMillis(0));
            }
            run.store.saveRecord(0, bytes("another vote"));
            assertThatThrownBy(run::sync).hasMessageContaining("emptied, moved or replaced");
            assertThat(run.store.synced()).isEqualTo(1);
        } finally {
            FileDisk.removeMark(elsewhere);
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        for (Path file : filesIn(from)) {
            Files.write(to.resolve(file.getFileName()), Files.readAllBytes(file));
        }
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (var files = Files.list(folder)) {
            return files.toList();
        }
    }

    private long lineageOfOneRun() throws Exception {
        try (var run = new RealStore(folder, SMALL)) {
            run.store.saveRecord(0, bytes("vote"));
            run.sync();
            return run.store.lineage();
        }
    }
}
