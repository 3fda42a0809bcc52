package io.muster.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.server.net.StartFailure;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"Input/output error", "No space left on device", "Disk quota exceeded", "Too many open files"})
    void aFailingDiskIsWorthAnotherStart(String error) {
        Path data = Path.of("data");
        assertThat(DataFolder.failure(data, new FileSystemException("log", null, error))
                        .mayPass())
                .isTrue();
        assertThat(DataFolder.failure(data, new FileNotFoundException("log (" + error + ")"))
                        .mayPass())
                .isTrue();
    }

    @Test
    void aFileInPlaceOfTheFolderIsNot(@TempDir Path folder) throws IOException {
        Path file = Files.createFile(folder.resolve("file"));
        for (Path data : new Path[] {file, file.resolve("data")}) {
            assertThatThrownBy(() -> new DataFolder(data, Runnable::run))
                    .isInstanceOfSatisfying(
                            StartFailure.class,
                            failure -> assertThat(failure.mayPass()).isFalse());
        }
    }
}
