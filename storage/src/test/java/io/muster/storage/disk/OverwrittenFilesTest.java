package io.muster.storage.disk;

import static io.muster.storage.Machine.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.Payload;
import io.muster.storage.RealStore;
import io.muster.storage.Store.SnapshotWriter;
import io.muster.storage.StoreSettings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files are changed in place under a running store, so that they keep their inodes. */
class OverwrittenFilesTest {
    private static final StoreSettings SETTINGS = StoreSettings.defaults();

    enum Target {
        SNAPSHOT,
        OLDER_SEGMENT,
        CURRENT_SEGMENT
    }

    enum Harm {
        BYTE_CHANGED,
        CUT_SHORT,
        DELETED,
        MOVED_AWAY
    }

    @TempDir
    Path folder;

    @TempDir
    Path elsewhere;

    @AfterEach
    void removeMark() throws IOException {
        FileDisk.removeMark(folder);
    }

    static Stream<Arguments> harms() {
        return Stream.of(Target.values())
                .flatMap(target -> Stream.of(Harm.values())
                        .flatMap(harm -> Stream.of(true, false).map(notices -> Arguments.of(target, harm, notices))));
    }

    @ParameterizedTest
    @MethodSource("harms")
    void theNextSyncDoesNotCount(Target target, Harm harm, boolean withNotices) throws Exception {
        var disk = new FileDisk(folder, () -> withNotices ? ChangeNotices.open() : null);
        try (var run = new RealStore(disk, SETTINGS, task -> task)) {
            fill(run);
            Path file = fileOf(target);
            switch (harm) {
                case BYTE_CHANGED -> changeByte(file);
                case CUT_SHORT -> cutShort(file);
                case DELETED -> Files.delete(file);
                case MOVED_AWAY -> Files.move(file, elsewhere.resolve("moved"));
            }
            assertStopsAt(file, run);
        }
    }

    @Test
    void anOlderCopyOfTheLogIsNoticedThoughItsSizeAndTimeAreTheSame() throws Exception {
        try (var run = new RealStore(folder, SETTINGS)) {
            fill(run);
            Path log = fileOf(Target.CURRENT_SEGMENT);
            byte[] older = Files.readAllBytes(log);
            vote(run);
            FileTime time = Files.getLastModifiedTime(log);
            assertThat(log).hasSize(older.length);

            Files.setLastModifiedTime(Files.write(log, older), time);
            assertStopsAt(log, run);
        }
    }

    @Test
    void theFilesOfAnEarlierRunAreWatchedToo() throws Exception {
        try (var run = new RealStore(folder, SETTINGS)) {
            fill(run);
        }
        try (var run = new RealStore(folder, SETTINGS)) {
            changeByte(fileOf(Target.SNAPSHOT));
            assertStopsAt(fileOf(Target.SNAPSHOT), run);
        }
    }

    @Test
    void readingLinkingAndNewPermissionsDoNoHarm() throws Exception {
        try (var run = new RealStore(folder, SETTINGS)) {
            fill(run);
            for (Target target : Target.values()) {
                Path file = fileOf(target);
                Files.copy(file, elsewhere.resolve("copy-" + target));
                Files.createLink(elsewhere.resolve("link-" + target), file);
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            }
            vote(run);
            assertThat(run.store.synced()).isEqualTo(run.store.written());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged-log-000000000001", "outvoted-snapshot-0-0123456789abcdef"})
    void aFileThatIsKeptForSalvageMayBeDeleted(String name) throws Exception {
        try (var run = new RealStore(folder, SETTINGS)) {
            fill(run);
        }
        Path kept = Files.copy(fileOf(Target.SNAPSHOT), folder.resolve(name));
        try (var run = new RealStore(folder, SETTINGS)) {
            Files.delete(kept);
            vote(run);
            assertThat(run.store.synced()).isEqualTo(run.store.written());
        }
    }

    private static void assertStopsAt(Path file, RealStore run) {
        long synced = run.store.synced();
        assertThatThrownBy(() -> vote(run)).hasMessageContaining("changed its file " + file.getFileName());
        assertThat(run.store.synced()).isEqualTo(synced);
    }

    private static void fill(RealStore run) throws InterruptedException {
        SnapshotWriter snapshot = run.store.beginSnapshot(0);
        snapshot.write(new byte[100]);
        snapshot.finish();
        run.await(snapshot::isFinished);
        run.store.adopt(0, snapshot, 10, false);
        run.store.append(0, 11, 1, Payload.of(bytes("entry")));
        run.store.rollLog();
        for (int i = 0; i < 3; i++) {
            vote(run);
        }
    }

    private static void vote(RealStore run) throws InterruptedException {
        run.store.saveRecord(0, bytes("vote"));
        run.sync();
    }

    /** Writes until the time moves, since a file system's clock may tick only every few milliseconds. */
    private static void changeByte(Path path) throws IOException {
        FileTime before = Files.getLastModifiedTime(path);
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            do {
                file.seek(0);
                file.write('?');
            } while (Files.getLastModifiedTime(path).equals(before));
        }
    }

    private static void cutShort(Path path) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(file.length() / 2);
        }
    }

    private Path fileOf(Target target) throws IOException {
        try (var files = Files.list(folder)) {
            List<Path> data = files.filter(
                            file -> FileNames.holdsData(file.getFileName().toString()))
                    .sorted()
                    .toList();
            return switch (target) {
                case OLDER_SEGMENT -> data.getFirst();
                case CURRENT_SEGMENT -> data.get(data.size() - 2);
                case SNAPSHOT -> data.getLast();
            };
        }
    }
}
